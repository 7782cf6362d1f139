package io.tierstream.protocol.rpc;

import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * One idempotent request, repeated with backoff until it has a result, a failure that is not retryable, or a timeout. A
 * subclass chooses the destination of each attempt. Confined to its event loop.
 *
 * <p>A silent attempt may be lost or only slow, which the client cannot tell. So the next attempt starts after a short timeout,
 * while the answer to the silent one still completes the call. Some attempts are awaited until the call ends, so that work of
 * any duration completes. The gap between them doubles with each that is pending, which keeps their connections few.
 */
abstract class RetryingCall {
    private static final long INITIAL_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** How long every attempt waits for its answer after its timeout. */
    private static final long MIN_LATE_ANSWER_NANOS = TimeUnit.SECONDS.toNanos(4);

    final Message request;
    final long timeoutNanos;

    private final EventLoop loop;
    private final Consumer<Message> callback;
    private final long startNanos;
    private final Backoff backoff;
    private final List<Attempt> attempts = new ArrayList<>(1);
    private long attemptsSinceUnlimited;
    private boolean completed;

    private record Attempt(RequestChannel.SentRequest request, boolean unlimited) {}

    RetryingCall(EventLoop loop, Message request, long timeoutNanos, Consumer<Message> callback) {
        this.loop = loop;
        this.request = request;
        this.timeoutNanos = timeoutNanos;
        this.callback = callback;
        this.startNanos = loop.getNanos();
        this.backoff = new Backoff(loop, INITIAL_RETRY_DELAY_NANOS, MAX_RETRY_DELAY_NANOS);
    }

    /** Sends the request once with {@link #sendOnChannel}, and later passes the outcome to {@link #handleResult}. */
    abstract void sendAttempt();

    /** Returns whether the client is closed, after which the call neither repeats nor completes. */
    abstract boolean isCancelled();

    /** Returns the destination for an error message, as {@code name=value}. */
    abstract String describeDestination();

    static boolean isRetryable(Message result) {
        return result instanceof Failure failure && failure.code().isRetryable();
    }

    final long getElapsedNanos() {
        return loop.getNanos() - startNanos;
    }

    final boolean isFinished() {
        return completed || isCancelled();
    }

    final void startAttempt() {
        if (!isFinished()) {
            sendAttempt();
        }
    }

    /**
     * Sends one attempt. {@code resultHandler} gets its outcome within {@code attemptTimeoutNanos}. After a timeout, the call has
     * continued with another attempt, so {@code lateAnswerHandler} gets no retryable failure.
     */
    final void sendOnChannel(
            RequestChannel channel,
            Message body,
            long attemptTimeoutNanos,
            Consumer<Message> resultHandler,
            Consumer<Message> lateAnswerHandler) {
        attempts.removeIf(attempt -> !attempt.request.isPending());
        long unlimitedCount = attempts.stream().filter(Attempt::unlimited).count();
        boolean unlimited = ++attemptsSinceUnlimited >= 1L << unlimitedCount;
        if (unlimited) {
            attemptsSinceUnlimited = 0;
        }
        RequestChannel.SentRequest sent = channel.sendRequest(
                body,
                attemptTimeoutNanos,
                resultHandler,
                unlimited ? Long.MAX_VALUE : MIN_LATE_ANSWER_NANOS,
                result -> {
                    if (!isRetryable(result)) {
                        lateAnswerHandler.accept(result);
                    }
                });
        attempts.add(new Attempt(sent, unlimited));
    }

    final void handleResult(Message result) {
        if (isFinished()) {
            result.release();
        } else if (!isRetryable(result)) {
            completeCall(result);
        } else if (getElapsedNanos() < timeoutNanos) {
            backoff.scheduleRetry(this::startAttempt);
        } else {
            completeCall(new Failure(
                    ErrorCode.TIMEOUT,
                    "%s to %s did not complete within %d ms: %s"
                            .formatted(
                                    request.getClass().getSimpleName(),
                                    describeDestination(),
                                    TimeUnit.NANOSECONDS.toMillis(timeoutNanos),
                                    ((Failure) result).message())));
        }
    }

    final void completeCall(Message result) {
        completed = true;
        attempts.forEach(attempt -> attempt.request.cancel());
        callback.accept(result);
    }
}
