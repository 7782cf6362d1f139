package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.IcebergMessage.ChunkChange;
import io.tierstream.protocol.message.IcebergMessage.ChunkChanges;
import io.tierstream.protocol.message.IcebergMessage.GetChunkChanges;
import io.tierstream.protocol.message.RetentionMessage.ExpireStream;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.store.config.CatalogConfig;
import io.tierstream.store.config.StoreConfig;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A slice of a shared chunk reaches its table before it expires, or else the table learns that it has missed events. */
class SharedSliceExpiryTest extends StoreFixture {
    private static final Duration INTERVAL = Duration.ofSeconds(30);

    @Override
    StoreConfig getConfig() {
        return CONFIG.withCatalog(
                CatalogConfig.create(INTERVAL.toNanos(), 0, Duration.ofDays(1).toNanos(), 1 << 20)
                        .withTable(0, true));
    }

    @Test
    void compactsSharedSlicesAtHalfOfAShortRetention() {
        long streamId = 5;
        StreamConfig config =
                StreamConfig.DEFAULT.withRetention(Duration.ofHours(2).toMillis(), 0);
        createSegments(new StreamInfo(streamId, "brief", config, 0), true, new SegmentInfo(streamId, KeyRange.ALL, 0));
        connect().openWriter(SESSION).append(streamId, "a:1");
        tierSharedChunk();

        world.runFor(Duration.ofMinutes(55));
        assertThat(listChanges(streamId)).isEmpty();
        world.runFor(Duration.ofMinutes(10));

        assertThat(listChanges(streamId))
                .singleElement()
                .matches(change -> change.objectKey().contains("/compacted-unshared-"));
        assertThat(listChanges(STREAM.streamId())).isEmpty();
    }

    /** Merged slices would expire only together, so the stream would stay above its limit. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheSlicesOfAStreamAtItsSizeLimitIfNoneIsShared(boolean restarted) {
        long streamId = 5;
        StreamConfig config = StreamConfig.DEFAULT.withRetention(0, 2);
        createSegments(new StreamInfo(streamId, "sized", config, 0), true, new SegmentInfo(streamId, KeyRange.ALL, 0));
        TestConnection writer = connect().openWriter(SESSION);
        for (int sequence = 0; sequence < 3; sequence++) {
            writer.append(streamId, "a:" + sequence);
            writer.append(ROOT, "a:" + sequence);
            flushStream();
        }
        if (restarted) {
            restartStore();
        }

        world.runFor(INTERVAL.multipliedBy(5));

        assertThat(listChanges(streamId))
                .hasSize(3)
                .noneMatch(change -> change.objectKey().contains("/compacted-"));
    }

    @Test
    void logsTheSharedSlicesThatAreDroppedBeforeTheirCompaction() {
        tierSharedChunk();
        bucket.setUploadRefusal(key -> key.contains("/compacted-"));

        awaitResult(new ExpireStream(STREAM.streamId(), new LineageMark(Long.MAX_VALUE / 2, List.of()), 0));
        world.runFor(INTERVAL.multipliedBy(5));

        assertThat(getTotals().storedBytes()).isZero();
        assertThat(listChanges(STREAM.streamId())).containsExactly(ChunkChange.SHARED_SLICES_DROPPED);
    }

    private List<ChunkChange> listChanges(long streamId) {
        return ((ChunkChanges) awaitResult(new GetChunkChanges(streamId, 0))).changes();
    }
}
