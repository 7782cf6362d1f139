package io.tierstream.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tierstream.protocolserver.runtime.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SimulatedObjectStoreTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedProcess process = world.startProcess("node");
    private final SimulatedObjectStore bucket = new SimulatedObjectStore(world);
    private final ObjectStore client = bucket.createClient(process);

    private <T> T waitForResult(CompletableFuture<T> future) {
        world.runUntil(future::isDone, TIMEOUT);
        return future.join();
    }

    private CompletableFuture<Void> putInt(String key, int value) {
        return client.putObject(key, process.getAllocator().buffer().writeInt(value));
    }

    @Test
    void storesListsReadsAndDeletesObjects() {
        waitForResult(CompletableFuture.allOf(putInt("a/1", 0x01020304), putInt("a/2", 0), putInt("b/1", 0)));
        assertThat(waitForResult(client.listKeys("a/", "a/1"))).containsExactly("a/2");
        ByteBuf range = waitForResult(client.getRange("a/1", 1, 2));
        assertThat(ByteBufUtil.hexDump(range)).isEqualTo("0203");
        range.release();
        assertThat(waitForResult(client.deleteObjects(List.of("a/1", "absent"))))
                .isEmpty();
        assertThatThrownBy(() -> waitForResult(client.getRange("a/1", 0, 1)))
                .hasMessageContaining("no object has key=a/1");
        process.getAllocator().checkNoLeaks();
    }

    @Test
    void storesNothingDuringAnOutage() {
        bucket.setOutage(true);
        assertThatThrownBy(() -> waitForResult(putInt("a", 1))).hasMessageContaining("injected failure");
        world.runFor(TIMEOUT);
        assertThat(bucket.getKeys()).isEmpty();
        process.getAllocator().checkNoLeaks();
    }

    @Test
    void storesTheObjectWhenOnlyTheReplyIsLost() {
        bucket.setLostReplyProbability(1);
        assertThatThrownBy(() -> waitForResult(putInt("a", 1))).hasMessageContaining("injected failure");
        assertThat(bucket.getKeys()).containsExactly("a");
    }

    @Test
    void storesALateUploadAfterItsFailureAndItsProcessHasEnded() {
        bucket.setLateWriteProbability(1);
        assertThatThrownBy(() -> waitForResult(putInt("a", 1))).hasMessageContaining("injected failure");
        assertThat(bucket.getKeys()).isEmpty();
        process.kill();
        world.runFor(TIMEOUT);
        assertThat(bucket.getKeys()).containsExactly("a");
    }

    @Test
    void reportsAnOverwriteWithDifferentBytes() {
        waitForResult(putInt("a", 1));
        waitForResult(putInt("a", 1));
        assertThatThrownBy(() -> waitForResult(putInt("a", 2))).hasMessageContaining("replaced by different bytes");
    }
}
