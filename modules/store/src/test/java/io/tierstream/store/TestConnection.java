package io.tierstream.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.codec.CompressedPayload;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.event.AppendBatch;
import io.tierstream.protocol.event.CompactBlocks;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.event.PackedRecords;
import io.tierstream.protocol.message.AppendMessage.Append;
import io.tierstream.protocol.message.AppendMessage.AppendResult;
import io.tierstream.protocol.message.AppendMessage.Duplicates;
import io.tierstream.protocol.message.AppendMessage.OpenWriter;
import io.tierstream.protocol.message.AppendMessage.Refusal;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Response;
import io.tierstream.protocol.message.ReadMessage.CompactEvents;
import io.tierstream.protocol.message.ReadMessage.CompressedEvents;
import io.tierstream.protocol.message.ReadMessage.DictionaryDefined;
import io.tierstream.protocol.message.ReadMessage.Events;
import io.tierstream.protocol.message.ReadMessage.GrantCredit;
import io.tierstream.protocol.message.ReadMessage.Subscribe;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.testkit.RecordingHandler;
import io.tierstream.testkit.SimulatedWorld;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/** A client connection that speaks the wire protocol directly. Events are written as {@code key:sequence}. */
final class TestConnection {
    private static final int VALUE_BYTES = 200;

    final RecordingHandler received = new RecordingHandler();
    private final SimulatedWorld world;
    private final Connection connection;

    /** Gives the event time for a sequence. */
    LongUnaryOperator eventTimeFunction = _ -> EventRecord.NO_EVENT_TIME;

    private int nextAttempt = 1;
    private int stamp;
    private long batchCount;

    TestConnection(SimulatedWorld world, EventLoop loop, Address address, Service service) {
        this.world = world;
        this.connection = loop.connect(address, service, received);
    }

    void send(Message message) {
        send(message, Duration.ofMillis(50));
    }

    void send(Message message, Duration runDuration) {
        connection.send(message);
        world.runFor(runDuration);
    }

    /** Sends a request and returns its result, or null when there is none yet. */
    Message sendRequest(Message body) {
        received.getMessages().removeIf(Response.class::isInstance);
        send(new Request(0, body));
        return findResult();
    }

    Message findResult() {
        return received.getMessages(Response.class).stream()
                .map(Response::body)
                .findFirst()
                .orElse(null);
    }

    TestConnection openWriter(WriterSession session) {
        send(new OpenWriter(0, session));
        return this;
    }

    TestConnection useStamp(int newStamp) {
        stamp = newStamp;
        return this;
    }

    /** Sends the first batch of a new attempt, and returns its refusal code or null. */
    ErrorCode append(long segmentId, String... events) {
        return sendBatch(segmentId, nextAttempt, 0, 0, events);
    }

    ErrorCode sendBatch(long segmentId, int attempt, int counter, int ageSeconds, String... events) {
        nextAttempt = Math.max(nextAttempt, attempt + 1);
        long batchNumber = batchCount++;
        ByteBuf batch = encodeBatch(segmentId, attempt, counter, ageSeconds, eventTimeFunction, events);
        AppendBatch.setStamp(batch, 0, stamp);
        send(new Append(batch));
        return getRefusals().stream()
                .filter(refusal -> refusal.batchNumber() == batchNumber)
                .map(refusal -> refusal.failure().code())
                .findFirst()
                .orElse(null);
    }

    static ByteBuf encodeBatch(long segmentId, int attempt, int counter, int ageSeconds, String... events) {
        return encodeBatch(segmentId, attempt, counter, ageSeconds, _ -> EventRecord.NO_EVENT_TIME, events);
    }

    private static ByteBuf encodeBatch(
            long segmentId,
            int attempt,
            int counter,
            int ageSeconds,
            LongUnaryOperator eventTimeFunction,
            String... events) {
        ByteBuf sequences = Unpooled.buffer();
        ByteBuf records = Unpooled.buffer();
        for (String event : events) {
            int separatorIndex = event.indexOf(':');
            long sequence = Long.parseLong(event.substring(separatorIndex + 1));
            sequences.writeLong(sequence);
            records.writeBytes(EventRecord.encode(
                    Bytes.ofUtf8(event.substring(0, separatorIndex)).getArray(),
                    Bytes.ofUtf8(event + " ".repeat(VALUE_BYTES)).getArray(),
                    eventTimeFunction.applyAsLong(sequence),
                    List.of()));
        }
        ByteBuf batch = Unpooled.buffer();
        AppendBatch.writeHeader(
                batch, segmentId, 0, attempt, counter, ageSeconds, events.length, records.readableBytes());
        return batch.writeBytes(sequences).writeBytes(records);
    }

