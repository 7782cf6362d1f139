package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.store.config.StoreConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LaggingReadersTest extends StoreFixture {
    private static final long JOURNAL_READ_BYTES_PER_SECOND = 256 << 10;

    @Override
    StoreConfig getConfig() {
        return new StoreConfig(
                CONFIG.memoryBytes(),
                CONFIG.entryBytes(),
                CONFIG.maxUncommittedBytes(),
                CONFIG.checkpointIntervalBytes(),
                CONFIG.windowBytes(),
                CONFIG.windowAgeNanos(),
                CONFIG.sliceBytes(),
                JOURNAL_READ_BYTES_PER_SECOND,
                CONFIG.catalog());
    }

    @Test
    void sharesJournalReadsAmongReadersThatStartAtDifferentTimes() {
        bucket.setUploadRefusal(key -> key.startsWith("data/"));
        List<String> events = appendEvents(connect().openWriter(SESSION), 0, 2000);
        world.runFor(Duration.ofSeconds(1));
        long initialBytes = journal.readBytes;
        TestConnection first = connect().subscribe(ROOT, 0, UNLIMITED_CREDIT);
        world.runUntil(() -> first.getEvents().size() == events.size(), Duration.ofMinutes(1));
        long scanBytes = journal.readBytes - initialBytes;
        assertThat(scanBytes).isPositive();

        List<TestConnection> readers = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            readers.add(connect().subscribe(ROOT, 0, UNLIMITED_CREDIT));
        }
        world.runFor(Duration.ofMinutes(5));

        assertThat(journal.readBytes - initialBytes - scanBytes).isLessThan(10 * scanBytes);
        assertThat(readers).allMatch(reader -> reader.getEvents().equals(events));
    }

    @Test
    void releasesEntriesThatArriveAsTheContainerCloses() {
        bucket.setUploadRefusal(key -> key.startsWith("data/"));
        appendEvents(connect().openWriter(SESSION), 0, 2000);
        world.runFor(Duration.ofSeconds(1));
        connect().subscribe(ROOT, 0, UNLIMITED_CREDIT);
        long initialBytes = journal.readBytes;
        world.runUntil(() -> journal.readBytes > initialBytes, Duration.ofSeconds(1));

        journal.getListener().onFenced();
        world.runFor(Duration.ofSeconds(1));

        assertThat(node.getAllocator().getLiveBytes()).isZero();
    }
}
