package io.tierstream.checker.check;

import io.tierstream.checker.history.History;
import io.tierstream.checker.history.Promise;
import io.tierstream.checker.history.ReadHistory;
import io.tierstream.checker.history.StreamHistory;
import java.util.ArrayList;
import java.util.List;

/** Checks a history against every {@link Promise}. */
public final class HistoryChecker {
    private HistoryChecker() {}

    public static List<Violation> findViolations(History history) {
        List<Violation> violations = new ArrayList<>();
        for (StreamHistory stream : history.getStreams()) {
            var positionChecker = new PositionChecker(stream, violations);
            positionChecker.checkPositions();
            if (!history.areFinalReadsPending()) {
                positionChecker.checkOffsetGaps();
            }
            violations.addAll(ExpiryChecker.findViolations(stream));
            for (ReadHistory read : stream.getReads()) {
                new ReadChecker(stream, read, violations).checkRead(positionChecker.getSuccessions());
            }
        }
        for (History.Failure failure : history.getFailures()) {
            if (!failure.isPermitted()) {
                violations.add(new Violation(Promise.RETRYABLE_ERRORS, failure.toString()));
            }
        }
        for (History.Observation observation : history.getObservations()) {
            if (!observation.expected().equals(observation.actual())) {
                violations.add(new Violation(observation.promise(), observation.toString()));
            }
        }
        if (history.areFinalReadsPending()) {
            violations.add(new Violation(
                    Promise.PROGRESS, "the final reads did not finish, so gaps in offsets were not checked"));
        }
        return violations;
    }
}
