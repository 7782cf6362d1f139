package io.tierstream.checker.workload;

import io.tierstream.checker.history.KeyHistory;
import io.tierstream.checker.history.Position;
import io.tierstream.checker.history.RunClock;
import io.tierstream.checker.history.Selection;
import java.util.List;

/** Chooses what a read asks for. */
final class Selections {
    private Selections() {}

    /** Returns all keys, a prefix or one key. */
    static Selection chooseKeys(ClientContext context) {
        List<KeyHistory> keys = context.stream().getKeys().stream()
                .filter(key -> !EventSource.SPECIAL_KEYS.contains(key.getKey()))
                .toList();
        return switch (keys.isEmpty() ? 0 : context.random().nextInt(4)) {
            case 0 -> Selection.ALL;
            case 1 -> Selection.ALL.withKeys(EventSource.chooseRegionPrefix(context.random()), false);
            case 2 -> Selection.ALL.withKeys(EventSource.chooseTruckPrefix(context.random()), false);
            default -> Selection.ALL.withKeys(context.chooseElement(keys).getKey(), true);
        };
    }

    /** Returns keys and a time range. Most bounds are the exact append time of an event. */
    static Selection chooseKeysAndTimes(ClientContext context) {
        Selection selection = chooseKeys(context);
        long boundMicros = chooseAppendMicros(context);
        long lengthMicros = context.random().nextLong(1, 4_000_000);
        boolean isSmall = !selection.keyText().isEmpty() || context.stream().canExpire();
        return switch (context.random().nextInt(isSmall ? 4 : 3)) {
            case 0 -> selection.withTimes(boundMicros, boundMicros + lengthMicros);
            case 1 -> selection.withTimes(boundMicros - lengthMicros, boundMicros);
            case 2 -> selection.withTimes(RunClock.getMicros() - lengthMicros, Long.MAX_VALUE);
            default -> selection;
        };
    }

    private static long chooseAppendMicros(ClientContext context) {
        List<KeyHistory> keys = context.stream().getKeys().stream()
                .filter(key -> key.getConfirmedCount() > 0)
                .toList();
        if (keys.isEmpty()) {
            return RunClock.getMicros();
        }
        KeyHistory key = context.chooseElement(keys);
        Position.Native position = key.findPosition(context.random().nextInt(key.getConfirmedCount()));
        return position == null ? RunClock.getMicros() : position.appendMicros();
    }
}
