package io.tierstream.bench.payload;

/** Loads the inputs of an encoder, which can be spread over more memory than the CPU caches hold. */
public interface InputPrefetcher {
    InputPrefetcher NONE = (keyIndex, sequence) -> 0;

    /**
     * Loads the inputs of an event. In a short loop over many events, the cache misses overlap. The caller stores the result, so that
     * the compiler keeps the loads.
     */
    int prefetchInputs(int keyIndex, int sequence);
}
