package io.tierstream.bench.payload;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Generates the JSON telemetry of a fleet of trucks: one line of about 1 KB per event.
 *
 * <p>Each event has the fields {@code truck} (its key), {@code sequence} (from 0 for each truck) and {@code time_ms}. A
 * truck's events depend only on the seed, its key and their times, so a second generator reproduces them in any
 * interleaving of trucks. Not thread-safe.
 */
public final class TelemetryGenerator {
    private final long seed;
    private final List<String> truckKeys;
    private final @Nullable TruckState[] trucks;
    private final JsonBuffer buffer = new JsonBuffer();

    private static final class TruckState {
        final JsonBuffer.Text identity;
        final Truck truck;
        long nextSequence;

        TruckState(String key, SplittableRandom random) {
            identity = new JsonBuffer.Text(Truck.createIdentity(key, random));
            truck = new Truck(random);
        }
    }

    /** Creates a generator. The state of a truck, about 0.5 KB, is allocated with its first event. */
    public TelemetryGenerator(long seed, List<String> truckKeys) {
        this.seed = seed;
        this.truckKeys = List.copyOf(truckKeys);
        this.trucks = new TruckState[truckKeys.size()];
    }

    /** Advances the truck at {@code truckIndex} of the keys by one sample, and returns the sample as UTF-8. */
    public byte[] generateEvent(int truckIndex, long timeMillis) {
        TruckState state = trucks[truckIndex];
        if (state == null) {
            String key = truckKeys.get(truckIndex);
            long truckSeed = new SplittableRandom(seed).nextLong() + key.hashCode();
            state = new TruckState(key, new SplittableRandom(truckSeed));
            trucks[truckIndex] = state;
        }
        state.truck.advanceState();
        Truck.appendHead(
                buffer.clear().appendCharacter('{').appendText(state.identity), state.nextSequence++, timeMillis);
        state.truck.appendReadings(buffer);
        return Arrays.copyOf(buffer.getBytes(), buffer.appendCharacter('}').getLength());
    }
}
