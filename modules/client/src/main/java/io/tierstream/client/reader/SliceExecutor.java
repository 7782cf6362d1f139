package io.tierstream.client.reader;

import java.util.concurrent.Executor;

/**
 * Workers that may delay the decoding of a slice, in order to bound the memory of many readers together. A reader's own
 * buffer cannot do that, since it always admits one slice.
 */
public interface SliceExecutor extends Executor {
    /** Called on the reader's loop. {@code task} must run even if the reader closes, because it releases a buffer. */
    void executeSlice(Runnable task, long decodedBytes);
}
