package io.tierstream.bench.payload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Telemetry whose readings are formatted before the measured time. Each truck walks through the pool of readings from its own
 * random index, so that consecutive events of a key drift as those of {@link TelemetryGenerator} do, and a repeat is over 100 MB
 * away, beyond the reach of a compressor. Thread-safe.
 */
final class PreparedTelemetry implements InputPrefetcher {
    private static final int READING_COUNT = 1 << 17;

    /** The pool is made of the tracks of many trucks, so that different keys have different readings. */
    private static final int READINGS_PER_TRACK = 256;

    private static @Nullable PreparedTelemetry lastPrepared;

    private final long seed;
    private final List<String> keys;
    private final TextTable readings;
    private final TextTable identities;
    private final int[] firstIndexes;

    private PreparedTelemetry(long seed, List<String> keys) {
        this.seed = seed;
        this.keys = keys;
        var random = new SplittableRandom(seed);
        var buffer = new JsonBuffer();
        List<byte[]> texts = new ArrayList<>();
        while (texts.size() < READING_COUNT) {
            var truck = new Truck(random.split());
            for (int count = 0; count < READINGS_PER_TRACK; count++) {
                truck.advanceState();
                truck.appendReadings(buffer.clear());
                texts.add(Arrays.copyOf(buffer.getBytes(), buffer.getLength()));
            }
        }
        readings = new TextTable(texts);
        identities = new TextTable(
                keys.stream().map(key -> Truck.createIdentity(key, random)).toList());
        firstIndexes = random.ints(keys.size(), 0, READING_COUNT).toArray();
    }

    /** Returns an instance that all generator threads of a run share. */
    static synchronized PreparedTelemetry getInstance(long seed, List<String> keys) {
        if (lastPrepared == null || lastPrepared.seed != seed || !lastPrepared.keys.equals(keys)) {
            lastPrepared = new PreparedTelemetry(seed, keys);
        }
        return lastPrepared;
    }

    /** Appends the members of a JSON object, without its braces. */
    void appendMembers(JsonBuffer output, int keyIndex, int sequence, long timeMillis) {
        identities.appendText(output, keyIndex);
        readings.appendText(Truck.appendHead(output, sequence, timeMillis), getReadingIndex(keyIndex, sequence));
    }

    @Override
    public int prefetchInputs(int keyIndex, int sequence) {
        return identities.prefetchText(keyIndex) + readings.prefetchText(getReadingIndex(keyIndex, sequence));
    }

    private int getReadingIndex(int keyIndex, int sequence) {
        return (firstIndexes[keyIndex] + sequence) & (READING_COUNT - 1);
    }
}
