package io.tierstream.protocol.rpc;

/**
 * Keeps an operation from making a change for a caller that may have timed out, and repeated the request elsewhere. The
 * operation looks up what its change is conditional on, such as a stream id or a version, and calls the guard before it sends
 * the change. However late the change then arrives, it cannot undo what the caller did next. A refusal is a retryable
 * {@code TierstreamException}.
 */
public interface ChangeGuard {
    /** For a caller in this process, which waits for the result. */
    ChangeGuard NONE = new ChangeGuard() {
        @Override
        public void checkCaller() {}

        @Override
        public void checkLookup() {}
    };

    /** Throws if the caller has left, or may have left unnoticed during a pause of this process. */
    void checkCaller();

    /** Like {@link #checkCaller}, but also throws if the lookup that has just ended took long enough for a caller's timeout. */
    void checkLookup();
}
