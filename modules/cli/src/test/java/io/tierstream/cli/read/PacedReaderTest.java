package io.tierstream.cli.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.Event;
import io.tierstream.client.EventReader;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class PacedReaderTest {
    private static final long START_DELAY_MILLIS = 200;

    private final Queue<Event> sourceEvents = new ArrayDeque<>();
    private TierstreamException sourceFailure;
    private long nowMillis;
    private final PacedReader reader = new PacedReader(new QueueReader(), 5, () -> nowMillis * 1_000_000);

    @Test
    void interleavesSegmentsAtTheScaledPaceAndKeepsTheOrderOfTies() {
        addEvents(1000, 2000, 2000, 500, 1500);

        assertThat(pollOffsets(0)).isEmpty();
        assertThat(pollOffsets(START_DELAY_MILLIS)).containsExactly(3L);
        assertThat(pollOffsets(START_DELAY_MILLIS + 99)).isEmpty();
        assertThat(pollOffsets(START_DELAY_MILLIS + 200)).containsExactly(0L, 4L);
        assertThat(reader.isEndOfStream()).isFalse();
        assertThat(pollOffsets(START_DELAY_MILLIS + 300)).containsExactly(1L, 2L);
        assertThat(reader.isEndOfStream()).isTrue();
    }

    @Test
    void throwsAFailureAfterTheEventsThatPrecedeIt() {
        addEvents(1000);
        sourceFailure = new TierstreamException(ErrorCode.DATA_CORRUPT, "checksum mismatch");

        assertThat(pollOffsets(0)).isEmpty();
        assertThat(pollOffsets(START_DELAY_MILLIS)).containsExactly(0L);
        assertThatThrownBy(() -> reader.poll(Duration.ZERO)).isSameAs(sourceFailure);
    }

    private void addEvents(long... appendTimesMillis) {
        for (long timeMillis : appendTimesMillis) {
            sourceEvents.add(new Event(null, null, List.of(), 0, timeMillis * 1000, 0, sourceEvents.size()));
        }
    }

    private List<Long> pollOffsets(long timeMillis) {
        nowMillis = timeMillis;
        return reader.poll(Duration.ZERO).stream().map(Event::offset).toList();
    }

    private final class QueueReader implements EventReader {
        @Override
        public List<Event> poll(Duration timeout) {
            if (sourceEvents.isEmpty()) {
                throw sourceFailure;
            }
            List<Event> events = List.copyOf(sourceEvents);
            sourceEvents.clear();
            return events;
        }

        @Override
        public boolean isEndOfStream() {
            return sourceEvents.isEmpty() && sourceFailure == null;
        }

        @Override
        public void close() {}
    }
}