    long getAnsweredBatchCount() {
        return received.getMessages(AppendResult.class).stream()
                .mapToLong(AppendResult::batchCount)
                .max()
                .orElse(0);
    }

    List<Refusal> getRefusals() {
        return received.getMessages(AppendResult.class).stream()
                .flatMap(result -> result.refusals().stream())
                .toList();
    }

    int getDuplicateCount() {
        return received.getMessages(AppendResult.class).stream()
                .flatMap(result -> result.duplicates().stream())
                .mapToInt(Duplicates::eventCount)
                .sum();
    }

    TestConnection subscribe(long segmentId, long offset, long creditBytes) {
        send(new Subscribe(segmentId, offset, Long.MIN_VALUE, Long.MAX_VALUE, null));
        send(new GrantCredit(creditBytes));
        return this;
    }

    /** Returns the pushed events in arrival order. */
    List<String> getEvents() {
        List<String> events = new ArrayList<>();
        for (ByteBuf block : getBlocks()) {
            for (int index = EventBlock.getRecordsIndex(0);
                    index < block.writerIndex();
                    index += EventRecord.getLength(block, index)) {
                events.add(block.toString(
                                EventRecord.getValueIndex(block, index),
                                EventRecord.getValueLength(block, index),
                                StandardCharsets.UTF_8)
                        .strip());
            }
        }
        return events;
    }

    List<ByteBuf> getBlocks() {
        List<ByteBuf> blocks = new ArrayList<>();
        Map<Integer, Bytes> dictionariesBySlot = new HashMap<>();
        for (Message message : received.getMessages()) {
            if (message instanceof DictionaryDefined defined) {
                dictionariesBySlot.put(defined.slot(), defined.dictionary());
            }
            ByteBuf payload = switch (message) {
                case Events events -> unpackBlocks(events.blocks(), dictionariesBySlot);
                case CompactEvents events -> unpackBlocks(expandToHeap(events.payload()), dictionariesBySlot);
                case CompressedEvents events -> decompressToHeap(events.payload());
                default -> Unpooled.EMPTY_BUFFER;
            };
            while (payload.isReadable()) {
                blocks.add(payload.readSlice(EventBlock.getLength(payload, payload.readerIndex())));
            }
        }
        return blocks;
    }

    private static ByteBuf expandToHeap(ByteBuf payload) {
        ByteBuf blocks = Unpooled.buffer(CompactBlocks.getOriginalLength(payload));
        CompactBlocks.expandPayload(payload, blocks);
        return blocks;
    }

    /** Returns {@code blocks} with plain values, by the dictionaries that this connection has received. */
    private ByteBuf unpackBlocks(ByteBuf blocks, Map<Integer, Bytes> dictionariesBySlot) {
        ByteBuf output = Unpooled.buffer();
        try (PackedValue.Decompressor decompressor = PackedValue.openDecompressor()) {
            for (int index = blocks.readerIndex();
                    index < blocks.writerIndex();
                    index += EventBlock.getLength(blocks, index)) {
                int outputIndex = output.writerIndex();
                output.writeBytes(blocks, index, EventBlock.HEADER_BYTES);
                PackedRecords.unpackRecords(
                        decompressor,
                        dictionariesBySlot::get,
                        blocks,
                        EventBlock.getRecordsIndex(index),
                        index + EventBlock.getLength(blocks, index),
                        output);
                EventBlock.setEndIndex(output, outputIndex, output.writerIndex());
            }
        }
        return output;
    }

    private static ByteBuf decompressToHeap(ByteBuf payload) {
        ByteBuf original = CompressedPayload.decompressBytes(payload);
        ByteBuf copy = Unpooled.copiedBuffer(original);
        original.release();
        return copy;
    }
}
