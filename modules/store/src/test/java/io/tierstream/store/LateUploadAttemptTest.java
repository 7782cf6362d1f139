package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.RetentionMessage.ExpireStream;
import io.tierstream.protocol.message.SegmentMessage.FlushStream;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.store.config.CatalogConfig;
import io.tierstream.store.config.StoreConfig;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** One attempt of a repeated upload ends long after the other, when its chunk is being deleted. */
class LateUploadAttemptTest extends StoreFixture {
    private final CompletableFuture<Void> replyReleased = new CompletableFuture<>();
    private String heldChunkKey;

    @Override
    StoreConfig getConfig() {
        long secondNanos = Duration.ofSeconds(1).toNanos();
        long dayNanos = Duration.ofDays(1).toNanos();
        return CONFIG.withCatalog(
                new CatalogConfig(3, 1, 64, secondNanos, secondNanos, dayNanos, 16 << 20, dayNanos, 0));
    }

    /** Holds the reply to the first read of a chunk, which confirms its upload, until that chunk's deletion. */
    @Override
    ObjectStore createBucketClient() {
        ObjectStore client = super.createBucketClient();
        return (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    Object result = method.invoke(client, arguments);
                    if (heldChunkKey == null) {
                        if (method.getName().equals("getRange") && ((String) arguments[0]).startsWith("data/")) {
                            heldChunkKey = (String) arguments[0];
                            return replyReleased.thenCompose(_ -> (CompletableFuture<?>) result);
                        }
                    } else if (method.getName().equals("deleteObjects")
                            && ((List<?>) arguments[0]).contains(heldChunkKey)) {
                        replyReleased.complete(null);
                    }
                    return result;
                });
    }

    @Test
    void tieringContinuesAfterTheDeletionOfTheLateAttemptsChunk() {
        TestConnection writer = connect().openWriter(SESSION);
        for (int sequence = 1; sequence <= 6; sequence++) {
            assertThat(writer.append(ROOT, "a:" + sequence)).isNull();
            connect().sendRequest(new FlushStream(STREAM.streamId()));
        }
        flushStream();
        long startMicros = node.createEventLoop().getWallTimeMicros();
        assertThat(awaitResult(new ExpireStream(STREAM.streamId(), new LineageMark(startMicros, List.of()), 0)))
                .isEqualTo(new Success());
        world.runUntil(replyReleased::isDone, Duration.ofMinutes(1));
        world.runFor(Duration.ofSeconds(1));
        assertThat(bucket.getKeys()).doesNotContain(heldChunkKey);

        assertThat(connect().openWriter(new WriterSession("later", 1, false)).append(ROOT, "a:1"))
                .isNull();
        flushStream();

        assertThat(bucket.getKeys()).anyMatch(key -> key.startsWith("data/"));
    }
}
