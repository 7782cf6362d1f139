package io.tierstream.protocol.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.message.AppendMessage.Append;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** A server loop and a client loop, joined by one of the transports. */
final class TransportFixture implements AutoCloseable {
    static final String HOST = "127.0.0.1";
    static final Duration TIMEOUT = Duration.ofSeconds(30);

    enum Transport {
        DEFAULT_SOCKETS,
        NIO_SOCKETS,
        IN_PROCESS
    }

    final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
    final BlockingQueue<Endpoint> acceptedEndpoints = new LinkedBlockingQueue<>();
    final NettyRuntime serverRuntime;
    final NettyRuntime clientRuntime;
    final NettyServer server;
    final EventLoop serverLoop;
    final EventLoop clientLoop;

    TransportFixture(Transport transport) throws IOException {
        SocketProvider provider = transport == Transport.NIO_SOCKETS ? SocketProvider.NIO : SocketProvider.getDefault();
        serverRuntime = new NettyRuntime(fatalErrors::add, provider, InetAddress::getAllByName, TIMEOUT);
        clientRuntime = transport == Transport.IN_PROCESS
                ? serverRuntime
                : new NettyRuntime(fatalErrors::add, provider, InetAddress::getAllByName, TIMEOUT);
        server = serverRuntime.listen(HOST, 0, HOST);
        serverLoop = serverRuntime.createLoop("server");
        clientLoop = clientRuntime.createLoop("client");
        server.register(Service.JOURNAL, serverLoop, this::acceptConnection);
    }

    Endpoint acceptConnection(Connection connection) {
        var endpoint = new Endpoint(serverLoop);
        endpoint.connection = connection;
        acceptedEndpoints.add(endpoint);
        return endpoint;
    }

    Endpoint connect(Service service) {
        var endpoint = new Endpoint(clientLoop);
        endpoint.connection = callOnLoop(clientLoop, () -> clientLoop.connect(server.getAddress(), service, endpoint));
        return endpoint;
    }

    Endpoint takeAcceptedEndpoint() {
        return takeElement(acceptedEndpoints);
    }

    @Override
    public void close() {
        clientRuntime.close();
        serverRuntime.close();
        assertThat(fatalErrors).isEmpty();
    }

    static <T> T callOnLoop(EventLoop loop, Supplier<T> supplier) {
        return CompletableFuture.supplyAsync(supplier, loop)
                .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .join();
    }

    static void runOnLoop(EventLoop loop, Runnable task) {
        callOnLoop(loop, () -> {
            task.run();
            return true;
        });
    }

    static <T> T takeElement(BlockingQueue<T> queue) {
        waitUntil(() -> !queue.isEmpty());
        return queue.remove();
    }

    static void waitUntil(BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(TIMEOUT);
            LockSupport.parkNanos(200_000);
        }
    }

    /** Returns bytes that depend only on {@code length}. */
    static byte[] createBytes(int length) {
        byte[] bytes = new byte[length];
        new Random(length).nextBytes(bytes);
        return bytes;
    }

    static ByteBuf createPayload(int length) {
        return Unpooled.directBuffer(length).writeBytes(createBytes(length));
    }

    /** Checks that {@code message} carries {@code createBytes(length)}, and releases it. */
    static void assertPayload(Message message, int length) {
        assertThat(Arrays.mismatch(ByteBufUtil.getBytes(((Append) message).batches()), createBytes(length)))
                .isEqualTo(-1);
        message.release();
    }

    /** One end of a connection, with the callbacks that it has received. */
    static final class Endpoint implements ConnectionHandler {
        static final String CLOSED = "closed";

        final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
        final EventLoop loop;
        volatile Connection connection;

        Endpoint(EventLoop loop) {
            this.loop = loop;
        }

        @Override
        public void onMessage(Connection source, Message message) {
            ((NettyEventLoop) loop).checkThread();
            events.add(message);
        }

        @Override
        public void onClosed(Connection source) {
            ((NettyEventLoop) loop).checkThread();
            events.add(CLOSED);
        }

        void send(Message message) {
            runOnLoop(loop, () -> connection.send(message));
        }

        void close() {
            runOnLoop(loop, connection::close);
        }

        void setReadPaused(boolean paused) {
            runOnLoop(loop, () -> connection.setReadPaused(paused));
        }

        long getQueuedBytes() {
            return callOnLoop(loop, connection::getQueuedBytes);
        }

        Message takeMessage() {
            return (Message) takeElement(events);
        }

        void assertClosed() {
            assertThat(takeElement(events)).isEqualTo(CLOSED);
        }
    }
}
