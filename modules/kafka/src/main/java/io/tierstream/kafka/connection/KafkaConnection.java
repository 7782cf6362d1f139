package io.tierstream.kafka.connection;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.tierstream.kafka.admin.ConfigRequests;
import io.tierstream.kafka.admin.MetadataRequests;
import io.tierstream.kafka.admin.RecordDeletions;
import io.tierstream.kafka.admin.TopicRequests;
import io.tierstream.kafka.context.ClientKind;
import io.tierstream.kafka.context.HeapLimit;
import io.tierstream.kafka.context.KafkaLoop;
import io.tierstream.kafka.context.LeaderEpochs;
import io.tierstream.kafka.context.ListenerHeap;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.kafka.context.TopicConnections;
import io.tierstream.kafka.fetch.FetchSession;
import io.tierstream.kafka.fetch.FetchedBatch;
import io.tierstream.kafka.fetch.OffsetQueries;
import io.tierstream.kafka.group.GroupRequests;
import io.tierstream.kafka.produce.ProducePipeline;
import io.tierstream.kafka.produce.ProduceRequests;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.netty.EdgeBacklog;
import io.tierstream.protocol.netty.SendProbe;
import io.tierstream.protocol.rpc.ChangeGuard;
import io.tierstream.protocol.runtime.NodeMetric;
import io.tierstream.protocol.runtime.Timer;
import io.tierstream.protocolserver.netty.EdgeChangeGuard;
import io.tierstream.protocolserver.security.EdgeSecurity;
import io.tierstream.protocolserver.security.EdgeSession;
import io.tierstream.protocolserver.security.IdleConnectionLimiter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.ResponseHeader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's socket: framing, flow control and the order of requests and responses. Produce requests are pipelined,
 * and reach their writers in order. Any other request starts when all earlier ones are answered, as in Kafka. Metadata
 * does not wait for batches with {@code acks=0}. Confined to its event loop.
 */
