package io.tierstream.store.log;

import io.tierstream.protocol.message.MetricsMessage.CommitTotals;
import io.tierstream.protocol.message.MetricsMessage.StageTotals;
import io.tierstream.protocol.model.AppendStage;
import io.tierstream.protocol.model.AppendTimes;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.OutlierLog;
import io.tierstream.protocolserver.log.ContainerLog;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.slf4j.event.Level;

/** Counts committed events and times their stages. It works once for each block and entry, never for each event. */
public final class CommitMeter {
    private static final OutlierLog OUTLIERS = new OutlierLog("commit", Level.INFO);

    private final EventLoop loop;
    private final Deque<OpenEntry> entries = new ArrayDeque<>();
    private final DurationHistogram commits = new DurationHistogram();
    private final Map<AppendStage, DurationHistogram> stages = new EnumMap<>(AppendStage.class);
    private long eventCount;
    private long eventBytes;
    private long commitNanos;
    private long commitCutNanos;
    private int commitSyncMicros;

    private static final class OpenEntry {
        final long index;
        final long startNanos;
        final long inputDelayNanos;
        long cutNanos;
        long eventCount;
        long eventBytes;

        OpenEntry(long index, long startNanos, long inputDelayNanos) {
            this.index = index;
            this.startNanos = startNanos;
            this.inputDelayNanos = inputDelayNanos;
        }
    }

    CommitMeter(EventLoop loop) {
        this.loop = loop;
        this.commitNanos = loop.getNanos();
        this.commitCutNanos = commitNanos;
        for (AppendStage stage : AppendStage.values()) {
            stages.put(stage, new DurationHistogram());
        }
    }

    public CommitTotals getTotals() {
        StageTotals totals = commits.getTotals();
        return new CommitTotals(
                eventCount,
                eventBytes,
                totals.totalMicros(),
                totals.bucketCounts(),
                stages.values().stream().map(DurationHistogram::getTotals).toList());
    }

    public long getEventBytes() {
        return eventBytes;
    }

    /** Returns the time from the cut of the latest committed entry with events to the latest commit. */
    public long getQuorumNanos() {
        return commitNanos - commitCutNanos;
    }

    /** Returns the stages of {@link #getQuorumNanos}. */
    public AppendTimes getQuorumTimes() {
        return splitDuration(commitCutNanos, commitCutNanos);
    }

    /** Returns the stages of a request that arrived at {@code arrivalNanos}, and that the latest commit has completed. */
    public AppendTimes computeTimes(long arrivalNanos) {
        return splitDuration(arrivalNanos, commitCutNanos);
    }

    /** Counts the stages that only a client can observe. */
    public void recordClientTimes(AppendTimes times) {
        recordStage(AppendStage.CLIENT_QUEUE, times);
        recordStage(AppendStage.RESULT, times);
    }

    void recordBlock(long entryIndex, int blockEventCount, int blockEventBytes, long nowNanos) {
        OpenEntry entry = entries.peekLast();
        if (entry == null || entry.index != entryIndex) {
            entry = new OpenEntry(entryIndex, nowNanos, loop.getInputDelayNanos());
            entries.addLast(entry);
        }
        entry.eventCount += blockEventCount;
        entry.eventBytes += blockEventBytes;
    }

    void recordCut(long entryIndex, long nowNanos) {
        OpenEntry entry = entries.peekLast();
        if (entry != null && entry.index == entryIndex) {
            entry.cutNanos = nowNanos;
        }
    }

    void recordCommit(long endIndex, ContainerLog.Sync sync) {
        commitNanos = loop.getNanos();
        commitSyncMicros = sync.durationMicros();
        while (!entries.isEmpty() && entries.getFirst().index < endIndex) {
            OpenEntry entry = entries.removeFirst();
            commitCutNanos = entry.cutNanos;
            commits.recordMicros(TimeUnit.NANOSECONDS.toMicros(commitNanos - entry.startNanos));
            eventCount += entry.eventCount;
            eventBytes += entry.eventBytes;
            AppendTimes times = splitDuration(entry.startNanos - entry.inputDelayNanos, entry.cutNanos);
            recordStage(AppendStage.CONTAINER, times);
            recordStage(AppendStage.REPLICA, times);
            recordStage(AppendStage.SYNC, times);
            if (OUTLIERS.admitOutlier(times.getTotalNanos(), commitNanos)) {
                OUTLIERS.logOutlier(
                        loop,
                        times.getTotalNanos(),
                        "%s replicaNodeId=%d entryBytes=%d"
                                .formatted(times.describeStages(), sync.nodeId(), entry.eventBytes));
            }
        }
    }

    private AppendTimes splitDuration(long arrivalNanos, long cutNanos) {
        int containerMicros = AppendTimes.convertToMicros(cutNanos - arrivalNanos);
        int quorumMicros = AppendTimes.convertToMicros(commitNanos - arrivalNanos) - containerMicros;
        int syncMicros = Math.min(commitSyncMicros, quorumMicros);
        return new AppendTimes(0, containerMicros, quorumMicros - syncMicros, syncMicros, 0);
    }

    private void recordStage(AppendStage stage, AppendTimes times) {
        Objects.requireNonNull(stages.get(stage)).recordMicros(times.getMicros(stage));
    }
}
