package io.tierstream.client.fake;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.Event;
import io.tierstream.client.reader.EventBatch;
import io.tierstream.client.reader.StreamReader;
import io.tierstream.protocol.model.TierstreamException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Records what a reader delivers, with events as {@code key=value}. It can withhold batches like a slow consumer. */
public final class RecordingReader implements StreamReader.Listener {
    public final List<String> events = new ArrayList<>();
    public final List<EventBatch> heldBatches = new ArrayList<>();
    public StreamReader reader;
    public boolean holdsBatches;
    public boolean ended;
    public TierstreamException failure;

    public static String formatEvent(Event event) {
        return new String(event.key(), StandardCharsets.UTF_8) + "="
                + new String(event.value(), StandardCharsets.UTF_8);
    }

    public void resumeConsuming() {
        holdsBatches = false;
        heldBatches.forEach(batch -> batch.releaseAction().run());
        heldBatches.clear();
    }

    @Override
    public void onEvents(EventBatch batch) {
        assertThat(ended || failure != null).isFalse();
        batch.events().forEach(event -> events.add(formatEvent(event)));
        if (holdsBatches) {
            heldBatches.add(batch);
        } else {
            batch.releaseAction().run();
        }
    }

    @Override
    public void onEnd() {
        assertThat(ended || failure != null).isFalse();
        ended = true;
    }

    @Override
    public void onFailure(TierstreamException error) {
        assertThat(ended || failure != null).isFalse();
        failure = error;
    }
}
