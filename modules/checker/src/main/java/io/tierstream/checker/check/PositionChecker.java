package io.tierstream.checker.check;

import io.tierstream.checker.history.KeyHistory;
import io.tierstream.checker.history.Position;
import io.tierstream.checker.history.Promise;
import io.tierstream.checker.history.StreamHistory;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Checks the positions that were reported for the events of one stream. */
final class PositionChecker {
    /** Two segments that hold consecutive events of a key. */
    record Succession(long predecessorId, long successorId) {}

    private final StreamHistory stream;
    private final List<Violation> violations;
    private final Map<Succession, Set<String>> keysBySuccession = new HashMap<>();
    private final Map<Long, BitSet> offsetsBySegmentId = new TreeMap<>();
    private final Map<Long, BitSet> offsetsByPartition = new TreeMap<>();

    PositionChecker(StreamHistory stream, List<Violation> violations) {
        this.stream = stream;
        this.violations = violations;
    }

    void checkPositions() {
        for (KeyHistory key : stream.getKeys()) {
            KeyHistory.Conflict conflict = key.findConflict();
            if (conflict != null) {
                addViolation(Promise.SAME_POSITION, key, conflict.index(), "has two positions: " + conflict);
            }
            checkNativePositions(key);
            checkKafkaPositions(key);
        }
    }

    /** Requires {@link #checkPositions}, and a history in which clients have read the whole stream. */
    void checkOffsetGaps() {
        if (!stream.canExpire()) {
            checkDensity("segmentId", offsetsBySegmentId);
            checkDensity("partition", offsetsByPartition);
        }
    }

    /** Returns each succession with the keys that show it. */
    Map<Succession, Set<String>> getSuccessions() {
        return keysBySuccession;
    }

    private void checkNativePositions(KeyHistory key) {
        Position.Native previous = null;
        for (int index = 0; index < key.getSentCount(); index++) {
            Position.Native position = key.findPosition(index);
            if (position == null) {
                continue;
            }
            if (!addOffset(offsetsBySegmentId, position.segmentId(), position.offset())) {
                addViolation(Promise.SAME_POSITION, key, index, "shares " + position + " with another event");
            }
            if (key.getSendMicros(index) > stream.getSealMicros(position.segmentId())) {
                addViolation(Promise.SEALED_SEGMENT, key, index, "was sent after the seal of its segment: " + position);
            }
            if (previous != null && !isAfter(position, previous)) {
                addViolation(Promise.KEY_ORDER, key, index, "has " + position + " after " + previous);
            } else if (previous != null && previous.segmentId() != position.segmentId()) {
                keysBySuccession
                        .computeIfAbsent(
                                new Succession(previous.segmentId(), position.segmentId()), _ -> new HashSet<>())
                        .add(key.getKey());
            }
            previous = position;
        }
    }

    private static boolean isAfter(Position.Native position, Position.Native previous) {
        return position.appendMicros() >= previous.appendMicros()
                && (position.segmentId() == previous.segmentId()
                        ? position.offset() > previous.offset()
                        : position.segmentId() > previous.segmentId());
    }

    private void checkKafkaPositions(KeyHistory key) {
        Position.Kafka previous = null;
        for (int index = 0; index < key.getSentCount(); index++) {
            Position.Kafka position = key.findKafkaPosition(index);
            if (position == null) {
                continue;
            }
            if (!addOffset(offsetsByPartition, position.partition(), position.offset())) {
                addViolation(Promise.SAME_POSITION, key, index, "shares " + position + " with another event");
            }
            if (previous != null
                    && (position.partition() != previous.partition() || position.offset() <= previous.offset())) {
                addViolation(Promise.KEY_ORDER, key, index, "has " + position + " after " + previous);
            }
            previous = position;
        }
    }

    /** Returns false if the offset was already present. */
    private static boolean addOffset(Map<Long, BitSet> offsetsById, long id, long offset) {
        BitSet offsets = offsetsById.computeIfAbsent(id, _ -> new BitSet());
        boolean isNew = !offsets.get(Math.toIntExact(offset));
        offsets.set(Math.toIntExact(offset));
        return isNew;
    }

    private void checkDensity(String idName, Map<Long, BitSet> offsetsById) {
        offsetsById.forEach((id, offsets) -> {
            if (offsets.nextClearBit(0) < offsets.length()) {
                violations.add(new Violation(
                        Promise.SAME_POSITION,
                        "stream=%s %s=%d has no event at offset=%d"
                                .formatted(stream.getName(), idName, id, offsets.nextClearBit(0))));
            }
        });
    }

    private void addViolation(Promise promise, KeyHistory key, int index, String text) {
        violations.add(new Violation(
                promise, "stream=%s key=%s index=%d %s".formatted(stream.getName(), key.getKey(), index, text)));
    }
}
