package io.tierstream.checker.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.checker.history.Delivery;
import io.tierstream.checker.history.Position;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventCodecTest {
    private static final long SEQUENCE = 70;
    private static final int INDEX = 3;
    private static final EventCodec.Content CONTENT =
            EventCodec.createContent("fleet", "truck-7", SEQUENCE, INDEX, EventCodec.MetadataKind.FULL);
    private static final EventCodec.Metadata METADATA = CONTENT.metadata();

    private final byte[] value = CONTENT.value();

    private static int decodeIndex(String streamName, String key, byte[] value, EventCodec.Metadata metadata) {
        return EventCodec.decodeDelivery(streamName, key, value, metadata, new Position.Kafka(0, 0))
                .index();
    }

    @Test
    void identifiesAnIntactEvent() {
        assertThat(decodeIndex("fleet", "truck-7", value, METADATA)).isEqualTo(INDEX);
    }

    @Test
    void distinguishesNullFromEmptyKeysAndValues() {
        String nullKey = EventCodec.decodeText(null);
        EventCodec.Metadata ofNullValue = EventCodec.createContent(
                        "fleet", nullKey, 50, INDEX, EventCodec.MetadataKind.FULL)
                .metadata();
        EventCodec.Metadata ofEmptyValue = EventCodec.createContent(
                        "fleet", "", 51, INDEX, EventCodec.MetadataKind.FULL)
                .metadata();
        assertThat(List.of(
                        decodeIndex("fleet", nullKey, null, ofNullValue),
                        decodeIndex("fleet", "", new byte[0], ofEmptyValue)))
                .containsOnly(INDEX);
        assertThat(List.of(
                        decodeIndex("fleet", "", null, ofNullValue),
                        decodeIndex("fleet", nullKey, new byte[0], ofNullValue),
                        decodeIndex("fleet", nullKey, new byte[0], ofEmptyValue),
                        decodeIndex("fleet", "", null, ofEmptyValue)))
                .containsOnly(Delivery.CORRUPT);
    }

    @Test
    void rejectsEachChangedByteAndEachTruncation() {
        for (int byteIndex = 0; byteIndex < value.length; byteIndex++) {
            byte[] changed = value.clone();
            changed[byteIndex] ^= 1;
            assertThat(decodeIndex("fleet", "truck-7", changed, METADATA)).isEqualTo(Delivery.CORRUPT);
            assertThat(decodeIndex("fleet", "truck-7", Arrays.copyOf(value, byteIndex), METADATA))
                    .isEqualTo(Delivery.CORRUPT);
        }
    }

    @Test
    void rejectsAnotherStreamKeyOrMetadata() {
        assertThat(List.of(
                        decodeIndex("other", "truck-7", value, METADATA),
                        decodeIndex("fleet", "truck-8", value, METADATA),
                        decodeIndex("fleet", "truck-7", null, METADATA),
                        decodeIndex("fleet", "truck-7", value, new EventCodec.Metadata(0, METADATA.headers())),
                        decodeIndex(
                                "fleet",
                                "truck-7",
                                value,
                                new EventCodec.Metadata(METADATA.eventTimeMicros(), List.of()))))
                .containsOnly(Delivery.CORRUPT);
    }
}
