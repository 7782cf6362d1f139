package io.tierstream.client;

import java.util.List;

/** An {@link EventReader} whose position the application can save. */
public interface ResumableReader extends EventReader {
    /**
     * Returns the cut that follows the events that {@link #poll} has returned, and precedes all other events that the
     * reader selects. It covers the keys of the reader's filter, and passes the events that the filter excludes. Call it on the polling thread; it also works after the
     * end of the stream and after a failure.
     *
     * @see ReaderOptions#withFromCut
     */
    GroupStart.Cut getCut();

    /**
     * Like {@link #getCut}, but the cut precedes {@code remainingEvents}, which must be a suffix of the last poll's result.
     * It saves the position within a poll that takes long to process.
     */
    GroupStart.Cut getCutBefore(List<Event> remainingEvents);
}
