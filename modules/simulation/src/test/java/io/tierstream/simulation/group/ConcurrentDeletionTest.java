package io.tierstream.simulation.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.GroupOptions;
import io.tierstream.client.GroupStart;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Failures;
import io.tierstream.client.group.GroupMember;
import io.tierstream.client.group.GroupOperations;
import io.tierstream.client.reader.EventBatch;
import io.tierstream.client.reader.StreamReader;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Readers and members that start at every moment of their stream's deletion. */
class ConcurrentDeletionTest extends GroupFixture implements StreamReader.Listener {
    private final Set<ErrorCode> errorCodes = new HashSet<>();

    @Test
    void failsOnlyWithStreamNotFound() {
        createStream(List.of("b", "c"));
        storeKeys(List.of("a"));
        SimulatedProcess process = world.startProcess("reader");
        var readerClient = new ClusterClient(process.createEventLoop(), cluster.getAddresses(), Duration.ofSeconds(30));
        var operations = new GroupOperations(readerClient, process.getWorkers());
        List<CompletableFuture<?>> results = new ArrayList<>();

        for (int step = 0; step < 200; step++) {
            results.add(StreamReader.open(readerClient, process.getWorkers(), STREAM, ReaderOptions.DEFAULT, this));
            results.add(GroupMember.join(
                    readerClient, process.getWorkers(), STREAM, "joined" + step, GroupOptions.DEFAULT));
            results.add(operations.resetGroup(STREAM, "reset" + step, GroupStart.Boundary.TAIL));
            if (step == 50) {
                results.add(admin.deleteStream(STREAM));
            }
            world.runFor(Duration.ofNanos(200_000));
        }

        for (CompletableFuture<?> result : results) {
            awaitResult(result.handle((_, error) ->
                    error != null && errorCodes.add(Failures.unwrapError(error).getCode())));
        }
        assertThat(errorCodes).containsExactly(ErrorCode.STREAM_NOT_FOUND);
    }

    @Override
    public void onEvents(EventBatch batch) {
        batch.releaseAction().run();
    }

    @Override
    public void onEnd() {}

    @Override
    public void onFailure(TierstreamException error) {
        errorCodes.add(error.getCode());
    }
}
