package io.tierstream.client.fake;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tierstream.chunk.ChunkWriter;
import io.tierstream.chunk.EncodedChunk;
import io.tierstream.chunk.SliceInput;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.message.ControllerMessage.AllocateSessionEpoch;
import io.tierstream.protocol.message.ControllerMessage.GetCurrentLayout;
import io.tierstream.protocol.message.ControllerMessage.GetLayout;
import io.tierstream.protocol.message.ControllerMessage.GetView;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.ControllerMessage.PrepareUpdate;
import io.tierstream.protocol.message.ControllerMessage.SessionEpoch;
import io.tierstream.protocol.message.ControllerMessage.UpdatePrepared;
import io.tierstream.protocol.message.ControllerMessage.View;
import io.tierstream.protocol.message.DeadlineMessage.ExpiringRequest;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Response;
import io.tierstream.protocol.message.ReadMessage.FetchSlice;
import io.tierstream.protocol.message.ReadMessage.SliceData;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.AppendTimes;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.NodeInfo.Role;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.ServiceRegistry;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * A scripted cluster with one stream, whose nodes share their state in memory. Tests change the public fields and then call
 * {@link #publishChanges}. Container {@code n} starts on node {@code n}. All its loops must run on one thread.
 */
public final class FakeCluster {
    static final long STREAM_ID = 1;
    public static final String STREAM_NAME = "telemetry";

    /** Containers that store appends but send no result, event or tail. */
    public final Set<Integer> silentContainerIds = new HashSet<>();

    public final Map<String, byte[]> objects = new HashMap<>();
    public final List<Integer> appendRequestSizes = new ArrayList<>();
    public final List<Integer> compressedRequestSizes = new ArrayList<>();
    public final List<Message> controllerRequests = new ArrayList<>();
    public final List<Slice> fetchedSlices = new ArrayList<>();
    public final List<Address> voters = new ArrayList<>();
    public Function<Message, Message> controllerScript;
    public BiFunction<Integer, Message, Message> containerScript;
    public String clusterId = "fake";
    public long appendTimeMicros = 1000;
    public int requestIntervalMicros = 5000;

    /** The dictionaries that containers offer to writers, oldest first. */
    public final List<Bytes> dictionaries = new ArrayList<>();

    public int packedEventCount;
    public AppendTimes resultTimes = AppendTimes.ZERO;

    public boolean hasQuorum = true;
    public boolean refusalsNameSuccessors = true;

    /** If set, the answer to every request for tails. A retryable one stands for an unreachable bucket. */
    public Message tailsRefusal;

    /** If set, the answer to every request for successors. */
    public Message successorsRefusal;

    public boolean repeatsPreviousBlock;
    public Routing routing = Routing.ORDERED;
    public long startTimeMicros = Long.MIN_VALUE;

    /** If set, the answer to every layout request that needs no quorum. */
    public Layout staleLayout;

    private final List<Member> members = new ArrayList<>();
    private final List<Ownership> ownerships = new ArrayList<>();
    private final List<FakeSegment> segments = new ArrayList<>();
    private final List<FakeSegment> latestSegments = new ArrayList<>();
    private final List<FakeContainerConnection> connections = new ArrayList<>();
    private final List<Consumer<Integer>> containerStarters = new ArrayList<>();
    private List<SegmentInfo> initialSegments;
    private long version;
    private long sessionEpoch;

    public void addNode(Address address, EventLoop loop, ServiceRegistry registry) {
        int nodeId = members.size();
        members.add(new Member(new NodeInfo(nodeId, 1, address, "zone", List.of(Role.STORE), 1), NodeState.UP));
        registry.register(Service.CONTROLLER, loop, connection -> new Responder(this::answerController));
        registry.register(Service.HISTORY, loop, connection -> new Responder(this::answerHistory));
        containerStarters.add(containerId -> registry.register(Service.ofContainer(containerId), loop, connection -> {
            var handler = new FakeContainerConnection(this, loop, connection, containerId);
            connections.add(handler);
            return handler;
        }));
        addContainer(nodeId);
    }

    public void addContainer(int nodeId) {
        ownerships.add(null);
        moveContainer(ownerships.size() - 1, nodeId);
    }

    public void moveContainer(int containerId, int nodeId) {
        ownerships.set(containerId, new Ownership(containerId, ++version, nodeId, 1));
        containerStarters.get(nodeId).accept(containerId);
    }

    public void setNodeState(int nodeId, NodeState state) {
        members.set(nodeId, new Member(members.get(nodeId).node(), state));
        version++;
    }

    /** Creates the stream. Segment ids count from 0, and segment {@code n} is in container {@code n} modulo their number. */
    public List<FakeSegment> createStream(String... boundaries) {
        latestSegments.addAll(createSegments(KeyRange.ALL, boundaries));
        initialSegments = getInfos(latestSegments);
        return List.copyOf(latestSegments);
    }

    /** Seals adjacent {@code parents}, and returns their pending successors, which are divided at {@code boundaries}. */
    public List<FakeSegment> sealSegments(List<FakeSegment> parents, String... boundaries) {
        var range = new KeyRange(
                parents.get(0).info.range().start(),
                parents.get(parents.size() - 1).info.range().end());
        List<FakeSegment> successors = createSegments(range, boundaries);
        for (FakeSegment successor : successors) {
            successor.pending = true;
            parents.forEach(successor::inheritEntries);
        }
        parents.forEach(parent -> parent.successors = getInfos(successors));
        latestSegments.addAll(latestSegments.indexOf(parents.get(0)), successors);
        latestSegments.removeAll(parents);
        publishChanges();
        return successors;
    }

    public List<FakeSegment> activateSegments(List<FakeSegment> pendingSegments) {
        pendingSegments.forEach(segment -> segment.pending = false);
        publishChanges();
        return pendingSegments;
    }

    /** Replaces adjacent {@code parents} with active successors. */
    public List<FakeSegment> scaleSegments(List<FakeSegment> parents, String... boundaries) {
        return activateSegments(sealSegments(parents, boundaries));
    }

    /** Seals one or two random active segments, and returns their pending successors. Boundaries are single letters. */
    public List<FakeSegment> sealRandomSegments(RandomGenerator random) {
        int index = random.nextInt(latestSegments.size());
        List<FakeSegment> parents = List.copyOf(
                latestSegments.subList(index, Math.min(index + random.nextInt(1, 3), latestSegments.size())));
        if (parents.stream().anyMatch(parent -> parent.pending)) {
            return List.of();
        }
        var range = new KeyRange(
                parents.get(0).info.range().start(),
                parents.get(parents.size() - 1).info.range().end());
        String[] boundaries = random.ints(3, 'a', 'z')
                .sorted()
                .distinct()
                .mapToObj(Character::toString)
                .filter(key ->
                        range.contains(Bytes.ofUtf8(key)) && !range.start().equals(Bytes.ofUtf8(key)))
                .toArray(String[]::new);
        return sealSegments(parents, boundaries);
    }

    /** Stores an event in the latest segment of its key, without a writer. */
    public void storeEvent(String key, String value) {
        storeRecord(encodeEvent(key, value));
    }

    public void storeRecord(byte[] record) {
        Bytes routingBytes = getRoutingBytes(record);
        latestSegments.stream()
                .filter(segment -> segment.info.range().contains(routingBytes))
                .forEach(segment -> segment.events.add(new FakeSegment.StoredEvent(record, appendTimeMicros)));
        publishChanges();
    }

    /** Moves the untiered events of {@code segment} to slices of up to {@code sliceEventCount} events. */
    public void tierSegment(FakeSegment segment, int sliceEventCount) {
        for (long offset = segment.getTieredOffset(); offset < segment.events.size(); ) {
            var input = new SliceInput(STREAM_NAME, segment.info.segmentId());
            for (; offset < segment.events.size() && input.getEventCount() < sliceEventCount; offset++) {
                ByteBuf block = Unpooled.buffer();
                segment.writeBlock(block, offset);
                input.addBlock(block, 0);
            }
            String objectKey = segment.info.segmentId() + "/" + offset;
            EncodedChunk chunk = ChunkWriter.writeChunk(UnpooledByteBufAllocator.DEFAULT, objectKey, List.of(input));
            objects.put(objectKey, ByteBufUtil.getBytes(chunk.content()));
            chunk.content().release();
            segment.slices.addAll(chunk.slices());
        }
    }

    public void publishChanges() {
        connections.removeIf(FakeContainerConnection::isClosed);
        connections.forEach(FakeContainerConnection::scheduleOutput);
    }

    public FakeSegment getSegment(long segmentId) {
        return segments.get((int) segmentId);
    }

    public List<FakeSegment> getSegments() {
        return segments;
    }

    public long getOpenConnectionCount() {
        return connections.stream().filter(connection -> !connection.isClosed()).count();
    }

    /** Returns all stored events as {@code key=value}, each key's in append order. */
    public List<String> getStoredEvents() {
        return segments.stream()
                .flatMap(segment -> segment.events.stream())
                .map(event -> {
                    ByteBuf record = Unpooled.wrappedBuffer(event.record());
                    return record.toString(
                                    EventRecord.getKeyIndex(0),
                                    EventRecord.getKeyLength(record, 0),
                                    StandardCharsets.UTF_8)
                            + "="
                            + record.toString(
                                    EventRecord.getValueIndex(record, 0),
                                    EventRecord.getValueLength(record, 0),
                                    StandardCharsets.UTF_8);
                })
                .toList();
    }

    /** Groups events of the form {@code key=value} by key, keeping their order. */
    public static Map<String, List<String>> groupByKey(List<String> events) {
        return events.stream().collect(Collectors.groupingBy(event -> event.substring(0, event.indexOf('='))));
    }

    public static byte[] encodeEvent(String key, String value) {
        return EventRecord.encode(
                key.getBytes(StandardCharsets.UTF_8),
                value.getBytes(StandardCharsets.UTF_8),
                EventRecord.NO_EVENT_TIME,
                List.of());
    }

    Bytes getRoutingBytes(byte[] record) {
        int keyIndex = EventRecord.getKeyIndex(0);
        return routing.getRoutingBytes(
                Arrays.copyOfRange(record, keyIndex, keyIndex + EventRecord.getKeyLength(record, 0)));
    }

    private List<FakeSegment> createSegments(KeyRange range, String... boundaries) {
        List<FakeSegment> created = new ArrayList<>();
        Bytes start = range.start();
        for (int index = 0; index <= boundaries.length; index++) {
            Bytes end = index < boundaries.length ? Bytes.ofUtf8(boundaries[index]) : range.end();
            int segmentId = segments.size();
            var segment = new FakeSegment(
                    new SegmentInfo(segmentId, new KeyRange(start, end), segmentId % ownerships.size()));
            segments.add(segment);
            created.add(segment);
            start = end;
        }
        return created;
    }

    private static List<SegmentInfo> getInfos(List<FakeSegment> segments) {
        return segments.stream().map(segment -> segment.info).toList();
    }

    private Message answerLayout(GetLayout getLayout) {
        if (!getLayout.name().equals(STREAM_NAME)) {
            return new Failure(ErrorCode.STREAM_NOT_FOUND, "stream='%s' does not exist".formatted(getLayout.name()));
        }
        var stream = new StreamInfo(STREAM_ID, STREAM_NAME, new StreamConfig(routing, 1, 0, Priority.NORMAL), 0);
        List<Integer> containerIds = segments.stream()
                .map(segment -> segment.info.containerId())
                .distinct()
                .toList();
        return getLayout.initial()
                ? new Layout(stream, 0, initialSegments, containerIds, 0, startTimeMicros)
                : new Layout(stream, segments.size(), getInfos(latestSegments), containerIds, 0, startTimeMicros);
    }

    private Message answerController(Message request) {
        if (request instanceof ExpiringRequest expiring) {
            return answerController(expiring.body());
        }
        controllerRequests.add(request);
        if (request instanceof GetView) {
            return new View(new ClusterView(
                    clusterId, version, List.copyOf(voters), List.copyOf(members), List.copyOf(ownerships)));
        } else if (!hasQuorum) {
            return new Failure(ErrorCode.UNAVAILABLE, "no quorum");
        } else if (request instanceof GetCurrentLayout current) {
            return answerLayout(new GetLayout(current.name(), current.initial()));
        } else if (request instanceof GetLayout getLayout) {
            return staleLayout == null ? answerLayout(getLayout) : staleLayout;
        } else if (request instanceof PrepareUpdate prepare) {
            return new UpdatePrepared(prepare.lookupToken(), 1, 1);
        } else if (request instanceof AllocateSessionEpoch) {
            return new SessionEpoch(++sessionEpoch);
        }
        return controllerScript.apply(request);
    }

    private Message answerHistory(Message request) {
        Slice slice = ((FetchSlice) request).slice();
        fetchedSlices.add(slice);
        byte[] object = objects.get(slice.objectKey());
        return object == null
                ? new Failure(ErrorCode.OBJECT_NOT_FOUND, "objectKey=%s does not exist".formatted(slice.objectKey()))
                : new SliceData(Unpooled.wrappedBuffer(object, (int) slice.byteOffset(), slice.byteLength()));
    }

    private record Responder(Function<Message, Message> answer) implements ConnectionHandler {
        @Override
        public void onMessage(Connection connection, Message message) {
            if (message instanceof Request request) {
                connection.send(new Response(request.requestId(), answer.apply(request.body())));
            }
        }

        @Override
        public void onClosed(Connection connection) {}
    }
}
