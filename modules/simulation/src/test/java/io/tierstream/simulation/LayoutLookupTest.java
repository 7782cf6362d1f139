package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.Message.Response;
import io.tierstream.protocol.model.StreamConfig;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A stream whose layout exceeds a frame must remain deletable. */
class LayoutLookupTest {
    @Test
    void flushesAndDeletesAStreamWithoutFetchingItsSegments() {
        var script = new ScriptedCluster(1, 3, StreamConfig.DEFAULT, List.of());
        List<Layout> layouts = new ArrayList<>();
        script.world.getNetwork().addObserver((_, destination, _, message) -> {
            if (destination.equals(ScriptedCluster.ADMIN_ADDRESS)
                    && message instanceof Response response
                    && response.body() instanceof Layout layout) {
                layouts.add(layout);
            }
        });

        script.awaitResult(script.admin.flushStream(ScriptedCluster.STREAM_NAME));
        script.awaitResult(script.admin.deleteStream(ScriptedCluster.STREAM_NAME));

        assertThat(layouts).isNotEmpty().allMatch(layout -> layout.segments().isEmpty());
        assertThat(script.awaitResult(script.admin.listStreams())).isEmpty();
    }
}
