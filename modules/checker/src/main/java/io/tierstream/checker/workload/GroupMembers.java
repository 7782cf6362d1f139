package io.tierstream.checker.workload;

import io.tierstream.checker.history.Delivery;
import io.tierstream.checker.history.ReadHistory;
import io.tierstream.checker.history.RunClock;
import io.tierstream.client.GroupOptions;
import io.tierstream.client.GroupReader;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Runs members of reader groups. Each call is one member, from its join until it leaves. */
final class GroupMembers {
    private static final Duration MAX_MEMBERSHIP = Duration.ofSeconds(20);
    private static final Duration MAX_COMMIT_INTERVAL = Duration.ofSeconds(4);

    private GroupMembers() {}

    /** Runs a member whose session outlasts every fault and that leaves in order, so that nothing may be repeated. */
    static void runOrderlyMember(ClientContext context, ReadHistory group) {
        GroupOptions options = GroupOptions.DEFAULT.withSessionTimeout(Duration.ofMinutes(2));
        Map<String, ReadHistory.IndexRange> uncommittedRanges = new HashMap<>();
        try (GroupReader reader =
                context.client().joinReaderGroup(context.getStreamName(), group.getClientName(), options)) {
            consumeEvents(
                    context,
                    group,
                    () -> JavaReaders.pollEvents(context, reader, group),
                    reader::commit,
                    uncommittedRanges);
            reader.commitAndClose();
        } catch (TierstreamException exception) {
            group.recordUncommittedEvents(uncommittedRanges);
            throw exception;
        }
    }

    /** Runs a member with a short session, which ends without a commit or with the loss of its client. */
    static void runFailingMember(ClientContext context, ReadHistory group) {
        group.recordMemberFailure();
        GroupOptions options = GroupOptions.DEFAULT.withSessionTimeout(Duration.ofSeconds(3));
        context.runWithNewClient(member -> {
            GroupReader reader =
                    member.client().joinReaderGroup(context.getStreamName(), group.getClientName(), options);
            consumeEvents(
                    context,
                    group,
                    () -> JavaReaders.pollEvents(context, reader, group),
                    reader::commit,
                    new HashMap<>());
            if (context.random().nextBoolean()) {
                reader.close();
            }
        });
    }

    /**
     * Polls and commits for a random time. After the stop signal, it continues until the group has every event.
     *
     * @param uncommittedRanges is updated with the events of each key that were received after the last commit
     */
    static void consumeEvents(
            ClientContext context,
            ReadHistory group,
            Supplier<List<Delivery>> poll,
            Runnable commit,
            Map<String, ReadHistory.IndexRange> uncommittedRanges) {
        long leaveMicros = context.chooseDeadlineMicros(MAX_MEMBERSHIP);
        long commitMicros = context.chooseDeadlineMicros(MAX_COMMIT_INTERVAL);
        while (context.isRunning() ? RunClock.getMicros() < leaveMicros : !group.hasReachedTail()) {
            poll.get()
                    .forEach(delivery -> uncommittedRanges.merge(
                            delivery.key().intern(),
                            new ReadHistory.IndexRange(delivery.index(), delivery.index() + 1),
                            ReadHistory.IndexRange::mergeRange));
            if (RunClock.getMicros() > commitMicros) {
                commit.run();
                Map<String, Integer> endIndexes = new HashMap<>();
                uncommittedRanges.forEach((key, range) -> endIndexes.put(key, range.endIndex()));
                group.recordCommit(new ReadHistory.Commit(RunClock.getMicros(), Map.copyOf(endIndexes)));
                uncommittedRanges.clear();
                commitMicros = context.chooseDeadlineMicros(MAX_COMMIT_INTERVAL);
            }
        }
    }
}
