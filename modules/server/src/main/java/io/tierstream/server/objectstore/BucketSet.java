package io.tierstream.server.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.util.ReferenceCountUtil;
import io.tierstream.client.cluster.Futures;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocol.runtime.ProblemRegistry;
import io.tierstream.protocolserver.runtime.ObjectRange;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.protocolserver.runtime.ObjectTail;
import io.tierstream.store.catalog.FenceKeys;
import io.tierstream.store.restore.ExtraBucketClaim;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A fixed list of buckets as one store. Keys under {@code data/} are spread by a hash, those of {@link FenceKeys} and {@link ExtraBucketClaim} name their bucket, and
 * all others are in the first bucket. No request is made until {@link BucketLayout} has accepted the list, and no upload until the buckets are marked.
 */
public final class BucketSet implements ObjectStore {
    private static final String SPREAD_PREFIX = "data/";
    private static final long ATTEMPT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final List<? extends ObjectStore> buckets;
    private final List<String> locations;
    private final BucketLayout layout;
    private final SlowBucketDetector detector;
    private final ProblemRegistry.Reporter reporter;
    private final LongSupplier clock;
    private @Nullable CompletableFuture<Optional<List<String>>> verification;
    private boolean ownerMissing;
    private long attemptStartNanos;

    /** For buckets at one endpoint. */
    public BucketSet(List<? extends ObjectStore> buckets, LongSupplier clock, ProblemRegistry problems) {
        this(buckets, buckets.stream().map(bucket -> bucket.getUrl("")).toList(), clock, problems);
    }

    /** {@code locations} are the results of {@link #getBucketLocation}. {@code clock} returns monotonic nanoseconds. */
    public BucketSet(
            List<? extends ObjectStore> buckets, List<String> locations, LongSupplier clock, ProblemRegistry problems) {
        this.locations = List.copyOf(locations);
        this.clock = clock;
        this.detector = new SlowBucketDetector(buckets.size(), clock);
        this.reporter = problems.createReporter(ProblemCode.BUCKET_SLOW);
        this.buckets = List.copyOf(buckets);
        this.layout = new BucketLayout(this.buckets);
    }

    @Override
    public CompletableFuture<Void> putObject(String key, ByteBuf content) {
        return sendUpload(
                startVerification(),
                content,
                markers -> detector.observeUpload(
                        getBucketIndex(key),
                        confirmUpload(key, markers, getBucket(key).putObject(key, content))));
    }

    @Override
    public CompletableFuture<Boolean> createObject(String key, ByteBuf content) {
        return sendUpload(
                startVerification()
                        .thenCompose(markers -> markers.isEmpty() && key.equals(BucketLayout.FIRST_OWNER_KEY)
                                ? layout.verifyLayout(true)
                                : CompletableFuture.completedFuture(markers)),
                content,
                markers -> confirmUpload(key, markers, getBucket(key).createObject(key, content)));
    }

    @Override
    public CompletableFuture<Void> composeObject(String key, List<ObjectRange> ranges, byte[] suffix) {
        return ranges.stream().allMatch(range -> getBucketIndex(range.key()) == getBucketIndex(key))
                ? sendUpload(
                        startVerification(),
                        null,
                        markers -> confirmUpload(key, markers, getBucket(key).composeObject(key, ranges, suffix)))
                : ObjectStore.super.composeObject(key, ranges, suffix);
    }

    @Override
    public int getMinCopyBytes() {
        return buckets.getFirst().getMinCopyBytes();
    }

    @Override
    public CompletableFuture<Void> abortUploads(Predicate<String> keyFilter) {
        return sendVerified(() -> Futures.collectResults(buckets.stream()
                        .map(bucket -> bucket.abortUploads(keyFilter))
                        .toList())
                .thenAccept(_ -> {}));
    }

    @Override
    public CompletableFuture<ByteBuf> getObject(String key) {
        reportSlowBuckets(); // An idle node makes only these requests.
        return sendVerified(() -> getBucket(key).getObject(key).whenComplete((_, failure) -> {
            if (key.equals(BucketLayout.FIRST_OWNER_KEY)) {
                recordOwnerReading(failure);
            }
        }));
    }

