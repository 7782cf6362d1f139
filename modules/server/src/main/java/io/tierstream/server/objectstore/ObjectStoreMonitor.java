package io.tierstream.server.objectstore;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.model.WorkReport.Requests;
import io.tierstream.protocol.model.WorkReport.Uploads;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.NodeMetric;
import io.tierstream.protocol.runtime.ProblemRegistry;
import io.tierstream.protocolserver.runtime.ForwardingObjectStore;
import io.tierstream.protocolserver.runtime.ObjectRange;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.protocolserver.runtime.ObjectTail;
import io.tierstream.server.objectstore.RequestKindMonitor.Kind;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Passes requests to a node's object store, and raises a problem while no read from one of its buckets succeeds, while every
 * upload fails, or while a {@link RequestKindMonitor} finds that other requests do. It reads a small object from each bucket each second, so that an idle node knows too. Its clock counts timer
 * ticks, and so excludes pauses of the process. Requests may come from any thread; the other methods are confined to the loop.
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
    private final RequestKindMonitor kindMonitor = new RequestKindMonitor();
    private final UploadMeter uploadMeter = new UploadMeter();

    /** Counts an answer from any bucket. */
    private final ReadState storeState = new ReadState();

    private final List<Bucket> buckets;

    private long clockMillis;
    private long writeSuccessMillis = NEVER;
    private long firstWriteFailureMillis;
    private long lastWriteFailureMillis;
    private @Nullable String writeError;
    private boolean stopped;

    private final class ReadState {
        long successMillis = NEVER;
        long readSuccessMillis;

        @Nullable
        String error;

        long getFailingMillis() {
            long silenceMillis = clockMillis - Math.max(successMillis, 0) - PROBE_INTERVAL_MILLIS;
            boolean starting = successMillis == NEVER && error == null;
            return silenceMillis >= (starting ? FIRST_ANSWER_TIMEOUT_MILLIS : MAX_FAILING_MILLIS) ? silenceMillis : 0;
        }

        String describeError() {
            return error == null ? "the object store does not answer" : error;
        }

        void recordRead(@Nullable Throwable failure) {
            if (failure == null) {
                readSuccessMillis = clockMillis;
                recordAnswer();
            } else {
                error = describeFailure(failure);
            }
        }

        void recordUpload(long startMillis) {
            if (startMillis <= readSuccessMillis + PROBE_INTERVAL_MILLIS) {
                recordAnswer();
            }
        }

        void recordAnswer() {
            successMillis = clockMillis;
            error = null;
        }
    }

    private final class Bucket {
        final int index;
        final ReadState state = new ReadState();
        int pendingProbeCount;

        Bucket(int index) {
            this.index = index;
        }
    }

    public ObjectStoreMonitor(ObjectStore delegate, EventLoop loop) {
        super(delegate);
        this.loop = loop;
        this.reporter = loop.getProblemRegistry().createReporter(ProblemCode.OBJECT_STORE_FAILING);
        this.buckets = IntStream.range(0, delegate.getBucketCount())
                .mapToObj(Bucket::new)
                .toList();
        loop.execute(this::runTick);
    }

    /** An upload counts as a read unless it started after an unanswered probe, since a probe can wait for a connection behind uploads. */
    public Requests getReads() {
        return new Requests(storeState.getFailingMillis(), getAgeMillis(storeState.successMillis), 0);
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
        return observeWrite(key, content.readableBytes(), () -> timeRequest("put", delegate.putObject(key, content)));
    }

    @Override
    public CompletableFuture<Boolean> createObject(String key, ByteBuf content) {
        return observeWrite(
                key, content.readableBytes(), () -> timeRequest("put", delegate.createObject(key, content)));
    }

    @Override
    public CompletableFuture<Void> composeObject(String key, List<ObjectRange> ranges, byte[] suffix) {
        return observeKind(
                Kind.COMPOSITION, key, timeRequest("compose", delegate.composeObject(key, ranges, suffix)), _ -> null);
    }

    @Override
    public CompletableFuture<Void> abortUploads(Predicate<String> keyFilter) {
        return observeKind(Kind.ABORT, "", timeRequest("abort", delegate.abortUploads(keyFilter)), _ -> null);
    }

    @Override
    public CompletableFuture<ByteBuf> getObject(String key) {
        return observeRequest(key, timeRequest("get", delegate.getObject(key)));
    }

    @Override
    public CompletableFuture<Long> getObjectSize(String key) {
        return observeRequest(key, timeRequest("head", delegate.getObjectSize(key)));
    }

    @Override
    public CompletableFuture<ObjectTail> getTail(String key, int maxLength) {
        return observeRequest(key, timeRequest("get", delegate.getTail(key, maxLength)));
    }

    @Override
    public CompletableFuture<ByteBuf> getRange(String key, long offset, int length) {
        return observeRequest(key, timeRequest("get", delegate.getRange(key, offset, length)));
    }

    @Override
    public CompletableFuture<List<String>> deleteObjects(List<String> keys) {
        return observeKind(
                Kind.DELETION,
                keys.isEmpty() ? "" : keys.getFirst(),
                timeRequest("delete", delegate.deleteObjects(keys)),
                remainingKeys -> remainingKeys.isEmpty()
                        ? null
                        : "the object store has refused %d of %d keys, such as key='%s'"
                                .formatted(remainingKeys.size(), keys.size(), remainingKeys.getFirst()));
    }

    @Override
    public CompletableFuture<List<String>> listKeys(String prefix, String startAfter) {
        return observeKind(Kind.LISTING, prefix, timeRequest("list", delegate.listKeys(prefix, startAfter)), _ -> null);
    }

    private <T> CompletableFuture<T> timeRequest(String operation, CompletableFuture<T> request) {
        long startNanos = loop.getNanos();
        var _ = request.whenComplete((_, failure) -> {
            String outcome = failure == null
                    ? "ok"
                    : Completions.hasCode(failure, ErrorCode.OBJECT_NOT_FOUND) ? "not_found" : "error";
            loop.getMetricRegistry()
                    .recordDuration(
                            NodeMetric.OBJECT_STORE_REQUEST_SECONDS,
                            operation + "," + outcome,
                            loop.getNanos() - startNanos);
        });
        return request;
    }

    private long getAgeMillis(long timeMillis) {
        return timeMillis == NEVER ? Long.MAX_VALUE : clockMillis - timeMillis;
    }

    private void runTick() {
        if (stopped) {
            return;
        }
        // Quick repeats keep a few random errors from counting as a failure.
        for (Bucket bucket : buckets) {
            if (bucket.pendingProbeCount < MAX_PENDING_PROBE_COUNT
                    && (clockMillis % PROBE_INTERVAL_MILLIS == 0
                            || (bucket.state.error != null && bucket.pendingProbeCount == 0))) {
                sendProbe(bucket);
            }
        }
        if (!uploadMeter.hasPendingRequests() && clockMillis - lastWriteFailureMillis > MAX_FAILING_MILLIS) {
            writeError = null; // Nothing retries the upload any more.
        }
        List<Bucket> failingBuckets = buckets.stream()
                .filter(bucket -> bucket.state.getFailingMillis() > 0)
                .toList();
        if (!failingBuckets.isEmpty()) {
            kindMonitor.clear();
        }
        if (getReads().failingMillis() > 0) {
            reporter.raiseProblem("no %s %s succeeds: %s"
                    .formatted(
                            writeSuccessMillis > storeState.successMillis ? "read from" : "request to",
                            getUrl(""),
                            storeState.describeError()));
        } else if (!failingBuckets.isEmpty() && delegate instanceof BucketSet bucketSet) {
            failingBuckets.forEach(bucket ->
                    bucketSet.avoidBucket(bucket.index, TimeUnit.MILLISECONDS.toNanos(PROBE_INTERVAL_MILLIS)));
            reporter.raiseProblem("no read from %s succeeds: %s"
                    .formatted(
                            failingBuckets.stream()
                                    .map(bucket -> bucketSet.describeBucket(bucket.index))
                                    .toList(),
                            failingBuckets.getFirst().state.describeError()));
        } else if (getWrites().failingMillis() > 0) {
            reporter.raiseProblem("no upload to %s succeeds: %s".formatted(getUrl(""), writeError));
        } else {
            kindMonitor
                    .describeProblem(getUrl(""), clockMillis)
                    .ifPresentOrElse(reporter::raiseProblem, reporter::clearProblem);
        }
        loop.schedule(TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS), () -> {
            clockMillis += TICK_MILLIS;
            runTick();
        });
    }

    private void sendProbe(Bucket bucket) {
        bucket.pendingProbeCount++;
        CompletableFuture<Void> probe = bucket.index > 0 && delegate instanceof BucketSet bucketSet
                ? bucketSet
                        .probeBucket(bucket.index)
                        .whenComplete((_, failure) -> loop.execute(() -> bucket.state.recordRead(failure)))
                : getObject(PROBE_KEY).thenAccept(ByteBuf::release);
        var _ = probe.whenComplete((_, _) -> loop.execute(() -> bucket.pendingProbeCount--));
    }

    private <T> CompletableFuture<T> observeRequest(String key, CompletableFuture<T> request) {
        Bucket bucket = buckets.get(getBucketIndex(key));
        var _ = request.whenComplete((_, failure) -> loop.execute(() -> {
            boolean notFound = failure != null && Completions.hasCode(failure, ErrorCode.OBJECT_NOT_FOUND);
            storeState.recordRead(notFound ? null : failure);
            // An emptied extra bucket answers "not found" too, and only its probe reports that.
            if (!notFound || bucket.index == 0) {
                bucket.state.recordRead(notFound ? null : failure);
            }
        }));
        return request;
    }

    /** {@code errorFinder} returns the error that a result has, or null. A missing or corrupt source is no fault of the request. */
    private <T> CompletableFuture<T> observeKind(
            Kind kind, String key, CompletableFuture<T> request, Function<T, @Nullable String> errorFinder) {
        var observed = new RequestKindMonitor.Request(kind, key);
        loop.execute(() -> kindMonitor.recordStart(observed, clockMillis));
        var _ = request.whenComplete((result, failure) -> {
            String error = failure == null
                    ? errorFinder.apply(result)
                    : Completions.hasCode(failure, ErrorCode.OBJECT_NOT_FOUND)
                                    || Completions.hasCode(failure, ErrorCode.DATA_CORRUPT)
                            ? null
                            : describeFailure(failure);
            loop.execute(() -> kindMonitor.recordEnd(observed, error, clockMillis));
        });
        return request;
    }

    private <T> CompletableFuture<T> observeWrite(String key, int byteCount, Supplier<CompletableFuture<T>> sender) {
        Bucket bucket = buckets.get(getBucketIndex(key));
        long startNanos = loop.getNanos();
        // Chunks can be slow without a fault, and fail in one bucket of several.
        CompletableFuture<T> request =
                key.startsWith("data/") ? sender.get() : observeKind(Kind.UPLOAD, key, sender.get(), _ -> null);
        var write = new UploadMeter.Request(byteCount);
        loop.execute(() -> uploadMeter.recordStart(write, clockMillis));
        var _ = request.whenComplete((_, failure) -> loop.execute(() -> {
            if (failure == null) {
                uploadMeter.recordSuccess(
                        write, TimeUnit.NANOSECONDS.toMillis(loop.getNanos() - startNanos), clockMillis);
                storeState.recordUpload(write.startMillis);
                bucket.state.recordUpload(write.startMillis);
                writeSuccessMillis = clockMillis;
                writeError = null;
            } else {
                uploadMeter.recordFailure(write);
                firstWriteFailureMillis = writeError == null ? clockMillis : firstWriteFailureMillis;
                lastWriteFailureMillis = clockMillis;
                writeError = describeFailure(failure);
                storeState.error = writeError;
            }
        }));
        return request;
    }

    private static String describeFailure(Throwable failure) {
        return String.valueOf(Completions.unwrapFailure(failure).getMessage());
    }
}
