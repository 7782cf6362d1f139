package io.tierstream.controller.membership;

import io.tierstream.controller.membership.HealthPolicy.Cause;
import io.tierstream.controller.membership.HealthPolicy.Health;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The placement weight of one store. It falls multiplicatively while the {@link HealthPolicy} finds the store late, and then rises
 * linearly, more slowly after each relapse. It thus settles at the store's capacity. Not thread-safe.
 */
final class StoreWeight {
    /** About the time in which moves follow a lower weight, and the store's delay follows them. */
    private static final double RESPONSE_NANOS = 0.75e9;

    /** The limits of the factor by which the weight falls in {@link #RESPONSE_NANOS}. */
    private static final double MIN_FACTOR = 0.3;

    private static final double MAX_FACTOR = 0.85;

    /** A store with less is not worth the requests of every writer. */
    private static final double MIN_USEFUL_WEIGHT = 0.25;

    /** The time in which the weight rises from 0 to 1. A store that ran uncompiled code must not lose its load for long. */
    private static final long MIN_RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(4);

    private static final long MAX_RECOVERY_NANOS = TimeUnit.MINUTES.toNanos(4);
    private static final long RELAPSE_NANOS = TimeUnit.MINUTES.toNanos(5);

    /** A store without load must stay late for this long to be a problem in the status. */
    private static final long PROBLEM_NANOS = TimeUnit.SECONDS.toNanos(4);

    private double weight = 1;
    private @Nullable Cause cause;

    /** Grows while the store is late and shrinks while it is not, so that a brief gap does not reset it. */
    private long lateNanos;

    /** The moving average of {@link Health#minWeight} while late. The weight rises slowly, and would follow the worst single reports. */
    private double minWeight;

    private long nanosSinceDecrease = RELAPSE_NANOS;
    private long recoveryNanos = MIN_RECOVERY_NANOS;

    /** Follows {@code health}, which has held for {@code elapsedNanos}. Probation handles a failure. */
    void update(Health health, long elapsedNanos) {
        nanosSinceDecrease += elapsedNanos;
        Cause present = health.cause();
        if (present == null || present.isFailure()) {
            lateNanos = Math.max(0, lateNanos - 2 * elapsedNanos);
            weight = lateNanos > 0 ? weight : Math.min(1, weight + (double) elapsedNanos / recoveryNanos);
            return;
        }
        double sampleWeight = lateNanos == 0 ? 1 : elapsedNanos / (elapsedNanos + RESPONSE_NANOS);
        minWeight += (health.minWeight() - minWeight) * sampleWeight;
        lateNanos = Math.min(lateNanos + elapsedNanos, 2 * PROBLEM_NANOS);
        if (lateNanos < present.minNanos) {
            return;
        }
        if (nanosSinceDecrease >= RELAPSE_NANOS) {
            recoveryNanos = MIN_RECOVERY_NANOS;
        } else if (nanosSinceDecrease >= 2 * RESPONSE_NANOS) {
            recoveryNanos = Math.min(2 * recoveryNanos, MAX_RECOVERY_NANOS);
        }
        nanosSinceDecrease = 0;
        cause = present;
        double factor =
                StrictMath.pow(Math.clamp(health.weight(), MIN_FACTOR, MAX_FACTOR), elapsedNanos / RESPONSE_NANOS);
        weight = Math.max(weight * factor, Math.min(minWeight, weight + (double) elapsedNanos / recoveryNanos));
    }

    double getWeight() {
        return weight < MIN_USEFUL_WEIGHT ? 0 : weight;
    }

    /** Returns why the weight is 0, or null if it is not. */
    @Nullable
    Cause findExclusionCause() {
        return getWeight() == 0 ? cause : null;
    }

    /** Returns whether the store has been late too briefly for its weight to show that. */
    boolean isSuspect() {
        return lateNanos > 0 && lateNanos < PROBLEM_NANOS;
    }

    boolean isProblem() {
        return getWeight() == 0 && lateNanos >= PROBLEM_NANOS;
    }
}
