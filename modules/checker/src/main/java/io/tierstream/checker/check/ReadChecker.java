package io.tierstream.checker.check;

import io.tierstream.checker.history.Delivery;
import io.tierstream.checker.history.Interval;
import io.tierstream.checker.history.KeyHistory;
import io.tierstream.checker.history.Promise;
import io.tierstream.checker.history.ReadHistory;
import io.tierstream.checker.history.RunClock;
import io.tierstream.checker.history.StreamHistory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks the events that one read received against those that were sent. It reports each promise at most once. */
final class ReadChecker {
    /** A forbidden repetition in a group. {@code commitMicros} is {@link Interval#NEVER} if no earlier commit covers it. */
    private record GroupRepetition(KeyHistory key, ReadHistory.Run run, long commitMicros) {
        boolean isCommitted() {
            return commitMicros != Interval.NEVER;
        }
    }

    private final StreamHistory stream;
    private final ReadHistory read;
    private final ReadBounds bounds;
    private final List<ReadHistory.Commit> commits;
    private final List<Violation> violations;
    private final Set<Promise> violatedPromises = new HashSet<>();
    private final List<GroupRepetition> groupRepetitions = new ArrayList<>();

    ReadChecker(StreamHistory stream, ReadHistory read, List<Violation> violations) {
        this.stream = stream;
        this.read = read;
        this.bounds = new ReadBounds(stream, read);
        this.commits = read.getCommits();
        this.violations = violations;
    }

    void checkRead(Map<PositionChecker.Succession, Set<String>> successions) {
        Delivery unsent = read.findUnsentDelivery();
        if (unsent != null) {
            addViolation(Promise.SAME_BYTES, "received an event that was not sent: " + unsent);
        }
        for (KeyHistory key : stream.getKeys()) {
            List<ReadHistory.Run> runs = read.getRuns(key.getKey());
            if (!runs.isEmpty()) {
                checkOrder(key, runs);
                checkSelection(key, runs.getFirst().startIndex());
                checkSelection(key, runs.getLast().endIndex() - 1);
            }
            if (read.getSelection().matchesKey(key.getKey())) {
                checkCompleteness(key, runs);
            }
        }
        reportGroupRepetitions();
        if (read.getKind() != ReadHistory.Kind.KEY_ORDERED && read.getKind() != ReadHistory.Kind.LATEST) {
            successions.forEach(this::checkSuccession);
        }
    }

    private void checkOrder(KeyHistory key, List<ReadHistory.Run> runs) {
        int endIndex = runs.getFirst().endIndex();
        for (ReadHistory.Run run : runs.subList(1, runs.size())) {
            if (run.startIndex() > endIndex) {
                addViolation(
                        Promise.KEY_ORDER,
                        "received index=%d before %s".formatted(run.startIndex(), describeEvent(key, endIndex)));
            } else if (run.startIndex() < endIndex) {
                checkRepetition(key, run, Math.min(endIndex, run.endIndex()));
            }
            endIndex = Math.max(endIndex, run.endIndex());
        }
    }

    private void checkRepetition(KeyHistory key, ReadHistory.Run run, int repeatedEndIndex) {
        if (read.getKind() != ReadHistory.Kind.GROUP) {
            addViolation(Promise.EXACTLY_ONCE, describeRepetition(key, run));
            return;
        }
        long commitMicros = commits.stream()
                .filter(commit -> commit.responseMicros() < run.pollMicros()
                        && run.startIndex() < commit.endIndexes().getOrDefault(key.getKey(), 0))
                .mapToLong(ReadHistory.Commit::responseMicros)
                .findFirst()
                .orElse(Interval.NEVER);
        var repetition = new GroupRepetition(key, run, commitMicros);
        if (repetition.isCommitted()
                || !read.isRepetitionPermitted(
                        key.getKey(), new ReadHistory.IndexRange(run.startIndex(), repeatedEndIndex))) {
            groupRepetitions.add(repetition);
        }
    }

