package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.FenceMessage.FenceState;
import io.tierstream.protocol.message.FenceMessage.Phase;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.SegmentMessage;
import io.tierstream.protocol.message.SegmentMessage.ActivateSegment;
import io.tierstream.protocol.message.SegmentMessage.AwaitTiered;
import io.tierstream.protocol.message.SegmentMessage.CreateSegments;
import io.tierstream.protocol.message.SegmentMessage.FlushStarted;
import io.tierstream.protocol.message.SegmentMessage.FlushStream;
import io.tierstream.protocol.message.SegmentMessage.GetStreamTotals;
import io.tierstream.protocol.message.SegmentMessage.ReleaseHandoff;
import io.tierstream.protocol.message.SegmentMessage.SealSegment;
import io.tierstream.protocol.message.SegmentMessage.StreamTotals;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.Handoff;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.ServiceRegistry;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.store.catalog.BucketAccess;
import io.tierstream.store.catalog.FenceRegistry;
import io.tierstream.store.config.CatalogConfig;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.testkit.SimulatedObjectStore;
import io.tierstream.testkit.SimulatedProcess;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** A store with one container, which holds the active segment {@link #ROOT} of one stream. */
abstract class StoreFixture {
    static final StreamInfo STREAM =
            new StreamInfo(1, "fleet", new StreamConfig(Routing.ORDERED, 4_000_000, 0, Priority.NORMAL), 0);
    static final long ROOT = 1;
    static final SegmentInfo LEFT = new SegmentInfo(2, new KeyRange(Bytes.EMPTY, Bytes.ofUtf8("m")), 0);
    static final SegmentInfo RIGHT = new SegmentInfo(3, new KeyRange(Bytes.ofUtf8("m"), null), 0);
    static final SegmentInfo MERGED = new SegmentInfo(4, KeyRange.ALL, 0);
    static final WriterSession SESSION = new WriterSession("gateway", 1, false);
    static final long UNLIMITED_CREDIT = 1L << 30;
    static final Duration WINDOW_AGE = Duration.ofHours(1);
    static final StoreConfig CONFIG = new StoreConfig(
            256 << 10,
            1 << 10,
            16 << 10,
            8 << 10,
            32 << 10,
            WINDOW_AGE.toNanos(),
            8 << 10,
            1 << 30,
            CatalogConfig.create(Duration.ofDays(30).toNanos(), 0, 0, 0));

    final SimulatedWorld world = new SimulatedWorld(1);
    final InMemoryJournal journal = new InMemoryJournal();
    final SimulatedObjectStore bucket = new SimulatedObjectStore(world);
    final SimulatedProcess node = world.startProcess("node");
    private final EventLoop clientLoop = world.startProcess("client").createEventLoop();
    private final NodeInfo self = new NodeInfo(1, 1, node.getAddress(), "zone", List.of(NodeInfo.Role.STORE), 1);
    final List<String> divergentManifestKeys = new ArrayList<>();
    FenceRegistry fenceRegistry = new FenceRegistry();
    SegmentStore store = createStore();
    private long epoch;

    @BeforeEach
    void createRootSegment() {
        startNextEpoch();
        createSegments(STREAM, true, new SegmentInfo(ROOT, KeyRange.ALL, 0));
    }

    @AfterEach
    void checkNoBufferLeaks() {
        store.close();
        world.runFor(Duration.ofSeconds(1));
        node.getAllocator().checkNoLeaks();
        assertThat(divergentManifestKeys).isEmpty();
    }

    /** By default, the catalog does no background work within a test's duration. */
    StoreConfig getConfig() {
        return CONFIG;
    }

    /** Called during construction. */
    ServiceRegistry getServiceRegistry() {
        return node.getServiceRegistry();
    }

    /** Called during construction. */
    Executor createLookupExecutor() {
        return node.getWorkers();
    }

    ObjectStore createBucketClient() {
        return bucket.createClient(node);
    }

    /** Replaces the store by one that starts from the present wall clock. */
    void restartStore() {
        store.close();
        world.runFor(Duration.ofMillis(50));
        store = createStore();
        startNextEpoch();
    }

    private SegmentStore createStore() {
        fenceRegistry = new FenceRegistry();
        return new SegmentStore(
                self,
                getConfig(),
                List.of(node.createEventLoop()),
                getServiceRegistry(),
                journal,
                new OwnedBucket(),
                node.getWorkers(),
                createLookupExecutor());
    }

    /** A bucket whose owner record always names this cluster. */
    private final class OwnedBucket implements BucketAccess {
        OwnedBucket() {
            fenceRegistry.applyState(new FenceState(Phase.EXTENDED, List.of(), List.of()));
        }

        @Override
        public ObjectStore openBucket(long ownerEpoch) {
            return createBucketClient();
        }

        @Override
        public CompletableFuture<Void> checkOwner(long ownerEpoch, Runnable answerListener) {
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public CompletableFuture<Void> checkWrites() {
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public CompletableFuture<Void> claimBucket() {
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public FenceRegistry getFenceRegistry() {
            return fenceRegistry;
        }

        @Override
        public void onHistoryDiverged(String manifestKey) {
            divergentManifestKeys.add(manifestKey);
        }
    }

    /** Replaces the container by one that recovers from the journal. */
    void startNextEpoch() {
        epoch++;
        store.onViewChanged(new ClusterView(
                "cluster",
                epoch,
                List.of(),
                List.of(new Member(self, NodeState.UP)),
                List.of(new Ownership(0, epoch, self.nodeId(), self.incarnation()))));
        world.runFor(Duration.ofMillis(50));
    }

    /** Replaces the container by one with an empty journal, which loads the newest manifest. */
    void startRestoredEpoch(long generation) {
        journal.fenceOwner();
        world.runFor(Duration.ofMillis(50));
        journal.discardAllEntries();
        // Without a pending restore in the view, the first epoch marks an added container, which has no manifest.
        epoch = Generations.getFirstId(generation) + 1;
        startNextEpoch();
        world.runFor(Duration.ofSeconds(1));
    }

    TestConnection connect() {
        return connect(Service.ofContainer(0));
    }

    TestConnection connect(Service service) {
        return new TestConnection(world, clientLoop, node.getAddress(), service);
    }

    void createSegments(StreamInfo stream, boolean active, SegmentInfo... segments) {
        assertThat(connect().sendRequest(new CreateSegments(stream, List.of(segments), active)))
                .isEqualTo(new Success());
    }

    Handoff seal(long segmentId, SegmentInfo... successors) {
        return ((SegmentMessage.SegmentSealed) connect().sendRequest(new SealSegment(segmentId, List.of(successors))))
                .handoff();
    }

    void scale(List<Long> parentIds, SegmentInfo... successors) {
        createSegments(STREAM, false, successors);
        List<Handoff> handoffs =
                parentIds.stream().map(parentId -> seal(parentId, successors)).toList();
        for (SegmentInfo successor : successors) {
            assertThat(connect().sendRequest(new ActivateSegment(successor.segmentId(), handoffs)))
                    .isEqualTo(new Success());
        }
        parentIds.forEach(parentId -> connect().sendRequest(new ReleaseHandoff(parentId)));
    }

    /** Returns the events of a segment that has no tiered ones. */
    List<String> readEvents(long segmentId) {
        TestConnection reader = connect().subscribe(segmentId, 0, UNLIMITED_CREDIT);
        world.runFor(Duration.ofSeconds(1));
        return reader.getEvents();
    }

    /** Appends {@code eventCount} events of about 220 bytes to the root segment, and returns them. */
    List<String> appendEvents(TestConnection writer, int firstSequence, int eventCount) {
        List<String> events = IntStream.range(firstSequence, firstSequence + eventCount)
                .mapToObj(sequence -> "key" + sequence % 7 + ":" + sequence)
                .toList();
        for (int index = 0; index < eventCount; index += 4) {
            assertThat(writer.append(
                            ROOT,
                            events.subList(index, Math.min(index + 4, eventCount))
                                    .toArray(String[]::new)))
                    .isNull();
        }
        return events;
    }

    /** Runs until {@code margin} before the start of an hour of the node's wall clock. */
    void runUntilBeforeHour(Duration margin) {
        Instant now = Instant.EPOCH.plus(node.createEventLoop().getWallTimeMicros(), ChronoUnit.MICROS);
        world.runFor(Duration.between(now, now.truncatedTo(ChronoUnit.HOURS))
                .plusHours(2)
                .minus(margin));
    }

    void flushStream() {
        TestConnection connection = connect();
        var started = (FlushStarted) connection.sendRequest(new FlushStream(STREAM.streamId()));
        connection.sendRequest(new AwaitTiered(started.endIndex()));
        world.runUntil(() -> connection.findResult() != null, Duration.ofMinutes(1));
        assertThat(connection.findResult()).isEqualTo(new Success());
    }

    Message awaitResult(Message request) {
        TestConnection connection = connect();
        connection.sendRequest(request);
        world.runUntil(() -> connection.findResult() != null, Duration.ofMinutes(1));
        return connection.findResult();
    }

    /** Tiers one event of the fixture's stream and of ten others, which it returns. */
    List<StreamInfo> tierSharedChunk() {
        TestConnection writer = connect().openWriter(SESSION);
        writer.append(ROOT, "a:1");
        List<StreamInfo> streams = new ArrayList<>();
        for (int streamId = 10; streamId < 20; streamId++) {
            streams.add(new StreamInfo(streamId, "s" + streamId, StreamConfig.DEFAULT, 0));
            createSegments(streams.getLast(), true, new SegmentInfo(streamId, KeyRange.ALL, 0));
            writer.append(streamId, "a:1");
        }
        flushStream();
        return streams;
    }

    StreamTotals getTotals() {
        return (StreamTotals) connect().sendRequest(new GetStreamTotals(STREAM.streamId()));
    }
}
