package io.tierstream.bench.check;

import io.tierstream.bench.payload.EventStamp;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks what the members of one reader group receive together: every event at least once, no event before an earlier one
 * of its key, and none again after it was committed. Thread-safe.
 */
public final class GroupChecker {
    private final AtomicIntegerArray deliveredCounts;
    private final AtomicIntegerArray committedCounts;

    /** The ways in which a group's delivery can be wrong. */
    public enum Violation {
        /** No member has received the previous event of the key. */
        SKIPPED,
        /** The event was committed before the member joined. */
        COMMIT_LOST
    }

    public GroupChecker(int keyCount) {
        deliveredCounts = new AtomicIntegerArray(keyCount);
        committedCounts = new AtomicIntegerArray(keyCount);
    }

    /** Returns the number of a key's first events that some member has received. */
    public int getDeliveredCount(int keyIndex) {
        return deliveredCounts.get(keyIndex);
    }

    /** Returns the checker of a member that is about to join. */
    public MemberChecker addMember() {
        return new MemberChecker();
    }

    /** The record of one member. Not thread-safe. */
    public final class MemberChecker {
        /** A member whose session has expired may still hold events that others commit later, so only these bind it. */
        private final int[] committedBeforeJoin = IntStream.range(0, committedCounts.length())
                .map(committedCounts::get)
                .toArray();

        private final List<EventStamp> uncommittedStamps = new ArrayList<>();

        private MemberChecker() {}

        /** Checks an event before the member's next poll, and returns its violation or null. */
        public @Nullable Violation checkEvent(EventStamp stamp) {
            uncommittedStamps.add(stamp);
            if (stamp.sequence()
                    > deliveredCounts.getAndAccumulate(stamp.keyIndex(), stamp.sequence() + 1, Math::max)) {
                return Violation.SKIPPED;
            }
            return stamp.sequence() < committedBeforeJoin[stamp.keyIndex()] ? Violation.COMMIT_LOST : null;
        }

        /** Records that a commit of everything that the member has received succeeded. */
        public void recordCommit() {
            for (EventStamp stamp : uncommittedStamps) {
                committedCounts.accumulateAndGet(stamp.keyIndex(), stamp.sequence() + 1, Math::max);
            }
            uncommittedStamps.clear();
        }
    }
}
