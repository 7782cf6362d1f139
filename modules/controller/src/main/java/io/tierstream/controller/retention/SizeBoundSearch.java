package io.tierstream.controller.retention;

import io.tierstream.controller.state.StreamState;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Finds the latest of some times after which a stream's slices take at least its size limit, by a binary search in the
 * containers' indexes. Confined to its event loop.
 */
final class SizeBoundSearch {
    private static final long TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(5);

    private final StreamMeter meter;
    private final StreamState stream;
    private final Input input;
    private final LongConsumer callback;
    private boolean running = true;
    private boolean complete = true;

    /**
     * While these stay the same, so does the result.
     *
     * @param candidatesMicros in ascending order; not empty
     * @param storedBytes the size of all slices
     */
    record Input(List<Long> candidatesMicros, long storedBytes, long limitBytes) {}

    /** Starts the search. If any candidate leaves enough, {@code callback} receives the latest. */
    SizeBoundSearch(StreamMeter meter, StreamState stream, Input input, LongConsumer callback) {
        this.meter = meter;
        this.stream = stream;
        this.input = input;
        this.callback = callback;
        int count = input.candidatesMicros.size();
        probeCandidate(-1, count - 1, count); // Without compaction, the last one is the result.
    }

    /** Returns whether a new search for {@code newInput} would overlap this one, or fail as this one has. */
    boolean coversInput(Input newInput) {
        return running || (complete && input.equals(newInput));
    }

    /** The candidate at {@code lowIndex}, unless that is -1, leaves enough, and that at {@code highIndex} does not. */
    private void probeCandidate(int lowIndex, int index, int highIndex) {
        meter.measureStream(stream, input.candidatesMicros.get(index), TIMEOUT_NANOS, result -> {
            complete &= result.complete();
            boolean sufficient = result.total().laterBytes() >= input.limitBytes;
            int newLowIndex = sufficient ? index : lowIndex;
            int newHighIndex = sufficient ? highIndex : index;
            if (newHighIndex - newLowIndex > 1) {
                probeCandidate(newLowIndex, (newLowIndex + newHighIndex) / 2, newHighIndex);
                return;
            }
            running = false;
            if (newLowIndex >= 0) {
                complete = false; // The new start may fail to commit.
                callback.accept(input.candidatesMicros.get(newLowIndex));
            }
        });
    }
}
