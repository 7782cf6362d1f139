package io.tierstream.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.admin.TieredCut.UnsharedCut;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.IcebergMessage.ChunkChange;
import io.tierstream.protocol.message.IcebergMessage.ChunkChanges;
import io.tierstream.protocol.message.IcebergMessage.LogPosition;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.RestoreMessage.SegmentIds;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ClusterSourceTest {
    private static final Layout LAYOUT = new Layout(
            new StreamInfo(7, "fleet", StreamConfig.DEFAULT, 0), 0, List.of(), List.of(0), 0, Long.MIN_VALUE);

    @Test
    void droppedSharedSlicesEndTheHistoryWithoutAListing() {
        var added = new ChunkChange(ChunkChange.Kind.ADDED, "a", 0);
        assertThat(fetchChanges(added, ChunkChange.SELECTION_CHANGED).loggedKeys())
                .containsExactly("a");

        StreamChanges changes = fetchChanges(added, ChunkChange.SHARED_SLICES_DROPPED);

        assertThat(changes.loggedKeys()).isNull();
        assertThat(changes.complete()).isFalse();
        assertThat(changes.addedKeys()).containsExactly("a");
    }

    private static StreamChanges fetchChanges(ChunkChange... log) {
        var source = new ClusterSource(null) {
            @Override
            Layout fetchLayout(String name) {
                return LAYOUT;
            }

            @Override
            UnsharedCut resolveCut(Layout layout) {
                return new UnsharedCut(new TreeMap<>(), List.of());
            }

            @Override
            Map<Integer, ChunkChanges> fetchLogs(
                    Layout layout, Map<Integer, Long> sequences, TableMemory.Reservation memory) {
                return Map.of(0, new ChunkChanges(0, List.of(log)));
            }

            @Override
            Map<Integer, LogPosition> fetchLogPositions(Layout layout) {
                return Map.of();
            }

            @Override
            <T extends Message> T callContainer(int containerId, Message request, Class<T> resultType) {
                return resultType.cast(new SegmentIds(List.of()));
            }
        };
        return source.fetchChanges(LAYOUT, "", TableProgress.NONE, true, new TableMemory(1 << 30).openReservation());
    }
}
