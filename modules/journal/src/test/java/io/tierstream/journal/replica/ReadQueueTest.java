package io.tierstream.journal.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.journal.JournalConfig;
import io.tierstream.journal.replica.ReplicaFixture.Session;
import io.tierstream.protocol.message.JournalMessage.Entries;
import io.tierstream.protocol.message.JournalMessage.IndexRange;
import io.tierstream.protocol.message.JournalMessage.Origin;
import io.tierstream.protocol.message.JournalMessage.ReadEntries;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Response;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ReadQueueTest {
    private static final int BACKLOG_ENTRY_COUNT = 10;

    @Test
    void readOfARecoveryOvertakesTheReadsOfABacklog() {
        var fixture = new ReplicaFixture(1);
        fixture.config = JournalConfig.createDefault(3, 128 << 20);
        fixture.restart();
        fixture.openSession(0, 1).syncEntries(0, 1, 100);
        Session backlog = fixture.openSession(1, 1);
        backlog.syncEntries(0, BACKLOG_ENTRY_COUNT, ReadWindow.MIN_BYTES);
        fixture.fenceContainer(2);
        fixture.disk.setBytesPerSecond(10_000_000);

        var origin = new Origin(fixture.clusterId, 1, 1, 1);
        for (int index = 0; index < BACKLOG_ENTRY_COUNT; index++) {
            backlog.connection.send(
                    new Request(index, new ReadEntries(origin, 1, new IndexRange(index, index + 1), 1)));
        }
        fixture.world.runFor(Duration.ofMillis(10));

        assertThat(fixture.readEntry(2, 0)).isInstanceOf(Entries.class);
        assertThat(backlog.handler.getMessages(Response.class)).hasSizeLessThan(3);
        fixture.world.runFor(Duration.ofSeconds(1));
        assertThat(backlog.handler.getMessages(Response.class))
                .hasSize(BACKLOG_ENTRY_COUNT)
                .allMatch(response -> response.body() instanceof Entries);
    }
}
