package io.tierstream.simulation.workload;

import io.tierstream.simulation.history.Violation;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.function.Supplier;

/** Runs a world without faults until a step is complete, within the time that a healthy cluster is allowed for it. */
public final class ProgressWaiter {
    /** Shorter than the network's keepalive timeout, so that progress cannot depend on it. */
    private static final Duration TIMEOUT = Duration.ofSeconds(40);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private ProgressWaiter() {}

    /**
     * Runs until {@code remainingWork} returns an empty string.
     *
     * @throws Violation after the timeout, with the last description of the remaining work
     */
    public static void waitForProgress(SimulatedWorld world, String step, Supplier<String> remainingWork) {
        world.trace(() -> "wait for " + step);
        long deadlineNanos = world.getNanos() + TIMEOUT.toNanos();
        for (String work = remainingWork.get(); !work.isEmpty(); work = remainingWork.get()) {
            if (world.getNanos() >= deadlineNanos) {
                throw new Violation(
                        Violation.Kind.NO_PROGRESS,
                        "%s did not complete within %d s: %s".formatted(step, TIMEOUT.toSeconds(), work));
            }
            world.runFor(POLL_INTERVAL);
        }
    }
}
