package io.tierstream.checker.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierstream.checker.history.KeyHistory;
import io.tierstream.checker.history.RunClock;
import io.tierstream.checker.history.StreamHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Generates the events of one writer, on keys that no other source has, and records them as sent. Half of them go to a hot
 * region that moves, a few keys of each region get most events, and the rate has bursts.
 */
final class EventSource {
    /** A generated event, which is the one at {@code index} of its key. */
    record SentEvent(
            KeyHistory key,
            int index,
            long sequence,
            byte @Nullable [] value,
            EventCodec.Metadata metadata,
            Runnable acknowledgement) {
        byte @Nullable [] getKeyBytes() {
            return key.getKey().equals(EventCodec.NULL_TEXT)
                    ? null
                    : key.getKey().getBytes(UTF_8);
        }

        void recordAcknowledgement() {
            acknowledgement.run();
        }
    }

    /** The null and the empty key. They belong to the first source of a stream that has full metadata. */
    static final List<String> SPECIAL_KEYS = List.of(EventCodec.NULL_TEXT, "");

    /** Starts every other key. */
    static final String COMMON_KEY_PREFIX = "region-";

    /** With the length of its value, this exceeds the mean stored size of an event. */
    private static final int MAX_OVERHEAD_BYTES = 64;

    private static final int REGION_COUNT = 10;
    private static final int KEYS_PER_REGION = 24;
    private static final long HOT_REGION_PERIOD_MICROS = 13_000_000;
    private static final long BURST_MICROS = 2_000_000;
    private static final long MAX_BACKLOG_MICROS = 3_000_000;
    private static final AtomicInteger NEXT_SOURCE_ID = new AtomicInteger();

    private final StreamHistory stream;
    private final Random random;
    private final double eventsPerSecond;
    private final EventCodec.MetadataKind metadataKind;
    private final boolean hasSpecialKeys;
    private final String writerId;
    private long previousMicros = RunClock.getMicros();
    private double dueCount;
    private long nextSequence;

    EventSource(StreamHistory stream, Random random, double eventsPerSecond, EventCodec.MetadataKind metadataKind) {
        this.stream = stream;
        this.random = random;
        this.eventsPerSecond = eventsPerSecond;
        this.metadataKind = metadataKind;
        int sourceId = NEXT_SOURCE_ID.getAndIncrement();
        // An even last digit makes the values compressible, and those would take minutes to reach a size limit.
        writerId = "writer-" + sourceId + (stream.getRetention().hasSizeLimit() ? "-1" : "");
        hasSpecialKeys = metadataKind == EventCodec.MetadataKind.FULL && stream.claimKey(EventCodec.NULL_TEXT);
    }

    static String chooseRegionPrefix(Random random) {
        return getRegionPrefix(random.nextInt(REGION_COUNT));
    }

    /** Returns a prefix of one key of each source. */
    static String chooseTruckPrefix(Random random) {
        return chooseRegionPrefix(random) + chooseTruck(random);
    }

    private static String getRegionPrefix(long region) {
        return COMMON_KEY_PREFIX + region + "/";
    }

    private static String chooseTruck(Random random) {
        return "truck-" + (int) (KEYS_PER_REGION * Math.pow(random.nextDouble(), 3)) + "/";
    }

    String getWriterId() {
        return writerId;
    }

    /** Sleeps for {@code delayMillis}, and returns the events that have become due since the previous call. */
    List<SentEvent> awaitEvents(long delayMillis) {
        RunClock.sleepMillis(delayMillis);
        long nowMicros = RunClock.getMicros();
        double rateFactor = nowMicros / BURST_MICROS % 10 == 0 ? 3.25 : 0.75; // The mean is 1.
        dueCount += Math.min(nowMicros - previousMicros, MAX_BACKLOG_MICROS) / 1e6 * eventsPerSecond * rateFactor;
        previousMicros = nowMicros;
        List<SentEvent> events = new ArrayList<>();
        for (; dueCount >= 1; dueCount--) {
            events.add(createEvent(nowMicros));
        }
        return events;
    }

    SentEvent createEvent(long nowMicros) {
        String regionPrefix = random.nextBoolean()
                ? getRegionPrefix(nowMicros / HOT_REGION_PERIOD_MICROS * 3 % REGION_COUNT)
                : chooseRegionPrefix(random);
        KeyHistory key = stream.getOrAddKey(
                hasSpecialKeys && random.nextInt(20) == 0
                        ? SPECIAL_KEYS.get(random.nextInt(SPECIAL_KEYS.size()))
                        : regionPrefix + chooseTruck(random) + writerId);
        int index = key.recordSend(nowMicros);
        long sequence = nextSequence++;
        var content = EventCodec.createContent(stream.getName(), key.getKey(), sequence, index, metadataKind);
        byte[] value = content.value();
        int byteCount = MAX_OVERHEAD_BYTES + (value == null ? 0 : value.length);
        stream.getRetention().recordSend(nowMicros, byteCount);
        return new SentEvent(key, index, sequence, value, content.metadata(), () -> {
            key.recordConfirmation(index, RunClock.getMicros());
            stream.getRetention().recordAcknowledgement(RunClock.getMicros(), byteCount);
        });
    }
}
