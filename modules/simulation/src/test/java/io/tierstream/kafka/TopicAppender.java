package io.tierstream.kafka;

import static io.tierstream.kafka.SimulatedListeners.TOPIC;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.EventWriter;
import io.tierstream.client.WriterOptions;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.client.writer.WriterFactory;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A native writer of the ordered stream of {@link SimulatedListeners}. Each value is its index among the events, padded with spaces. */
final class TopicAppender {
    final List<String> values = new ArrayList<>();
    private final SimulatedListeners listeners;
    private final StreamWriter writer;
    private int acknowledgedCount;

    TopicAppender(SimulatedListeners listeners) {
        this.listeners = listeners;
        this.writer = listeners.awaitResult(
                new WriterFactory(listeners.client, Duration.ZERO).openWriter(TOPIC, WriterOptions.DEFAULT));
    }

    void startAppend(String key, int paddingBytes, long eventTimeMicros) {
        values.add(String.valueOf(values.size()));
        byte[] value = (values.getLast() + " ".repeat(paddingBytes)).getBytes(UTF_8);
        writer.append(
                values.size() - 1,
                EventRecord.encode(key.getBytes(UTF_8), value, eventTimeMicros, List.of()),
                (_, error) -> {
                    assertThat(error).isNull();
                    acknowledgedCount++;
                },
                0);
    }

    void appendEvents(String key, int eventCount, int paddingBytes) {
        appendEvents(key, eventCount, paddingBytes, EventWriter.NO_EVENT_TIME);
    }

    void appendEvents(String key, int eventCount, int paddingBytes, long eventTimeMicros) {
        for (int index = 0; index < eventCount; index++) {
            startAppend(key, paddingBytes, eventTimeMicros);
        }
        listeners.world.runUntil(() -> acknowledgedCount == values.size(), SimulatedListeners.TIMEOUT);
    }

    void splitStream(List<String> keys) {
        listeners.awaitResult(listeners.admin.scaleStream(
                TOPIC, keys.stream().map(Bytes::ofUtf8).toList(), List.of()));
    }

    void flushStream() {
        listeners.awaitResult(listeners.admin.flushStream(TOPIC));
    }
}
