package io.tierstream.client.fake;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tierstream.protocol.event.AppendBatch;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.event.PackedRecords;
import io.tierstream.protocol.message.AppendMessage.Append;
import io.tierstream.protocol.message.AppendMessage.AppendResult;
import io.tierstream.protocol.message.AppendMessage.BatchPaced;
import io.tierstream.protocol.message.AppendMessage.CloseWriter;
import io.tierstream.protocol.message.AppendMessage.CompressedAppend;
import io.tierstream.protocol.message.AppendMessage.ContainerTimestamp;
import io.tierstream.protocol.message.AppendMessage.DictionaryOffered;
import io.tierstream.protocol.message.AppendMessage.Duplicates;
import io.tierstream.protocol.message.AppendMessage.GetStamp;
import io.tierstream.protocol.message.AppendMessage.OpenWriter;
import io.tierstream.protocol.message.AppendMessage.Refusal;
import io.tierstream.protocol.message.AppendMessage.ReportAppendTimes;
import io.tierstream.protocol.message.AppendMessage.SegmentReady;
import io.tierstream.protocol.message.AppendMessage.SetDictionary;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.ExpectCluster;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Response;
import io.tierstream.protocol.message.ReadMessage.Events;
import io.tierstream.protocol.message.ReadMessage.GrantCredit;
import io.tierstream.protocol.message.ReadMessage.LimitOverdraft;
import io.tierstream.protocol.message.ReadMessage.SegmentEnd;
import io.tierstream.protocol.message.ReadMessage.Subscribe;
import io.tierstream.protocol.message.ReadMessage.TieredSlices;
import io.tierstream.protocol.message.ReadMessage.Unsubscribe;
import io.tierstream.protocol.message.SegmentMessage.GetSegmentTails;
import io.tierstream.protocol.message.SegmentMessage.GetSuccessors;
import io.tierstream.protocol.message.SegmentMessage.GetTailsAfterTime;
import io.tierstream.protocol.message.SegmentMessage.SegmentList;
import io.tierstream.protocol.message.SegmentMessage.SegmentTails;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** The container's side of one connection: appends, subscriptions and segment requests. */
final class FakeContainerConnection implements ConnectionHandler {
    private static final int SLICES_PER_MESSAGE = 4;
    private static final int MAX_EVENTS_MESSAGE_BYTES = 4096;

    private final FakeCluster cluster;
    private final EventLoop loop;
    private final Connection connection;
    private final int containerId;
    private final Map<Integer, WriterSession> sessions = new HashMap<>();
    private final Map<Integer, Bytes> dictionaries = new HashMap<>();
    private final Set<Long> segmentsAwaitingReady = new TreeSet<>();
    private final Map<Long, Subscribe> subscriptions = new TreeMap<>();
    private final List<Request> requests = new ArrayList<>();
    private final List<Refusal> refusals = new ArrayList<>();
    private final List<Duplicates> duplicates = new ArrayList<>();
    private long batchCount;
    private long reportedBatchCount;
    private long creditBytes;
    private int offeredDictionaryCount;
    private boolean closed;

    FakeContainerConnection(FakeCluster cluster, EventLoop loop, Connection connection, int containerId) {
        this.cluster = cluster;
        this.loop = loop;
        this.connection = connection;
        this.containerId = containerId;
    }

    @Override
    public void onMessage(Connection source, Message message) {
        if (message instanceof OpenWriter open) {
            assertThat(sessions.put(open.writerHandle(), open.session())).isNull();
        } else if (message instanceof GetStamp) {
            connection.send(new ContainerTimestamp(1));
        } else if (message instanceof SetDictionary set) {
            dictionaries.put(set.writerHandle(), set.dictionary());
        } else if (message instanceof CloseWriter close) {
            assertThat(sessions.remove(close.writerHandle())).isNotNull();
        } else if (message instanceof Append append) {
            handleAppend(append.batches());
        } else if (message instanceof CompressedAppend compressed) {
            cluster.compressedRequestSizes.add(compressed.payload().readableBytes());
            onMessage(source, compressed.decompressBatches());
        } else if (message instanceof Subscribe subscribe) {
            subscriptions.put(subscribe.segmentId(), subscribe);
        } else if (message instanceof Unsubscribe unsubscribe) {
            subscriptions.remove(unsubscribe.segmentId());
        } else if (message instanceof LimitOverdraft) {
            return; // The pushes of this fake are small.
        } else if (message instanceof GrantCredit grant) {
            creditBytes += grant.byteCount();
        } else if (!(message instanceof ExpectCluster || message instanceof ReportAppendTimes)) {
            requests.add((Request) message);
        }
        message.release();
        cluster.publishChanges();
    }

