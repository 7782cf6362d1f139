package io.tierstream.protocol.netty;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.tierstream.protocol.message.AppendMessage.Append;
import io.tierstream.protocol.message.ChannelMessage.ChannelData;
import io.tierstream.protocol.message.ChannelMessage.CloseChannel;
import io.tierstream.protocol.message.ChannelMessage.OpenChannel;
import io.tierstream.protocol.message.ChannelMessage.PauseChannel;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.Timer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The node's end of a {@link ClientMultiplexer} socket. It passes each channel's messages to the loop of its container, and
 * holds results briefly, so that the appends of one socket write are answered by one write. Confined to the socket's loop.
 */
final class ServerMultiplexer implements ConnectionHandler {
    private static final int MAX_CHANNELS = 1024;

    private final NettyEventLoop socketLoop;
    private final SocketConnection socket;
    private final NettyServer server;
    private final IntObjectMap<Route> routes = new IntObjectHashMap<>();
    private final List<Message> heldOutput = new ArrayList<>();
    private int unansweredCount;
    private @Nullable Timer holdTimer;

    /** The socket loop's state of a channel, apart from the container's so that the threads share no cache line. */
    private static final class Route {
        final ServerChannel channel;
        final NettyEventLoop loop;
        boolean unanswered;

        Route(ServerChannel channel) {
            this.channel = channel;
            this.loop = channel.loop;
        }
    }

    ServerMultiplexer(NettyEventLoop socketLoop, SocketConnection socket, NettyServer server) {
        this.socketLoop = socketLoop;
        this.socket = socket;
        this.server = server;
    }

    @Override
    public void onMessage(Connection source, Message message) {
        if (message instanceof ChannelData data) {
            forwardInput(routes.get(data.channelId()), data.body());
        } else if (message instanceof CloseChannel close) {
            Route route = routes.remove(close.channelId());
            if (route != null) {
                setUnanswered(route, false);
                endInput(route);
            }
        } else if (message instanceof OpenChannel open
                && routes.size() < MAX_CHANNELS
                && !routes.containsKey(open.channelId())) {
            openChannel(open.channelId(), server.findBinding(Service.ofContainer(open.containerId())));
        } else {
            message.release();
            socket.refuseInput(new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "%s is not a valid channel message, or exceeds the limit of %d channels"
                            .formatted(message.getClass().getSimpleName(), MAX_CHANNELS)));
        }
    }

    @Override
    public void onClosed(Connection source) {
        routes.values().forEach(this::endInput);
        routes.clear();
        sendHeldOutput();
    }

    private void openChannel(int channelId, @Nullable ServiceBinding binding) {
        if (binding == null) {
            socket.send(new CloseChannel(channelId));
            return;
        }
        var channel = new ServerChannel(binding.getLoop(), channelId);
        routes.put(channelId, new Route(channel));
        socketLoop.getExecutor().submitBatched(channel.loop.getExecutor(), () -> binding.acceptConnection(channel));
    }

    private void forwardInput(@Nullable Route route, Message body) {
        if (route == null) {
            body.release();
            return;
        }
        if (body instanceof Append) {
            setUnanswered(route, true);
        }
        ServerChannel channel = route.channel;
        socketLoop.getExecutor().submitBatched(route.loop.getExecutor(), () -> channel.receiveInput(body));
    }

    private void endInput(Route route) {
        socketLoop.getExecutor().submitBatched(route.loop.getExecutor(), route.channel::reportClosed);
    }

    private void setUnanswered(Route route, boolean unanswered) {
        if (route.unanswered != unanswered) {
            route.unanswered = unanswered;
            unansweredCount += unanswered ? 1 : -1;
        }
    }

    private void forwardOutput(int channelId, Message frame) {
        Route route = frame instanceof CloseChannel ? routes.remove(channelId) : routes.get(channelId);
        if (route == null) {
            frame.release();
            return;
        }
        setUnanswered(route, false);
        heldOutput.add(frame);
        if (unansweredCount == 0) {
            sendHeldOutput();
        } else if (holdTimer == null) {
            holdTimer = socketLoop.schedule(io.tierstream.protocol.runtime.Knobs.hold * 1000L, this::sendHeldOutput);
        }
    }

    private void sendHeldOutput() {
        if (holdTimer != null) {
            holdTimer.cancel();
            holdTimer = null;
        }
        heldOutput.forEach(socket::send);
        heldOutput.clear();
    }

    /** What the container sees as a client's connection. Confined to the container's loop. */
    private final class ServerChannel extends AbstractConnection {
        private final int channelId;
        private final LoopExecutor socketExecutor = socketLoop.getExecutor();
        private final Queue<Message> heldInput = new ArrayDeque<>(0);
        private boolean readPaused;
        private boolean holding;

        ServerChannel(NettyEventLoop loop, int channelId) {
            super(loop);
            this.channelId = channelId;
        }

        @Override
        public long getQueuedBytes() {
            return socket.getPublishedQueuedBytes();
        }

        @Override
        public void setReadPaused(boolean paused) {
            if (paused != readPaused) {
                readPaused = paused;
                holding = true;
                submitFrame(new PauseChannel(channelId, paused));
                loop.execute(this::deliverHeldInput);
            }
        }

        @Override
        void queueMessage(Message message) {
            submitFrame(new ChannelData(channelId, message));
        }

        @Override
        void flushOutput() {
            if (!isOpen()) {
                heldInput.forEach(Message::release);
                heldInput.clear();
                submitFrame(new CloseChannel(channelId));
            }
        }

        void receiveInput(Message message) {
            if (holding && isOpen()) {
                heldInput.add(message);
            } else {
                deliverMessage(message);
            }
        }

        private void deliverHeldInput() {
            while (!readPaused && !heldInput.isEmpty()) {
                deliverMessage(heldInput.remove());
            }
            holding = readPaused;
        }

        private void submitFrame(Message frame) {
            int id = channelId;
            ServerMultiplexer multiplexer = ServerMultiplexer.this;
            loop.getExecutor().submitBatched(socketExecutor, () -> multiplexer.forwardOutput(id, frame));
        }
    }
}
