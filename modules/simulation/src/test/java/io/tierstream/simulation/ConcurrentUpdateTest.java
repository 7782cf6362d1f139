package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.StreamUpdate;
import io.tierstream.client.admin.AdminOperations;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.rpc.ChangeGuard;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ConcurrentUpdateTest {
    private static final int UPDATE_COUNT = 100;

    private final ScriptedCluster cluster = new ScriptedCluster(1, 3, StreamConfig.DEFAULT, List.of());
    private int lookupCount;

    /** A listener's guard limits the time of all lookups of a request, so their number must not grow with the concurrency. */
    @Test
    void appliesEachConcurrentUpdateAfterOneLookup() {
        var admin = new AdminOperations(cluster.writerClient, new ChangeGuard() {
            @Override
            public void checkCaller() {}

            @Override
            public void checkLookup() {
                lookupCount++;
            }
        });

        List<CompletableFuture<Layout>> updates = LongStream.range(0, UPDATE_COUNT)
                .mapToObj(quota -> admin.updateStream(
                        ScriptedCluster.STREAM_NAME, new StreamUpdate(null, null, null, null, quota)))
                .toList();

        for (int index = 0; index < UPDATE_COUNT; index++) {
            assertThat(cluster.awaitResult(updates.get(index)).stream().config().quotaBytesPerSecond())
                    .isEqualTo(index);
        }
        assertThat(lookupCount).isEqualTo(UPDATE_COUNT);
    }
}
