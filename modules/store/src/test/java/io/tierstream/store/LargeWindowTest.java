package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.IcebergMessage.ChangedStreams;
import io.tierstream.protocol.message.IcebergMessage.ChunkChange;
import io.tierstream.protocol.message.IcebergMessage.ChunkChanges;
import io.tierstream.protocol.message.IcebergMessage.GetChunkChanges;
import io.tierstream.protocol.message.IcebergMessage.ListChangedStreams;
import io.tierstream.protocol.message.ReadMessage.Subscribe;
import io.tierstream.protocol.message.ReadMessage.TieredSlices;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.store.config.StoreConfig;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Windows beyond the size limit of a chunk, which the small slices scale down from 1 GiB to 64 KiB. */
class LargeWindowTest extends StoreFixture {
    private static final int SLICE_BYTES = 1 << 10;
    private static final int MAX_CHUNK_BYTES = 64 * SLICE_BYTES;

    @Override
    StoreConfig getConfig() {
        return new StoreConfig(
                64 << 20,
                CONFIG.entryBytes(),
                CONFIG.maxUncommittedBytes(),
                1 << 20,
                4 << 20,
                CONFIG.windowAgeNanos(),
                SLICE_BYTES,
                CONFIG.journalReadBytesPerSecond(),
                CONFIG.catalog().withTable(0, true));
    }

    @Test
    void tiersARecoveredWindowOfOneStreamAsSeveralChunks() {
        appendEvents(connect().openWriter(SESSION), 0, 400);
        startNextEpoch();
        flushStream();
        startNextEpoch();

        TestConnection reader = connect();
        reader.send(new Subscribe(ROOT, 0, Long.MIN_VALUE, Long.MAX_VALUE, null));
        List<Slice> slices =
                reader.received.getMessages(TieredSlices.class).getFirst().slices();
        assertThat(slices.stream().mapToInt(Slice::eventCount).sum()).isEqualTo(400);
        List<String> keys = slices.stream().map(Slice::objectKey).distinct().toList();
        assertThat(keys).hasSize(2).containsExactlyInAnyOrderElementsOf(listChunkKeys());
        assertThat(keys.getLast()).contains("/part");
        assertThat(((ChunkChanges) awaitResult(new GetChunkChanges(STREAM.streamId(), 0))).changes())
                .extracting(ChunkChange::objectKey)
                .isEqualTo(keys);
    }

    @Test
    void thePartOfASharedChunkWithOneStreamEntersNoTable() {
        TestConnection writer = connect().openWriter(SESSION);
        writer.append(ROOT, "a:1");
        long otherStreamCount = Math.ceilDiv(MAX_CHUNK_BYTES, getTotals().untieredBytes());
        for (long id = 10; id < 10 + otherStreamCount; id++) {
            createSegments(
                    new StreamInfo(id, "s" + id, StreamConfig.DEFAULT, 0), true, new SegmentInfo(id, KeyRange.ALL, 0));
            writer.append(id, "a:1");
        }

        flushStream();

        assertThat(listChunkKeys()).hasSize(2).anyMatch(key -> key.contains("/part" + otherStreamCount + "-"));
        assertThat(((ChangedStreams) awaitResult(new ListChangedStreams())).streams())
                .isEmpty();
    }

    private List<String> listChunkKeys() {
        return bucket.getKeys().stream().filter(key -> key.startsWith("data/")).toList();
    }
}
