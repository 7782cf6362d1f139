package io.tierstream.kafka.produce;

import io.tierstream.client.cluster.Futures;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.protocol.message.FingerprintMessage;
import io.tierstream.protocol.message.PartitionMessage;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A session's right to send batches without an update of its {@link ProducerProgress}. Each update grants it for a time, and for the
 * sequences up to a limit that the table names. A later session thus knows which sequences may be stored in part, and when
 * this one has stopped. Confined to its event loop.
 */
final class ProducerLease {
    private static final long DURATION_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long RENEWAL_INTERVAL_NANOS = DURATION_NANOS / 4;

    /** Allows for another node's slower clock. */
    private static final long INHERITED_DURATION_NANOS = DURATION_NANOS + DURATION_NANOS / 20;

    private static final long REPORT_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int MAX_UNUSED_SEQUENCE_COUNT = FingerprintMessage.MAX_LISTED_SEQUENCES / 4;

    private final EventLoop loop;
    private final ProducerProgress progress;
    private final long openNanos;
    private final boolean earlierLeaseFound;

    /** Null until the first wait. */
    private @Nullable CompletableFuture<Void> earlierLeasesEnded;

    private @Nullable CompletableFuture<Void> otherLeasesEnded;
    private boolean progressSaved;

    private @Nullable Grant confirmedGrant;
    private @Nullable Grant latestGrant;
    private long savedStoredEndSequence;
    private long eventCountSinceRenewal;
    private boolean failed;

    /** Whether the table may name a lease of this session. */
    private boolean unreleased;

    /**
     * It is due for renewal from {@code renewalSequence} on. It covers one {@linkplain ProducePipeline pipeline}, since a producer that has had
     * an error or reconnected may have used another node meanwhile.
     */
    private record Grant(
            long pipelineId, long startNanos, long renewalSequence, long endSequence, CompletableFuture<Void> saved) {}

    ProducerLease(EventLoop loop, ProducerProgress progress) {
        this.loop = loop;
        this.progress = progress;
        this.openNanos = loop.getNanos();
        this.earlierLeaseFound = progress.getLeases().getInheritedEndSequence() > 0;
        this.savedStoredEndSequence = progress.getStoredEndSequence();
    }

    /** Fetches the progress once the earlier sessions that still run have ended their leases, so that a gap can be judged. */
    static CompletableFuture<ProducerProgress> fetchSettledProgress(TokenContext context, ProducerKey key) {
        return pollProgress(
                context, key, context.getCluster().getLoop().getNanos() + DURATION_NANOS + 2 * RENEWAL_INTERVAL_NANOS);
    }

    private static CompletableFuture<ProducerProgress> pollProgress(
            TokenContext context, ProducerKey key, long deadlineNanos) {
        EventLoop loop = context.getCluster().getLoop();
        return ProducerProgress.fetchProgress(context, key)
                .thenCompose(progress -> progress.getLeases()
                        .fetchReports()
                        .thenCompose(settled -> settled || loop.getNanos() - deadlineNanos >= 0
                                ? CompletableFuture.completedFuture(progress)
                                : awaitDelay(loop, TokenContext.RETRY_DELAY.toNanos())
                                        .thenCompose(_ -> pollProgress(context, key, deadlineNanos))));
    }

    private static CompletableFuture<Void> awaitDelay(EventLoop loop, long delayNanos) {
        var elapsed = new CompletableFuture<Void>();
        loop.schedule(delayNanos, () -> elapsed.complete(null));
        return elapsed;
    }

    /** Returns whether an update has failed, usually because another session has made one. */
    boolean hasFailed() {
        return failed;
    }

    /** Returns a future that completes when the batch that has just arrived may be sent. */
    CompletableFuture<Void> coverBatch(long endSequence, int eventCount, long pipelineId) {
        long nowNanos = loop.getNanos();
        Grant confirmed = confirmedGrant;
        Grant latest = latestGrant;
        eventCountSinceRenewal += eventCount;
        if (latest == null
                || latest.pipelineId != pipelineId
                || nowNanos - latest.startNanos >= RENEWAL_INTERVAL_NANOS
                || endSequence > latest.renewalSequence) {
            latest = renewLease(nowNanos, endSequence, eventCount, pipelineId);
        }
        boolean covered = confirmed != null
                && confirmed.pipelineId == pipelineId
                && nowNanos - confirmed.startNanos < DURATION_NANOS
                && endSequence <= confirmed.endSequence;
        return covered ? CompletableFuture.allOf() : latest.saved;
    }

    /** Returns a future that completes when a later session could find out that the events before {@code endSequence} are stored. */
    CompletableFuture<Void> coverAcknowledgement(long endSequence) {
        return endSequence - savedStoredEndSequence <= FingerprintMessage.MAX_LISTED_SEQUENCES
                ? CompletableFuture.allOf()
                : saveProgress();
    }

