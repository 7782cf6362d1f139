package io.tierstream.checker.check;

import io.tierstream.checker.history.Interval;
import io.tierstream.checker.history.KeyHistory;
import io.tierstream.checker.history.Position;
import io.tierstream.checker.history.Promise;
import io.tierstream.checker.history.ReadHistory;
import io.tierstream.checker.history.Retention;
import io.tierstream.checker.history.StreamHistory;
import java.util.List;

/**
 * Requires an unread event that can have expired for each {@code DATA_EXPIRED}. The event may have an unselected key or follow
 * the read's end time, because a position also expires with those.
 */
final class ExpiryChecker {
    private ExpiryChecker() {}

    static List<Violation> findViolations(StreamHistory stream) {
        return stream.getExpiryErrors().stream()
                .filter(error -> !isExplained(stream, error))
                .map(error -> new Violation(
                        Promise.EXPIRY,
                        "stream=%s client=%s %s %s failed with DATA_EXPIRED, although no unread event had expired: %s"
                                .formatted(
                                        stream.getName(),
                                        error.clientName(),
                                        error.interval(),
                                        error.selection(),
                                        error.message())))
                .toList();
    }

    private static boolean isExplained(StreamHistory stream, StreamHistory.ExpiryError error) {
        long fromMicros = Math.max(
                error.selection().fromMicros(),
                stream.getMinStartMicros(error.interval().requestMicros()));
        long toMicros = stream.getMaxStartMicros(error.interval().responseMicros());
        return fromMicros < toMicros
                && stream.getKeys().stream().anyMatch(key -> hasUnreadEvent(key, error, fromMicros, toMicros));
    }

    /** Returns whether an unread event of {@code key} can have an append time in [fromMicros, toMicros). */
    private static boolean hasUnreadEvent(
            KeyHistory key, StreamHistory.ExpiryError error, long fromMicros, long toMicros) {
        ReadHistory read = error.read();
        for (int index = read == null ? 0 : read.getEndIndex(key.getKey()); index < key.getSentCount(); index++) {
            boolean isBeforeTail = error.selection().isFromTail()
                    && key.getConfirmMicros(index) < error.interval().requestMicros();
            if (!isBeforeTail && canHaveAppendTime(key, index, fromMicros, toMicros)) {
                return true;
            }
        }
        return false;
    }

    private static boolean canHaveAppendTime(KeyHistory key, int index, long fromMicros, long toMicros) {
        Position.Native position = key.findPosition(index);
        if (position != null) {
            return position.appendMicros() >= fromMicros && position.appendMicros() < toMicros;
        }
        long confirmMicros = key.getConfirmMicros(index);
        return key.getSendMicros(index) - Retention.CLOCK_TOLERANCE_MICROS < toMicros
                && (confirmMicros == Interval.NEVER || confirmMicros + Retention.CLOCK_TOLERANCE_MICROS >= fromMicros);
    }
}
