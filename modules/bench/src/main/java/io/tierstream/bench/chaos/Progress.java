package io.tierstream.bench.chaos;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/** Waits for conditions that must hold soon after a fault has healed. */
final class Progress {
    /** Far above any expected recovery time, so that a busy machine does not cause a violation. */
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    /** Describes what is still missing, if anything. */
    @FunctionalInterface
    interface Condition {
        Optional<String> findObstacle() throws IOException;
    }

    private Progress() {}

    static void waitUntil(Condition condition) throws IOException, InterruptedException, NoProgressException {
        long startNanos = System.nanoTime();
        for (var obstacle = condition.findObstacle(); obstacle.isPresent(); obstacle = condition.findObstacle()) {
            if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
                throw new NoProgressException("after %d s, %s".formatted(TIMEOUT.toSeconds(), obstacle.get()));
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }
}
