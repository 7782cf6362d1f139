package io.tierstream.cli.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.Event;
import io.tierstream.client.EventReader;
import io.tierstream.text.EventPrinter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** How {@code read} saves its position within one poll. */
class PollPrinterTest {
    private static final int LINE_BYTES = 1000;
    private static final int LINES_PER_SECOND = 100;

    private final ByteArrayOutputStream output = new ByteArrayOutputStream();
    private final List<Event> events =
            LongStream.range(0, 1000).mapToObj(PollPrinterTest::createEvent).toList();
    private final List<Integer> savedCounts = new ArrayList<>(List.of(0));

    @Test
    void savesAtLeastEverySecondAndOnlyFlushedLines() throws IOException {
        printEvents(() -> false);

        assertThat(countLines()).isEqualTo(events.size());
        assertThat(savedCounts.getLast()).isEqualTo(events.size());
    }

    @Test
    void savesExactlyThePrintedLinesWhenStopped() throws IOException {
        printEvents(() -> countLines() > 10);

        assertThat(countLines()).isLessThan(events.size());
        assertThat(savedCounts).containsExactly(0, countLines());
    }

    @Test
    void membersWithOnePidHaveDifferentNames() {
        assertThat(GroupPrinter.createMemberName()).isNotEqualTo(GroupPrinter.createMemberName());
    }

    /** The clock advances with the lines that the output accepts. */
    private void printEvents(BooleanSupplier isStopping) throws IOException {
        var reader = new EventReader() {
            private boolean polled;

            @Override
            public List<Event> poll(Duration timeout) {
                polled = true;
                return events;
            }

            @Override
            public boolean isEndOfStream() {
                return polled;
            }

            @Override
            public void close() {}
        };
        var store = new PollPrinter.PositionStore() {
            @Override
            public Duration getSaveInterval() {
                return Duration.ofMillis(500);
            }

            @Override
            public void savePosition(Event lastEvent, List<Event> unconfirmedEvents) {
                if (lastEvent != null) {
                    assertThat(lastEvent.offset() + 1).isEqualTo(events.size() - unconfirmedEvents.size());
                    recordSave(events.size() - unconfirmedEvents.size());
                }
            }
        };
        new PollPrinter(
                        output,
                        EventPrinter.Format.VALUE,
                        () -> TimeUnit.SECONDS.toNanos(countLines()) / LINES_PER_SECOND)
                .printEvents(reader, store, isStopping);
    }

    private void recordSave(int eventCount) {
        assertThat(eventCount).isEqualTo(countLines()).isLessThanOrEqualTo(savedCounts.getLast() + LINES_PER_SECOND);
        savedCounts.add(eventCount);
    }

    private int countLines() {
        return output.size() / LINE_BYTES;
    }

    private static Event createEvent(long offset) {
        return new Event(null, new byte[LINE_BYTES - 1], List.of(), 0, 0, 1, offset);
    }
}
