package io.tierstream.protocol.runtime;

/** A task scheduled on an {@link EventLoop}. */
public interface Timer {
    /** Prevents the task from running. Has no effect once it has run. Call it on the loop. */
    void cancel();
}
