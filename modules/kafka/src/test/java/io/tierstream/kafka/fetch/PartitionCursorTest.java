package io.tierstream.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.Event;
import java.util.List;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;

class PartitionCursorTest {
    private final PartitionCursor cursor = new PartitionCursor(5);

    @Test
    void doesNotMoveTheConsumerPastDiscardedEvents() {
        cursor.addEvent(5, new Event(null, new byte[1], List.of(), 0, 0, 1, 5));
        cursor.discardEvents();

        assertThat(cursor.takeRecords(1 << 20, true).sizeInBytes()).isZero();
        assertThat(cursor.getNextOffset()).isEqualTo(5);
    }

    @Test
    void movesTheConsumerPastTheOffsetsThatARestoreSkipped() {
        cursor.skipTo(100);

        var records = (MemoryRecords) cursor.takeRecords(1 << 20, true);
        assertThat(records.firstBatch().nextOffset()).isEqualTo(100);
        assertThat(records.records()).isEmpty();
    }
}
