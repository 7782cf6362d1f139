package io.tierstream.bench.disturbance;

import io.tierstream.bench.KeySpace;
import io.tierstream.client.EventReader;
import io.tierstream.client.GroupOptions;
import io.tierstream.client.GroupStart;
import io.tierstream.client.ReaderOptions;
import io.tierstream.protocol.model.StreamConfig;
import java.time.Instant;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** One reader group after another starts at a time in the history of one region. */
final class FilteredGroups implements Disturbance {
    private static final int HALF_ROUND_COUNT = 4;
    private static final double MAX_GROUPS_PER_SECOND = 1;

    private final DisturbanceContext context;
    private final StampedStream stream;
    private final int memberCount;
    private final Instant startTime;

    FilteredGroups(DisturbanceContext context) {
        this.context = context;
        int segmentCount = KeySpace.REGION_COUNT + context.chooseSize(1000);
        memberCount = context.chooseSize(50);
        stream = new StampedStream(context, "group-history", StreamConfig.DEFAULT, 4 * segmentCount, segmentCount);
        IntStream.range(0, HALF_ROUND_COUNT).forEach(_ -> stream.appendTieredRound());
        startTime = Instant.now();
        IntStream.range(0, HALF_ROUND_COUNT).forEach(_ -> stream.appendTieredRound());
    }

    @Override
    public String applyLoad() throws InterruptedException {
        var completeCount = new LongAdder();
        long groupCount = context.runAtRate(MAX_GROUPS_PER_SECOND, 1, index -> {
            String prefix = KeySpace.getRegionPrefix(index % KeySpace.REGION_COUNT);
            completeCount.add(
                    stream.checkRead(() -> joinMembers("replay-" + index, prefix), prefix, false, context::isOver)
                            ? 1
                            : 0);
        });
        return "%d groups of %d, %d complete".formatted(groupCount, memberCount, completeCount.sum());
    }

    private EventReader joinMembers(String groupName, String prefix) {
        GroupOptions options = GroupOptions.DEFAULT
                .withFollow(false)
                .withBufferBytes(4 << 20)
                .withStart(new GroupStart.Time(startTime))
                .withSelection(ReaderOptions.DEFAULT.withKeyPrefix(prefix).withToTime(Instant.now()));
        return stream.joinGroup(groupName, options, memberCount);
    }
}
