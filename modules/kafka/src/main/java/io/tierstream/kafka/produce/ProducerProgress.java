package io.tierstream.kafka.produce;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.kafka.TableCodec;
import io.tierstream.client.partition.TableHandle;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.protocol.message.PartitionMessage;
import io.tierstream.protocol.message.PartitionMessage.PartitionBatch;
import io.tierstream.protocol.message.TableMessage;
import io.tierstream.protocol.message.TableMessage.Table;
import io.tierstream.protocol.message.TableMessage.TableEntry;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.protocol.schema.Since;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;

/**
 * The sequences that a producer has used in a keyed stream. A batch is first <em>reserved</em>, which binds its sequences to its
 * records, and then <em>stored</em>. The high bits of each sequence are the producer's epoch. A table has this state as of the last
 * {@linkplain ProducerLease renewal}, and its update fails if another node has made one. Confined to its event loop.
 */
public final class ProducerProgress {
    private static final String STORED_KEY = "progress";
    private static final String RESERVED_KEY = "reserved";

    /** The bounds of the sequences that format version 1 has stored without reservations. It wrote the first key. */
    private static final String UNRESERVED_START_KEY = "start";

    private static final String UNRESERVED_END_KEY = "unreserved";

    /** Exceeds the session epochs of formats 1 to 3, which the controller allocated. */
    private static final long MIN_SESSION_EPOCH = 1L << 40;

    private static final String OVERTAKEN_KEY = "overtaken";
    private static final int MAX_OVERTAKEN_BATCH_COUNT = 12 * PartitionMessage.MAX_RECENT_BATCH_COUNT;

    /** The same for all new progress, so that a restore that has lost the progress still finds the producer's fingerprints. */
    private static final long NEW_INCARNATION = 1;

    /** Outlasts the writer entries, which would refuse the records of a wrapped sequence whose progress has expired. */
    private static final Duration TIME_TO_LIVE = Limits.DEDUPLICATION_WINDOW.plusDays(1);

    private final ProducerKey key;
    private final TableHandle table;
    private final int clusterHash;
    private final long incarnation;

    /** The reserved end in the cluster that a restore has continued, or 0. */
    private final long restoredEndSequence;

    private final LeaseRecords leases;
    private final long unreservedStartSequence;
    private final long unreservedEndSequence;
    private boolean unreservedEndChanged;
    private final List<BatchDigest> batches = new ArrayList<>();
    private final SequencedSet<ReservedBatch> overtakenBatches = new LinkedHashSet<>();
    private boolean overtakenBatchesChanged;
    private long lastPipelineId;
    private long storedEndSequence;
    private long reservedEndSequence;
    private boolean epochEnded;
    private long skippedEndSequence;

    public record Progress(long sequence) {}

    record BatchDigest(int eventCount, int checksum) {}

    record ReservedBatch(long firstSequence, BatchDigest digest) {}

    /** The last batches of earlier {@linkplain ProducePipeline pipelines}, whose answers the producer may still lack. */
    record OvertakenBatches(List<ReservedBatch> batches) {}

    /**
     * The latest batches of an epoch, which are consecutive up to {@code endSequence}.
     *
     * @param clusterHash tells progress that a restore has inherited, whose events may be lost
     * @param incarnation a part of the native writer id, which is random if format version 2 or 3 has created the progress
     * @param epochEnded whether the epoch of {@code endSequence} takes no further batch
     * @param skippedEndSequence the end of the latest batch that was {@linkplain #skipBatchesBefore skipped}, or 0
     */
    record Reservations(
            int clusterHash,
            long incarnation,
            long endSequence,
            List<BatchDigest> batches,
            boolean epochEnded,
            @Since(4) long skippedEndSequence) {}

