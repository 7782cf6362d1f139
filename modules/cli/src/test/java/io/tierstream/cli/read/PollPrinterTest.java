package io.tierstream.cli.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.Event;
import io.tierstream.text.EventPrinter;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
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
        assertThat(createPrinter().printEvents(events, this::recordSave, () -> false))
                .isTrue();

        assertThat(countLines()).isEqualTo(events.size());
        recordSave(events.size());
    }

    @Test
    void savesExactlyThePrintedLinesWhenStopped() throws IOException {
        assertThat(createPrinter().printEvents(events, this::recordSave, () -> countLines() > 10))
                .isFalse();

        assertThat(savedCounts).containsExactly(0, countLines());
    }

    @Test
    void membersWithOnePidHaveDifferentNames() {
        assertThat(GroupPrinter.createMemberName()).isNotEqualTo(GroupPrinter.createMemberName());
    }

    /** The clock advances with the lines that the output accepts. */
    private PollPrinter createPrinter() throws IOException {
        return new PollPrinter(
                new EventPrinter(new BufferedOutputStream(output, 1 << 20), EventPrinter.Format.VALUE),
                () -> TimeUnit.SECONDS.toNanos(countLines()) / LINES_PER_SECOND);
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
