package io.tierstream.bench.chaos;

import io.tierstream.bench.load.RunClock;
import io.tierstream.client.Admin;
import io.tierstream.client.StreamDescription;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.TierstreamException;
import java.util.List;
import java.util.SplittableRandom;

/** Splits, merges and flushes a stream at random, and checks what each operation promises when it returns. */
final class RandomAdministration implements Activity.Step {
    private static final int MAX_PAUSE_MILLIS = 3_000;
    private static final int MAX_SPLIT_KEY_COUNT = 4;
    private static final int MAX_SEGMENT_COUNT = 48;

    private final Admin admin;
    private final CheckedStream stream;
    private final RunClock clock;
    private final SplittableRandom random;
    private final RunLog log;

    RandomAdministration(Admin admin, CheckedStream stream, RunClock clock, SplittableRandom random, RunLog log) {
        this.admin = admin;
        this.stream = stream;
        this.clock = clock;
        this.random = random;
        this.log = log;
    }

    @Override
    public void runStep(Activity activity) throws InterruptedException {
        Thread.sleep(random.nextInt(MAX_PAUSE_MILLIS));
        // Frequent flushes would leave little untiered data for the faults to endanger.
        if (random.nextInt(10) == 0) {
            flushStream();
            return;
        }
        List<SegmentInfo> segments = admin.getLayout(stream.name()).segments();
        if (segments.size() == 1 || (segments.size() < MAX_SEGMENT_COUNT && random.nextBoolean())) {
            splitSegments(segments);
        } else {
            mergeSegment(segments.get(1 + random.nextInt(segments.size() - 1)));
        }
    }

    private void flushStream() {
        long appendedBytes = admin.describeStream(stream.name()).appendedBytes();
        admin.flushStream(stream.name());
        long acknowledgedCount = stream.sumCounts(stream.acknowledgedCounts());
        StreamDescription description = admin.describeStream(stream.name());
        if (description.appendedBytes() - description.untieredBytes() < appendedBytes
                || description.eventCount() < acknowledgedCount) {
            log.addViolation("after a flush of appendedBytes=%d, with acknowledgedCount=%d, the stream is %s"
                    .formatted(appendedBytes, acknowledgedCount, description));
        }
        log.addCount("operation_counts", "flush", 1);
    }

    private void splitSegments(List<SegmentInfo> segments) {
        List<Bytes> keys = random.ints(
                        1 + random.nextInt(MAX_SPLIT_KEY_COUNT),
                        0,
                        stream.keySpace().getKeyCount())
                .distinct()
                .mapToObj(keyIndex -> Bytes.wrap(stream.keySpace().getKeyBytes(keyIndex)))
                .toList();
        admin.scaleStream(stream.name(), keys, List.of());
        for (SegmentInfo segment : segments) {
            KeyRange range = segment.range();
            if (keys.stream()
                    .anyMatch(key -> range.contains(key) && !range.start().equals(key))) {
                stream.ledger().recordSeal(segment.segmentId(), clock.getMicros());
            }
        }
        log.addCount("operation_counts", "split", 1);
    }

    private void mergeSegment(SegmentInfo segment) {
        try {
            admin.scaleStream(stream.name(), List.of(), List.of(segment.range().start()));
            stream.ledger().recordSeal(segment.segmentId(), clock.getMicros());
            log.addCount("operation_counts", "merge", 1);
        } catch (TierstreamException error) {
            if (error.getCode() != ErrorCode.INVALID_ARGUMENT) {
                throw error;
            }
            // The refusal is valid only if an automatic merge removed the boundary first, and so replaced the segment.
            if (admin.getLayout(stream.name()).segments().contains(segment)) {
                throw error;
            }
        }
    }
}
