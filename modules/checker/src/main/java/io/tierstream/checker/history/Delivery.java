package io.tierstream.checker.history;

/**
 * An event as a reader received it.
 *
 * @param index the index among the events of {@code key}, or {@link #CORRUPT} if no writer generates these bytes
 */
public record Delivery(String key, int index, Position position) {
    public static final int CORRUPT = -1;
}
