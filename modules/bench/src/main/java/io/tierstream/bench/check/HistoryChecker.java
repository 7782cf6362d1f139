package io.tierstream.bench.check;

import io.tierstream.bench.KeySpace;
import io.tierstream.bench.payload.EventStamp;
import io.tierstream.bench.payload.PayloadFormat;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Checks what one reader receives against what was appended: every acknowledged event exactly once, with its bytes, in
 * order for its key. Not thread-safe.
 */
public final class HistoryChecker {
    private static final int MAX_EXAMPLES = 10;

    private final PayloadFormat format;
    private final long seed;
    private final KeySpace keySpace;

    /** For each key, one more than the greatest sequence received. */
    private final int[] nextSequences;

    /** For each key with a gap, the sequences below its next one that have not arrived. */
    private final Map<Integer, BitSet> missingSequences = new TreeMap<>();

    private final Map<Violation, Long> violationCounts = new EnumMap<>(Violation.class);
    private final List<String> examples = new ArrayList<>();
    private int @Nullable [] firstSequences;
    private long verifiedCount;

    /** The ways in which a history can be wrong. */
    public enum Violation {
        /** The value has a wrong byte, or belongs to another key. */
        CORRUPT,
        DUPLICATE,
        /** The event arrived after a later one of its key. */
        REORDERED,
        /** The event never arrived, although it was acknowledged or a later one of its key did. */
        LOST,
        /** The event was never sent, or its key is outside the reader's filter. */
        UNEXPECTED
    }

    public HistoryChecker(PayloadFormat format, long seed, KeySpace keySpace) {
        this.format = format;
        this.seed = seed;
        this.keySpace = keySpace;
        this.nextSequences = new int[keySpace.getKeyCount()];
    }

    /** Accepts any sequence as the first of a key, for a reader that does not begin at the start of the stream. */
    public void allowAnyFirstSequence() {
        firstSequences = new int[nextSequences.length];
    }

    /** Returns the sequence at which a key's events began, or 0 if none arrived. */
    public int getFirstSequence(int keyIndex) {
        return firstSequences == null ? 0 : firstSequences[keyIndex];
    }

    /** Returns one more than the greatest sequence of a key that arrived, or 0. */
    public int getNextSequence(int keyIndex) {
        return nextSequences[keyIndex];
    }

    /** Checks the next event, and returns its stamp unless it is corrupt. */
    public @Nullable EventStamp checkEvent(byte @Nullable [] key, byte @Nullable [] value) {
        return checkBuffers(key == null ? null : ByteBuffer.wrap(key), value == null ? null : ByteBuffer.wrap(value));
    }

    /** Does {@link #checkEvent} for the remaining bytes of heap buffers. */
    public @Nullable EventStamp checkBuffers(@Nullable ByteBuffer key, @Nullable ByteBuffer value) {
        EventStamp stamp = value == null ? null : format.verifyValue(seed, value);
        if (stamp == null || key == null || !keySpace.isKey(stamp.keyIndex(), key)) {
            addViolations(Violation.CORRUPT, 1, "key=" + (key == null ? null : StandardCharsets.UTF_8.decode(key)));
            return null;
        }
        int keyIndex = stamp.keyIndex();
        int sequence = stamp.sequence();
        if (firstSequences != null && nextSequences[keyIndex] == 0) {
            firstSequences[keyIndex] = sequence;
            nextSequences[keyIndex] = sequence;
        }
        if (sequence >= nextSequences[keyIndex]) {
            markMissing(keyIndex, sequence);
            nextSequences[keyIndex] = sequence + 1;
            verifiedCount++;
        } else {
            BitSet missing = missingSequences.getOrDefault(keyIndex, new BitSet());
            addViolations(
                    missing.get(sequence) ? Violation.REORDERED : Violation.DUPLICATE,
                    1,
                    describeEvent(keyIndex, sequence));
            missing.clear(sequence);
        }
        return stamp;
    }

    /**
     * Checks the counts after the last event.
     *
     * @param requiredCounts for each key index, the number of events that the reader must have received
     * @param allowedCounts for each key index, the number that it may have received
     */
    public void checkCounts(IntUnaryOperator requiredCounts, IntUnaryOperator allowedCounts) {
        for (int keyIndex = 0; keyIndex < nextSequences.length; keyIndex++) {
            int allowedCount = allowedCounts.applyAsInt(keyIndex);
            if (nextSequences[keyIndex] > allowedCount) {
                addViolations(
                        Violation.UNEXPECTED,
                        nextSequences[keyIndex] - allowedCount,
                        describeEvent(keyIndex, allowedCount));
            }
            markMissing(keyIndex, requiredCounts.applyAsInt(keyIndex));
        }
        missingSequences.forEach((keyIndex, missing) -> {
            if (!missing.isEmpty()) {
                addViolations(Violation.LOST, missing.cardinality(), describeEvent(keyIndex, missing.nextSetBit(0)));
            }
        });
    }

    /** Returns the number of intact events that arrived in order. */
    public long getVerifiedCount() {
        return verifiedCount;
    }

    public long getViolationCount() {
        return violationCounts.values().stream().mapToLong(Long::longValue).sum();
    }

    public Map<Violation, Long> getViolationCounts() {
        return Collections.unmodifiableMap(violationCounts);
    }

    /** Describes the first violations. */
    public List<String> getExamples() {
        return List.copyOf(examples);
    }

    private void markMissing(int keyIndex, int endSequence) {
        if (endSequence > nextSequences[keyIndex]) {
            missingSequences.computeIfAbsent(keyIndex, _ -> new BitSet()).set(nextSequences[keyIndex], endSequence);
        }
    }

    private String describeEvent(int keyIndex, int sequence) {
        return "key=%s sequence=%d".formatted(keySpace.getKeys().get(keyIndex), sequence);
    }

    private void addViolations(Violation violation, long count, String description) {
        violationCounts.merge(violation, count, Long::sum);
        if (examples.size() < MAX_EXAMPLES) {
            examples.add(violation + " " + description);
        }
    }
}
