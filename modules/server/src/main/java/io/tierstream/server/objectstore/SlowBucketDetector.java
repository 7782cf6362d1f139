package io.tierstream.server.objectstore;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Compares the uploads to several buckets. A bucket is slow while an upload to it has waited or failed for several times as
 * long as those to another bucket take, and for a while afterwards. At least one bucket is never slow. Thread-safe.
 */
final class SlowBucketDetector {
    private static final long MIN_SLOW_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int SLOW_FACTOR = 4;
    private static final long AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** The peak duration loses this part of its value with each upload. */
    private static final int PEAK_DECAY_DIVISOR = 16;

    private final LongSupplier clock;
    private final List<Bucket> buckets = new ArrayList<>();

    /** Compared by identity. */
    private static final class Upload {
        final long startNanos;

        Upload(long startNanos) {
            this.startNanos = startNanos;
        }
    }

    private static final class Bucket {
        /** In the order of their start. */
        final Set<Upload> pendingUploads = new LinkedHashSet<>();

        long peakDurationNanos;
        boolean failing;
        long firstFailureNanos;
        long lastFailureNanos;
        long avoidanceEndNanos;

        long getWaitNanos(long nowNanos) {
            long pendingNanos = pendingUploads.isEmpty()
                    ? 0
                    : nowNanos - pendingUploads.iterator().next().startNanos;
            return Math.max(pendingNanos, failing ? lastFailureNanos - firstFailureNanos : 0);
        }

        boolean isAvoided(long nowNanos) {
            return avoidanceEndNanos - nowNanos > 0;
        }
    }

    SlowBucketDetector(int bucketCount, LongSupplier clock) {
        this.clock = clock;
        while (buckets.size() < bucketCount) {
            buckets.add(new Bucket());
            buckets.getLast().avoidanceEndNanos = clock.getAsLong();
        }
    }

    /** Times {@code request}, which has just started, and returns it. */
    synchronized <T> CompletableFuture<T> observeUpload(int bucketIndex, CompletableFuture<T> request) {
        Bucket bucket = buckets.get(bucketIndex);
        var upload = new Upload(clock.getAsLong());
        bucket.pendingUploads.add(upload);
        var _ = request.whenComplete((_, failure) -> recordResult(bucket, upload, failure == null));
        return request;
    }

    /** Counts a bucket as slow for at least {@code durationNanos}, unless all others are slow. */
    synchronized void avoidBucket(int bucketIndex, long durationNanos) {
        long nowNanos = clock.getAsLong();
        Bucket bucket = buckets.get(bucketIndex);
        if (!bucket.isAvoided(nowNanos + durationNanos)
                && IntStream.range(0, buckets.size())
                        .anyMatch(index ->
                                index != bucketIndex && !buckets.get(index).isAvoided(nowNanos))) {
            bucket.avoidanceEndNanos = nowNanos + durationNanos;
        }
    }

    synchronized List<Integer> listSlowIndexes() {
        long nowNanos = clock.getAsLong();
        for (Bucket bucket : buckets) {
            long waitNanos = bucket.getWaitNanos(nowNanos);
            if (waitNanos > MIN_SLOW_NANOS
                    && buckets.stream()
                            .filter(other -> !other.isAvoided(nowNanos) && !other.failing)
                            .mapToLong(other -> Math.max(other.peakDurationNanos, other.getWaitNanos(nowNanos)))
                            .anyMatch(otherNanos -> waitNanos > SLOW_FACTOR * otherNanos)) {
                bucket.avoidanceEndNanos = nowNanos + AVOIDANCE_NANOS;
                bucket.failing = false;
            }
        }
        return IntStream.range(0, buckets.size())
                .filter(index -> buckets.get(index).isAvoided(nowNanos))
                .boxed()
                .toList();
    }

    private synchronized void recordResult(Bucket bucket, Upload upload, boolean succeeded) {
        long nowNanos = clock.getAsLong();
        bucket.pendingUploads.remove(upload);
        if (succeeded) {
            bucket.peakDurationNanos = Math.max(
                    nowNanos - upload.startNanos,
                    bucket.peakDurationNanos - bucket.peakDurationNanos / PEAK_DECAY_DIVISOR);
        } else {
            bucket.firstFailureNanos = bucket.failing ? bucket.firstFailureNanos : upload.startNanos;
            bucket.lastFailureNanos = nowNanos;
        }
        bucket.failing = !succeeded;
    }
}