    /** Reports the counts and the earliest repetition, preferring one of a committed event. */
    private void reportGroupRepetitions() {
        if (groupRepetitions.isEmpty()) {
            return;
        }
        groupRepetitions.sort(
                Comparator.comparingLong(repetition -> repetition.run().pollMicros()));
        List<GroupRepetition> committed =
                groupRepetitions.stream().filter(GroupRepetition::isCommitted).toList();
        GroupRepetition first = (committed.isEmpty() ? groupRepetitions : committed).getFirst();
        // A member that is still running may not have recorded its uncommitted events yet.
        String reason = first.isCommitted()
                ? "committed at " + formatTime(first.commitMicros())
                : "although no failed member left it uncommitted (earlierMembersStillRunning=%d)"
                        .formatted(read.countRunningMembersStartedBefore(
                                first.run().pollMicros()));
        addViolation(
                Promise.GROUP_DELIVERY,
                "%s, %s; rewinds of keys: committed=%d uncommitted=%d last=%s"
                        .formatted(
                                describeRepetition(first.key(), first.run()),
                                reason,
                                committed.size(),
                                groupRepetitions.size() - committed.size(),
                                formatTime(groupRepetitions.getLast().run().pollMicros())));
    }

    private void checkSelection(KeyHistory key, int index) {
        if (bounds.isExcluded(key, index)) {
            addViolation(Promise.EXACT_SELECTION, "received the unselected " + describeEvent(key, index));
        }
        if (bounds.isExpired(key, index)) {
            addViolation(Promise.EXPIRY, "received the expired " + describeEvent(key, index));
        }
    }

    private void checkCompleteness(KeyHistory key, List<ReadHistory.Run> runs) {
        Promise promise = switch (read.getKind()) {
            case FINAL -> Promise.DURABILITY;
            case GROUP -> Promise.GROUP_DELIVERY;
            case READER, KEY_ORDERED, LATEST -> Promise.COMPLETE_READ;
        };
        int requiredIndex = bounds.findFirstRequiredIndex(key);
        if (read.getKind() != ReadHistory.Kind.LATEST
                && !runs.isEmpty()
                && runs.getFirst().startIndex() > requiredIndex) {
            addViolation(
                    promise,
                    "started at index=%d, after %s"
                            .formatted(runs.getFirst().startIndex(), describeEvent(key, requiredIndex)));
        }
        int nextIndex = Math.max(requiredIndex, read.getEndIndex(key.getKey()));
        if (bounds.isBeforeEnd(key, nextIndex)) {
            addViolation(promise, "ended without " + describeEvent(key, nextIndex));
        }
    }

    /** A filtered read need not wait for a predecessor that shares only unselected keys with the successor. */
    private void checkSuccession(PositionChecker.Succession succession, Set<String> keys) {
        ReadHistory.Span predecessor = read.findSpan(succession.predecessorId());
        ReadHistory.Span successor = read.findSpan(succession.successorId());
        if (predecessor != null
                && successor != null
                && successor.firstOrdinal() < predecessor.lastOrdinal()
                && keys.stream().anyMatch(read.getSelection()::matchesKey)) {
            addViolation(Promise.PREDECESSORS_FIRST, "interleaved the segments of " + succession);
        }
    }

    private static String describeRepetition(KeyHistory key, ReadHistory.Run run) {
        return "returned at %s to %s".formatted(formatTime(run.pollMicros()), describeEvent(key, run.startIndex()));
    }

    private static String describeEvent(KeyHistory key, int index) {
        return "key=%s index=%d (sent=%s confirmed=%s position=%s)"
                .formatted(
                        key.getKey(),
                        index,
                        formatTime(key.getSendMicros(index)),
                        formatTime(key.getConfirmMicros(index)),
                        key.findPosition(index));
    }

    private static String formatTime(long micros) {
        return micros == Interval.NEVER ? "never" : RunClock.toInstant(micros).toString();
    }

    private void addViolation(Promise promise, String text) {
        if (violatedPromises.add(promise)) {
            violations.add(new Violation(
                    promise,
                    "stream=%s client=%s start=%s %s %s"
                            .formatted(
                                    stream.getName(),
                                    read.getClientName(),
                                    formatTime(read.getStart().requestMicros()),
                                    read.getSelection(),
                                    text)));
        }
    }
}
