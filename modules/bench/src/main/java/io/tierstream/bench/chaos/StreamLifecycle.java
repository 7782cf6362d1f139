package io.tierstream.bench.chaos;

import io.tierstream.client.Admin;
import io.tierstream.client.Event;
import io.tierstream.client.EventReader;
import io.tierstream.client.EventWriter;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Each step takes one small stream through its life under the same name: slow appends, so that its events land in shared
 * chunks, a truncation, and the deletion, with a check of what readers and writers see after each.
 */
final class StreamLifecycle implements Activity.Step {
    private static final int MAX_EVENT_COUNT = 300;
    private static final Duration APPEND_INTERVAL = Duration.ofMillis(100);

    private final TierstreamClient client;
    private final Admin admin;
    private final String name;
    private final SplittableRandom random;
    private final RunLog log;

    StreamLifecycle(TierstreamClient client, String name, SplittableRandom random, RunLog log) {
        this.client = client;
        this.admin = client.getAdmin();
        this.name = name;
        this.random = random;
        this.log = log;
    }

    @Override
    public void runStep(Activity activity) throws InterruptedException {
        if (admin.listStreams().stream().anyMatch(stream -> stream.name().equals(name))) {
            admin.deleteStream(name); // The previous step timed out.
        }
        long streamId = admin.createStream(name).stream().streamId();
        List<String> values = IntStream.range(0, random.nextInt(2, MAX_EVENT_COUNT))
                .mapToObj(index -> streamId + "/" + index)
                .toList();
        int expiredCount = random.nextInt(1, values.size());
        EventWriter writer = client.createWriter(name);
        try {
            appendValues(writer, values);
            List<Event> events = checkValues(values);
            long startMicros =
                    events.get(Math.min(expiredCount, events.size() - 1)).appendTimeMicros();
            admin.truncateStream(name, Instant.EPOCH.plus(startMicros, ChronoUnit.MICROS));
            checkValues(events.stream()
                    .filter(event -> event.appendTimeMicros() >= startMicros)
                    .map(StreamLifecycle::getValue)
                    .toList());
            admin.deleteStream(name);
            appendValues(writer, values.subList(0, 1));
            log.addViolation("stream=%s acknowledged an event after its deletion".formatted(name));
        } catch (TierstreamException error) {
            if (error.getCode() != ErrorCode.STREAM_NOT_FOUND
                    || admin.listStreams().stream().anyMatch(stream -> stream.streamId() == streamId)) {
                throw error;
            }
            log.addCount("operation_counts", "stream_lifecycle", 1);
        } finally {
            closeWriter(writer);
        }
    }

    private static void appendValues(EventWriter writer, List<String> values) throws InterruptedException {
        for (String value : values) {
            var _ = writer.append("key", value.getBytes(StandardCharsets.UTF_8));
            Thread.sleep(APPEND_INTERVAL);
        }
        writer.flush();
    }

    private static void closeWriter(EventWriter writer) {
        try {
            writer.close();
        } catch (TierstreamException error) {
            if (error.getCode() != ErrorCode.STREAM_NOT_FOUND) {
                throw error;
            }
        }
    }

    private List<Event> checkValues(List<String> expectedValues) {
        List<Event> events = new ArrayList<>();
        try (EventReader reader = client.createReader(name, ReaderOptions.DEFAULT)) {
            while (!reader.isEndOfStream()) {
                events.addAll(reader.poll(APPEND_INTERVAL));
            }
        }
        List<String> values = events.stream().map(StreamLifecycle::getValue).toList();
        if (!values.equals(expectedValues)) {
            log.addViolation("stream=%s returned %s, expected %s".formatted(name, values, expectedValues));
        }
        return events;
    }

    private static String getValue(Event event) {
        return new String(Objects.requireNonNull(event.value()), StandardCharsets.UTF_8);
    }
}
