package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.CompressedPayload;
import io.tierstream.protocol.event.AppendBatch;
import io.tierstream.protocol.event.CompactBlocks;
import io.tierstream.protocol.message.AppendMessage.CompressedAppend;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.ReadMessage.CompactEvents;
import io.tierstream.protocol.message.ReadMessage.CompressedEvents;
import io.tierstream.protocol.message.ReadMessage.TieredSlices;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Slice;
import io.tierstream.store.config.StoreConfig;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CompressionTest extends StoreFixture {
    private static final int BATCH_EVENT_COUNT = 20;

    @Override
    StoreConfig getConfig() {
        return new StoreConfig(
                256 << 10,
                16 << 10,
                16 << 10,
                8 << 10,
                32 << 10,
                WINDOW_AGE.toNanos(),
                8 << 10,
                1 << 30,
                CONFIG.catalog());
    }

    @Test
    void sendsEachTailReaderOnlyItsSegmentsCompressed() {
        scale(List.of(ROOT), LEFT, RIGHT);
        TestConnection leftReader = connect().subscribe(LEFT.segmentId(), 0, UNLIMITED_CREDIT);
        TestConnection wholeReader =
                connect().subscribe(LEFT.segmentId(), 0, UNLIMITED_CREDIT).subscribe(RIGHT.segmentId(), 0, 0);
        String[] leftEvents = createEvents("a", 0, BATCH_EVENT_COUNT);
        String[] rightEvents = createEvents("z", BATCH_EVENT_COUNT, BATCH_EVENT_COUNT);

        connect()
                .openWriter(SESSION)
                .send(compressBatches(TestConnection.encodeBatch(LEFT.segmentId(), 1, 0, 0, leftEvents)
                        .writeBytes(TestConnection.encodeBatch(RIGHT.segmentId(), 1, 0, 0, rightEvents))));

        assertThat(leftReader.getEvents()).containsExactly(leftEvents);
        assertThat(wholeReader.getEvents())
                .hasSize(2 * BATCH_EVENT_COUNT)
                .startsWith(leftEvents)
                .endsWith(rightEvents);
        assertThat(leftReader.received.getMessages(CompressedEvents.class)).hasSize(1);
        assertThat(wholeReader.received.getMessages(CompressedEvents.class)).hasSize(1);
    }

    @Test
    void compactsThePushOfSmallEvents() {
        TestConnection reader = connect().subscribe(ROOT, 0, UNLIMITED_CREDIT);
        String[] events =
                IntStream.range(0, 8).mapToObj(index -> "truck-100:" + index).toArray(String[]::new);

        connect().openWriter(SESSION).append(ROOT, events);

        assertThat(reader.getEvents()).containsExactly(events);
        ByteBuf payload =
                reader.received.getMessages(CompactEvents.class).getFirst().payload();
        assertThat(CompactBlocks.getOriginalLength(payload) - payload.readableBytes())
                .isGreaterThan(events.length * "truck-100".length());
    }

    @Test
    void recoversReadsAndTiersCompressedEntries() {
        int batchCount = 5;
        bucket.setOutage(true); // Keeps the events in the journal until they have been read.
        TestConnection writer = connect().openWriter(SESSION);
        for (int counter = 0; counter < batchCount; counter++) {
            writer.send(compressBatches(TestConnection.encodeBatch(
                    ROOT, 1, counter, 0, createEvents("a", counter * BATCH_EVENT_COUNT, BATCH_EVENT_COUNT))));
        }
        String[] events = createEvents("a", 0, batchCount * BATCH_EVENT_COUNT);

        startNextEpoch();
        assertThat(connect().openWriter(SESSION).append(ROOT, events[events.length - 1]))
                .isNull();
        assertThat(readEvents(ROOT)).containsExactly(events);

        bucket.setOutage(false);
        flushStream();
        assertThat(connect()
                        .subscribe(ROOT, 0, UNLIMITED_CREDIT)
                        .received
                        .getMessages(TieredSlices.class)
                        .getFirst()
                        .slices()
                        .stream()
                        .mapToInt(Slice::eventCount)
                        .sum())
                .isEqualTo(events.length);
    }

    @Test
    void refusesAnInvalidFrameOrRecordWithoutStoringAnything() {
        ByteBuf batch = TestConnection.encodeBatch(ROOT, 1, 0, 0, createEvents("a", 0, BATCH_EVENT_COUNT));
        CompressedAppend invalidFrame = compressBatches(batch);
        invalidFrame.payload().setInt(8, 0);
        CompressedAppend invalidRecord = compressBatches(batch.setByte(AppendBatch.getRecordsIndex(batch, 0), 0xff));

        for (CompressedAppend request : List.of(invalidFrame, invalidRecord)) {
            TestConnection writer = connect().openWriter(SESSION);
            writer.send(request);

            assertThat(writer.received.getMessages(Failure.class))
                    .extracting(Failure::code)
                    .containsExactly(ErrorCode.INVALID_ARGUMENT);
            assertThat(writer.getAnsweredBatchCount()).isZero();
        }
        assertThat(readEvents(ROOT)).isEmpty();
    }

    private static CompressedAppend compressBatches(ByteBuf batches) {
        return new CompressedAppend(CompressedPayload.compressBytes(batches));
    }

    private static String[] createEvents(String key, int firstSequence, int eventCount) {
        return IntStream.range(firstSequence, firstSequence + eventCount)
                .mapToObj(sequence -> key + ":" + sequence)
                .toArray(String[]::new);
    }
}
