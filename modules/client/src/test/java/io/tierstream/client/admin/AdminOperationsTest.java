package io.tierstream.client.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.StreamDescription;
import io.tierstream.client.StreamUpdate;
import io.tierstream.client.fake.ClientFixture;
import io.tierstream.client.fake.FakeCluster;
import io.tierstream.client.fake.FakeSegment;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.ControllerMessage.ListStreams;
import io.tierstream.protocol.message.ControllerMessage.ScaleStream;
import io.tierstream.protocol.message.ControllerMessage.Streams;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.RestoreMessage.SegmentIds;
import io.tierstream.protocol.message.SegmentMessage.AwaitTiered;
import io.tierstream.protocol.message.SegmentMessage.ChunkCursor;
import io.tierstream.protocol.message.SegmentMessage.ChunkUrls;
import io.tierstream.protocol.message.SegmentMessage.FlushStarted;
import io.tierstream.protocol.message.SegmentMessage.FlushStream;
import io.tierstream.protocol.message.SegmentMessage.GetUntieredSealedSegments;
import io.tierstream.protocol.message.SegmentMessage.ListChunks;
import io.tierstream.protocol.message.SegmentMessage.SegmentList;
import io.tierstream.protocol.message.SegmentMessage.StreamTotals;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdminOperationsTest {
    private final ClientFixture fixture = new ClientFixture(1);
    private final FakeCluster cluster = fixture.cluster;
    private final AdminOperations admin = new AdminOperations(fixture.client);

    @Test
    void sumsTotalsOverEveryContainerThatHeldASegmentAcrossAFailover() {
        FakeSegment merged = cluster.scaleSegments(cluster.createStream("m")).get(0);
        cluster.containerScript = (containerId, request) -> new StreamTotals(1L << containerId, 10, 100, 1000);
        fixture.nodes.get(1).pause();
        cluster.moveContainer(1, 2);

        StreamDescription description = fixture.awaitResult(admin.describeStream(FakeCluster.STREAM_NAME));

        assertThat(description)
                .isEqualTo(
                        new StreamDescription(description.stream(), 3, List.of(merged.info), null, 7, 30, 300, 3000));
    }

    @Test
    void scalesAtTheRoutingBytesOfKeys() {
        cluster.routing = Routing.HASHED;
        cluster.createStream();
        Layout layout = fixture.awaitResult(admin.getLayout(FakeCluster.STREAM_NAME));
        cluster.controllerScript = request -> layout;
        Bytes key = Bytes.ofUtf8("truck");

        fixture.awaitResult(admin.scaleStream(FakeCluster.STREAM_NAME, List.of(key, key), List.of()));

        assertThat(cluster.controllerRequests)
                .last()
                .isInstanceOfSatisfying(
                        ScaleStream.class,
                        request -> assertThat(request.splitBoundaries())
                                .containsExactly(Routing.HASHED.getRoutingBytes(key.getArray())));
    }

    @Test
    void repeatsAnUpdateThatAConcurrentOneHasFenced() {
        cluster.createStream();
        Layout layout = fixture.awaitResult(admin.getLayout(FakeCluster.STREAM_NAME));
        var results = List.<Message>of(new Failure(ErrorCode.FENCED, "another configVersion"), layout)
                .iterator();
        cluster.controllerScript = request -> results.next();

        assertThat(fixture.awaitResult(
                        admin.updateStream(FakeCluster.STREAM_NAME, new StreamUpdate(5L, null, null, null, null))))
                .isEqualTo(layout);
    }

    @Test
    void listsStreamsPageByPage() {
        List<StreamInfo> streams = Stream.of("a", "b", "c")
                .map(name -> new StreamInfo(0, name, StreamConfig.DEFAULT, 0))
                .toList();
        cluster.controllerScript = request -> new Streams(streams.stream()
                .filter(stream -> stream.name().compareTo(((ListStreams) request).afterName()) > 0)
                .limit(2)
                .toList());

        assertThat(fixture.awaitResult(admin.listStreams())).isEqualTo(streams);
    }

    @Test
    void awaitsTheFlushTargetOfEachContainer() {
        cluster.createStream("m");
        List<Message> awaited = new ArrayList<>();
        cluster.containerScript = (containerId, request) -> {
            if (request instanceof FlushStream) {
                return new FlushStarted(10L + containerId);
            }
            awaited.add(request);
            return new Success();
        };

        fixture.awaitResult(admin.flushStream(FakeCluster.STREAM_NAME));

        assertThat(awaited).containsExactlyInAnyOrder(new AwaitTiered(10), new AwaitTiered(11));
    }

    @Test
    void sqlViewExcludesOnlyTheDescendantsOfAPartlyTieredSegment() {
        List<FakeSegment> parents = cluster.createStream("m");
        cluster.storeEvent("a", "tiered");
        cluster.tierSegment(parents.get(0), 10);
        cluster.storeEvent("a", "untiered");
        List<FakeSegment> children = cluster.scaleSegments(parents, "m");
        FakeSegment grandchild = cluster.scaleSegments(children.subList(0, 1)).get(0);
        cluster.storeEvent("a", "after the gap");
        cluster.storeEvent("z", "without a gap");
        cluster.tierSegment(grandchild, 10);
        cluster.tierSegment(children.get(1), 10);
        cluster.containerScript = (containerId, request) -> {
            if (request instanceof GetUntieredSealedSegments) {
                return new SegmentList(containerId == 0 ? List.of(parents.get(0).info) : List.of());
            }
            return request instanceof ListChunks
                    ? new ChunkUrls(List.of("s3://b/chunk"), null, 0)
                    : new SegmentIds(List.of());
        };

        String statement =
                fixture.awaitResult(admin.createSqlView(FakeCluster.STREAM_NAME, Bytes.EMPTY, null, null, "s3://"));

        assertThat(statement).contains("segment_id <= 4", "VALUES (0, 1), (2, 0), (3, 1), (4, 0))");
    }

    @Test
    void mergesTheChunkUrlsOfAllContainers() {
        cluster.createStream("m");
        Bytes prefix = Bytes.ofUtf8("region");
        cluster.containerScript = (containerId, request) -> {
            assertThat(request)
                    .isEqualTo(
                            new ListChunks(1, KeyRange.ofPrefix(prefix), 2_000_001, Long.MAX_VALUE, ChunkCursor.START));
            return new ChunkUrls(List.of("s3://b/shared", "s3://b/" + containerId), null, 0);
        };

        List<String> urls = fixture.awaitResult(
                admin.listChunkUrls(FakeCluster.STREAM_NAME, prefix, Instant.ofEpochSecond(2, 1), null));

        assertThat(urls).containsExactly("s3://b/0", "s3://b/1", "s3://b/shared");
    }
}
