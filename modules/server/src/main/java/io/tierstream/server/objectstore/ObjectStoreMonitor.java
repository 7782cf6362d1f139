package io.tierstream.server.objectstore;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.model.WorkReport.Requests;
import io.tierstream.protocol.model.WorkReport.Uploads;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.ForwardingObjectStore;
import io.tierstream.protocol.runtime.ObjectRange;
import io.tierstream.protocol.runtime.ObjectStore;
import io.tierstream.protocol.runtime.ProblemRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes requests to a node's object store, and raises a problem while no read succeeds, or while every upload fails. It reads
 * a small object each second, so that an idle node knows too. Its clock counts timer ticks, and so excludes pauses of the
 * process. Requests may come from any thread; the other methods are confined to the loop.
 */
public final class ObjectStoreMonitor extends ForwardingObjectStore {
    /** Any key would do, since "not found" is an answer too. */
    private static final String PROBE_KEY = BucketLayout.FIRST_OWNER_KEY;

    private static final long TICK_MILLIS = 250;
    private static final long PROBE_INTERVAL_MILLIS = 1000;
    private static final int MAX_PENDING_PROBE_COUNT = 32;
    private static final long MAX_FAILING_MILLIS = 3000;

    /** The first request loads the SDK. */
    private static final long FIRST_ANSWER_TIMEOUT_MILLIS = 15_000;

    private static final long NEVER = -1;

    private final EventLoop loop;
    private final ProblemRegistry.Reporter reporter;
    private final UploadMeter uploadMeter = new UploadMeter();

    private long clockMillis;
    private int pendingProbeCount;
    private long successMillis = NEVER;
    private long readSuccessMillis;
    private @Nullable String error;
    private long writeSuccessMillis = NEVER;
    private long firstWriteFailureMillis;
    private long lastWriteFailureMillis;
    private @Nullable String writeError;
    private boolean stopped;

    public ObjectStoreMonitor(ObjectStore delegate, EventLoop loop) {
        super(delegate);
        this.loop = loop;
        this.reporter = loop.getProblemRegistry().createReporter(ProblemCode.OBJECT_STORE_FAILING);
        loop.execute(this::runTick);
    }

    /** An upload counts as a read unless it started after an unanswered probe, since a probe can wait for a connection behind uploads. */
    public Requests getReads() {
        long silenceMillis = clockMillis - Math.max(successMillis, 0) - PROBE_INTERVAL_MILLIS;
        boolean starting = successMillis == NEVER && error == null;
        boolean failing = silenceMillis >= (starting ? FIRST_ANSWER_TIMEOUT_MILLIS : MAX_FAILING_MILLIS);
        return new Requests(failing ? silenceMillis : 0, getAgeMillis(successMillis), 0);
    }

    /** An upload that is only slow does not count as failing, since a saturated object store has those. */
    public Requests getWrites() {
        boolean failing = writeError != null && lastWriteFailureMillis - firstWriteFailureMillis >= MAX_FAILING_MILLIS;
        return new Requests(
                failing ? clockMillis - firstWriteFailureMillis : 0,
                getAgeMillis(writeSuccessMillis),
                uploadMeter.getPendingMillis(clockMillis));
    }

    public Uploads getUploads() {
        return uploadMeter.createReport(clockMillis);
    }

    public void stop() {
        stopped = true;
    }

    @Override
    public CompletableFuture<Void> putObject(String key, ByteBuf content) {
        return observeWrite(content.readableBytes(), () -> delegate.putObject(key, content));
    }

    @Override
    public CompletableFuture<Boolean> createObject(String key, ByteBuf content) {
        return observeWrite(content.readableBytes(), () -> delegate.createObject(key, content));
    }

    @Override
    public CompletableFuture<Void> composeObject(String key, List<ObjectRange> ranges, byte[] suffix) {
        return delegate.composeObject(key, ranges, suffix);
    }

    @Override
    public CompletableFuture<Void> abortUploads(Predicate<String> keyFilter) {
        return delegate.abortUploads(keyFilter);
    }