    @Override
    public void onClosed(Connection source) {
        closed = true;
    }

    boolean isClosed() {
        return closed;
    }

    /** Sends, in a task on this connection's loop, whatever the cluster's state now allows. */
    void scheduleOutput() {
        loop.execute(() -> {
            if (!closed) {
                sendAppendOutput();
                requests.removeIf(this::answerRequest);
                List.copyOf(subscriptions.values()).forEach(this::serveSubscription);
            }
        });
    }

    private void handleAppend(ByteBuf batches) {
        AppendBatch.validateAll(batches);
        cluster.appendRequestSizes.add(batches.readableBytes());
        for (int index = batches.readerIndex();
                index < batches.writerIndex();
                index = AppendBatch.getEndIndex(batches, index)) {
            handleBatch(batches, index, batchCount++);
        }
    }

    private void handleBatch(ByteBuf buffer, int index, long batchNumber) {
        FakeSegment segment = cluster.getSegment(AppendBatch.getSegmentId(buffer, index));
        assertThat(segment.info.containerId()).isEqualTo(containerId);
        WriterSession session = Objects.requireNonNull(sessions.get(AppendBatch.getWriterHandle(buffer, index)));
        List<Long> sequences = IntStream.range(0, AppendBatch.getEventCount(buffer, index))
                .mapToObj(eventIndex -> AppendBatch.getSequence(buffer, index, eventIndex))
                .toList();
        ErrorCode refusalCode = segment.admitBatch(
                session,
                new FakeSegment.Batch(
                        AppendBatch.getAttempt(buffer, index),
                        AppendBatch.getCounter(buffer, index),
                        AppendBatch.getAgeSeconds(buffer, index),
                        sequences));
        if (refusalCode != null) {
            List<SegmentInfo> successors = cluster.refusalsNameSuccessors ? segment.successors : List.of();
            refusals.add(new Refusal(batchNumber, new Failure(refusalCode, "scripted refusal"), successors));
            if (refusalCode == ErrorCode.SEGMENT_NOT_READY) {
                segmentsAwaitingReady.add(segment.info.segmentId());
            }
            return;
        }
        if (segment.pacingDelayMicros > 0) {
            connection.send(new BatchPaced(batchNumber, segment.pacingDelayMicros));
        }
        int duplicateCount = 0;
        int recordIndex = AppendBatch.getRecordsIndex(buffer, index);
        for (long sequence : sequences) {
            byte[] record = ByteBufUtil.getBytes(buffer, recordIndex, EventRecord.getLength(buffer, recordIndex));
            if (EventRecord.isValuePacked(buffer, recordIndex)) {
                cluster.packedEventCount++;
                record = PackedRecords.unpackRecord(
                        dictionaries.get(AppendBatch.getWriterHandle(buffer, index)), record);
            }
            var event = new FakeSegment.StoredEvent(record, cluster.appendTimeMicros);
            duplicateCount += segment.storeEvent(session, sequence, cluster.getRoutingBytes(record), event) ? 1 : 0;
            recordIndex += EventRecord.getLength(buffer, recordIndex);
        }
        if (duplicateCount > 0) {
            duplicates.add(new Duplicates(batchNumber, duplicateCount));
        }
    }

