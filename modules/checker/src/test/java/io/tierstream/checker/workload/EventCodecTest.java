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
    private static final EventCodec.Metadata METADATA = EventCodec.Metadata.ofSequence(SEQUENCE);

    private final byte[] value = EventCodec.encodeValue("fleet", "truck-7", SEQUENCE, INDEX, true);

    private static int decodeIndex(String streamName, String key, byte[] value, EventCodec.Metadata metadata) {
        return EventCodec.decodeDelivery(streamName, key, value, metadata, new Position.Kafka(0, 0))
                .index();
    }

    @Test
    void identifiesAnIntactEvent() {
        assertThat(decodeIndex("fleet", "truck-7", value, METADATA)).isEqualTo(INDEX);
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
