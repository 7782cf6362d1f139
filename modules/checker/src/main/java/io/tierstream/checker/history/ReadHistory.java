package io.tierstream.checker.history;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one read, or all members of one group, received. Consecutive events of a key are one run. Thread-safe. */
public final class ReadHistory {
    /** Selects the rules that apply to a read. */
    public enum Kind {
        /** One reader, which may have been resumed from its cuts. */
        READER,
        /** A reader of everything after the last fault, so that a missing event is lost. */
        FINAL,
        /** A query, which orders events only within a key. */
        KEY_ORDERED,
        /** A lookup, which has only the last event of each key. */
        LATEST,
        /** A reader group or a Kafka consumer group. */
        GROUP
    }

    /** The indexes [startIndex, endIndex) of a key. The poll that returned the first began at {@code pollMicros}. */
    public record Run(int startIndex, int endIndex, long pollMicros) {}

    /** A group's successful commit, which covers the events of each key below its entry in {@code endIndexes}. */
    public record Commit(long responseMicros, Map<String, Integer> endIndexes) {}

    /** The indexes [startIndex, endIndex) of a key. */
    public record IndexRange(int startIndex, int endIndex) {
        public IndexRange mergeRange(IndexRange other) {
            return new IndexRange(Math.min(startIndex, other.startIndex), Math.max(endIndex, other.endIndex));
        }
    }

    /** The ordinals, among the deliveries of the read, of the first and the last event of a segment, without repetitions. */
    public record Span(long firstOrdinal, long lastOrdinal) {}

    private final StreamHistory stream;
    private final String clientName;
    private final Kind kind;
    private final Selection selection;
    private final Interval start;
    private final Map<String, List<Run>> runsByKey = new HashMap<>();
    private final Map<Long, Span> spansBySegmentId = new HashMap<>();
    private final Map<String, Integer> endIndexesByKey = new HashMap<>();
    private final Map<String, BitSet> uncommittedIndexesByKey = new HashMap<>();
    private final List<Commit> commits = new ArrayList<>();
    private final List<Long> runningMemberStartMicros = new ArrayList<>();
    private @Nullable Delivery firstUnsentDelivery;
    private @Nullable Interval end;
    private boolean hasMemberFailed;
    private long deliveryCount;

    ReadHistory(StreamHistory stream, String clientName, Kind kind, Selection selection, Interval start) {
        this.stream = stream;
        this.clientName = clientName;
        this.kind = kind;
        this.selection = selection;
        this.start = start;
    }

    public synchronized void recordDelivery(Delivery delivery, Interval poll) {
        long ordinal = deliveryCount++;
        int index = delivery.index();
        KeyHistory key = stream.findKey(delivery.key());
        if (key == null || index == Delivery.CORRUPT || index >= key.getSentCount()) {
            firstUnsentDelivery = Objects.requireNonNullElse(firstUnsentDelivery, delivery);
            return;
        }
        key.recordPosition(index, delivery.position());
        key.recordConfirmation(index, poll.responseMicros());
        List<Run> runs = runsByKey.computeIfAbsent(key.getKey(), _ -> new ArrayList<>(1));
        if (!runs.isEmpty() && runs.getLast().endIndex() == index) {
            Run run = runs.removeLast();
            runs.add(new Run(run.startIndex(), index + 1, run.pollMicros()));
        } else {
            runs.add(new Run(index, index + 1, poll.requestMicros()));
        }
        if (index < getEndIndex(key.getKey())) {
            return;
        }
        endIndexesByKey.put(key.getKey(), index + 1);
        if (delivery.position() instanceof Position.Native position) {
            spansBySegmentId.compute(
                    position.segmentId(), (_, span) -> new Span(span == null ? ordinal : span.firstOrdinal(), ordinal));
        }
    }

    /** Records that the read is complete up to a tail that was determined within {@code interval}. */
    public synchronized void recordEnd(Interval interval) {
        end = interval;
    }

    public synchronized void recordCommit(Commit commit) {
        commits.add(commit);
    }

    public synchronized void recordMemberStart(long startMicros) {
        runningMemberStartMicros.add(startMicros);
    }

    /** Records that the member with {@code startMicros} has exited, after recording any uncommitted events. */
    public synchronized void recordMemberExit(long startMicros) {
        runningMemberStartMicros.remove(Long.valueOf(startMicros));
    }

    public synchronized long countRunningMembersStartedBefore(long micros) {
        return runningMemberStartMicros.stream()
                .filter(startMicros -> startMicros < micros)
                .count();
    }

    /** Records the events that a failed member received after its last commit, which may be repeated. */
    public synchronized void recordUncommittedEvents(Map<String, IndexRange> rangesByKey) {
        rangesByKey.forEach((key, range) -> uncommittedIndexesByKey
                .computeIfAbsent(key, _ -> new BitSet())
                .set(range.startIndex(), range.endIndex()));
    }

    /** Returns whether member failures explain the repetition of every event in {@code range}. */
    public synchronized boolean isRepetitionPermitted(String key, IndexRange range) {
        BitSet indexes = uncommittedIndexesByKey.get(key);
        return hasMemberFailed || (indexes != null && indexes.nextClearBit(range.startIndex()) >= range.endIndex());
    }

    /** Records that members can expire without an error, which permits the repetition of any uncommitted event. */
    public synchronized void recordMemberFailure() {
        hasMemberFailed = true;
    }

    /** Returns whether the read has received the last confirmed event of every key. */
    public synchronized boolean hasReachedTail() {
        return stream.getKeys().stream().allMatch(key -> getEndIndex(key.getKey()) >= key.getConfirmedCount());
    }

    /** Returns the highest delivered index of {@code key} plus one, or 0. */
    public synchronized int getEndIndex(String key) {
        return endIndexesByKey.getOrDefault(key, 0);
    }

    public synchronized List<Run> getRuns(String key) {
        return List.copyOf(runsByKey.getOrDefault(key, List.of()));
    }

    public synchronized @Nullable Span findSpan(long segmentId) {
        return spansBySegmentId.get(segmentId);
    }

    public synchronized List<Commit> getCommits() {
        return List.copyOf(commits);
    }

    /** Returns the first delivery that differs from every sent event. */
    public synchronized @Nullable Delivery findUnsentDelivery() {
        return firstUnsentDelivery;
    }

    /** Returns null if the read failed or was abandoned. */
    public synchronized @Nullable Interval findEnd() {
        return end;
    }

    public synchronized boolean hasMemberFailed() {
        return hasMemberFailed;
    }

    public synchronized Set<Long> getSegmentIds() {
        return Set.copyOf(spansBySegmentId.keySet());
    }

    public synchronized long getDeliveryCount() {
        return deliveryCount;
    }

    public String getClientName() {
        return clientName;
    }

    public Kind getKind() {
        return kind;
    }

    public Selection getSelection() {
        return selection;
    }

    public Interval getStart() {
        return start;
    }
}
