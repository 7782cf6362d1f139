package io.tierstream.protocol.netty;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.tierstream.protocol.message.ChannelMessage.ChannelData;
import io.tierstream.protocol.message.ChannelMessage.CloseChannel;
import io.tierstream.protocol.message.ChannelMessage.OpenChannel;
import io.tierstream.protocol.message.ChannelMessage.PauseChannel;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.Connector;
import io.tierstream.protocol.runtime.Service;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/** Opens connections to containers as channels of one socket for each node. Confined to its loop. */
final class ClientMultiplexer implements Connector {
    private final NettyEventLoop loop;
    private final Map<Address, NodeSocket> sockets = new HashMap<>(4);

    ClientMultiplexer(NettyEventLoop loop) {
        this.loop = loop;
    }

    @Override
    public Connection connect(Address address, Service service, ConnectionHandler handler) {
        if (loop.getRuntime().findLocalServer(address) != null) {
            return loop.connect(address, service, handler);
        }
        NodeSocket socket = sockets.computeIfAbsent(address, NodeSocket::new);
        var channel = new ClientChannel(loop, socket, socket.nextChannelId++);
        channel.setHandler(handler);
        socket.channels.put(channel.channelId, channel);
        socket.connection.send(new OpenChannel(channel.channelId, service.id()));
        return channel;
    }

    private final class NodeSocket implements ConnectionHandler {
        final Address address;
        final Connection connection;
        final IntObjectMap<ClientChannel> channels = new IntObjectHashMap<>();
        int nextChannelId;

        NodeSocket(Address address) {
            this.address = address;
            this.connection = loop.connect(address, Service.MULTIPLEXER, this);
        }

        @Override
        public void onMessage(Connection source, Message message) {
            if (message instanceof ChannelData data && channels.containsKey(data.channelId())) {
                channels.get(data.channelId()).deliverMessage(data.body());
            } else if (message instanceof CloseChannel close && channels.containsKey(close.channelId())) {
                channels.get(close.channelId()).reportClosed();
            } else if (message instanceof PauseChannel pause && channels.containsKey(pause.channelId())) {
                ClientChannel channel = channels.get(pause.channelId());
                channel.outputPaused = pause.paused();
                channel.requestFlush();
            } else if (message instanceof Failure) {
                List.copyOf(channels.values()).forEach(channel -> channel.deliverMessage(message));
            } else {
                message.release();
            }
        }

        @Override
        public void onClosed(Connection source) {
            sockets.remove(address, this);
            channels.values().forEach(ClientChannel::reportClosed);
        }

        void removeChannel(int channelId) {
            channels.remove(channelId);
            connection.send(new CloseChannel(channelId));
            if (channels.isEmpty()) {
                sockets.remove(address, this);
                connection.close();
            }
        }
    }

    private static final class ClientChannel extends AbstractConnection {
        final NodeSocket socket;
        final int channelId;
        final Queue<Message> output = new ArrayDeque<>(2);
        boolean outputPaused;

        ClientChannel(NettyEventLoop loop, NodeSocket socket, int channelId) {
            super(loop);
            this.socket = socket;
            this.channelId = channelId;
        }

        @Override
        public long getQueuedBytes() {
            return socket.connection.getQueuedBytes();
        }

        @Override
        public void setReadPaused(boolean paused) {
            socket.connection.setReadPaused(paused);
        }

        @Override
        void queueMessage(Message message) {
            output.add(message);
        }

        @Override
        void flushOutput() {
            while (!output.isEmpty() && (!outputPaused || !isOpen())) {
                socket.connection.send(new ChannelData(channelId, output.remove()));
            }
            if (!isOpen()) {
                socket.removeChannel(channelId);
            }
        }
    }
}
