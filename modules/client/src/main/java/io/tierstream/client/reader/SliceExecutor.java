package io.tierstream.client.reader;

import java.util.concurrent.Executor;

/**
 * Workers that may delay the fetching and decoding of slices, in order to bound the memory of many readers together. A
 * reader's own buffer cannot do that, since it always admits one slice. These methods are called on the reader's loop.
 */
interface SliceExecutor extends Executor {
    /** Reserves {@code storedBytes}, or returns false and runs {@code retry} in a later task. */
    boolean tryStartFetch(long storedBytes, Runnable retry);

    /** Replaces the reservation of a fetch by {@code decodedBytes}, or returns false and runs {@code retry} in a later task. */
    boolean tryStartDecoding(long storedBytes, long decodedBytes, Runnable retry);

    void finishDecoding(long decodedBytes);

    /** Frees the reservations of the slices whose decoding has not started. */
    void cancelSlices();
}