    @Override
    public CompletableFuture<ByteBuf> getObject(String key) {
        return observeRequest(delegate.getObject(key));
    }

    @Override
    public CompletableFuture<Long> getObjectSize(String key) {
        return observeRequest(delegate.getObjectSize(key));
    }

    @Override
    public CompletableFuture<ByteBuf> getRange(String key, long offset, int length) {
        return observeRequest(delegate.getRange(key, offset, length));
    }

    @Override
    public CompletableFuture<List<String>> deleteObjects(List<String> keys) {
        return delegate.deleteObjects(keys);
    }

    @Override
    public CompletableFuture<List<String>> listKeys(String prefix, String startAfter) {
        return delegate.listKeys(prefix, startAfter);
    }

    private long getAgeMillis(long timeMillis) {
        return timeMillis == NEVER ? Long.MAX_VALUE : clockMillis - timeMillis;
    }

    private void runTick() {
        if (stopped) {
            return;
        }
        // Quick repeats keep a few random errors from counting as a failure.
        if (pendingProbeCount < MAX_PENDING_PROBE_COUNT
                && (clockMillis % PROBE_INTERVAL_MILLIS == 0 || (error != null && pendingProbeCount == 0))) {
            sendProbe();
        }
        if (!uploadMeter.hasPendingRequests() && clockMillis - lastWriteFailureMillis > MAX_FAILING_MILLIS) {
            writeError = null; // Nothing retries the upload any more.
        }
        if (getReads().failingMillis() > 0) {
            reporter.raiseProblem("no %s %s succeeds: %s"
                    .formatted(
                            writeSuccessMillis > successMillis ? "read from" : "request to",
                            getUrl(""),
                            error == null ? "the object store does not answer" : error));
        } else if (getWrites().failingMillis() > 0) {
            reporter.raiseProblem("no upload to %s succeeds: %s".formatted(getUrl(""), writeError));
        } else {
            reporter.clearProblem();
        }
        loop.schedule(TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS), () -> {
            clockMillis += TICK_MILLIS;
            runTick();
        });
    }

    private void sendProbe() {
        pendingProbeCount++;
        var _ = getObject(PROBE_KEY)
                .thenAccept(ByteBuf::release)
                .whenComplete((_, _) -> loop.execute(() -> pendingProbeCount--));
    }

    private <T> CompletableFuture<T> observeRequest(CompletableFuture<T> request) {
        var _ = request.whenComplete((_, failure) -> loop.execute(() -> {
            if (failure == null || Completions.hasCode(failure, ErrorCode.OBJECT_NOT_FOUND)) {
                readSuccessMillis = clockMillis;
                recordAnswer();
            } else {
                error = describeFailure(failure);
            }
        }));
        return request;
    }

    private <T> CompletableFuture<T> observeWrite(int byteCount, Supplier<CompletableFuture<T>> sender) {
        long startNanos = loop.getNanos();
        CompletableFuture<T> request = sender.get();
        var write = new UploadMeter.Request(byteCount);
        loop.execute(() -> uploadMeter.recordStart(write, clockMillis));
        var _ = request.whenComplete((_, failure) -> loop.execute(() -> {
            if (failure == null) {
                uploadMeter.recordSuccess(
                        write, TimeUnit.NANOSECONDS.toMillis(loop.getNanos() - startNanos), clockMillis);
                if (write.startMillis <= readSuccessMillis + PROBE_INTERVAL_MILLIS) {
                    recordAnswer();
                }
                writeSuccessMillis = clockMillis;
                writeError = null;
            } else {
                uploadMeter.recordFailure(write);
                firstWriteFailureMillis = writeError == null ? clockMillis : firstWriteFailureMillis;
                lastWriteFailureMillis = clockMillis;
                writeError = describeFailure(failure);
                error = writeError;
            }
        }));
        return request;
    }

    private void recordAnswer() {
        successMillis = clockMillis;
        error = null;
    }

    private static String describeFailure(Throwable failure) {
        return String.valueOf(Completions.unwrapFailure(failure).getMessage());
    }
}
