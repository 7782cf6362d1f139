package io.tierstream.client;

/** An {@link EventReader} whose position the application can save. */
public interface ResumableReader extends EventReader {
    /**
     * Returns the cut that follows the events that {@link #poll} has returned, and precedes all other events that the
     * reader selects. It covers the keys of the reader's filter. Call it on the polling thread; it also works after the
     * end of the stream and after a failure.
     *
     * @see ReaderOptions#withFromCut
     */
    GroupStart.Cut getCut();
}
