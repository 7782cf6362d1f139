package io.tierstream.bench.disturbance;

import io.tierstream.bench.KeySpace;
import io.tierstream.client.GroupOptions;
import io.tierstream.client.ReaderOptions;
import io.tierstream.protocol.model.StreamConfig;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.LongAdder;

/** Several reader groups at once replay a history of thousands of segments at a set speed: one all keys, and the others a region each. */
final class PacedGroups implements Disturbance {
    private static final int ROUND_COUNT = 10;
    private static final Duration REPLAY_DURATION = Duration.ofSeconds(4);

    private final DisturbanceContext context;
    private final StampedStream stream;
    private final int segmentCount;
    private final int groupCount;
    private final int memberCount;
    private final ReaderOptions selection;

    PacedGroups(DisturbanceContext context) {
        this.context = context;
        segmentCount = KeySpace.REGION_COUNT + context.chooseSize(4000);
        groupCount = context.chooseSize(10);
        memberCount = context.chooseSize(20);
        stream = new StampedStream(context, "paced-history", StreamConfig.DEFAULT, 4 * segmentCount, segmentCount);
        Instant startTime = Instant.now();
        for (int round = 0; round < ROUND_COUNT; round++) {
            stream.appendTieredRound();
        }
        Instant endTime = Instant.now();
        double speed = (double) Duration.between(startTime, endTime).toNanos() / REPLAY_DURATION.toNanos();
        selection = ReaderOptions.DEFAULT.withToTime(endTime).withSpeed(speed);
    }

    @Override
    public String applyLoad() throws InterruptedException {
        var completeCount = new LongAdder();
        context.runConcurrently(groupCount, groupIndex -> {
            String prefix = groupIndex == 0 ? "" : KeySpace.getRegionPrefix(groupIndex % KeySpace.REGION_COUNT);
            GroupOptions options = GroupOptions.DEFAULT
                    .withFollow(false)
                    .withBufferBytes(4 << 20)
                    .withSelection(selection.withKeyPrefix(prefix));
            for (int passIndex = 0; !context.isOver(); passIndex++) {
                String groupName = "replay-%d-%d".formatted(groupIndex, passIndex);
                boolean complete = stream.checkRead(
                        () -> stream.joinGroup(groupName, options, memberCount), prefix, true, context::isOver);
                completeCount.add(complete ? 1 : 0);
            }
        });
        return "%d groups of %d, %d segments, %d replays"
                .formatted(groupCount, memberCount, segmentCount, completeCount.sum());
    }
}
