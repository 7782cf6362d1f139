package io.tierstream.client.fake;

import io.tierstream.client.AppendCallback;
import io.tierstream.client.writer.EncodedEvent;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.TierstreamException;
import java.util.ArrayList;
import java.util.List;

/** Appends events with consecutive sequences, and records their outcomes as {@code key=value}. */
public final class RecordingWriter implements AppendCallback {
    public final StreamWriter session;
    public final List<String> appended = new ArrayList<>();
    public final List<String> acknowledged = new ArrayList<>();
    public final List<TierstreamException> errors = new ArrayList<>();

    RecordingWriter(StreamWriter session) {
        this.session = session;
    }

    /** Appends one event for each key, with its sequence as the value. */
    public void appendKeys(String... keys) {
        for (String key : keys) {
            append(key, Integer.toString(appended.size()));
        }
    }

    public void append(String key, String value) {
        int sequence = appended.size();
        appended.add(key + "=" + value);
        EncodedEvent event = session.getIntake()
                .encodeEvent(
                        Bytes.ofUtf8(key).getArray(),
                        Bytes.ofUtf8(value).getArray(),
                        EventRecord.NO_EVENT_TIME,
                        List.of());
        session.append(sequence, event, this, sequence);
    }

    public boolean isFullyAcknowledged() {
        return acknowledged.size() == appended.size();
    }

    @Override
    public void onComplete(long context, TierstreamException error) {
        if (error == null) {
            acknowledged.add(appended.get((int) context));
        } else {
            errors.add(error);
        }
    }
}