    private ProducerProgress(ProducerKey key, TableHandle table, LeaseRecords leases, Table content, int clusterHash) {
        this.key = key;
        this.table = table;
        this.clusterHash = clusterHash;
        unreservedStartSequence = decodeSequence(content, UNRESERVED_START_KEY);
        Optional<Reservations> savedReservations = decodeEntry(content, RESERVED_KEY, Reservations.class);
        long storedEnd = Math.max(
                decodeSequence(content, STORED_KEY), savedReservations.isEmpty() ? unreservedStartSequence : 0);
        // Format version 1 has no reservations, and no incarnation in its writer ids.
        Reservations reservations = savedReservations.orElse(
                new Reservations(clusterHash, storedEnd == 0 ? NEW_INCARNATION : 0, storedEnd, List.of(), false, 0));
        boolean current = reservations.clusterHash == clusterHash;
        this.incarnation = reservations.incarnation; // Its restored fingerprints recognize a retry.
        this.restoredEndSequence = current ? 0 : reservations.endSequence;
        if (current) {
            storedEndSequence = storedEnd;
            reservedEndSequence = reservations.endSequence;
            epochEnded = reservations.epochEnded;
            skippedEndSequence = reservations.skippedEndSequence;
            batches.addAll(reservations.batches);
            decodeEntry(content, OVERTAKEN_KEY, OvertakenBatches.class)
                    .ifPresent(saved -> overtakenBatches.addAll(saved.batches));
        }
        this.leases = leases;
        if (!current) {
            leases.discardInheritedLeases();
        }
        overtakenBatchesChanged = !current;
        long savedUnreservedEnd = decodeSequence(content, UNRESERVED_END_KEY);
        unreservedEndSequence = savedReservations.isEmpty() ? storedEnd : current ? savedUnreservedEnd : 0;
        unreservedEndChanged = unreservedEndSequence != savedUnreservedEnd;
    }

    static CompletableFuture<ProducerProgress> fetchProgress(TokenContext context, ProducerKey key) {
        ClusterClient cluster = context.getCluster();
        int containerId = ProduceRequests.getProgressContainerId(key.producerId());
        String name = TableMessage.PRODUCER_TABLE_PREFIX
                + "%d/%d/%d".formatted(key.streamId(), key.producerId(), key.partition());
        return TableHandle.fetchTable(cluster, containerId, name)
                .thenApply(content -> new ProducerProgress(
                        key,
                        new TableHandle(cluster, containerId, name, content.version(), TIME_TO_LIVE),
                        new LeaseRecords(context, containerId, name, content),
                        content,
                        cluster.getViewTracker().getView().clusterId().hashCode()));
    }

    static long getEpoch(long sequence) {
        return sequence >>> PartitionBatch.SEQUENCE_BITS;
    }

    static long getFirstSequence(long epoch) {
        return epoch << PartitionBatch.SEQUENCE_BITS;
    }

    CompletableFuture<Boolean> detectForeignUpdate() {
        return table.detectForeignUpdate();
    }

    long getStreamId() {
        return key.streamId();
    }

    /** Follows a completed {@link #saveProgress}, whose version exceeds that of every earlier session. */
    WriterSession createWriterSession() {
        return WriterSession.createFingerprinted(formatWriterId(), MIN_SESSION_EPOCH + table.getVersion());
    }

    LeaseRecords getLeases() {
        return leases;
    }

    String formatWriterId() {
        return "kafka-%d-%d%s"
                .formatted(
                        key.producerId(), key.partition(), incarnation == 0 ? "" : "-" + Long.toHexString(incarnation));
    }

    /** Returns whether each batch under the native writer id was reserved before it was sent, unlike those of format version 1. */
    boolean hasReservedAllBatches() {
        return incarnation != 0;
    }

    /** Returns the sequence before which every reserved batch of its epoch is stored or skipped. */
    long getStoredEndSequence() {
        return storedEndSequence;
    }

    /** Returns 0 for an unknown producer. */
    long getReservedEndSequence() {
        return reservedEndSequence;
    }

    /** Returns the sequence near which a producer's wrapped one lies. A restore forgets the reservations, but not the wraps. */
    long getExpectedSequence(long epoch) {
        long endSequence = reservedEndSequence == 0 ? restoredEndSequence : reservedEndSequence;
        return getEpoch(endSequence) == epoch ? endSequence : getFirstSequence(epoch);
    }

    boolean hasEpochEnded(long epoch) {
        return epochEnded && epoch == getEpoch(reservedEndSequence);
    }

    /** Returns the sequence before which it is unknown whether a batch is stored, or 0. */
    long getSkippedEndSequence() {
        return skippedEndSequence;
    }

