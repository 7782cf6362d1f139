package io.tierstream.checker.history;

/**
 * The events that a read asks for.
 *
 * @param keyText a prefix, or with {@code isExactKey} the only key
 */
public record Selection(String keyText, boolean isExactKey, boolean isFromTail, long fromMicros, long toMicros) {
    public static final Selection ALL = new Selection("", false, false, Long.MIN_VALUE, Long.MAX_VALUE);

    public Selection withKeys(String text, boolean isExact) {
        return new Selection(text, isExact, isFromTail, fromMicros, toMicros);
    }

    public Selection withFromTail() {
        return new Selection(keyText, isExactKey, true, fromMicros, toMicros);
    }

    public Selection withTimes(long newFromMicros, long newToMicros) {
        return new Selection(keyText, isExactKey, isFromTail, newFromMicros, newToMicros);
    }

    public boolean matchesKey(String key) {
        return isExactKey ? key.equals(keyText) : key.startsWith(keyText);
    }

    public boolean hasFromTime() {
        return fromMicros != Long.MIN_VALUE;
    }

    public boolean hasToTime() {
        return toMicros != Long.MAX_VALUE;
    }
}
