package io.tierstream.kafka.produce;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.kafka.TableCodec;
import io.tierstream.client.partition.TableHandle;
import io.tierstream.kafka.produce.ProducerProgress.Progress;
import io.tierstream.protocol.message.TableMessage.Table;
import io.tierstream.protocol.message.TableMessage.TableEntry;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.runtime.Completions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The entries of a producer's table that name the {@linkplain ProducerLease leases} and their last sequences. A session that has lost the
 * table cannot release its lease there, so it reports in a second table how much of it it has used. Confined to its event loop.
 */
final class LeaseRecords {
    /** Has no slash, which would make the key an offset that needs the read right. */
    private static final String KEY_PREFIX = "leased-";

    /** Stands for the leases beyond {@link #MAX_COUNT}. */
    private static final String MERGED_KEY = KEY_PREFIX + "merged";

    private static final int MAX_COUNT = 32;
    private static final int MAX_REPORT_ATTEMPT_COUNT = 3;
    private static final Duration REPORT_TIME_TO_LIVE = Duration.ofHours(1);

    private final ClusterClient cluster;
    private final int containerId;
    private final String reportTableName;
    private final String ownKey;

    /** The ends of earlier sessions' leases, by key. */
    private final Map<String, Long> inheritedEnds;

    /** The keys of {@link #inheritedEnds} before this session has removed any. */
    private final Set<String> initialKeys;

    LeaseRecords(ClusterClient cluster, int containerId, String tableName, Table content) {
        this.cluster = cluster;
        this.containerId = containerId;
        this.reportTableName = tableName + "/used";
        this.ownKey =
                KEY_PREFIX + Long.toHexString(cluster.getLoop().getRandom().nextLong());
        this.inheritedEnds = decodeEnds(content);
        this.initialKeys = Set.copyOf(inheritedEnds.keySet());
    }

    /** Returns 0 without an inherited lease. */
    long getInheritedEndSequence() {
        return inheritedEnds.values().stream().max(Long::compare).orElse(0L);
    }

    /** Forgets the inherited leases at the next update. */
    void discardInheritedLeases() {
        inheritedEnds.replaceAll((_, _) -> 0L);
    }

    /** Narrows the inherited leases to what their sessions have used. Returns whether all have reported that. */
    CompletableFuture<Boolean> fetchReports() {
        if (getInheritedEndSequence() == 0) {
            return CompletableFuture.completedFuture(true);
        }
        return TableHandle.fetchTable(cluster, containerId, reportTableName).thenApply(content -> {
            Map<String, Long> usedEnds = decodeEnds(content);
            usedEnds.forEach((key, usedEnd) -> inheritedEnds.computeIfPresent(key, (_, end) -> Math.min(end, usedEnd)));
            return usedEnds.keySet().containsAll(inheritedEnds.keySet());
        });
    }

    /** Returns whether every lease that this session has found in the table has been reported. */
    CompletableFuture<Boolean> detectEndOfInheritedLeases() {
        return TableHandle.fetchTable(cluster, containerId, reportTableName)
                .thenApply(content -> decodeEnds(content).keySet().containsAll(initialKeys));
    }

    /** Returns the changes of the producer's table. {@code ownEndSequence} is 0 if this session has no lease. */
    List<TableEntry> listChanges(long ownEndSequence, long storedEndSequence) {
        List<TableEntry> changes = new ArrayList<>(List.of(encodeEnd(ownKey, ownEndSequence)));
        long mergedEnd = inheritedEnds.size() >= MAX_COUNT ? getInheritedEndSequence() : 0;
        for (String key : List.copyOf(inheritedEnds.keySet())) {
            if (mergedEnd > 0 || inheritedEnds.getOrDefault(key, 0L) <= storedEndSequence) {
                inheritedEnds.remove(key);
                if (mergedEnd == 0 || !key.equals(MERGED_KEY)) {
                    changes.add(encodeEnd(key, 0));
                }
            }
        }
        if (mergedEnd > 0) {
            inheritedEnds.put(MERGED_KEY, mergedEnd);
            changes.add(encodeEnd(MERGED_KEY, mergedEnd));
        }
        return changes;
    }

    /**
     * Reports that this session sends nothing from {@code endSequence} on, and that its inherited leases have ended. Without the report, its
     * whole lease counts.
     */
    void reportUsage(long endSequence) {
        sendReport(endSequence, MAX_REPORT_ATTEMPT_COUNT);
    }

    private void sendReport(long endSequence, int remainingAttemptCount) {
        var _ = TableHandle.fetchTable(cluster, containerId, reportTableName)
                .thenCompose(content -> {
                    List<TableEntry> changes = new ArrayList<>(List.of(encodeEnd(ownKey, endSequence)));
                    decodeEnds(content).entrySet().stream()
                            .filter(entry -> !entry.getKey().equals(ownKey))
                            .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                            .skip(MAX_COUNT)
                            .forEach(entry -> changes.add(encodeEnd(entry.getKey(), 0)));
                    return new TableHandle(
                                    cluster, containerId, reportTableName, content.version(), REPORT_TIME_TO_LIVE)
                            .updateEntries(changes);
                })
                .whenComplete((_, error) -> {
                    if (error != null && remainingAttemptCount > 1 && Completions.hasCode(error, ErrorCode.FENCED)) {
                        sendReport(endSequence, remainingAttemptCount - 1);
                    }
                });
    }

    private static Map<String, Long> decodeEnds(Table content) {
        Map<String, Long> ends = new TreeMap<>();
        content.entries().stream()
                .filter(entry -> entry.key().startsWith(KEY_PREFIX))
                .forEach(entry -> ends.put(
                        entry.key(), TableCodec.decode(Progress.class, entry).sequence()));
        return ends;
    }

    private static TableEntry encodeEnd(String key, long endSequence) {
        return endSequence == 0
                ? new TableEntry(key, null)
                : TableCodec.encode(key, Progress.class, new Progress(endSequence));
    }
}
