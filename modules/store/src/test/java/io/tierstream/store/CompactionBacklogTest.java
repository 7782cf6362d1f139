package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tierstream.protocol.message.IcebergMessage.CompactSharedSlices;
import io.tierstream.protocol.message.IcebergMessage.FindSharedSlices;
import io.tierstream.protocol.message.IcebergMessage.SharedSlice;
import io.tierstream.protocol.message.IcebergMessage.SharedSlices;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.SegmentMessage.ChunkCursor;
import io.tierstream.protocol.message.SegmentMessage.ChunkUrls;
import io.tierstream.protocol.message.SegmentMessage.ListChunks;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.store.config.CatalogConfig;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.store.index.FrameCodec;
import io.tierstream.store.index.IndexPage;
import io.tierstream.testkit.Latency;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The stream has many uncompacted slices in chunks of its own, whose index pages exceed the cache. */
class CompactionBacklogTest extends StoreFixture {
    private static final int SEGMENT_COUNT = 20;
    private static final int WINDOW_COUNT = 40;
    private static final Duration READ_LATENCY = Duration.ofMillis(50);
    private static final Duration DELETION_DELAY = Duration.ofSeconds(2);
    private static final Duration COMPACTION_AGE = Duration.ofMinutes(20);

    /** A search of the whole backlog takes longer. */
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);

    private static final Message SEARCH = new FindSharedSlices(STREAM.streamId());
    private static final Message COMPACTION = new CompactSharedSlices(STREAM.streamId());
    private static final SharedSlices NO_SHARED_SLICES = new SharedSlices(List.of());
    private static final SharedSlices SHARED_ROOT_SLICE =
            new SharedSlices(List.of(new SharedSlice(new SegmentInfo(ROOT, KeyRange.ALL, 0), 0)));

    private final CompletableFuture<Void> readReleased = new CompletableFuture<>();
    private int readCountUntilHold;

    @Override
    StoreConfig getConfig() {
        long dayNanos = Duration.ofDays(1).toNanos();
        return CONFIG.withCatalog(new CatalogConfig(
                3,
                1,
                64,
                Duration.ofSeconds(1).toNanos(),
                DELETION_DELAY.toNanos(),
                dayNanos,
                16 << 20,
                COMPACTION_AGE.toNanos(),
                1 << 20));
    }

    /** The read of a leaf page that counts {@link #readCountUntilHold} down to 0 reaches the bucket only if {@link #readReleased} succeeds. */
    @Override
    ObjectStore createBucketClient() {
        ObjectStore client = super.createBucketClient();
        return (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    if (!method.getName().equals("getRange")
                            || !((String) arguments[0]).startsWith("index/")
                            || !isLeafPage((String) arguments[0], (long) arguments[1], (int) arguments[2])
                            || --readCountUntilHold != 0) {
                        return method.invoke(client, arguments);
                    }
                    return readReleased.thenCompose(
                            _ -> client.getRange((String) arguments[0], (long) arguments[1], (int) arguments[2]));
                });
    }

    @BeforeEach
    void tierBacklog() {
        for (int segmentId = 100; segmentId < 100 + SEGMENT_COUNT; segmentId++) {
            createSegments(STREAM, true, new SegmentInfo(segmentId, KeyRange.ALL, 0));
        }
        TestConnection writer = connect().openWriter(new WriterSession("backlog", 1, false));
        for (int sequence = 1; sequence <= WINDOW_COUNT; sequence++) {
            for (int segmentId = 100; segmentId < 100 + SEGMENT_COUNT; segmentId++) {
                assertThat(writer.append(segmentId, "a:" + sequence)).isNull();
            }
            flushStream();
        }
        world.runFor(Duration.ofSeconds(10));
        bucket.setLatency(Latency.between(READ_LATENCY, READ_LATENCY));
    }

    @Test
    void aRepeatedFlushSucceedsThoughASearchOfTheBacklogExceedsItsTimeout() {
        assertThat(sendWithTimeout(COMPACTION)).isNull();

        assertThat(IntStream.range(0, 30)
                        .anyMatch(_ -> sendWithTimeout(COMPACTION) instanceof Success
                                && NO_SHARED_SLICES.equals(sendWithTimeout(SEARCH))))
                .isTrue();
    }

    @Test
    void laterSearchesFindANewSharedSliceWithoutReadingTheBacklog() {
        assertThat(awaitResult(SEARCH)).isEqualTo(NO_SHARED_SLICES);

        tierSharedChunk();

        assertThat(sendWithTimeout(SEARCH)).isEqualTo(SHARED_ROOT_SLICE);
        assertThat(sendWithTimeout(SEARCH)).isEqualTo(SHARED_ROOT_SLICE);
    }

    @Test
    void aSharedSliceIsFoundAfterAFailedSearchAndAfterARecovery() {
        tierSharedChunk();
        bucket.setOutage(true);
        assertThat(awaitResult(SEARCH)).isInstanceOf(Failure.class);
        bucket.setOutage(false);

        assertThat(awaitResult(SEARCH)).isEqualTo(SHARED_ROOT_SLICE);
        startNextEpoch();
        assertThat(awaitResult(SEARCH)).isEqualTo(SHARED_ROOT_SLICE);
    }

    @Test
    void repeatsOfALongFlushDoNotDelayThatOfASmallStream() {
        long smallStreamId = tierSharedChunk().getFirst().streamId();
        TestConnection longFlush = connect();
        for (int index = 0; index < 30; index++) {
            longFlush.sendRequest(COMPACTION);
        }
        world.runUntil(() -> countCompactedChunks() > 0, Duration.ofMinutes(1));

        assertThat(awaitResult(new CompactSharedSlices(smallStreamId))).isEqualTo(new Success());

        assertThat(countCompactedChunks()).isLessThanOrEqualTo(4);
        world.runUntil(() -> longFlush.findResult() != null, Duration.ofMinutes(10));
        assertThat(longFlush.findResult()).isEqualTo(new Success());
        assertThat(countCompactedChunks()).isGreaterThan(10);
        assertThat(awaitResult(SEARCH)).isEqualTo(NO_SHARED_SLICES);
    }

    @Test
    void aFlushDuringAnotherIncludesTheSlicesTieredBetweenThem() {
        var streams = tierSharedChunk();
        TestConnection firstFlush = connect();
        firstFlush.sendRequest(COMPACTION);
        world.runUntil(() -> countCompactedChunks() > 0, Duration.ofMinutes(1));
        TestConnection writer = connect().openWriter(new WriterSession("later", 1, false));
        for (int sequence = 1; sequence <= 8; sequence++) {
            for (int segmentId = 100; segmentId < 100 + SEGMENT_COUNT; segmentId++) {
                writer.append(segmentId, "a:" + sequence);
            }
            flushStream();
        }
        writer.append(ROOT, "a:1");
        streams.forEach(stream -> writer.append(stream.streamId(), "a:1"));
        flushStream();
        assertThat(firstFlush.findResult()).isNull();

        TestConnection secondFlush = connect();
        secondFlush.sendRequest(COMPACTION);
        world.runUntil(() -> secondFlush.findResult() != null, Duration.ofMinutes(10));

        assertThat(awaitResult(SEARCH)).isEqualTo(NO_SHARED_SLICES);
    }

    @Test
    void aListingPageThatRestartsAfterACompactionReportsIt() {
        var firstPage = (ChunkUrls) awaitResult(createListing(ChunkCursor.START));
        readCountUntilHold = 1;
        TestConnection listing = connect();
        listing.sendRequest(createListing(new ChunkCursor(115, WINDOW_COUNT / 2)));
        world.runFor(COMPACTION_AGE.plusMinutes(2));

        // Whether compaction has freed the pack of that page yet depends on the content of the cache.
        readReleased.completeExceptionally(new TierstreamException(ErrorCode.OBJECT_NOT_FOUND, "the pack is deleted"));
        world.runUntil(() -> listing.findResult() != null, Duration.ofMinutes(1));

        var laterPage = (ChunkUrls) listing.findResult();
        assertThat(firstPage.urls()).hasSize(WINDOW_COUNT).noneMatch(url -> url.contains("compacted"));
        assertThat(laterPage.urls()).anyMatch(url -> url.contains("compacted"));
        assertThat(laterPage.compactionCount()).isNotEqualTo(firstPage.compactionCount());
    }

    /** Compaction shares a held read, and needs the inner pages at once. The checks of the bucket read one byte. */
    private boolean isLeafPage(String key, long offset, int length) {
        byte[] pack = bucket.findObject(key);
        return readCountUntilHold > 0
                && pack != null
                && length > 1
                && FrameCodec.decodeFrame(IndexPage.class, Unpooled.wrappedBuffer(pack, (int) offset, length), key)
                        .children()
                        .isEmpty();
    }

    private static ListChunks createListing(ChunkCursor cursor) {
        return new ListChunks(STREAM.streamId(), KeyRange.ALL, 0, Long.MAX_VALUE, cursor);
    }

    /** Returns null after {@link #REQUEST_TIMEOUT}. */
    private Message sendWithTimeout(Message request) {
        TestConnection connection = connect();
        connection.sendRequest(request);
        world.runFor(REQUEST_TIMEOUT);
        return connection.findResult();
    }

    private long countCompactedChunks() {
        return bucket.getKeys().stream()
                .filter(key -> key.contains("compacted"))
                .count();
    }
}
