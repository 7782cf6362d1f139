package io.tierstream.simulation.swarm;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Seeded choices of parameters and actions. */
public final class Choices {
    private final RandomGenerator random;

    public Choices(RandomGenerator random) {
        this.random = random;
    }

    public RandomGenerator getRandom() {
        return random;
    }

    /** Returns true with the given probability. */
    public boolean chooseBoolean(double probability) {
        return random.nextDouble() < probability;
    }

    /** Returns a uniform value in [{@code min}, {@code max}]. */
    public int chooseInt(int min, int max) {
        return random.nextInt(min, max + 1);
    }

    /** Returns a value in [{@code min}, {@code max}] of which every order of magnitude is equally likely. */
    public int chooseMagnitude(int min, int max) {
        return (int) (min * StrictMath.pow((double) max / min, random.nextDouble()));
    }

    /** Returns a duration of which every order of magnitude is equally likely, with microsecond resolution. */
    public Duration chooseDuration(int minMillis, int maxMillis) {
        return Duration.ofNanos(1000L * chooseMagnitude(1000 * minMillis, 1000 * maxMillis));
    }

    public long chooseNanos(int minMillis, int maxMillis) {
        return chooseDuration(minMillis, maxMillis).toNanos();
    }

    public <T> T chooseOne(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }

    /** Returns each of {@code values} with the given probability, in their order. */
    public <T> List<T> chooseSubset(List<T> values, double probability) {
        return values.stream().filter(_ -> chooseBoolean(probability)).toList();
    }
}
