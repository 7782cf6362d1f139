package io.tierstream.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.chunk.DecodedSlice;
import io.tierstream.chunk.SliceReader;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.event.AppendBatch;
import io.tierstream.protocol.event.CompactBlocks;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.message.AppendMessage.Append;
import io.tierstream.protocol.message.AppendMessage.DictionaryOffered;
import io.tierstream.protocol.message.AppendMessage.SetDictionary;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.ReadMessage.CompactEvents;
import io.tierstream.protocol.message.ReadMessage.DictionaryDefined;
import io.tierstream.protocol.message.ReadMessage.Events;
import io.tierstream.protocol.message.ReadMessage.GrantCredit;
import io.tierstream.protocol.message.ReadMessage.TieredSlices;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.store.config.StoreConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DictionaryTest extends StoreFixture {
    private static final String TEMPLATE = createTemplate(1);
    private static final Bytes DICTIONARY = Bytes.ofUtf8(TEMPLATE);
    private static final int EVENT_COUNT = 10;

    @Override
    StoreConfig getConfig() {
        return new StoreConfig(
                1 << 20,
                16 << 10,
                64 << 10,
                64 << 10,
                256 << 10,
                WINDOW_AGE.toNanos(),
                64 << 10,
                1 << 30,
                CONFIG.catalog());
    }

    @Test
    void pushesPackedValuesAndRecoversAndTiersThemWithoutTheWriter() {
        TestConnection reader = connect().subscribe(ROOT, 0, UNLIMITED_CREDIT);
        TestConnection writer = openWriter(SESSION, DICTIONARY);
        writer.send(new Append(encodeBatch(ROOT, 1, 0, TEMPLATE, DICTIONARY)));

        assertThat(reader.received.getMessages(DictionaryDefined.class)).hasSize(1);
        assertThat(reader.getEvents()).isEqualTo(createValues(0, TEMPLATE));

        startNextEpoch();
        assertThat(connect().subscribe(ROOT, 0, UNLIMITED_CREDIT).getEvents()).isEqualTo(createValues(0, TEMPLATE));
        openWriter(SESSION, DICTIONARY).send(new Append(encodeBatch(ROOT, 2, 0, TEMPLATE, DICTIONARY)));
        flushStream();
        assertThat(connect()
                        .subscribe(ROOT, 0, UNLIMITED_CREDIT)
                        .received
                        .getMessages(TieredSlices.class)
                        .getFirst()
                        .slices())
                .extracting(Slice::eventCount)
                .containsExactly(EVENT_COUNT);
    }

    @Test
    void keepsValuesPackedForAReaderThatLags() {
        TestConnection reader = connect().subscribe(ROOT, 0, 1);
        TestConnection writer = openWriter(SESSION, DICTIONARY);
        int batchCount = 40;
        for (int index = 0; index < batchCount; index++) {
            writer.send(
                    new Append(encodeBatch(ROOT, index + 1, index * EVENT_COUNT, TEMPLATE, DICTIONARY)),
                    Duration.ofMillis(10));
        }

        reader.send(new GrantCredit(UNLIMITED_CREDIT));

        int pushedBytes = reader.received.getMessages(CompactEvents.class).stream()
                .mapToInt(events -> CompactBlocks.getOriginalLength(events.payload()))
                .sum();
        assertThat(reader.received.getMessages(Events.class)).isEmpty();
        assertThat(pushedBytes).isLessThan(batchCount * EVENT_COUNT * TEMPLATE.length() / 5);
        assertThat(reader.getEvents()).hasSize(batchCount * EVENT_COUNT);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 300_000})
    void keepsTheOrderOfPipelinedRequestsWithAndWithoutDictionaries(int intervalNanos) {
        String otherTemplate = createTemplate(2);
        TestConnection reader = connect().subscribe(ROOT, 0, UNLIMITED_CREDIT);
        TestConnection writer = connect().openWriter(SESSION);
        List<List<String>> batches = new ArrayList<>();
        for (int index = 0; index < 900; index++) {
            String template = index % 3 == 0 ? TEMPLATE : otherTemplate;
            Bytes dictionary = index % 3 == 2 ? null : Bytes.ofUtf8(template);
            if (dictionary != null) {
                writer.send(new SetDictionary(0, dictionary), Duration.ZERO);
            }
            writer.send(
                    new Append(encodeBatch(ROOT, index + 1, index * EVENT_COUNT, template, dictionary)),
                    Duration.ofNanos(intervalNanos));
            batches.add(createValues(index * EVENT_COUNT, template));
        }
        world.runFor(Duration.ofSeconds(5));

        // The burst exceeds the journal.
        assertThat(writer.getRefusals())
                .hasSizeLessThan(700)
                .allMatch(refusal -> refusal.failure().code() == ErrorCode.THROTTLED);
        writer.getRefusals().forEach(refusal -> batches.set((int) refusal.batchNumber(), List.of()));
        assertThat(writer.getAnsweredBatchCount()).isEqualTo(900);
        assertThat(reader.getEvents())
                .isEqualTo(batches.stream().flatMap(List::stream).toList());
    }

    @Test
    void sendsAReaderNoDictionaryOfAnotherStreamInTheSameEntry() {
        var other = new SegmentInfo(9, KeyRange.ALL, 0);
        createSegments(new StreamInfo(2, "other", StreamConfig.DEFAULT, 0), true, other);
        TestConnection reader = connect().subscribe(other.segmentId(), 0, UNLIMITED_CREDIT);

        openWriter(SESSION, DICTIONARY)
                .send(new Append(encodeBatch(ROOT, 1, 0, TEMPLATE, DICTIONARY)
                        .writeBytes(TestConnection.encodeBatch(other.segmentId(), 1, 0, 0, "a:0"))));

        assertThat(reader.getEvents()).containsExactly("a:0");
        assertThat(reader.received.getMessages(DictionaryDefined.class)).isEmpty();
    }

    @Test
    void refusesABatchWhoseDictionaryIsEvictedUntilItIsSetAgain() {
        TestConnection writer = openWriter(SESSION, DICTIONARY);
        for (int index = 0; index < PackedValue.SLOT_COUNT; index++) {
            openWriter(new WriterSession("other", 1, false), Bytes.ofUtf8("dictionary " + index));
        }

        writer.send(new Append(encodeBatch(ROOT, 1, 0, TEMPLATE, DICTIONARY)));
        assertThat(readEvents(ROOT)).isEmpty();
        writer.send(new SetDictionary(0, DICTIONARY));
        writer.send(new Append(encodeBatch(ROOT, 2, 0, TEMPLATE, DICTIONARY)));

        assertThat(writer.getRefusals())
                .extracting(refusal -> refusal.failure().code())
                .containsExactly(ErrorCode.UNKNOWN_DICTIONARY);
        assertThat(readEvents(ROOT)).isEqualTo(createValues(0, TEMPLATE));
    }

    @Test
    void returnsTheSameBytesFromEveryTierForAFrameThatCannotBeUnpacked() {
        TestConnection tailReader = connect().subscribe(ROOT, 0, UNLIMITED_CREDIT);
        ByteBuf batch = encodeBatch(ROOT, 1, 0, TEMPLATE, DICTIONARY);
        openWriter(SESSION, Bytes.ofUtf8("too short for the matches")).send(new Append(batch));
        List<String> tailValues = tailReader.getEvents();

        startNextEpoch();
        List<String> recoveredValues = readEvents(ROOT);
        flushStream();

        assertThat(tailValues).hasSize(EVENT_COUNT).allMatch(value -> value.endsWith("\0"));
        assertThat(recoveredValues).isEqualTo(tailValues);
        Slice slice = connect()
                .subscribe(ROOT, 0, UNLIMITED_CREDIT)
                .received
                .getMessages(TieredSlices.class)
                .getFirst()
                .slices()
                .getFirst();
        DecodedSlice tiered = SliceReader.decodeSlice(
                slice,
                Unpooled.wrappedBuffer(
                        bucket.findObject(slice.objectKey()), (int) slice.byteOffset(), slice.byteLength()));
        assertThat(IntStream.range(0, EVENT_COUNT).mapToObj(index -> new String(tiered.getValue(index), UTF_8).strip()))
                .isEqualTo(tailValues);
    }

    @Test
    void storesNothingOfABatchWithAnExcessivePlainLength() {
        TestConnection excessiveLength = openWriter(SESSION, DICTIONARY);
        ByteBuf batch = encodeBatch(ROOT, 2, 0, TEMPLATE, DICTIONARY);
        int valueIndex = EventRecord.getValueIndex(batch, AppendBatch.getRecordsIndex(batch, 0));
        excessiveLength.send(new Append(batch.setShort(valueIndex + 1, PackedValue.MAX_PLAIN_BYTES)));

        assertThat(excessiveLength.received.getMessages(Failure.class))
                .singleElement()
                .asString()
                .contains("plainLength=16384");
        assertThat(readEvents(ROOT)).isEmpty();
    }

    @Test
    void offersANewDictionaryOnlyWhenThePayloadChanges() {
        TestConnection writer = connect().openWriter(SESSION);
        String otherTemplate = createTemplate(2);
        int attempt = 1;
        for (String template : List.of(TEMPLATE, TEMPLATE, otherTemplate)) {
            for (int count = 0; count < 24; count++, attempt++) {
                writer.send(
                        new Append(encodeBatch(ROOT, attempt, attempt * EVENT_COUNT, template, null)),
                        Duration.ofMillis(10));
            }
            world.runFor(Duration.ofSeconds(2));
        }

        List<DictionaryOffered> offers = writer.received.getMessages(DictionaryOffered.class);
        assertThat(offers).hasSize(2);
        assertThat(PackedValue.packValue(offers.getFirst().dictionary(), TEMPLATE.getBytes(UTF_8)))
                .hasSizeLessThan(TEMPLATE.length() / 4);
        assertThat(PackedValue.packValue(offers.getLast().dictionary(), otherTemplate.getBytes(UTF_8)))
                .hasSizeLessThan(TEMPLATE.length() / 4);
    }

    @Test
    void offersANewDictionaryWithinTheCheckIntervalToABusyWriter() {
        TestConnection writer = connect().openWriter(SESSION);
        for (int attempt = 1; attempt <= 180; attempt++) {
            String template = attempt <= 20 ? TEMPLATE : createTemplate(2);
            writer.send(
                    new Append(encodeBatch(ROOT, attempt, attempt * EVENT_COUNT, template, null)),
                    Duration.ofMillis(4));
        }

        assertThat(writer.received.getMessages(DictionaryOffered.class)).hasSize(2);
    }

    @Test
    void offersTheDictionaryThatAWriterAlreadyUsesIfItIsAsGood() {
        TestConnection writer = openWriter(SESSION, DICTIONARY);
        for (int attempt = 1; attempt <= 80; attempt++) {
            writer.send(
                    new Append(encodeBatch(ROOT, attempt, attempt * EVENT_COUNT, TEMPLATE, DICTIONARY)),
                    Duration.ofMillis(10));
        }

        assertThat(writer.received.getMessages(DictionaryOffered.class))
                .extracting(DictionaryOffered::dictionary)
                .containsExactly(DICTIONARY);
    }

    private TestConnection openWriter(WriterSession session, Bytes dictionary) {
        TestConnection writer = connect().openWriter(session);
        writer.send(new SetDictionary(0, dictionary));
        return writer;
    }

    private static String createTemplate(int seed) {
        return new Random(seed)
                .ints(400, 'a', 'z')
                .mapToObj(Character::toString)
                .collect(Collectors.joining());
    }

    private static List<String> createValues(int firstSequence, String template) {
        return IntStream.range(firstSequence, firstSequence + EVENT_COUNT)
                .mapToObj(sequence -> sequence + template)
                .toList();
    }

    /** Packs the values unless {@code dictionary} is null. */
    private static ByteBuf encodeBatch(
            long segmentId, int attempt, int firstSequence, String template, Bytes dictionary) {
        ByteBuf batch = Unpooled.buffer();
        AppendBatch.writeHeader(batch, segmentId, 0, attempt, 0, 0, EVENT_COUNT, 0);
        IntStream.range(firstSequence, firstSequence + EVENT_COUNT).forEach(batch::writeLong);
        for (String text : createValues(firstSequence, template)) {
            byte[] value = text.getBytes(UTF_8);
            byte[] record = EventRecord.encode(
                    "a".getBytes(UTF_8),
                    dictionary == null ? value : PackedValue.packValue(dictionary, value),
                    EventRecord.NO_EVENT_TIME,
                    List.of());
            if (dictionary != null) {
                EventRecord.markValuePacked(record);
            }
            batch.writeBytes(record);
        }
        AppendBatch.setEndIndex(batch, 0, batch.writerIndex());
        return batch;
    }
}
