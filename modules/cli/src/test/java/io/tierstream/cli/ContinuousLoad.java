package io.tierstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.cli.cluster.Polling;
import io.tierstream.client.Event;
import io.tierstream.client.EventReader;
import io.tierstream.client.EventWriter;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.TierstreamClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Appends to keys {@code a/0} to {@code j/19} from several writers until it is stopped, and records what it sent. */
final class ContinuousLoad {
    /** The start of every value, by which a scan of files finds the events. */
    static final String VALUE_MARKER = "continuous-load-event:";

    private static final int WRITER_COUNT = 4;
    private static final int KEY_COUNT = 200;
    private static final int EVENTS_PER_BURST = 10;
    private static final Duration BURST_INTERVAL = Duration.ofMillis(2);
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(60);

    private final List<EventWriter> writers;
    private final Map<String, List<String>> valuesByKey = new TreeMap<>();
    private final AtomicInteger sentCount = new AtomicInteger();
    private final AtomicInteger acknowledgedCount = new AtomicInteger();
    private final CompletableFuture<Void> sender;
    private volatile boolean stopRequested;

    ContinuousLoad(TierstreamClient client, String streamName) {
        writers = Stream.generate(() -> client.createWriter(streamName))
                .limit(WRITER_COUNT)
                .toList();
        sender = CompletableFuture.runAsync(
                this::sendEvents, task -> Thread.ofPlatform().daemon().start(task));
    }

    /** Waits until the acknowledgements exceed the number of events sent so far by {@code eventCount}. */
    void waitForProgress(int eventCount) throws IOException {
        int targetCount = sentCount.get() + eventCount;
        Polling.waitUntil(() -> acknowledgedCount.get() >= targetCount || sender.isDone(), PROGRESS_TIMEOUT);
        assertThat(sender).isNotDone();
        assertThat(acknowledgedCount).hasValueGreaterThanOrEqualTo(targetCount);
    }

    /** Stops, checks that every event was acknowledged, and returns the values of each key in append order. */
    Map<String, List<String>> stopAndGetValuesByKey() {
        stopRequested = true;
        sender.join();
        writers.forEach(EventWriter::close);
        assertThat(acknowledgedCount).hasValue(sentCount.get());
        return valuesByKey;
    }

    /** Reads a stream to its tail, in the form of {@link #stopAndGetValuesByKey}. */
    static Map<String, List<String>> readValuesByKey(String endpoints, String streamName) {
        Map<String, List<String>> valuesByKey = new TreeMap<>();
        try (TierstreamClient client = TierstreamClient.connect(endpoints);
                EventReader reader = client.createReader(streamName, ReaderOptions.DEFAULT)) {
            while (!reader.isEndOfStream()) {
                for (Event event : reader.poll(Duration.ofSeconds(1))) {
                    valuesByKey
                            .computeIfAbsent(new String(event.key(), UTF_8), _ -> new ArrayList<>())
                            .add(new String(event.value(), UTF_8));
                }
            }
        }
        return valuesByKey;
    }

    private void sendEvents() {
        var random = new SplittableRandom(1);
        while (!stopRequested) {
            for (int count = 0; count < EVENTS_PER_BURST; count++) {
                int keyIndex = random.nextInt(KEY_COUNT);
                String key = (char) ('a' + keyIndex % 10) + "/" + keyIndex / 10;
                String value = VALUE_MARKER
                        + sentCount.getAndIncrement()
                        + (" " + random.nextLong()).repeat(random.nextInt(40));
                valuesByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(value);
                writers.get(keyIndex % WRITER_COUNT)
                        .append(key, value.getBytes(UTF_8))
                        .thenRun(acknowledgedCount::incrementAndGet);
            }
            Polling.sleepFor(BURST_INTERVAL);
        }
    }
}
