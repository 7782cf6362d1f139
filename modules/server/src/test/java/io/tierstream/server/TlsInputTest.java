package io.tierstream.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.ssl.ClientAuth;
import io.tierstream.protocol.message.AppendMessage.Append;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.netty.NettyRuntime;
import io.tierstream.protocol.netty.NettyServer;
import io.tierstream.protocol.netty.Tls;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.server.security.ClusterAuthority;
import io.tierstream.server.security.SecurityDirectory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A client sends payloads over TLS to a node, directly or through a proxy that splits the records. */
@Timeout(60)
class TlsInputTest implements ConnectionHandler {
    private static final byte[] CLOSED = {};

    /** The node leaves the TLS handler's input path within this many reads. */
    private static final int INITIAL_MESSAGE_COUNT = 3;

    private final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
    private final BlockingQueue<byte[]> receivedPayloads = new LinkedBlockingQueue<>();
    private final AtomicBoolean corruptionRequested = new AtomicBoolean();
    private volatile boolean pauseRequested;
    private volatile Connection nodeConnection;
    private NettyRuntime nodeRuntime;
    private NettyRuntime clientRuntime;
    private EventLoop nodeLoop;
    private EventLoop clientLoop;
    private Address nodeAddress;
    private Connection clientConnection;

    @BeforeEach
    void startRuntimes(@TempDir Path directory) throws IOException {
        var authority = new ClusterAuthority(directory);
        authority.generateFiles(List.of(SecuredCluster.HOST));
        Tls tls = new SecurityDirectory(authority.getNodeDirectory(SecuredCluster.HOST)).createTls(ClientAuth.OPTIONAL);
        nodeRuntime = new NettyRuntime(fatalErrors::add, tls);
        clientRuntime = new NettyRuntime(fatalErrors::add, Tls.createForClient(authority.getCaFile()));
        nodeLoop = nodeRuntime.createLoop("node");
        clientLoop = clientRuntime.createLoop("client");
        NettyServer server = nodeRuntime.listen(SecuredCluster.HOST, 0, SecuredCluster.HOST);
        server.register(Service.CONTROLLER, nodeLoop, connection -> {
            nodeConnection = connection;
            return this;
        });
        nodeAddress = server.getAddress();
    }

    @AfterEach
    void closeRuntimes() {
        clientRuntime.close();
        nodeRuntime.close();
        assertThat(fatalErrors).isEmpty();
    }

    @Test
    void assemblesFramesFromSplitRecordsUntilAClose() throws Exception {
        connectClient(startProxy());
        var random = new Random(5);
        int[] lengths = random.ints(300, 0, 20)
                .map(bits -> 1 + random.nextInt(1 << bits))
                .toArray();

        for (int length : lengths) {
            sendPayload(length);
        }
        for (int length : lengths) {
            expectPayload(length);
        }
        sendPayload(100);
        clientLoop.execute(clientConnection::close);

        expectPayload(100);
        assertThat(receivedPayloads.take()).isSameAs(CLOSED);
    }

    @Test
    void closesTheConnectionAtAModifiedRecord() throws Exception {
        connectClient(startProxy());

        corruptionRequested.set(true);
        sendPayload(1000);

        assertThat(receivedPayloads.take()).isSameAs(CLOSED);
    }

    @Test
    void readsNothingAfterAHandlerHasPausedTheInput() throws Exception {
        connectClient(nodeAddress);
        pauseRequested = true;
        sendPayload(10);
        expectPayload(10);
        awaitIterations(nodeLoop);

        sendPayload(20);
        awaitIterations(clientLoop);
        awaitIterations(nodeLoop);
        assertThat(receivedPayloads).isEmpty();

        nodeLoop.execute(() -> nodeConnection.setReadPaused(false));
        expectPayload(20);
    }

    @Override
    public void onMessage(Connection source, Message message) {
        if (pauseRequested) {
            source.setReadPaused(true);
        }
        receivedPayloads.add(ByteBufUtil.getBytes(((Append) message).batches()));
        message.release();
    }

    @Override
    public void onClosed(Connection source) {
        receivedPayloads.add(CLOSED);
    }

    private void connectClient(Address address) throws InterruptedException {
        var silentHandler = new ConnectionHandler() {
            @Override
            public void onMessage(Connection source, Message message) {
                message.release();
            }

            @Override
            public void onClosed(Connection source) {}
        };
        clientConnection = CompletableFuture.supplyAsync(
                        () -> clientLoop.connect(address, Service.CONTROLLER, silentHandler), clientLoop)
                .join();
        for (int length = 1; length <= INITIAL_MESSAGE_COUNT; length++) {
            sendPayload(length);
            expectPayload(length);
            awaitIterations(nodeLoop);
        }
    }

    /** Returns the address of a proxy for one connection. Its threads end with that connection. */
    private Address startProxy() throws IOException {
        var listener = new ServerSocket(0, 1, InetAddress.ofLiteral(SecuredCluster.HOST));
        Thread.ofPlatform().daemon().start(() -> {
            try (listener;
                    Socket client = listener.accept();
                    Socket node = new Socket(nodeAddress.host(), nodeAddress.port())) {
                node.setTcpNoDelay(true);
                Thread.ofPlatform().daemon().start(() -> forwardBytes(node, client, new AtomicBoolean()));
                forwardBytes(client, node, corruptionRequested);
            } catch (IOException exception) {
                fatalErrors.add(exception);
            }
        });
        return new Address(SecuredCluster.HOST, listener.getLocalPort());
    }

    /** Once {@code corruption} is set, it changes the last byte of the next read. */
    private static void forwardBytes(Socket source, Socket target, AtomicBoolean corruption) {
        var random = new Random(7);
        byte[] buffer = new byte[1 << 16];
        try {
            int byteCount;
            while ((byteCount = source.getInputStream().read(buffer)) >= 0) {
                if (corruption.getAndSet(false)) {
                    buffer[byteCount - 1] ^= 1;
                }
                for (int index = 0; index < byteCount; ) {
                    int length = Math.min(byteCount - index, 1 + random.nextInt(1 << random.nextInt(17)));
                    target.getOutputStream().write(buffer, index, length);
                    index += length;
                }
            }
        } catch (IOException _) {
            // The other end has closed.
        }
    }

    private void sendPayload(int length) {
        clientLoop.execute(() -> clientConnection.send(new Append(Unpooled.wrappedBuffer(createBytes(length)))));
    }

    private void expectPayload(int length) throws InterruptedException {
        assertThat(Arrays.mismatch(receivedPayloads.take(), createBytes(length)))
                .isEqualTo(-1);
    }

    /** Returns after {@code loop} has run its queued tasks, flushed its output, and polled its sockets. */
    private static void awaitIterations(EventLoop loop) {
        for (int count = 0; count < 3; count++) {
            CompletableFuture.runAsync(() -> {}, loop).join();
        }
    }

    private static byte[] createBytes(int length) {
        byte[] bytes = new byte[length];
        new Random(length).nextBytes(bytes);
        return bytes;
    }
}