public final class KafkaConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOGGER = LoggerFactory.getLogger(KafkaConnection.class);
    private static final int MAX_FRAME_BYTES = 16 << 20;
    private static final int MAX_UNAUTHENTICATED_BYTES = 16 << 10;

    /** The limit on a request without records, each of whose few-byte elements can start an operation. */
    private static final int MAX_CONTROL_FRAME_BYTES = 4 << 20;

    /** An estimate for the objects of a parsed request without records, and those of its response. */
    private static final int HEAP_BYTES_PER_REQUEST_BYTE = 16;

    /** A request up to this length, such as a heartbeat, takes about as much heap as its connection, and is never refused. */
    private static final int MAX_SMALL_FRAME_BYTES = 512;

    /** An estimate for the objects of a closed connection, and the unused part of its input buffer. */
    private static final int CLOSED_CONNECTION_BYTES = 16 << 10;

    /** An estimate for the objects of one of {@link #deferredFrames}. */
    private static final int DEFERRED_FRAME_OVERHEAD_BYTES = 128;

    /** How long reading pauses before each attempt to defer requests. Shorter backpressure copies nothing. */
    private static final long DEFERRAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int MAX_PIPELINED_REQUESTS = 64;
    private static final long AUTHENTICATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int IDLE_TIMEOUT_SECONDS = 600;
    private static final long LINGER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final KafkaLoop loop;
    private final Channel channel;
    private final EdgeSecurity security;
    private final SaslExchange sasl;
    private final GroupRequests groups;
    private final ProducePipeline pipeline;
    private final TopicConnections.Entry usedTopics;
    private final Deque<ByteBuf> frames = new ArrayDeque<>();

    /**
     * Copies of waiting requests with {@code acks=0}, which precede {@link #frames} and do not pause reading. They are never
     * discarded, since no client repeats them, and their memory is reserved.
     */
    private final Deque<ByteBuf> deferredFrames = new ArrayDeque<>();

    /** Copies of Metadata requests that cannot start yet. Requests with {@code acks=0} overtake them. */
    private final Deque<ByteBuf> deferredMetadataFrames = new ArrayDeque<>(1);

    private final Deque<Exchange> exchanges = new ArrayDeque<>();
    private final Runnable advanceTask = this::advanceRequests;
    private final AtomicBoolean advanceQueued = new AtomicBoolean();
    private @Nullable FetchSession fetchSession;
    private IdleConnectionLimiter.@Nullable Scope retainedConnections;
    private ClientKind clientKind = ClientKind.UNNAMED;
    private long unauthenticatedBytes;

    /** The length of the complete requests that have not been decoded. */
    private long frameBytes;

    /** This connection's part of {@link ListenerHeap#closedConnections}. */
    private long reservedFrameBytes;

    /** The estimated heap of {@link #deferredFrames} and {@link #deferredMetadataFrames}. */
    private long deferredBytes;

    /** This connection's part of {@link ListenerHeap#deferredRequests}. */
    private long reservedDeferredBytes;

    private boolean deferralScheduled;

    /** When the oldest of {@link #frames}, or the request that is starting, was read at the earliest. */
    private long readNanos;

    /** Whether a produce request waits for a layout or for memory, before which no later one may reach a writer. */
    private boolean awaitingAdmission;

    /**
     * Whether to close once the started requests are answered. {@code REQUEST_TIMED_OUT} alone does not make a client look for
     * another leader, and a lost connection does.
     */
    private boolean draining;

    /** Whether the latest produce request expects a response, without which its client sends the records again. */
    private boolean producerExpectsResponses;

    /** Whether a request had {@code acks=0}, so that the socket may hold records which the client takes for sent. */
    private boolean hasUnacknowledgedProducer;

    private CloseState closeState = CloseState.OPEN;

    /** In each state but {@code OPEN}, new requests are read, and discarded unless they have {@code acks=0}. */
    private enum CloseState {
        OPEN,
        ANSWERING_STARTED_REQUESTS,
        AWAITING_PEER_CLOSE
    }

    /** A started request. A response of null is not sent. */
    private record Exchange(
            RequestHeader header,
            long startNanos,
            long heapBytes,
            boolean expectsResponse,
            CompletableFuture<? extends @Nullable ApiMessage> response) {}

    public KafkaConnection(KafkaLoop loop, Channel channel, EdgeSecurity security, GroupRequests groups) {
        this.loop = loop;
        this.pipeline = new ProducePipeline(loop.getEventLoop().getRandom());
        this.usedTopics = loop.getTopicConnections().createEntry();
        this.channel = channel;
        this.security = security;
        this.sasl = new SaslExchange(security);
        this.groups = groups;
    }

    public void install() {
        var splitter = new FrameSplitter();
        channel.pipeline()
                .addLast(new EdgeBacklog(loop.getEventLoop(), channel, () -> frameBytes + splitter.getBufferedBytes()));
        SslContext tls = security.getTlsContext();
        if (tls != null) {
            channel.pipeline().addLast(tls.newHandler(channel.alloc()));
            loop.getEventLoop().schedule(AUTHENTICATION_TIMEOUT_NANOS, () -> {
                if (sasl.getSession() == null) {
                    closeChannel("it did not authenticate within timeoutSeconds="
                            + TimeUnit.NANOSECONDS.toSeconds(AUTHENTICATION_TIMEOUT_NANOS));
                }
            });
        }
        channel.pipeline().addLast(new IdleStateHandler(0, 0, IDLE_TIMEOUT_SECONDS), splitter, this);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object frame) {
        if (closeState != CloseState.OPEN && !hasZeroAcks((ByteBuf) frame)) {
            ((ByteBuf) frame).release();
            return;
        }
        if (frames.isEmpty()) {
            readNanos = loop.getEventLoop().getNanos();
        }
        frames.add((ByteBuf) frame);
        frameBytes += frames.getLast().readableBytes();
        advanceRequests();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        queueAdvance();
    }

    /** A producer with {@code acks=0} closes without waiting, so the requests that it has sent still run. */
    @Override
    public void channelInactive(ChannelHandlerContext context) {
        pipeline.close();
        usedTopics.close();
        if (fetchSession != null) {
            fetchSession.close();
        }
        if (frameBytes > 0 || hasDeferredFrames()) {
            loop.getEventLoop().schedule(TokenContext.REQUEST_TIMEOUT.toNanos(), this::reserveFrameMemory);
        }
        queueAdvance();
    }

    /** No flow control limits the number of closed connections whose requests wait without a timeout. */
    private void reserveFrameMemory() {
        if (frames.isEmpty() && hasDeferredFrames()) {
            // So far, reservedDeferredBytes covers the connection.
            loop.getEventLoop().schedule(TokenContext.REQUEST_TIMEOUT.toNanos(), this::reserveFrameMemory);
            return;
        }
        if (frameBytes == 0) {
            return;
        }
        HeapLimit heap = loop.getHeap().closedConnections();
        long byteCount = CLOSED_CONNECTION_BYTES + frameBytes;
        if (heap.tryAddBytes(byteCount)) {
            reservedFrameBytes = byteCount;
        } else {
            LOGGER.warn(
                    "Dropping {} bytes of produce requests from {}: {}",
                    frameBytes,
                    channel.remoteAddress(),
                    heap.describeUsage());
            pipeline.markOverMemoryLimit();
            frames.forEach(this::releaseFrame);
            frames.clear();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        // The event ignores partial writes. EdgeBacklog closes a connection whose output makes no progress.
        if (event instanceof IdleStateEvent && exchanges.isEmpty() && SendProbe.getUnwrittenBytes(channel) == 0) {
            channel.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof IOException) {
            channel.close();
        } else {
            closeChannel(cause.toString());
        }
    }

    /** May be called from any thread. */
    private void queueAdvance() {
        if (advanceQueued.compareAndSet(false, true)) {
            loop.getEventLoop().execute(advanceTask);
        }
    }

    private void advanceRequests() {
        advanceQueued.set(false);
        try {
            sendResponses();
            if (draining && closeState == CloseState.OPEN && exchanges.isEmpty()) {
                closeAfterResponses("a produce request has timed out, and the client may have a better leader");
            }
            for (ByteBuf frame = pollStartableFrame(); frame != null; frame = pollStartableFrame()) {
                try {
                    startRequest(frame);
                } catch (RuntimeException exception) {
                    closeAfterResponses(exception.toString());
                } finally {
                    releaseFrame(frame);
                }
            }
            if (closeState == CloseState.ANSWERING_STARTED_REQUESTS && !hasPendingResponse()) {
                shutDownOutput();
            }
            channel.config().setAutoRead(frames.isEmpty());
        } catch (RuntimeException exception) {
            closeOutput(exception.toString());
            queueAdvance();
        }
        updateDeferredMemory();
        updateRetainedConnections();
    }

    /** Removes the next request that may start, and defers those with {@code acks=0} that may not. */
    private @Nullable ByteBuf pollStartableFrame() {
        Deque<ByteBuf> deferred = canStartFirst(deferredMetadataFrames) ? deferredMetadataFrames : deferredFrames;
        if (canStartFirst(deferred)) {
            ByteBuf frame = deferred.remove();
            deferredBytes -= DEFERRED_FRAME_OVERHEAD_BYTES + frame.readableBytes();
            frameBytes += frame.readableBytes();
            return frame;
        }
        while (!frames.isEmpty()) {
            ByteBuf frame = frames.element();
            if (deferredMetadataFrames.isEmpty()
                    && (deferredFrames.isEmpty() || canOvertakeExchanges(frame))
                    && canStart(frame)) {
                return frames.remove();
            }
            if (!tryDeferFirstFrame()) {
                break;
            }
        }
        return null;
    }

    private boolean canStartFirst(Deque<ByteBuf> queue) {
        return !queue.isEmpty() && canStart(queue.element());
    }

    private boolean hasDeferredFrames() {
        return deferredBytes > 0;
    }

    /** Lets reading continue, so that a Metadata request is answered before its timeout, or its timeout loses no records. */
    private boolean tryDeferFirstFrame() {
        ByteBuf frame = frames.element();
        if (!(isProduce(frame) || isMetadata(frame)) || exchanges.isEmpty() || exchanges.getLast().expectsResponse) {
            return false;
        }
        boolean due = hasDeferredFrames() || loop.getEventLoop().getNanos() - readNanos >= DEFERRAL_DELAY_NANOS;
        // A connection leaves the others as much memory as it holds.
        long requiredBytes = reservedDeferredBytes
                + (hasDeferredFrames() ? frame.readableBytes() : CLOSED_CONNECTION_BYTES + frameBytes);
        if (!due || !loop.getHeap().deferredRequests().hasCapacity(requiredBytes)) {
            scheduleDeferral();
            return false;
        }
        if (!isMetadata(frame) && !hasZeroAcks(frame)) {
            return false;
        }
        // A slice would retain its whole input buffer.
        (isMetadata(frame) ? deferredMetadataFrames : deferredFrames)
                .add(Unpooled.wrappedBuffer(ByteBufUtil.getBytes(frame)));
        deferredBytes += DEFERRED_FRAME_OVERHEAD_BYTES + frame.readableBytes();
        releaseFrame(frames.remove());
        updateDeferredMemory();
        return true;
    }

    private void scheduleDeferral() {
        if (!deferralScheduled && channel.isActive()) {
            deferralScheduled = true;
            loop.getEventLoop().schedule(DEFERRAL_DELAY_NANOS, () -> {
                deferralScheduled = false;
                queueAdvance();
            });
        }
    }

    private void updateDeferredMemory() {
        long byteCount = hasDeferredFrames() ? CLOSED_CONNECTION_BYTES + deferredBytes + frameBytes : 0;
        if (byteCount != reservedDeferredBytes) {
            loop.getHeap().deferredRequests().addBytes(byteCount - reservedDeferredBytes);
            reservedDeferredBytes = byteCount;
        }
    }

    /** Returns false for a malformed request, which fails when it starts. */
    private static boolean hasZeroAcks(ByteBuf frame) {
        if (!isProduce(frame)) {
            return false;
        }
        try {
            ByteBuffer input = frame.nioBuffer();
            short version = RequestHeader.parse(input).apiVersion();
            return SupportedApis.isSupported(ApiKeys.PRODUCE, version)
                    && new ProduceRequestData(new ByteBufferAccessor(input), version).acks() == 0;
        } catch (RuntimeException _) {
            return false;
        }
    }

    /** The token's connections to other nodes are in use during a request, and between the fetches of a consumer. */
    private void updateRetainedConnections() {
        boolean inUse = !exchanges.isEmpty() || (fetchSession != null && channel.isActive());
        EdgeSession session = sasl.getSession();
        if (inUse && retainedConnections == null && session != null) {
            retainedConnections = loop.getTokenContext(session).getConnections();
            retainedConnections.addUser();
        } else if (!inUse && retainedConnections != null) {
            retainedConnections.removeUser();
            retainedConnections = null;
        }
    }

    private boolean canStart(ByteBuf frame) {
        if (draining && isOpen()) {
            return false;
        }
        if (exchanges.isEmpty() || canOvertakeExchanges(frame)) {
            return channel.isWritable() || !isOpen();
        }
        return isProduce(frame)
                && exchanges.getLast().header.apiKey() == ApiKeys.PRODUCE
                && exchanges.size() < MAX_PIPELINED_REQUESTS
                && !awaitingAdmission;
    }

    /** A producer whose Metadata request times out behind its batches would close the connection, and lose its unsent records. */
    private boolean canOvertakeExchanges(ByteBuf frame) {
        return isMetadata(frame) && !hasPendingResponse() && !isLeaseExpired();
    }

    private boolean hasPendingResponse() {
        return exchanges.stream().anyMatch(Exchange::expectsResponse);
    }

    private boolean isOpen() {
        return closeState == CloseState.OPEN && channel.isActive();
    }

    /** Without a lease, a Metadata request would close the connection. */
    private boolean isLeaseExpired() {
        EdgeSession session = sasl.getSession();
        try {
            if (session != null) {
                session.checkLease();
            }
            return false;
        } catch (TierstreamException _) {
            return true;
        }
    }

    private static boolean isProduce(ByteBuf frame) {
        return frame.getShort(frame.readerIndex()) == ApiKeys.PRODUCE.id;
    }

    private static boolean isMetadata(ByteBuf frame) {
        return frame.getShort(frame.readerIndex()) == ApiKeys.METADATA.id;
    }

    private void startRequest(ByteBuf frame) {
        if (!isOpen() && !isProduce(frame)) {
            return;
        }
        if (sasl.isAwaitingBareMessage()) {
            sasl.authenticateBareMessage(ByteBufUtil.getBytes(frame));
            channel.writeAndFlush(Unpooled.copyInt(0), channel.voidPromise()); // An empty frame means success.
            return;
        }
        if (!isProduce(frame) && frame.readableBytes() > MAX_CONTROL_FRAME_BYTES) {
            throw Errors.INVALID_REQUEST.exception("request length=%d exceeds the limit of %d"
                    .formatted(frame.readableBytes(), MAX_CONTROL_FRAME_BYTES));
        }
        HeapLimit heap = loop.getHeap().requests();
        long heapBytes = isProduce(frame) ? 0 : (long) HEAP_BYTES_PER_REQUEST_BYTE * frame.readableBytes();
        if (frame.readableBytes() > MAX_SMALL_FRAME_BYTES && heapBytes > 0 && !heap.hasCapacity(1)) {
            throw Errors.THROTTLING_QUOTA_EXCEEDED.exception(heap.describeUsage());
        }
        ByteBuffer input = frame.nioBuffer();
        RequestHeader header = RequestHeader.parse(input);
        CompletableFuture<? extends @Nullable ApiMessage> response;
        if (SupportedApis.isSupported(header.apiKey(), header.apiVersion())) {
            AbstractRequest request = AbstractRequest.parseRequest(
                            header.apiKey(), header.apiVersion(), new ByteBufferAccessor(input))
                    .request;
            response = dispatchRequest(header, request, frame);
        } else if (RemovedVersions.isRemoved(header)) {
            response = dispatchRequest(header, RemovedVersions.parseRequest(header, input), frame);
        } else if (header.apiKey() == ApiKeys.API_VERSIONS) {
            header = new RequestHeader(ApiKeys.API_VERSIONS, (short) 0, header.clientId(), header.correlationId());
            response = completedFuture(
                    SupportedApis.listVersions(Errors.UNSUPPORTED_VERSION, new ApiVersionsRequestData()));
        } else {
            throw Errors.UNSUPPORTED_VERSION.exception(
                    "api=%s, version=%d is not supported".formatted(header.apiKey(), header.apiVersion()));
        }
        var exchange = new Exchange(
                header,
                loop.getEventLoop().getNanos(),
                heapBytes,
                header.apiKey() != ApiKeys.PRODUCE || producerExpectsResponses,
                response);
        if (header.apiKey() == ApiKeys.PRODUCE) {
            exchanges.addLast(exchange);
        } else {
            exchanges.addFirst(exchange); // Any others have no response.
        }
        heap.addBytes(heapBytes);
        response.whenComplete((_, _) -> queueAdvance());
    }

    private CompletableFuture<? extends @Nullable ApiMessage> dispatchRequest(
            RequestHeader header, AbstractRequest request, ByteBuf frame) {
        return switch (request.data()) {
            case ApiVersionsRequestData data -> {
                clientKind = ClientKind.of(data);
                yield completedFuture(SupportedApis.listVersions(Errors.NONE, data));
            }
            case ConsumerGroupHeartbeatRequestData _ -> {
                var _ = getAuthenticatedSession();
                yield completedFuture(new ConsumerGroupHeartbeatResponseData()
                        .setErrorCode(Errors.UNSUPPORTED_VERSION.code())
                        .setErrorMessage("group.protocol=consumer is not supported; use group.protocol=classic"));
            }
            case SaslHandshakeRequestData data -> completedFuture(sasl.selectMechanism(data, header.apiVersion()));
            case SaslAuthenticateRequestData data -> completedFuture(sasl.authenticate(data));
            case ProduceRequestData data -> applyProduceTimeout(data, startProduce(data, frame));
            case FetchRequestData data -> {
                CompletableFuture<FetchResponseData> response =
                        getFetchSession().fetchRecords(data, clientKind);
                TokenContext context = getTokenContext();
                data.topics().forEach(topic -> usedTopics.recordFetch(context, topic.topic()));
                yield response;
            }
            case ListOffsetsRequestData data -> new OffsetQueries(getTokenContext()).listOffsets(data, clientKind);
            case OffsetForLeaderEpochRequestData data -> LeaderEpochs.findEndOffsets(getTokenContext(), data);
            case InitProducerIdRequestData data ->
                createProduceRequests(getSession()).initProducerId(data);
            case MetadataRequestData data ->
                new MetadataRequests(getTokenContext()).describeCluster(data, header.apiVersion(), clientKind);
            case FindCoordinatorRequestData data ->
                new MetadataRequests(getTokenContext()).findCoordinator(data, clientKind);
            case CreateTopicsRequestData data -> new TopicRequests(getTokenContext()).createTopics(data, createGuard());
            case DeleteTopicsRequestData data -> new TopicRequests(getTokenContext()).deleteTopics(data, createGuard());
            case CreatePartitionsRequestData data ->
                new TopicRequests(getTokenContext()).createPartitions(data, createGuard());
            case DeleteRecordsRequestData data ->
                new RecordDeletions(getTokenContext()).deleteRecords(data, createGuard());
            case DescribeClusterRequestData data -> new MetadataRequests(getTokenContext()).describeBrokers(data);
            case DescribeConfigsRequestData data -> new ConfigRequests(getTokenContext()).describeConfigs(data);
            case AlterConfigsRequestData data ->
                new ConfigRequests(getTokenContext()).alterConfigs(data, createGuard());
            case IncrementalAlterConfigsRequestData data ->
                new ConfigRequests(getTokenContext()).alterConfigsIncrementally(data, createGuard());
            default ->
                groups.submitRequest(
                        getSession(),
                        header,
                        ((InetSocketAddress) channel.remoteAddress()).getHostString(),
                        request,
                        clientKind,
                        createGuard());
        };
    }

    /**
     * A producer that gets no response within its timeout repeats the stored batches too. So if that timeout is short, the waiting
     * batches of the connection fail earlier than after {@link TokenContext#REQUEST_TIMEOUT}.
     */
    private CompletableFuture<@Nullable ApiMessage> applyProduceTimeout(
            ProduceRequestData request, CompletableFuture<@Nullable ApiMessage> response) {
        long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(request.timeoutMs()) * 2 / 3;
        if (request.acks() != 0 && timeoutNanos > 0 && timeoutNanos < TokenContext.REQUEST_TIMEOUT.toNanos()) {
            Timer timer = loop.getEventLoop().schedule(timeoutNanos, () -> {
                draining = true;
                pipeline.expire();
                queueAdvance();
            });
            var _ = response.whenComplete((_, _) -> timer.cancel());
        }
        return response;
    }

    /** The records of {@code request} are views of {@code frame}. */
    private CompletableFuture<@Nullable ApiMessage> startProduce(ProduceRequestData request, ByteBuf frame) {
        boolean acksChanged = !exchanges.isEmpty() && producerExpectsResponses != (request.acks() != 0);
        producerExpectsResponses = request.acks() != 0;
        hasUnacknowledgedProducer |= !producerExpectsResponses;
        // With acks=0, the admission waits for the lease.
        var produce = createProduceRequests(producerExpectsResponses ? getSession() : getAuthenticatedSession());
        request.topicData().forEach(topic -> usedTopics.recordProduce(produce.context(), topic.name()));
        ChangeGuard guard = createGuard();
        // Batches with acks=0 have queues of their own, which could otherwise reorder the connection's records.
        CompletableFuture<CompletableFuture<@Nullable ApiMessage>> dispatch = acksChanged
                ? CompletableFuture.allOf(
                                exchanges.stream().map(Exchange::response).toArray(CompletableFuture<?>[]::new))
                        .thenComposeAsync(_ -> dispatchRecords(produce, request, guard), loop.getEventLoop())
                : dispatchRecords(produce, request, guard);
        if (dispatch.isDone()) {
            return dispatch.join();
        }
        awaitingAdmission = true;
        frameBytes += frame.retain().readableBytes();
        return dispatch.handle((response, error) -> {
                    releaseFrame(frame);
                    awaitingAdmission = false;
                    if (error != null) {
                        // A later request must not overtake this one.
                        closeAfterResponses(String.valueOf(error.getMessage()));
                    }
                    queueAdvance();
                    return error == null ? response : CompletableFuture.<@Nullable ApiMessage>completedFuture(null);
                })
                .thenCompose(Function.identity());
    }

    /** Returns a future that completes with the future response once all records have reached their writers. */
    private static CompletableFuture<CompletableFuture<@Nullable ApiMessage>> dispatchRecords(
            ProduceRequests produce, ProduceRequestData request, ChangeGuard guard) {
        return produce.admitRequest(request).thenCompose(layouts -> {
            ProduceRequests.checkProducer(request, guard);
            CompletableFuture<@Nullable ApiMessage> response = produce.appendRecords(request, layouts);
            return ProduceRequests.hasDeferredBatches(request)
                    ? dispatchRecords(produce, request, guard)
                            .thenApply(remainder -> response.thenCompose(_ -> remainder))
                    : completedFuture(response);
        });
    }

    private ChangeGuard createGuard() {
        return new EdgeChangeGuard(channel, loop.getPauses(), readNanos);
    }

    private ProduceRequests createProduceRequests(EdgeSession session) {
        return new ProduceRequests(loop.getTokenContext(session), pipeline, () -> draining = true);
    }

    private void releaseFrame(ByteBuf frame) {
        frameBytes -= frame.readableBytes();
        frame.release();
        if (frameBytes == 0 && reservedFrameBytes > 0) {
            loop.getHeap().closedConnections().addBytes(-reservedFrameBytes);
            reservedFrameBytes = 0;
        }
    }

    private EdgeSession getSession() {
        EdgeSession session = getAuthenticatedSession();
        session.checkLease();
        return session;
    }

    private EdgeSession getAuthenticatedSession() {
        EdgeSession session = findAuthenticatedSession();
        if (session == null) {
            throw Errors.ILLEGAL_SASL_STATE.exception(
                    "the request needs SASL/PLAIN with a valid token as the password");
        }
        return session;
    }

    private @Nullable EdgeSession findAuthenticatedSession() {
        EdgeSession session = sasl.getSession();
        return session == null || session.isRevoked() || sasl.hasFailed() ? null : session;
    }

    private TokenContext getTokenContext() {
        return loop.getTokenContext(getSession());
    }

    private FetchSession getFetchSession() {
        TokenContext context = getTokenContext();
        if (fetchSession == null) {
            fetchSession = new FetchSession(context);
        }
        return fetchSession;
    }

    private void sendResponses() {
        boolean written = false;
        while (!exchanges.isEmpty() && exchanges.element().response.isDone()) {
            Exchange exchange = exchanges.remove();
            loop.getHeap().requests().addBytes(-exchange.heapBytes);
            loop.getEventLoop()
                    .getMetricRegistry()
                    .recordDuration(
                            NodeMetric.KAFKA_REQUEST_SECONDS,
                            exchange.header.apiKey().name,
                            loop.getEventLoop().getNanos() - exchange.startNanos);
            ApiMessage response = exchange.response.join();
            if (response != null && channel.isActive() && closeState != CloseState.AWAITING_PEER_CLOSE) {
                channel.write(encodeResponse(exchange.header, response), channel.voidPromise());
                written = true;
            }
        }
        if (written && sasl.hasFailed()) {
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        } else if (written) {
            channel.flush();
        }
    }

    private ByteBuf encodeResponse(RequestHeader request, ApiMessage response) {
        if (RemovedVersions.isRemoved(request)) {
            ByteBuffer body = RemovedVersions.encodeResponse(request, response);
            return channel.alloc()
                    .ioBuffer()
                    .writeInt(Integer.BYTES + body.remaining())
                    .writeInt(request.correlationId())
                    .writeBytes(body);
        }
        var cache = new ObjectSerializationCache();
        ResponseHeader header = request.toResponseHeader();
        int length = header.size() + response.size(cache, request.apiVersion());
        ByteBuf frame = channel.alloc().ioBuffer(Integer.BYTES + length).writeInt(length);
        var output = new FetchedBatch.FrameWriter(frame.nioBuffer(Integer.BYTES, length));
        header.data().write(output, cache, header.headerVersion());
        response.write(output, cache, request.apiVersion());
        return frame.writerIndex(Integer.BYTES + length);
    }

    /** Starts no further request that has a response, and lets a producer receive the responses of those whose records may be stored. */
    private void closeAfterResponses(String reason) {
        if (!producerExpectsResponses) {
            closeOutput(reason);
        } else {
            beginClose(reason);
        }
    }

    /** Sends no further response. A producer with {@code acks=0} sees the close, but its records are read until it closes too. */
    private void closeOutput(String reason) {
        beginClose(reason);
        if (!hasUnacknowledgedProducer || findAuthenticatedSession() == null) {
            closeChannel(reason);
        } else if (closeState != CloseState.AWAITING_PEER_CLOSE) {
            shutDownOutput();
        }
    }

    /** A close with unread input would send a reset, at which the client can lose the responses that it has not read. */
    private void shutDownOutput() {
        closeState = CloseState.AWAITING_PEER_CLOSE;
        if (channel instanceof DuplexChannel socket && socket.isActive()) {
            socket.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> socket.shutdownOutput());
            loop.getEventLoop().schedule(LINGER_TIMEOUT_NANOS, () -> {
                if (!hasUnacknowledgedProducer) {
                    socket.close();
                }
            });
        } else {
            channel.close();
        }
    }

    private void closeChannel(String reason) {
        beginClose(reason);
        closeState = CloseState.AWAITING_PEER_CLOSE;
        channel.close();
    }

    /** Discards the waiting requests, except those with {@code acks=0}, which no client repeats. */
    private void beginClose(String reason) {
        if (closeState != CloseState.OPEN) {
            return;
        }
        closeState = CloseState.ANSWERING_STARTED_REQUESTS;
        if (channel.isActive()) {
            LOGGER.warn("Closing the Kafka connection of {}: {}", channel.remoteAddress(), reason);
        }
        for (int count = frames.size(); count > 0; count--) {
            ByteBuf frame = frames.remove();
            if (hasZeroAcks(frame)) {
                frames.add(frame);
                hasUnacknowledgedProducer = true;
            } else {
                releaseFrame(frame);
            }
        }
    }

    /** Cuts the input into requests, and refuses an invalid length before it buffers the request. */
    private final class FrameSplitter extends ByteToMessageDecoder {
        private static final int MIN_FRAME_BYTES = 8;

        private boolean invalid;

        int getBufferedBytes() {
            return actualReadableBytes();
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
            if (!invalid && input.readableBytes() >= Integer.BYTES) {
                int length = input.getInt(input.readerIndex());
                long maxLength =
                        sasl.getSession() == null ? MAX_UNAUTHENTICATED_BYTES - unauthenticatedBytes : MAX_FRAME_BYTES;
                invalid = length < MIN_FRAME_BYTES || length > maxLength;
                if (invalid) {
                    closeChannel("request length=%d is outside the range [%d, %d]"
                            .formatted(length, MIN_FRAME_BYTES, maxLength));
                } else if (input.readableBytes() - Integer.BYTES >= length) {
                    unauthenticatedBytes += sasl.getSession() == null ? length : 0;
                    output.add(input.skipBytes(Integer.BYTES).readRetainedSlice(length));
                }
            }
            if (invalid) {
                input.skipBytes(input.readableBytes());
            }
        }
    }
}
