package io.tierstream.client.writer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.event.EventRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SlabQueueTest {
    private static final int PENDING_BYTES = 100_000;

    private final SlabQueue slabs = new SlabQueue(new SlabPool());

    @Test
    void reusesTheEventsOfCompletedSlabs() {
        Set<PendingEvent> distinctEvents = new HashSet<>();

        for (int count = 0; count < 10_000; count++) {
            PendingEvent event = storeEvent(PENDING_BYTES);
            distinctEvents.add(event);
            completeEvent(event);
        }

        assertThat(distinctEvents).hasSizeLessThan(100);
    }

    @Test
    void holdsNoSlabForEachEventOfASlowRange() {
        List<PendingEvent> slowEvents = new ArrayList<>();

        for (int count = 0; count < 10_000; count++) {
            PendingEvent event = storeEvent(PENDING_BYTES);
            if (count % 100 == 0) {
                slowEvents.add(event);
            } else {
                completeEvent(event);
            }
        }

        long heldBytes =
                slowEvents.stream().mapToLong(event -> event.slab.bytes.length).sum();
        assertThat(heldBytes).isLessThan(3L * PENDING_BYTES);
    }

    @Test
    void takesNoSlabForASlowWriter() {
        assertThat(storeEvent(2000).slab.bytes).hasSize(EventRecord.HEADER_BYTES + 1000);
    }

    private PendingEvent storeEvent(long pendingBytes) {
        EncodedEvent source = EncodedEvent.encodeEvent(
                new ValuePacker(1), null, new byte[1000], EventRecord.NO_EVENT_TIME, List.of());
        PendingEvent event = slabs.storeEvent(source, pendingBytes, 0, (context, error) -> {}, 0);
        slabs.retainEvent(event);
        return event;
    }

    private void completeEvent(PendingEvent event) {
        event.complete(null);
        slabs.reclaimSlabs(PENDING_BYTES);
    }
}
