package io.tierstream.testkit;

import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import java.util.ArrayList;
import java.util.List;

/** Records what a connection receives. Payloads are copied to untracked heap buffers, so a test need not release them. */
public final class RecordingHandler implements ConnectionHandler {
    private final List<Message> messages = new ArrayList<>();
    private boolean closed;

    @Override
    public void onMessage(Connection connection, Message message) {
        messages.add(RecordCodec.decode(Message.class, RecordCodec.encodeToArray(Message.class, message)));
        message.release();
    }

    @Override
    public void onClosed(Connection connection) {
        closed = true;
    }

    /** Returns the live, modifiable list of received messages, in arrival order. */
    public List<Message> getMessages() {
        return messages;
    }

    /** Returns the received messages of one type, in arrival order. */
    public <T extends Message> List<T> getMessages(Class<T> type) {
        return messages.stream().filter(type::isInstance).map(type::cast).toList();
    }

    public boolean isClosed() {
        return closed;
    }
}
