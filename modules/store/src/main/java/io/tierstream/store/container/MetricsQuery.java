package io.tierstream.store.container;

import io.tierstream.protocol.message.MetricsMessage.ContainerMetrics;
import io.tierstream.protocol.message.MetricsMessage.GroupName;
import io.tierstream.protocolserver.log.ContainerLog;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.state.ContainerState;
import io.tierstream.store.state.StoredStream;
import io.tierstream.store.state.Window;
import java.util.ArrayList;
import java.util.List;

/** Reads a container's metrics from state that it keeps anyway. The cost does not depend on the number of streams. */
final class MetricsQuery {
    private MetricsQuery() {}

    static ContainerMetrics collectMetrics(
            ContainerContext context, int containerId, boolean pacing, int maxGroupCount) {
        ContainerState state = context.state();
        Window oldestWindow = state.getWindows().peekFirst();
        ContainerLog.Space space = context.log().getSpace();
        List<GroupName> groups = new ArrayList<>();
        state.getGroups().streamKeys().limit(Math.max(0, maxGroupCount)).forEach(key -> {
            StoredStream stream = state.findStream(key.streamId());
            if (stream != null) {
                groups.add(new GroupName(stream.getInfo().name(), key));
            }
        });
        return new ContainerMetrics(
                containerId,
                context.writer().getCommitMeter().getTotals(),
                state.getActiveSegmentCount(),
                state.getUntieredBytes(),
                oldestWindow == null
                        ? 0
                        : Math.max(0, context.clock().getTimeMicros() - oldestWindow.getMinAppendTimeMicros()),
                space.capacityBytes(),
                Math.max(0, space.freeBytes() - space.reservedBytes()),
                pacing,
                state.getWriters().getSlotCount(),
                state.getWriters().getByteCount(),
                context.writer().getCheckpointBytes(),
                (int) state.getGroups().streamKeys().count(),
                groups);
    }
}
