package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.AppendMessage.Append;
import io.tierstream.protocol.message.IcebergMessage.CompactSharedSlices;
import io.tierstream.protocol.message.IcebergMessage.FindSharedSlices;
import io.tierstream.protocol.message.IcebergMessage.SharedSlice;
import io.tierstream.protocol.message.IcebergMessage.SharedSlices;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.RetentionMessage.MeasureStream;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.store.config.CatalogConfig;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.store.index.IndexEntry.SliceEntry;
import io.tierstream.store.index.IndexReader;
import io.tierstream.store.index.IndexSummary;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Counts the live objects of searches that wait for index pages. The stream has many uncompacted slices, none shared. */
class IndexSearchHeapTest extends StoreFixture {
    private static final int SEGMENT_COUNT = 500;
    private static final int WINDOW_COUNT = 16;
    private static final int SLICE_COUNT = SEGMENT_COUNT * WINDOW_COUNT;
    private static final int PAGE_CAPACITY = 16;

    private final CompletableFuture<Void> readsReleased = new CompletableFuture<>();
    private int remainingReadCount = Integer.MAX_VALUE;
    private long middleMicros;

    @Override
    StoreConfig getConfig() {
        var catalog = new CatalogConfig(
                PAGE_CAPACITY,
                64,
                4096,
                Duration.ofSeconds(30).toNanos(),
                Duration.ofDays(1).toNanos(),
                Duration.ofDays(1).toNanos(),
                16 << 20,
                Duration.ofDays(1).toNanos(),
                1 << 20);
        return new StoreConfig(
                8 << 20, 64 << 10, 1 << 20, 1 << 20, 1 << 20, WINDOW_AGE.toNanos(), 8 << 10, 1 << 30, catalog);
    }

    /** Holds the replies to the range reads after {@link #remainingReadCount} until {@link #readsReleased} completes. */
    @Override
    ObjectStore createBucketClient() {
        ObjectStore client = super.createBucketClient();
        return (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    Object result = method.invoke(client, arguments);
                    return method.getName().equals("getRange") && --remainingReadCount < 0
                            ? readsReleased.thenCompose(_ -> (CompletableFuture<?>) result)
                            : result;
                });
    }

    @BeforeEach
    void tierSlices() {
        createSegments(
                STREAM,
                true,
                LongStream.range(100, 100 + SEGMENT_COUNT)
                        .mapToObj(segmentId -> new SegmentInfo(segmentId, KeyRange.ALL, 0))
                        .toArray(SegmentInfo[]::new));
        for (int sequence = 1; sequence <= WINDOW_COUNT; sequence++) {
            TestConnection writer = connect().openWriter(new WriterSession("backlog", 1, false));
            for (long segmentId = 100; segmentId < 100 + SEGMENT_COUNT; segmentId++) {
                writer.send(
                        new Append(TestConnection.encodeBatch(segmentId, sequence, 0, 0, "a:" + sequence)),
                        Duration.ZERO);
            }
            world.runUntil(() -> writer.getAnsweredBatchCount() == SEGMENT_COUNT, Duration.ofSeconds(10));
            assertThat(writer.getRefusals()).isEmpty();
            flushStream();
            if (sequence == WINDOW_COUNT / 2) {
                middleMicros = node.createEventLoop().getWallTimeMicros();
            }
            world.runFor(Duration.ofSeconds(5));
        }
    }

    @Test
    void aSearchForSharedSlicesRetainsNoSlices() throws JMException {
        assertThat(measureGrowth(new FindSharedSlices(STREAM.streamId()), SliceEntry.class))
                .isLessThan(SLICE_COUNT / 4);
    }

    @Test
    void aCompactionOfSharedSlicesRetainsNoOtherSlices() throws JMException {
        assertThat(measureGrowth(new CompactSharedSlices(STREAM.streamId()), SliceEntry.class))
                .isLessThan(SLICE_COUNT / 4);
    }

    @Test
    void aMeasurementRetainsNoSummaries() throws JMException {
        assertThat(measureGrowth(new MeasureStream(STREAM.streamId(), middleMicros), IndexSummary.class))
                .isLessThan(SLICE_COUNT / 4);
    }

    @Test
    void repeatedRequestsShareOneSearchThatSeesTheSlicesTieredBeforeThem() throws JMException {
        var request = new FindSharedSlices(STREAM.streamId());
        String traversalName = IndexReader.class.getName() + "$Traversal";
        startHeldSearch(request);
        remainingReadCount = Integer.MAX_VALUE; // Tiering reads index pages too.
        tierSharedChunk();
        long traversalCount = countLiveInstances(traversalName);
        List<TestConnection> connections = new ArrayList<>();
        for (int index = 0; index < 10; index++) {
            connections.add(connect());
            connections.getLast().sendRequest(request);
        }
        long laterTraversalCount = countLiveInstances(traversalName);
        readsReleased.complete(null);

        for (TestConnection connection : connections) {
            world.runUntil(() -> connection.findResult() != null, Duration.ofMinutes(5));
            assertThat(connection.findResult())
                    .isEqualTo(new SharedSlices(List.of(new SharedSlice(new SegmentInfo(ROOT, KeyRange.ALL, 0), 0))));
        }
        assertThat(laterTraversalCount).isPositive().isLessThanOrEqualTo(traversalCount);
    }

    /** Returns by how many the live instances of {@code type} have grown late in the search of {@code request}. */
    private long measureGrowth(Message request, Class<?> type) throws JMException {
        long initialCount = countLiveInstances(type.getName());
        TestConnection connection = startHeldSearch(request);
        long growth = countLiveInstances(type.getName()) - initialCount;
        readsReleased.complete(null);
        world.runUntil(() -> connection.findResult() != null, Duration.ofMinutes(5));
        assertThat(connection.findResult()).isNotInstanceOf(Failure.class);
        return growth;
    }

    private TestConnection startHeldSearch(Message request) {
        remainingReadCount = SLICE_COUNT / PAGE_CAPACITY * 3 / 4;
        TestConnection connection = connect();
        connection.sendRequest(request);
        world.runUntil(() -> remainingReadCount < 0, Duration.ofMinutes(5));
        return connection;
    }

    /** Runs a full garbage collection. */
    private static long countLiveInstances(String className) throws JMException {
        var histogram = (String) ManagementFactory.getPlatformMBeanServer()
                .invoke(
                        new ObjectName("com.sun.management:type=DiagnosticCommand"),
                        "gcClassHistogram",
                        new Object[] {new String[0]},
                        new String[] {String[].class.getName()});
        return histogram
                .lines()
                .map(line -> line.trim().split("\\s+", -1))
                .filter(columns -> columns.length > 3 && columns[3].equals(className))
                .mapToLong(columns -> Long.parseLong(columns[1]))
                .sum();
    }
}