    @Override
    public CompletableFuture<Long> getObjectSize(String key) {
        return sendVerified(() -> getBucket(key).getObjectSize(key));
    }

    @Override
    public CompletableFuture<ObjectTail> getTail(String key, int maxLength) {
        return sendVerified(() -> getBucket(key).getTail(key, maxLength));
    }

    @Override
    public CompletableFuture<ByteBuf> getRange(String key, long offset, int length) {
        return sendVerified(() -> getBucket(key).getRange(key, offset, length));
    }

    @Override
    public CompletableFuture<List<String>> deleteObjects(List<String> keys) {
        var keysByIndex = keys.stream().collect(Collectors.groupingBy(this::getBucketIndex));
        return sendVerified(() -> Futures.collectResults(keysByIndex.entrySet().stream()
                        .map(group -> buckets.get(group.getKey()).deleteObjects(group.getValue()))
                        .toList())
                .thenApply(failedKeys ->
                        failedKeys.stream().flatMap(Collection::stream).toList()));
    }

    @Override
    public CompletableFuture<List<String>> listKeys(String prefix, String startAfter) {
        boolean spread = prefix.startsWith(SPREAD_PREFIX) || SPREAD_PREFIX.startsWith(prefix);
        return sendVerified(() -> Futures.collectResults((spread ? buckets : List.of(getBucket(prefix)))
                        .stream()
                                .map(bucket -> bucket.listKeys(prefix, startAfter))
                                .toList())
                .thenApply(BucketSet::mergePages));
    }

    @Override
    public CompletableFuture<Instant> fetchServerTime() {
        return buckets.getFirst().fetchServerTime();
    }

    @Override
    public String getUrl(String key) {
        return getBucket(key).getUrl(key);
    }

    /** Numbers the name until its hash selects a bucket that is not slow, so that readers need no other rule. */
    @Override
    public String chooseChunkKey(String key) {
        List<Integer> slowIndexes = reportSlowBuckets();
        int extensionIndex = key.lastIndexOf('.');
        String candidate = key;
        for (int number = 1;
                key.startsWith(SPREAD_PREFIX) && slowIndexes.contains(getBucketIndex(candidate));
                number++) {
            candidate = key.substring(0, extensionIndex) + "-alt" + number + key.substring(extensionIndex);
        }
        return candidate;
    }

    @Override
    public int getBucketCount() {
        return buckets.size();
    }

    @Override
    public String getBucketLocation(int index) {
        return locations.get(index);
    }

    /** Includes the index, since buckets at different endpoints can have the same URL. */
    String describeBucket(int index) {
        return "%s (bucket index=%d)".formatted(buckets.get(index).getUrl(""), index);
    }

    /** Fails unless the extra bucket {@code index} answers with its marker. Unclaimed buckets need none. */
    CompletableFuture<Void> probeBucket(int index) {
        return startVerification()
                .thenCompose(markers -> markers.isPresent()
                        ? layout.confirmMarker(index, markers.get())
                        : CompletableFuture.completedFuture(null));
    }

    @Override
    public void avoidBucket(int index, long durationNanos) {
        detector.avoidBucket(index, durationNanos);
    }

    /** Discards the verification when a missing owner record returns, since it may be that of substitutes. */
    private synchronized void recordOwnerReading(@Nullable Throwable failure) {
        if (failure == null && ownerMissing) {
            ownerMissing = false;
            verification = null;
        } else if (failure != null && Completions.hasCode(failure, ErrorCode.OBJECT_NOT_FOUND)) {
            ownerMissing = true;
        }
    }

    /** The owner record confirms an upload to the first bucket. */
    private <T> CompletableFuture<T> confirmUpload(String key, List<String> markers, CompletableFuture<T> upload) {
        int index = getBucketIndex(key);
        return index == 0
                ? upload
                : upload.thenCompose(
                        result -> layout.confirmMarker(index, markers).thenApply(_ -> result));
    }

