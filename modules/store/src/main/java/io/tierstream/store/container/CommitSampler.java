package io.tierstream.store.container;

import io.tierstream.protocol.model.WorkReport.Commits;
import io.tierstream.store.log.LogWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Derives a container's commit delay and rate from periodic samples, at no cost to appends. Confined to its loop. */
final class CommitSampler {
    private static final long RATE_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Sample(long timeNanos, long value) {}

    private final Deque<Sample> uncommittedEndIndexes = new ArrayDeque<>();
    private final Deque<Sample> committedByteCounts = new ArrayDeque<>();

    Commits takeSample(LogWriter writer, List<Integer> laggingNodeIds, boolean journalHalfFull, long nowNanos) {
        if (uncommittedEndIndexes.isEmpty() || uncommittedEndIndexes.getLast().value < writer.getEndIndex()) {
            uncommittedEndIndexes.add(new Sample(nowNanos, writer.getEndIndex()));
        }
        uncommittedEndIndexes.removeIf(sample -> sample.value <= writer.getCommittedIndex());
        long delayNanos = uncommittedEndIndexes.isEmpty() ? 0 : nowNanos - uncommittedEndIndexes.getFirst().timeNanos;

        long byteCount = writer.getCommitMeter().getEventBytes();
        committedByteCounts.add(new Sample(nowNanos, byteCount));
        committedByteCounts.removeIf(sample -> nowNanos - sample.timeNanos > RATE_WINDOW_NANOS);
        return new Commits(
                TimeUnit.NANOSECONDS.toMillis(delayNanos),
                byteCount - committedByteCounts.getFirst().value,
                laggingNodeIds,
                journalHalfFull);
    }
}
