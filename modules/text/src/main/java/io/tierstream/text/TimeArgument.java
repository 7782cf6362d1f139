package io.tierstream.text;

import java.time.Duration;
import java.time.Instant;
import java.util.function.Supplier;

/** A time as a user gives it. A relative one must be resolved with the cluster time, since any other clock may be wrong. */
public sealed interface TimeArgument {
    record Absolute(Instant time) implements TimeArgument {}

    /** {@code age} before the present. */
    record Relative(Duration age) implements TimeArgument {}

    /** Calls {@code clock} only for a relative time. */
    default Instant resolveTime(Supplier<Instant> clock) {
        return this instanceof Relative relative ? clock.get().minus(relative.age()) : ((Absolute) this).time();
    }
}
