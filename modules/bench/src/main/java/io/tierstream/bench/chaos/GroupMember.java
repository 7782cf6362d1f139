package io.tierstream.bench.chaos;

import io.tierstream.bench.check.GroupChecker;
import io.tierstream.bench.check.GroupChecker.MemberChecker;
import io.tierstream.bench.check.HistoryChecker;
import io.tierstream.bench.check.PositionChecker;
import io.tierstream.bench.payload.EventStamp;
import io.tierstream.client.Event;
import io.tierstream.client.GroupReader;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** Joins a reader group, reads and commits for a while, and leaves without committing its last events. */
final class GroupMember implements Activity.Step {
    private static final String GROUP_NAME = "chaos";
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    private static final int MAX_COMMIT_COUNT = 8;
    private static final int MAX_COMMIT_INTERVAL_MILLIS = 3_000;

    private final TierstreamClient client;
    private final CheckedStream stream;
    private final GroupChecker group;
    private final SplittableRandom random;
    private final RunLog log;

    GroupMember(
            TierstreamClient client, CheckedStream stream, GroupChecker group, SplittableRandom random, RunLog log) {
        this.client = client;
        this.stream = stream;
        this.group = group;
        this.random = random;
        this.log = log;
    }

    @Override
    public void runStep(Activity activity) {
        MemberChecker checker = group.addMember();
        GroupReader reader = client.joinReaderGroup(stream.name(), GROUP_NAME);
        log.addCount("operation_counts", "group_join", 1);
        try {
            for (int count = random.nextInt(MAX_COMMIT_COUNT); count > 0; count--) {
                readEvents(reader, checker);
                reader.commit();
                checker.recordCommit();
                log.addCount("operation_counts", "group_commit", 1);
            }
            readEvents(reader, checker);
        } catch (TierstreamException error) {
            if (error.getCode() != ErrorCode.MEMBER_EXPIRED) {
                throw error;
            }
            log.addCount("operation_counts", "group_session_expiry", 1);
        } finally {
            reader.close();
        }
    }

    private void readEvents(GroupReader reader, MemberChecker checker) {
        long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(random.nextInt(MAX_COMMIT_INTERVAL_MILLIS));
        while (System.nanoTime() - endNanos < 0) {
            List<Event> events = reader.poll(POLL_TIMEOUT);
            events.forEach(event -> checkEvent(event, checker));
            log.addCount("read_event_counts", "group", events.size());
        }
    }

    private void checkEvent(Event event, MemberChecker checker) {
        byte[] value = event.value();
        EventStamp stamp = value == null ? null : stream.format().verifyValue(stream.seed(), ByteBuffer.wrap(value));
        Enum<?> violation;
        if (stamp == null || !Arrays.equals(event.key(), stream.keySpace().getKeyBytes(stamp.keyIndex()))) {
            violation = HistoryChecker.Violation.CORRUPT;
        } else if (!stream.ledger().recordEvent(stamp, event)) {
            violation = PositionChecker.Violation.POSITION_CHANGED;
        } else {
            violation = checker.checkEvent(stamp);
        }
        if (violation != null) {
            log.addViolation("the reader group of stream=%s: %s of %s at segmentId=%d offset=%d"
                    .formatted(stream.name(), violation, stamp, event.segmentId(), event.offset()));
        }
    }
}
