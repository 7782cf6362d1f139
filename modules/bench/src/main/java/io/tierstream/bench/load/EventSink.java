package io.tierstream.bench.load;

import io.tierstream.client.AppendCallback;
import io.tierstream.client.EventWriter;

/** What the generator needs of a writer of any system. The methods have the contracts of {@link EventWriter}'s. */
public interface EventSink {
    void append(byte[] key, byte[] value, AppendCallback callback, long context);

    void flush();

    static EventSink wrapWriter(EventWriter writer) {
        return new EventSink() {
            @Override
            public void append(byte[] key, byte[] value, AppendCallback callback, long context) {
                writer.append(key, value, callback, context);
            }

            @Override
            public void flush() {
                writer.flush();
            }
        };
    }
}
