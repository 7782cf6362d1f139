package io.tierstream.store.index;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.rpc.Backoff;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.runtime.ObjectStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The object store and the worker threads, as seen from one container's loop. Requests are retried a bounded number of
 * times. Futures complete on the loop, and never after {@link #close}. Content is on the heap, so that an abandoned future
 * leaks nothing.
 */
public final class BucketClient {
    private static final int MAX_ATTEMPTS = 8;
    private static final long INITIAL_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final EventLoop loop;
    private final ObjectStore objectStore;
    private final Executor workers;
    private Runnable answerListener = () -> {};
    private boolean closed;

    public BucketClient(EventLoop loop, ObjectStore objectStore, Executor workers) {
        this.loop = loop;
        this.objectStore = objectStore;
        this.workers = workers;
    }

    /** {@code listener} runs on the loop whenever a request has succeeded or found no object, before its future completes. */
    public void setAnswerListener(Runnable listener) {
        answerListener = listener;
    }

    /** Reports an answer to one step of a request that has several. Thread-safe. */
    public void reportAnswer() {
        loop.execute(() -> {
            if (!closed) {
                answerListener.run();
            }
        });
    }

    /** Reads a range, and decodes it on a worker. A failure of {@code decoder} repeats the request too. */
    public <T> CompletableFuture<T> readRange(String key, long offset, int length, Function<ByteBuf, T> decoder) {
        return sendRequest(() -> decodeContent(objectStore.getRange(key, offset, length), decoder));
    }

    /** Like {@link #readRange}, for a slice or a part of one. */
    public <T> CompletableFuture<T> readSlice(Slice slice, BiFunction<Slice, ByteBuf, T> decoder) {
        return readRange(
                slice.objectKey(), slice.byteOffset(), slice.byteLength(), bytes -> decoder.apply(slice, bytes));
    }

    public <T> CompletableFuture<T> readObject(String key, Function<ByteBuf, T> decoder) {
        return sendRequest(() -> decodeContent(objectStore.getObject(key), decoder));
    }

    /** Returns 0 for an absent object. */
    public CompletableFuture<Long> fetchSize(String key) {
        return sendRequest(() -> objectStore.getObjectSize(key))
                .exceptionallyCompose(failure -> Completions.hasCode(failure, ErrorCode.OBJECT_NOT_FOUND)
                        ? CompletableFuture.completedFuture(0L)
                        : CompletableFuture.failedFuture(failure));
    }

    /** Every attempt writes the same bytes. After a failure, {@code key} must not be used again. */
    public CompletableFuture<Void> writeObject(String key, byte[] content) {
        return sendRequest(() -> objectStore.putObject(key, Unpooled.wrappedBuffer(content)));
    }

    /**
     * Like {@link #writeObject}, but also sends the chunk to another bucket when its own turns out slow. Returns the key of the
     * first write that succeeds. Any other object is an orphan.
     *
     * @param keyObserver receives each key before its write starts
     * @param uploadRunner runs each attempt, given its key, and may fail it
     */
    public CompletableFuture<String> writeChunk(
            String key,
            byte[] content,
            Consumer<String> keyObserver,
            BiFunction<String, Supplier<CompletableFuture<Void>>, CompletableFuture<Void>> uploadRunner) {
        var result = new CompletableFuture<String>();
        Function<String, CompletableFuture<Void>> upload = chosenKey ->
                uploadRunner.apply(chosenKey, () -> objectStore.putObject(chosenKey, Unpooled.wrappedBuffer(content)));
        writeWithNewKey(key, upload, keyObserver, new HashSet<>(), result);
        return result;
    }

    private void writeWithNewKey(
            String key,
            Function<String, CompletableFuture<Void>> upload,
            Consumer<String> keyObserver,
            Set<String> pendingKeys,
            CompletableFuture<String> result) {
        if (closed || result.isDone()) {
            return;
        }
        String chosenKey = objectStore.chooseChunkKey(key);
        if (pendingKeys.add(chosenKey)) {
            keyObserver.accept(chosenKey);
            var _ = sendRequest(() ->
                            result.isDone() ? CompletableFuture.<Void>completedFuture(null) : upload.apply(chosenKey))
                    .whenComplete((_, failure) -> {
                        pendingKeys.remove(chosenKey);
                        if (failure == null) {
                            result.complete(chosenKey);
                        } else if (pendingKeys.isEmpty() && chosenKey.equals(objectStore.chooseChunkKey(key))) {
                            result.completeExceptionally(failure);
                        }
                    });
        }
        loop.schedule(
                ObjectStore.KEY_CHECK_INTERVAL_NANOS,
                () -> writeWithNewKey(key, upload, keyObserver, pendingKeys, result));
    }

    /** Returns whether one of the chunks {@code keys} is in a bucket that uploads now avoid. */
    public boolean isAnyBucketAvoided(List<String> keys) {
        Set<Integer> checkedIndexes = new HashSet<>();
        for (String key : keys) {
            if (checkedIndexes.add(objectStore.getBucketIndex(key))
                    && !objectStore.chooseChunkKey(key).equals(key)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the keys that were not deleted. */
    public CompletableFuture<List<String>> deleteObjects(List<String> keys) {
        return keys.isEmpty()
                ? CompletableFuture.completedFuture(List.of())
                : sendRequest(() -> objectStore.deleteObjects(keys));
    }

    /** {@code keyFilter} runs on any thread. */
    public CompletableFuture<Void> abortUploads(Predicate<String> keyFilter) {
        return sendRequest(() -> objectStore.abortUploads(keyFilter));
    }

    public CompletableFuture<List<String>> listKeys(String prefix, String startAfter) {
        return sendRequest(() -> objectStore.listKeys(prefix, startAfter));
    }

    /** Like {@link #listKeys}, with the keys of all pages. */
    public CompletableFuture<List<String>> listAllKeys(String prefix, String startAfter) {
        List<String> keys = new ArrayList<>();
        return Tasks.repeatWhileTrue(() -> listKeys(prefix, keys.isEmpty() ? startAfter : keys.getLast())
                        .thenApply(keys::addAll))
                .thenApply(_ -> keys);
    }

    /** Runs {@code task}, which shares nothing mutable with the loop, on a worker. */
    public <T> CompletableFuture<T> runOnWorker(Supplier<T> task) {
        var result = new CompletableFuture<T>();
        startAttempt(() -> CompletableFuture.supplyAsync(task, workers), 1, createBackoff(), () -> {}, result);
        return result;
    }

    public CompletableFuture<Void> awaitDelay(long delayNanos) {
        var result = new CompletableFuture<Void>();
        loop.schedule(delayNanos, () -> {
            if (!closed) {
                result.complete(null);
            }
        });
        return result;
    }

    public void close() {
        closed = true;
    }

    private <T> CompletableFuture<T> decodeContent(CompletableFuture<ByteBuf> request, Function<ByteBuf, T> decoder) {
        return request.thenApply(content -> {
                    byte[] bytes = ByteBufUtil.getBytes(content);
                    content.release();
                    return Unpooled.wrappedBuffer(bytes);
                })
                .thenApplyAsync(decoder, workers);
    }

    /** Runs {@code request}, whose future may complete on any thread, with the retries of the other requests. */
    public <T> CompletableFuture<T> sendRequest(Supplier<CompletableFuture<T>> request) {
        var result = new CompletableFuture<T>();
        startAttempt(request, MAX_ATTEMPTS, createBackoff(), answerListener, result);
        return result;
    }

    private Backoff createBackoff() {
        return new Backoff(loop, INITIAL_RETRY_DELAY_NANOS, MAX_RETRY_DELAY_NANOS);
    }

    private <T> void startAttempt(
            Supplier<CompletableFuture<T>> request,
            int attemptCount,
            Backoff backoff,
            Runnable listener,
            CompletableFuture<T> result) {
        if (closed) {
            return;
        }
        var _ = request.get()
                .whenComplete((value, failure) -> loop.execute(() -> {
                    if (closed) {
                        return;
                    }
                    boolean answered = failure == null || Completions.hasCode(failure, ErrorCode.OBJECT_NOT_FOUND);
                    if (answered) {
                        listener.run();
                    }
                    if (failure == null) {
                        result.complete(value);
                    } else if (attemptCount == 1 || answered) {
                        result.completeExceptionally(Completions.unwrapFailure(failure));
                    } else {
                        backoff.scheduleRetry(() -> startAttempt(request, attemptCount - 1, backoff, listener, result));
                    }
                }));
    }
}