    /**
     * Returns a future that completes when no earlier session sends a batch that it receives from now on, since their leases have expired or
     * been reported. A producer with a shorter request timeout abandons each session before the expiry, so it depends on the reports.
     */
    CompletableFuture<Void> awaitEarlierLeases() {
        long remainingNanos = openNanos + INHERITED_DURATION_NANOS - loop.getNanos();
        if (!earlierLeaseFound || remainingNanos <= 0) {
            return CompletableFuture.allOf();
        }
        if (earlierLeasesEnded == null) {
            earlierLeasesEnded = awaitDelay(loop, remainingNanos);
            pollReports(progress.getLeases()::detectEndOfInheritedLeases, earlierLeasesEnded);
        }
        return earlierLeasesEnded;
    }

    /**
     * Like {@link #awaitEarlierLeases}, for those of other nodes that still run. The producer can return to its connection there, and
     * that session would store other records at the sequences that this one has used.
     */
    CompletableFuture<Void> awaitOtherNodes() {
        if (otherLeasesEnded == null) {
            var ended = new CompletableFuture<Void>();
            otherLeasesEnded = ended;
            LeaseRecords leases = progress.getLeases();
            long remainingNanos = openNanos + INHERITED_DURATION_NANOS - loop.getNanos();
            if (remainingNanos <= 0 || leases.findLeasesOfOtherNodes().isEmpty()) {
                ended.complete(null);
            } else {
                loop.schedule(remainingNanos, () -> {
                    // Only a saved update proves that they were not renewed.
                    if (ended.complete(null) && progressSaved) {
                        leases.reportExpiryOnOtherNodes();
                    }
                });
                pollReports(leases::detectEndOnOtherNodes, ended);
            }
        }
        return otherLeasesEnded;
    }

    private void pollReports(Supplier<CompletableFuture<Boolean>> detector, CompletableFuture<Void> leasesEnded) {
        if (leasesEnded.isDone()) {
            return;
        }
        var _ = detector.get().whenComplete((reported, error) -> {
            if (error == null && reported) {
                leasesEnded.complete(null);
            } else {
                loop.schedule(REPORT_POLL_INTERVAL_NANOS, () -> pollReports(detector, leasesEnded));
            }
        });
    }

    /** Returns the time until the lease expires, which is not positive without one. */
    long getRemainingNanos() {
        return latestGrant == null ? 0 : latestGrant.startNanos + DURATION_NANOS - loop.getNanos();
    }

    /** Makes the table exact. Every batch that was sent must be stored. */
    CompletableFuture<Void> releaseLease() {
        if (latestGrant == null) {
            return CompletableFuture.allOf();
        }
        confirmedGrant = null;
        latestGrant = null;
        return saveProgress().thenRun(() -> unreleased = latestGrant != null);
    }

    /**
     * Ends the lease of a session that has failed, and has taken no batch from {@code endSequence} on. The report follows the end of the
     * earlier leases, which this session may have removed from the table.
     */
    void abandonLease(long endSequence) {
        if (unreleased) {
            unreleased = false;
            var _ = awaitEarlierLeases().thenRun(() -> progress.getLeases().reportUsage(endSequence));
        }
    }

    CompletableFuture<Void> saveProgress() {
        long storedEndSequence = progress.getStoredEndSequence();
        return progress.saveProgress(latestGrant == null ? 0 : latestGrant.endSequence)
                .whenComplete((_, error) -> {
                    failed |= error != null;
                    if (error == null) {
                        progressSaved = true;
                        savedStoredEndSequence = Math.max(savedStoredEndSequence, storedEndSequence);
                    }
                });
    }

    /** Half of the unused sequences last for two renewal intervals at the present rate, or for two windows of batches. */
    private Grant renewLease(long nowNanos, long endSequence, int eventCount, long pipelineId) {
        long unusedCount = Math.min(
                4 * Math.max(eventCountSinceRenewal, (long) PartitionMessage.MAX_RECENT_BATCH_COUNT * eventCount),
                MAX_UNUSED_SEQUENCE_COUNT);
        long leaseEndSequence = Math.max(endSequence + unusedCount, latestGrant == null ? 0 : latestGrant.endSequence);
        var grant = new Grant(
                pipelineId, nowNanos, endSequence + unusedCount / 2, leaseEndSequence, new CompletableFuture<>());
        eventCountSinceRenewal = 0;
        unreleased = true;
        latestGrant = grant;
        Futures.handleOutcome(
                loop,
                saveProgress(),
                _ -> {
                    if (latestGrant != null) {
                        confirmedGrant = grant;
                    }
                    grant.saved.complete(null);
                },
                grant.saved::completeExceptionally);
        return grant;
    }
}
