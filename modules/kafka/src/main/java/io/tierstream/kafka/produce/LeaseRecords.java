package io.tierstream.kafka.produce;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.kafka.TableCodec;
import io.tierstream.client.partition.TableHandle;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.kafka.produce.ProducerProgress.Progress;
import io.tierstream.protocol.message.TableMessage.Table;
import io.tierstream.protocol.message.TableMessage.TableEntry;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.runtime.Completions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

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

    private final TokenContext context;
    private final ClusterClient cluster;
    private final int containerId;
    private final String reportTableName;
    private final String ownKey;

    /** The ends of earlier sessions' leases, by key. */
    private final Map<String, Long> inheritedEnds;

    /** {@link #inheritedEnds} before this session has changed any. */
    private final Map<String, Long> initialEnds;

    LeaseRecords(TokenContext context, int containerId, String tableName, Table content) {
        this.context = context;
        this.cluster = context.getCluster();
        this.containerId = containerId;
        this.reportTableName = tableName + "/used";
        this.ownKey = KEY_PREFIX
                + Long.toHexString(cluster.getLoop().getRandom().nextLong())
                + formatHolder(context.getConfig().self());
        this.inheritedEnds = decodeEnds(content);
        this.initialEnds = new TreeMap<>(inheritedEnds);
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
                .thenApply(content -> decodeEnds(content).keySet().containsAll(initialEnds.keySet()));
    }

    /** Returns the ends of the leases that this session has found, and whose holders are other nodes that still run. */
    Map<String, Long> findLeasesOfOtherNodes() {
        if (initialEnds.isEmpty()) {
            return Map.of();
        }
        List<String> holders = context.getLoop().getBrokers().view().members().stream()
                .filter(Member::isRunning)
                .map(Member::node)
                .filter(node -> node.nodeId() != context.getConfig().self().nodeId())
                .map(LeaseRecords::formatHolder)
                .toList();
        return initialEnds.entrySet().stream()
                .filter(lease -> holders.stream().anyMatch(lease.getKey()::endsWith))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::max, TreeMap::new));
    }

    /** Returns whether all of {@link #findLeasesOfOtherNodes} have been reported. */
    CompletableFuture<Boolean> detectEndOnOtherNodes() {
        return TableHandle.fetchTable(cluster, containerId, reportTableName)
                .thenApply(content -> decodeEnds(content)
                        .keySet()
                        .containsAll(findLeasesOfOtherNodes().keySet()));
    }

    /** Reports the expiry of {@link #findLeasesOfOtherNodes}, so that no later session waits for a holder that never reports. */
    void reportExpiryOnOtherNodes() {
        sendReport(findLeasesOfOtherNodes(), MAX_REPORT_ATTEMPT_COUNT);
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
        sendReport(Map.of(ownKey, endSequence), MAX_REPORT_ATTEMPT_COUNT);
    }

    /** The key of a lease ends with it. */
    private static String formatHolder(NodeInfo node) {
        return "@%d.%x".formatted(node.nodeId(), node.incarnation());
    }

    /** A holder's own report has precedence. */
    private void sendReport(Map<String, Long> ends, int remainingAttemptCount) {
        var _ = TableHandle.fetchTable(cluster, containerId, reportTableName)
                .thenCompose(content -> {
                    Map<String, Long> reportedEnds = decodeEnds(content);
                    List<TableEntry> changes = new ArrayList<>();
                    ends.forEach((key, end) -> changes.add(
                            encodeEnd(key, key.equals(ownKey) ? end : reportedEnds.getOrDefault(key, end))));
                    reportedEnds.entrySet().stream()
                            .filter(entry -> !ends.containsKey(entry.getKey()))
                            .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                            .skip(MAX_COUNT)
                            .forEach(entry -> changes.add(encodeEnd(entry.getKey(), 0)));
                    return new TableHandle(
                                    cluster, containerId, reportTableName, content.version(), REPORT_TIME_TO_LIVE)
                            .updateEntries(changes);
                })
                .whenComplete((_, error) -> {
                    if (error != null && remainingAttemptCount > 1 && Completions.hasCode(error, ErrorCode.FENCED)) {
                        sendReport(ends, remainingAttemptCount - 1);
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