    private List<Integer> reportSlowBuckets() {
        List<Integer> slowIndexes = detector.listSlowIndexes();
        if (slowIndexes.isEmpty()) {
            reporter.clearProblem();
        } else {
            reporter.raiseProblem("uploads to %s are slow or fail, so new chunks go to the other buckets"
                    .formatted(slowIndexes.stream()
                            .map(index -> buckets.get(index).getUrl(""))
                            .toList()));
        }
        return slowIndexes;
    }

    /** Ends the page where the first of the buckets' pages ends, since that bucket may have further keys right after it. */
    private static List<String> mergePages(List<List<String>> pages) {
        String lastKey = pages.stream()
                .filter(page -> !page.isEmpty())
                .map(List::getLast)
                .min(Comparator.naturalOrder())
                .orElse("");
        return pages.stream()
                .flatMap(Collection::stream)
                .filter(key -> key.compareTo(lastKey) <= 0)
                .distinct()
                .sorted()
                .toList();
    }

    private ObjectStore getBucket(String key) {
        return buckets.get(getBucketIndex(key));
    }

    /** Part of the stored format. The multiplication mixes the checksum, whose bits are linear in those of the key. */
    @Override
    public int getBucketIndex(String key) {
        if (!key.startsWith(SPREAD_PREFIX)) {
            return (key.startsWith(FenceKeys.PREFIX)
                            ? FenceKeys.parseBucketIndex(key)
                            : ExtraBucketClaim.parseBucketIndex(key))
                    % buckets.size();
        }
        var checksum = new CRC32C();
        checksum.update(key.getBytes(UTF_8));
        return (int) (((checksum.getValue() * 0x9E3779B97F4A7C15L) >>> 32) % buckets.size());
    }

    private <T> CompletableFuture<T> sendVerified(Supplier<CompletableFuture<T>> request) {
        return sendAfterCheck(startVerification(), null, _ -> request.get());
    }

    /** Passes the markers to {@code upload}, and fails if there are none. */
    private <T> CompletableFuture<T> sendUpload(
            CompletableFuture<Optional<List<String>>> verifiedMarkers,
            @Nullable ByteBuf content,
            Function<List<String>, CompletableFuture<T>> upload) {
        return sendAfterCheck(
                verifiedMarkers.thenApply(markers -> markers.orElseThrow(() -> layout.createMissingMarkerError(0))),
                content,
                upload);
    }

    /** Sends {@code request}, or releases {@code content} if {@code check} fails. Failures are not wrapped. */
    private static <C, T> CompletableFuture<T> sendAfterCheck(
            CompletableFuture<C> check, @Nullable ByteBuf content, Function<C, CompletableFuture<T>> request) {
        var result = new CompletableFuture<T>();
        var _ = check.whenComplete((_, failure) -> {
                    if (failure != null && content != null) {
                        content.release();
                    }
                })
                .thenCompose(request)
                .whenComplete((value, failure) -> {
                    if (failure != null) {
                        result.completeExceptionally(Completions.unwrapFailure(failure));
                    } else if (!result.complete(value)) {
                        ReferenceCountUtil.release(value);
                    }
                });
        return result;
    }

    /** Starts another attempt beside a pending one, and the first result counts, since every request awaits it. */
    private synchronized CompletableFuture<Optional<List<String>>> startVerification() {
        // One reading of the state, since an attempt can complete on another thread.
        boolean done = verification != null && verification.isDone();
        if (verification == null
                || (done
                        && (verification.isCompletedExceptionally()
                                || verification.resultNow().isEmpty()))) {
            verification = new CompletableFuture<>();
        } else if (done || clock.getAsLong() - attemptStartNanos < ATTEMPT_INTERVAL_NANOS) {
            return verification;
        }
        attemptStartNanos = clock.getAsLong();
        CompletableFuture<Optional<List<String>>> result = verification;
        var _ = layout.verifyLayout(false).whenComplete((markers, failure) -> {
            if (failure == null) {
                result.complete(markers);
            } else {
                result.completeExceptionally(failure);
            }
        });
        return result;
    }
}
