package io.tierstream.client;

import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Range checks shared by the option records. A failed check throws {@code INVALID_ARGUMENT}. */
final class OptionChecks {
    private static final Duration MAX_TIMEOUT = Duration.ofDays(365);

    private OptionChecks() {}

    static void checkRange(String name, long value, long minValue, long maxValue) {
        if (value < minValue || value > maxValue) {
            throw createError("%s=%d is outside the range [%d, %d]".formatted(name, value, minValue, maxValue));
        }
    }

    static void checkTimeout(String name, Duration timeout, Duration minTimeout) {
        checkTimeout(name, timeout, minTimeout, MAX_TIMEOUT);
    }

    static void checkTimeout(String name, Duration timeout, Duration minTimeout, Duration maxTimeout) {
        if (timeout.compareTo(minTimeout) < 0 || timeout.compareTo(maxTimeout) > 0) {
            throw createError("%s=%s is outside the range [%s, %s]".formatted(name, timeout, minTimeout, maxTimeout));
        }
    }

    static TierstreamException createError(String message) {
        return new TierstreamException(ErrorCode.INVALID_ARGUMENT, message);
    }

    static void checkSpeed(@Nullable Double speed) {
        if (speed != null && !(speed > 0 && Double.isFinite(speed))) {
            throw createError("speed=%s must be a number greater than 0".formatted(speed));
        }
    }
}