    /** Returns whether one of the latest or overtaken batches has exactly these sequences and records. */
    boolean isReserved(long firstSequence, BatchDigest digest) {
        var batch = new ReservedBatch(firstSequence, digest);
        return listLatestBatches().contains(batch) || overtakenBatches.contains(batch);
    }

    /** Returns whether one of the latest batches has one of these sequences. */
    boolean overlapsReservation(long firstSequence, int eventCount) {
        return !batches.isEmpty()
                && firstSequence + eventCount > listLatestBatches().getFirst().firstSequence;
    }

    /** Returns whether format version 1 has stored these sequences, of whose records it kept no digest. */
    boolean isStoredUnverified(long firstSequence, int eventCount) {
        return firstSequence >= unreservedStartSequence && firstSequence + eventCount <= unreservedEndSequence;
    }

    /** Takes effect with {@link #saveProgress}, as do the other changes. */
    void reserveBatch(long firstSequence, BatchDigest digest, long pipelineId) {
        continueAt(firstSequence);
        if (pipelineId != lastPipelineId) {
            lastPipelineId = pipelineId;
            overtakenBatchesChanged |= overtakenBatches.addAll(listLatestBatches());
            while (overtakenBatches.size() > MAX_OVERTAKEN_BATCH_COUNT) {
                overtakenBatches.removeFirst();
            }
        }
        batches.add(digest);
        if (batches.size() > PartitionMessage.MAX_RECENT_BATCH_COUNT) {
            batches.removeFirst();
        }
        reservedEndSequence += digest.eventCount;
    }

    void endEpoch(long epoch) {
        continueAt(Math.max(reservedEndSequence, getFirstSequence(epoch)));
        epochEnded = true;
    }

    /** Gives up the batches before {@code sequence}, which may be stored in part. */
    void skipBatchesBefore(long sequence) {
        skippedEndSequence = sequence;
        markStored(sequence);
    }

    void markStored(long endSequence) {
        storedEndSequence = Math.max(storedEndSequence, endSequence); // Dependents of a future run in no fixed order.
        continueAt(Math.max(reservedEndSequence, endSequence));
    }

    /** {@code leaseEndSequence} is 0 if this session has no lease. */
    CompletableFuture<Void> saveProgress(long leaseEndSequence) {
        var reservations = new Reservations(
                clusterHash, incarnation, reservedEndSequence, batches, epochEnded, skippedEndSequence);
        List<TableEntry> entries = new ArrayList<>(3);
        entries.add(TableCodec.encode(STORED_KEY, Progress.class, new Progress(storedEndSequence)));
        entries.add(TableCodec.encode(RESERVED_KEY, Reservations.class, reservations));
        entries.addAll(leases.listChanges(leaseEndSequence, storedEndSequence));
        if (overtakenBatchesChanged) {
            overtakenBatchesChanged = false;
            entries.add(TableCodec.encode(
                    OVERTAKEN_KEY, OvertakenBatches.class, new OvertakenBatches(List.copyOf(overtakenBatches))));
        }
        if (unreservedEndChanged) {
            unreservedEndChanged = false;
            entries.add(TableCodec.encode(UNRESERVED_END_KEY, Progress.class, new Progress(unreservedEndSequence)));
        }
        return table.updateEntries(entries);
    }

    private List<ReservedBatch> listLatestBatches() {
        List<ReservedBatch> latestBatches = new ArrayList<>();
        long sequence = reservedEndSequence;
        for (BatchDigest digest : batches.reversed()) {
            sequence -= digest.eventCount;
            latestBatches.addFirst(new ReservedBatch(sequence, digest));
        }
        return latestBatches;
    }

    /** A new epoch, the first batch of an unknown producer, and those after an inherited lease do not follow the last reservation. */
    private void continueAt(long sequence) {
        if (sequence != reservedEndSequence) {
            batches.clear();
            epochEnded = false;
            reservedEndSequence = sequence;
            storedEndSequence = sequence;
        }
    }

    private static long decodeSequence(Table content, String key) {
        return decodeEntry(content, key, Progress.class).map(Progress::sequence).orElse(0L);
    }

    private static <T> Optional<T> decodeEntry(Table content, String key, Class<T> type) {
        return content.entries().stream()
                .filter(entry -> entry.key().equals(key))
                .map(entry -> TableCodec.decode(type, entry))
                .findFirst();
    }
}