    private void sendAppendOutput() {
        if (offeredDictionaryCount < cluster.dictionaries.size()) {
            offeredDictionaryCount = cluster.dictionaries.size();
            Bytes newest = cluster.dictionaries.get(offeredDictionaryCount - 1);
            for (int handle : sessions.keySet()) {
                connection.send(new DictionaryOffered(handle, FakeCluster.STREAM_ID, offeredDictionaryCount, newest));
            }
        }
        for (long segmentId : List.copyOf(segmentsAwaitingReady)) {
            if (!cluster.getSegment(segmentId).pending) {
                segmentsAwaitingReady.remove(segmentId);
                connection.send(new SegmentReady(segmentId));
            }
        }
        if (batchCount > reportedBatchCount && !cluster.silentContainerIds.contains(containerId)) {
            connection.send(new AppendResult(
                    batchCount,
                    List.copyOf(refusals),
                    List.copyOf(duplicates),
                    cluster.requestIntervalMicros,
                    cluster.resultTimes));
            reportedBatchCount = batchCount;
            refusals.clear();
            duplicates.clear();
        }
    }

    private boolean answerRequest(Request request) {
        Message result;
        Message body = request.body();
        if (body instanceof GetTailsAfterTime afterTime) {
            if (cluster.appendTimeMicros < afterTime.timeMicros()) {
                return false;
            }
            body = new GetSegmentTails(afterTime.segmentIds());
        }
        if (body instanceof GetSegmentTails && cluster.tailsRefusal != null) {
            result = cluster.tailsRefusal;
        } else if (body instanceof GetSegmentTails getTails) {
            List<FakeSegment> segments =
                    getTails.segmentIds().stream().map(cluster::getSegment).toList();
            if (cluster.silentContainerIds.contains(containerId)
                    || segments.stream().anyMatch(segment -> segment.pending)) {
                return false;
            }
            result =
                    new SegmentTails(segments.stream().map(FakeSegment::getTail).toList());
        } else if (body instanceof GetSuccessors lookup) {
            FakeSegment segment = cluster.getSegment(lookup.segmentId());
            if (cluster.silentContainerIds.contains(containerId)) {
                return false;
            }
            result = Objects.requireNonNullElse(
                    cluster.successorsRefusal, new SegmentList(segment.getTail().successors()));
        } else {
            result = cluster.containerScript.apply(containerId, request.body());
        }
        connection.send(new Response(request.requestId(), result));
        return true;
    }

    private void serveSubscription(Subscribe subscription) {
        long segmentId = subscription.segmentId();
        long minTimeMicros = subscription.minAppendTimeMicros();
        FakeSegment segment = cluster.getSegment(segmentId);
        if (segment.pending || cluster.silentContainerIds.contains(containerId)) {
            return;
        }
        List<Slice> slices = segment.slices.stream()
                .filter(slice ->
                        slice.getEndOffset() > subscription.offset() && slice.lastAppendTimeMicros() >= minTimeMicros)
                .filter(slice -> slice.firstOffset() != segment.omittedOffset)
                .limit(SLICES_PER_MESSAGE)
                .toList();
        if (!slices.isEmpty()) {
            subscriptions.remove(segmentId);
            connection.send(new TieredSlices(segmentId, slices, cluster.startTimeMicros));
            return;
        }
        long offset = Math.max(subscription.offset(), segment.getTieredOffset());
        while (creditBytes > 0 && offset < segment.events.size()) {
            ByteBuf blocks = loop.getAllocator().buffer();
            if (offset > 0 && cluster.repeatsPreviousBlock) {
                segment.writeBlock(blocks, offset - 1);
            }
            for (; offset < segment.events.size() && blocks.readableBytes() < MAX_EVENTS_MESSAGE_BYTES; offset++) {
                if (offset != segment.omittedOffset
                        && segment.events.get((int) offset).appendTimeMicros() >= minTimeMicros) {
                    segment.writeBlock(blocks, offset);
                }
            }
            creditBytes -= blocks.readableBytes();
            connection.send(new Events(blocks));
        }
        subscriptions.put(
                segmentId, new Subscribe(segmentId, offset, minTimeMicros, subscription.endTimeMicros(), null));
        if (offset == segment.events.size() && !segment.successors.isEmpty()) {
            subscriptions.remove(segmentId);
            connection.send(new SegmentEnd(segmentId, offset, segment.successors));
        }
    }
}
