package io.tierstream.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.event.AppendBatch;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.message.AppendMessage.Append;
import io.tierstream.protocol.message.AppendMessage.DictionaryOffered;
import io.tierstream.protocol.message.AppendMessage.SetDictionary;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.store.config.StoreConfig;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The dictionaries that a container offers after the values of a stream have changed their shape. */
class ShapeChangeTest extends StoreFixture {
    private static final String OLD_SHAPE = "speed";
    private static final String NEW_SHAPE = "temperature";

    private final Random random = new Random(1);
    private TestConnection writer;
    private Bytes oldDictionary;
    private Bytes writerDictionary;
    private int sequence;
    private int lookupTaskCount;

    @Override
    StoreConfig getConfig() {
        return new StoreConfig(
                16 << 20,
                64 << 10,
                1 << 20,
                1 << 20,
                4 << 20,
                WINDOW_AGE.toNanos(),
                1 << 20,
                1 << 30,
                CONFIG.catalog());
    }

    @Override
    Executor createLookupExecutor() {
        Executor loop = node.createEventLoop();
        return task -> {
            lookupTaskCount++;
            loop.execute(task);
        };
    }

    @BeforeEach
    void trainOnOldShape() {
        writer = connect().openWriter(SESSION);
        while (getOffers().isEmpty()) {
            appendValues(1, false, _ -> OLD_SHAPE);
        }
        oldDictionary = getOffers().getFirst();
        setWriterDictionary(oldDictionary);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void offersTemplatesForANewShapeWhileWorkersGetNoCpu(boolean packed) {
        node.pauseWorkers();

        appendValues(80, packed, _ -> NEW_SHAPE);

        assertThat(matchesTemplates(getOffers().getLast(), NEW_SHAPE)).isTrue();
    }

    @Test
    void offersTemplatesForBothOfTwoMixedShapes() {
        node.pauseWorkers();

        appendValues(150, true, index -> index % 5 == 0 ? OLD_SHAPE : NEW_SHAPE);

        assertThat(matchesTemplates(getOffers().getLast(), NEW_SHAPE)).isTrue();
        assertThat(matchesTemplates(getOffers().getLast(), OLD_SHAPE)).isTrue();
    }

    @Test
    void ignoresTheLateResultOfACheckOfTheOldShape() {
        node.pauseWorkers();
        world.runFor(Duration.ofSeconds(2));
        appendValues(300, true, _ -> OLD_SHAPE);
        appendValues(80, true, _ -> NEW_SHAPE);

        node.resumeWorkers();
        appendValues(20, true, _ -> NEW_SHAPE);

        assertThat(getOffers()).hasSize(2);
        assertThat(matchesTemplates(getOffers().getLast(), NEW_SHAPE)).isTrue();
    }

    @Test
    void checksAWriterThatNeverPacksOnceASecond() {
        appendValues(900, false, _ -> OLD_SHAPE);

        assertThat(lookupTaskCount).isEqualTo(1);
        assertThat(getOffers()).containsExactly(oldDictionary);
    }

    @Test
    void offersItsDictionaryAgainToAWriterThatHasAWorseOne() {
        setWriterDictionary(Bytes.ofUtf8("the later offer of another container"));

        appendValues(80, false, _ -> OLD_SHAPE);

        assertThat(getOffers()).containsExactly(oldDictionary, oldDictionary);
    }

    private void setWriterDictionary(Bytes dictionary) {
        writerDictionary = dictionary;
        writer.send(new SetDictionary(0, dictionary));
    }

    private List<Bytes> getOffers() {
        return writer.received.getMessages(DictionaryOffered.class).stream()
                .map(DictionaryOffered::dictionary)
                .toList();
    }

    private boolean matchesTemplates(Bytes dictionary, String shape) {
        return PackedValue.isTemplateFrame(
                Unpooled.wrappedBuffer(PackedValue.packValue(dictionary, createValue(shape))), 0);
    }

    private byte[] createValue(String shape) {
        var json = new StringBuilder("{\"version\":1");
        for (int index = 0; index < 20; index++) {
            json.append(",\"%s_of_sensor_%d\":%d".formatted(shape, index, random.nextInt(10_000)));
        }
        return json.append('}').toString().getBytes(UTF_8);
    }

    /** Sends a batch of one event each millisecond. With {@code packed}, the values use the writer's dictionary. */
    private void appendValues(int eventCount, boolean packed, IntFunction<String> shapeByIndex) {
        for (int index = 0; index < eventCount; index++, sequence++) {
            byte[] value = createValue(shapeByIndex.apply(index));
            byte[] record = EventRecord.encode(
                    "a".getBytes(UTF_8),
                    packed ? PackedValue.packValue(writerDictionary, value) : value,
                    EventRecord.NO_EVENT_TIME,
                    List.of());
            if (packed) {
                EventRecord.markValuePacked(record);
            }
            ByteBuf batch = Unpooled.buffer();
            AppendBatch.writeHeader(batch, ROOT, 0, sequence + 1, 0, 0, 1, record.length);
            writer.send(new Append(batch.writeLong(sequence).writeBytes(record)), Duration.ofMillis(1));
        }
        assertThat(writer.getRefusals()).isEmpty();
    }
}
