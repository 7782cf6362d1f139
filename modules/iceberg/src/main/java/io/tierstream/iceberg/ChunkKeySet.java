package io.tierstream.iceberg;

import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A set of object keys that reserves its memory. The keys of one incarnation's chunks differ in one number, and only that
 * is stored for each. Not thread-safe.
 */
final class ChunkKeySet extends AbstractSet<String> {
    /** Matches the first number in the last part of a key. */
    private static final Pattern NUMBERED_KEY = Pattern.compile("((?:.*/)?[^/1-9]*)([1-9]\\d{0,17})([^/]*)");

    /** The number of a key that has none, and whose prefix is the whole key. */
    private static final long NO_NUMBER = 0;

    /** A map entry, a template without its characters, and an empty {@link SortedNumbers}. */
    private static final int TEMPLATE_BYTES = 224;

    private static final String PURPOSE = "the keys of the chunks";

    private final SortedMap<KeyTemplate, SortedNumbers> numbersByTemplate =
            new TreeMap<>(Comparator.comparing(KeyTemplate::prefix).thenComparing(KeyTemplate::suffix));
    private final TableMemory.Reservation memory;

    private record KeyTemplate(String prefix, String suffix) {
        String formatKey(long number) {
            return number == NO_NUMBER ? prefix : prefix + number + suffix;
        }
    }

    private record KeyParts(KeyTemplate template, long number) {
        static KeyParts parseKey(String key) {
            Matcher matcher = NUMBERED_KEY.matcher(key);
            return matcher.matches()
                    ? new KeyParts(
                            new KeyTemplate(matcher.group(1), matcher.group(3)), Long.parseLong(matcher.group(2)))
                    : new KeyParts(new KeyTemplate(key, ""), NO_NUMBER);
        }
    }

    private static final class SortedNumbers {
        private long[] values = {};
        private int count;

        int findIndex(long number) {
            return Arrays.binarySearch(values, 0, count, number);
        }
    }

    ChunkKeySet(TableMemory.Reservation memory) {
        this.memory = memory;
    }

    @Override
    public boolean add(String key) {
        KeyParts parts = KeyParts.parseKey(key);
        SortedNumbers numbers = numbersByTemplate.computeIfAbsent(parts.template, _ -> {
            memory.reserveBytes(TEMPLATE_BYTES + key.length(), PURPOSE);
            return new SortedNumbers();
        });
        int index = -numbers.findIndex(parts.number) - 1;
        if (index < 0) {
            return false;
        }
        if (numbers.count == numbers.values.length) {
            int addedCapacity = 1 + numbers.count / 4;
            memory.reserveBytes((long) Long.BYTES * addedCapacity, PURPOSE);
            numbers.values = Arrays.copyOf(numbers.values, numbers.count + addedCapacity);
        }
        System.arraycopy(numbers.values, index, numbers.values, index + 1, numbers.count - index);
        numbers.values[index] = parts.number;
        numbers.count++;
        return true;
    }

    @Override
    public boolean remove(Object key) {
        KeyParts parts = KeyParts.parseKey((String) key);
        SortedNumbers numbers = numbersByTemplate.get(parts.template);
        int index = numbers == null ? -1 : numbers.findIndex(parts.number);
        if (numbers == null || index < 0) {
            return false;
        }
        numbers.count--;
        System.arraycopy(numbers.values, index + 1, numbers.values, index, numbers.count - index);
        return true;
    }

    @Override
    public int size() {
        return numbersByTemplate.values().stream()
                .mapToInt(numbers -> numbers.count)
                .sum();
    }

    @Override
    public Iterator<String> iterator() {
        return stream().iterator();
    }

    /** Formats one key at a time, whereas the iterator formats all keys of a template. */
    @Override
    public Stream<String> stream() {
        return numbersByTemplate.entrySet().stream()
                .flatMap(entry -> Arrays.stream(entry.getValue().values, 0, entry.getValue().count)
                        .mapToObj(entry.getKey()::formatKey));
    }
}
