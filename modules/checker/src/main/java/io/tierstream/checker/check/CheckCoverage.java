package io.tierstream.checker.check;

import io.tierstream.checker.history.History;
import io.tierstream.checker.history.Promise;
import io.tierstream.checker.history.ReadHistory;
import io.tierstream.checker.history.StreamHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Finds the checks that a history cannot fail, so that a report does not show them as passed. */
public final class CheckCoverage {
    private CheckCoverage() {}

    /** Returns whether {@code history} has a record of the kind that can violate {@code promise}. */
    public static boolean isChecked(History history, Promise promise) {
        return switch (promise) {
            case ACCESS, BOUNDED_STALL, STATUS, METADATA, PROGRESS ->
                history.getObservations().stream().anyMatch(observation -> observation.promise() == promise);
            case DURABILITY -> !history.areFinalReadsPending() && hasCompleteRead(history, ReadHistory.Kind.FINAL);
            case GROUP_DELIVERY -> hasCompleteRead(history, ReadHistory.Kind.GROUP);
            default -> hasRead(history, read -> read.getDeliveryCount() > 0);
        };
    }

    /** Describes the faults and the parts of promises that the run did not cover. */
    public static List<String> listSkippedChecks(History history) {
        List<String> descriptions = new ArrayList<>(history.getSkippedChecks());
        for (StreamHistory stream : history.getStreams()) {
            if (stream.canExpire()) {
                descriptions.add(
                        "gaps in the offsets of stream=%s, whose events can expire unread".formatted(stream.getName()));
            }
            stream.getReads().stream()
                    .filter(ReadHistory::hasMemberFailed)
                    .forEach(group -> descriptions.add(
                            "repetitions of uncommitted events in group=%s, whose members can expire without an error"
                                    .formatted(group.getClientName())));
        }
        return descriptions;
    }

    private static boolean hasCompleteRead(History history, ReadHistory.Kind kind) {
        return hasRead(history, read -> read.getKind() == kind && read.findEnd() != null);
    }

    private static boolean hasRead(History history, Predicate<ReadHistory> condition) {
        return history.getStreams().stream()
                .flatMap(stream -> stream.getReads().stream())
                .anyMatch(condition);
    }
}
