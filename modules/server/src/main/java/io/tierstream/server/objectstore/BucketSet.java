package io.tierstream.server.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.util.ReferenceCountUtil;
import io.tierstream.client.cluster.Futures;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocol.runtime.ObjectRange;
import io.tierstream.protocol.runtime.ObjectStore;
import io.tierstream.protocol.runtime.ProblemRegistry;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A fixed list of buckets as one store. Keys under {@code data/} are spread by a hash, and all others are in the first bucket.
 * No request is made until {@link BucketLayout} has accepted the list.
 */
public final class BucketSet implements ObjectStore {
    private static final String SPREAD_PREFIX = "data/";
    private static final long ATTEMPT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final List<? extends ObjectStore> buckets;
    private final BucketLayout layout;
    private final SlowBucketDetector detector;
    private final ProblemRegistry.Reporter reporter;
    private final LongSupplier clock;
    private @Nullable CompletableFuture<Void> verification;
    private long attemptStartNanos;

    /** {@code clock} returns monotonic nanoseconds. */
    public BucketSet(List<? extends ObjectStore> buckets, LongSupplier clock, ProblemRegistry problems) {
        this.clock = clock;
        this.detector = new SlowBucketDetector(buckets.size(), clock);
        this.reporter = problems.createReporter(ProblemCode.BUCKET_SLOW);
        this.buckets = List.copyOf(buckets);
        this.layout = new BucketLayout(this.buckets);
    }

    @Override
    public CompletableFuture<Void> putObject(String key, ByteBuf content) {
        return sendVerified(
                content,
                () -> detector.observeUpload(
                        getBucketIndex(key), confirmUpload(key, getBucket(key).putObject(key, content))));
    }

    @Override
    public CompletableFuture<Boolean> createObject(String key, ByteBuf content) {
        return sendVerified(content, () -> getBucket(key).createObject(key, content));
    }

    @Override
    public CompletableFuture<Void> composeObject(String key, List<ObjectRange> ranges, byte[] suffix) {
        return ranges.stream().allMatch(range -> getBucketIndex(range.key()) == getBucketIndex(key))
                ? sendVerified(null, () -> confirmUpload(key, getBucket(key).composeObject(key, ranges, suffix)))
                : ObjectStore.super.composeObject(key, ranges, suffix);
    }

    @Override
    public int getMinCopyBytes() {
        return buckets.getFirst().getMinCopyBytes();
    }

    @Override
    public CompletableFuture<Void> abortUploads(Predicate<String> keyFilter) {
        return sendVerified(
                null,
                () -> Futures.collectResults(buckets.stream()
                                .map(bucket -> bucket.abortUploads(keyFilter))
                                .toList())
                        .thenAccept(_ -> {}));
    }

    @Override
    public CompletableFuture<ByteBuf> getObject(String key) {
        reportSlowBuckets(); // An idle node makes only these requests.
        return sendVerified(null, () -> getBucket(key).getObject(key));
    }

    @Override
    public CompletableFuture<Long> getObjectSize(String key) {
        return sendVerified(null, () -> getBucket(key).getObjectSize(key));
    }

    @Override
    public CompletableFuture<ByteBuf> getRange(String key, long offset, int length) {
        return sendVerified(null, () -> getBucket(key).getRange(key, offset, length));
    }

    @Override
    public CompletableFuture<List<String>> deleteObjects(List<String> keys) {
        var keysByIndex = keys.stream().collect(Collectors.groupingBy(this::getBucketIndex));
        return sendVerified(
                null,
                () -> Futures.collectResults(keysByIndex.entrySet().stream()
                                .map(group -> buckets.get(group.getKey()).deleteObjects(group.getValue()))
                                .toList())
                        .thenApply(failedKeys ->
                                failedKeys.stream().flatMap(Collection::stream).toList()));
    }

    @Override
    public CompletableFuture<List<String>> listKeys(String prefix, String startAfter) {
        boolean spread = prefix.startsWith(SPREAD_PREFIX) || SPREAD_PREFIX.startsWith(prefix);
        return sendVerified(
                null,
                () -> Futures.collectResults(buckets.stream()
                                .limit(spread ? buckets.size() : 1)
                                .map(bucket -> bucket.listKeys(prefix, startAfter))
                                .toList())
                        .thenApply(BucketSet::mergePages));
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

    /** The owner record confirms an upload to the first bucket. */
    private CompletableFuture<Void> confirmUpload(String key, CompletableFuture<Void> upload) {
        int index = getBucketIndex(key);
        return index == 0 ? upload : upload.thenCompose(_ -> layout.confirmUpload(index));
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
            return 0;
        }
        var checksum = new CRC32C();
        checksum.update(key.getBytes(UTF_8));
        return (int) (((checksum.getValue() * 0x9E3779B97F4A7C15L) >>> 32) % buckets.size());
    }

    /** Sends {@code request}, or releases {@code content} if the layout is not accepted. Failures are not wrapped. */
    private <T> CompletableFuture<T> sendVerified(@Nullable ByteBuf content, Supplier<CompletableFuture<T>> request) {
        var result = new CompletableFuture<T>();
        var _ = startVerification()
                .whenComplete((_, failure) -> {
                    if (failure != null && content != null) {
                        content.release();
                    }
                })
                .thenCompose(_ -> request.get())
                .whenComplete((value, failure) -> {
                    if (failure != null) {
                        result.completeExceptionally(Completions.unwrapFailure(failure));
                    } else if (!result.complete(value)) {
                        ReferenceCountUtil.release(value);
                    }
                });
        return result;
    }

    /**
     * Starts another attempt beside a pending one, and the first result counts. Until its first connection, the SDK's pool can
     * leave a request pending after a refused connection, and only a later request ends it.
     */
    private synchronized CompletableFuture<Void> startVerification() {
        if (verification == null || verification.isCompletedExceptionally()) {
            verification = new CompletableFuture<>();
        } else if (verification.isDone() || clock.getAsLong() - attemptStartNanos < ATTEMPT_INTERVAL_NANOS) {
            return verification;
        }
        attemptStartNanos = clock.getAsLong();
        CompletableFuture<Void> result = verification;
        var _ = layout.verifyLayout().whenComplete((_, failure) -> {
            if (failure == null) {
                result.complete(null);
            } else {
                result.completeExceptionally(failure);
            }
        });
        return result;
    }
}
