package io.tierstream.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.Event;
import io.tierstream.kafka.context.ClientKind;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionCursorTest {
    private final PartitionCursor cursor = new PartitionCursor(5, _ -> {});

    @Test
    void doesNotMoveTheConsumerPastDiscardedEvents() {
        cursor.addEvent(5, new Event(null, new byte[1], List.of(), 0, 0, 1, 5));
        cursor.discardEvents();

        assertThat(cursor.takeRecords(1 << 20, true, ClientKind.JAVA).sizeInBytes())
                .isZero();
        assertThat(cursor.getNextOffset()).isEqualTo(5);
    }

    @Test
    void movesTheConsumerPastTheOffsetsThatARestoreSkipped() {
        cursor.skipTo(100);

        var records = (MemoryRecords) cursor.takeRecords(1 << 20, true, ClientKind.JAVA);
        assertThat(records.firstBatch().nextOffset()).isEqualTo(100);
        assertThat(records.records()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"librdkafka", "confluent-kafka-python", "sarama"})
    void endsAGapWithAControlRecordThatOtherClientsCommit(String softwareName) {
        cursor.skipTo(100);

        ClientKind clientKind = ClientKind.of(new ApiVersionsRequestData().setClientSoftwareName(softwareName));
        var records = (MemoryRecords) cursor.takeRecords(1 << 20, true, clientKind);
        assertThat(records.firstBatch().isControlBatch()).isTrue();
        assertThat(records.records()).extracting(Record::offset).containsExactly(99L);
        assertThat(cursor.getNextOffset()).isEqualTo(100);
    }

    @Test
    void sendsNoTimestampForAnEventTimeBefore1970() {
        cursor.addEvent(5, new Event(null, null, List.of(), -62_135_596_800_000_000L, 0, 1, 5));
        cursor.addEvent(6, new Event(null, null, List.of(), 7000, 0, 1, 6));

        BaseRecords records = cursor.takeRecords(1 << 20, true, ClientKind.JAVA);
        ByteBuffer buffer = ByteBuffer.allocate(records.sizeInBytes());
        new FetchedBatch.FrameWriter(buffer).writeRecords(records);
        assertThat(MemoryRecords.readableRecords(buffer.flip()).records())
                .extracting(Record::timestamp)
                .containsExactly(-1L, 7L);
    }

    @Test
    void keepsAnUnnamedClientBeforeAGapUntilARecordFollows() {
        ClientKind clientKind = ClientKind.of(new ApiVersionsRequestData());
        cursor.skipTo(100);

        assertThat(cursor.takeRecords(1 << 20, true, clientKind).sizeInBytes()).isZero();
        assertThat(cursor.getHighWatermark(clientKind)).isEqualTo(5);
        assertThat(cursor.getNextOffset()).isEqualTo(5);

        cursor.addEvent(100, new Event(null, new byte[1], List.of(), 0, 0, 1, 100));
        assertThat(cursor.getHighWatermark(clientKind)).isEqualTo(101);
        assertThat(cursor.takeRecords(1 << 20, true, clientKind).sizeInBytes()).isPositive();
        assertThat(cursor.getNextOffset()).isEqualTo(101);
    }
}
