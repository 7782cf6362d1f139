package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.chunk.ChunkMetadata;
import io.tierstream.protocol.message.IcebergMessage.ChunkChange;
import io.tierstream.protocol.message.IcebergMessage.ChunkChanges;
import io.tierstream.protocol.message.IcebergMessage.CompactSharedSlices;
import io.tierstream.protocol.message.IcebergMessage.GetChunkChanges;
import io.tierstream.protocol.message.ReadMessage.FetchSlice;
import io.tierstream.protocol.message.ReadMessage.SliceData;
import io.tierstream.protocol.message.ReadMessage.Subscribe;
import io.tierstream.protocol.message.ReadMessage.TieredSlices;
import io.tierstream.protocol.message.SegmentMessage.FlushStream;
import io.tierstream.protocol.model.DeclaredColumn;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.Storage;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.store.config.CatalogConfig;
import io.tierstream.store.config.HistoryConfig;
import io.tierstream.store.config.StoreConfig;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A stream with 128 declared columns and one event in each of many segments, whose footers are far larger than its events. */
class WideChunkTest extends StoreFixture {
    private static final long WIDE_STREAM_ID = 2;
    private static final int MAX_SLICE_COUNT = 494;
    private static final Duration INTERVAL = Duration.ofMinutes(10);

    @Override
    StoreConfig getConfig() {
        return new StoreConfig(
                1 << 30,
                CONFIG.entryBytes(),
                CONFIG.maxUncommittedBytes(),
                16 << 20,
                64 << 20,
                CONFIG.windowAgeNanos(),
                16 << 20,
                CONFIG.journalReadBytesPerSecond(),
                new CatalogConfig(
                                128,
                                1024,
                                1000,
                                INTERVAL.toNanos(),
                                0,
                                Duration.ofDays(1).toNanos(),
                                1 << 20,
                                0,
                                1 << 30)
                        .withTable(0, true));
    }

    @Test
    void tiersAWindowInBatchesAndCompactsItChunkByChunk() {
        int segmentCount = 4 * MAX_SLICE_COUNT + 1;
        appendToWideStream(segmentCount);
        bucket.setUploadRefusal(key -> key.startsWith("data/"));
        long liveBytes = node.getAllocator().getLiveBytes();
        connect().sendRequest(new FlushStream(WIDE_STREAM_ID));
        world.runFor(Duration.ofSeconds(1));
        long batchBytes = node.getAllocator().getLiveBytes() - liveBytes;
        startNextEpoch(); // Cancels the upload between two batches.
        bucket.setUploadRefusal(_ -> false);
        flushStream();

        Set<String> tieredKeys = replayChanges();
        assertThat(tieredKeys).map(this::countSlices).containsExactlyInAnyOrder(494, 494, 494, 494, 1);
        assertThat(batchBytes)
                .isBetween(
                        1L,
                        tieredKeys.stream()
                                        .mapToLong(key -> bucket.findObject(key).length)
                                        .sum()
                                * 9
                                / 10);

        world.runFor(INTERVAL.multipliedBy(3));
        assertThat(replayChanges())
                .allMatch(ChunkMetadata::isCompacted)
                .map(this::countSlices)
                .containsExactlyInAnyOrder(494, 494, 494, 494, 1);
        // The first compaction has replaced one chunk, and not the window.
        assertThat(listChanges().subList(5, 7))
                .extracting(ChunkChange::kind)
                .containsExactly(ChunkChange.Kind.REMOVED, ChunkChange.Kind.ADDED);
        assertThat(listChanges().get(7).kind()).isEqualTo(ChunkChange.Kind.REMOVED);
    }

    @Test
    void compactsOneSharedChunkToSeveralChunks() {
        TestConnection writer = appendToWideStream(MAX_SLICE_COUNT + 6);
        for (long id = 3; id < 8; id++) {
            createSegments(
                    new StreamInfo(id, "s" + id, StreamConfig.DEFAULT, 0), true, new SegmentInfo(id, KeyRange.ALL, 0));
            writer.append(id, "a:1");
        }
        flushStream();
        assertThat(listChanges()).isEmpty();

        awaitResult(new CompactSharedSlices(WIDE_STREAM_ID));

        assertThat(replayChanges()).map(this::countSlices).containsExactlyInAnyOrder(MAX_SLICE_COUNT, 6);
    }

    @Test
    void theHistoryServiceServesAnUnverifiedRangeAndDoesNotCacheIt() {
        var service = new HistoryService(
                node.createEventLoop(),
                node.getServiceRegistry(),
                bucket.createClient(node),
                () -> true,
                HistoryConfig.createDefault(1 << 20));
        connect().openWriter(SESSION).append(ROOT, "a:1");
        flushStream();
        TestConnection reader = connect();
        reader.send(new Subscribe(ROOT, 0, Long.MIN_VALUE, Long.MAX_VALUE, null));
        Slice slice = reader.received
                .getMessages(TieredSlices.class)
                .getFirst()
                .slices()
                .getFirst();
        byte[] content = bucket.findObject(slice.objectKey());
        int startIndex = (int) slice.byteOffset() + 5;

        for (int attempt = 0; attempt < 2; attempt++) {
            content[startIndex] ^= 1;
            var data =
                    (SliceData) connect(Service.HISTORY).sendRequest(new FetchSlice(slice.withUnverifiedRange(5, 20)));
            assertThat(ByteBufUtil.getBytes(data.bytes()))
                    .isEqualTo(Arrays.copyOfRange(content, startIndex, startIndex + 20));
        }
        service.close();
    }

    private TestConnection appendToWideStream(int segmentCount) {
        List<DeclaredColumn> columns = IntStream.range(0, DeclaredColumn.MAX_COUNT)
                .mapToObj(index -> DeclaredColumn.parseDeclaration("c%1$d:long=/c%1$d".formatted(index)))
                .toList();
        SegmentInfo[] segments = LongStream.range(100, 100 + segmentCount)
                .mapToObj(id -> new SegmentInfo(id, KeyRange.ALL, 0))
                .toArray(SegmentInfo[]::new);
        createSegments(
                new StreamInfo(WIDE_STREAM_ID, "wide", StreamConfig.DEFAULT.withColumns(columns, Storage.ROWS), 0),
                true,
                segments);
        TestConnection writer = connect().openWriter(SESSION);
        assertThat(writer.append(ROOT, "a:1")).isNull();
        for (SegmentInfo segment : segments) {
            assertThat(writer.append(segment.segmentId(), "a:1")).isNull();
        }
        return writer;
    }

    private List<ChunkChange> listChanges() {
        return ((ChunkChanges) awaitResult(new GetChunkChanges(WIDE_STREAM_ID, 0))).changes();
    }

    private Set<String> replayChanges() {
        Set<String> keys = new HashSet<>();
        for (ChunkChange change : listChanges()) {
            assertThat(
                            change.kind() == ChunkChange.Kind.ADDED
                                    ? keys.add(change.objectKey())
                                    : keys.remove(change.objectKey()))
                    .isTrue();
        }
        return keys;
    }

    private int countSlices(String key) {
        return ChunkMetadata.decodeFooter(key, Unpooled.wrappedBuffer(bucket.findObject(key)))
                .listSlices()
                .size();
    }
}
