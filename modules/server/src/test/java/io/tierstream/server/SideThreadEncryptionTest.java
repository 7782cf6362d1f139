package io.tierstream.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.DelegatingSslContext;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.tierstream.protocol.message.AppendMessage.Append;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.netty.NettyRuntime;
import io.tierstream.protocol.netty.NettyServer;
import io.tierstream.protocol.netty.Tls;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.server.security.ClusterAuthority;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node sends large payloads over TLS, to a client that has connected to it. */
@Timeout(60)
class SideThreadEncryptionTest {
    private static final byte[] CLOSED = {};
    private static final int LARGE_PAYLOAD_BYTES = 200_000;

    /** More than a socket takes at once. */
    private static final int HUGE_PAYLOAD_BYTES = 12 << 20;

    private final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
    private final List<NettyRuntime> runtimes = new ArrayList<>();
    private final AtomicInteger sideWriteCount = new AtomicInteger();
    private final List<ByteBuf> payloads = new ArrayList<>();
    private final End node = new End();
    private final End client = new End();
    private ClusterAuthority authority;

    private static final class End implements ConnectionHandler {
        final BlockingQueue<byte[]> receivedPayloads = new LinkedBlockingQueue<>();
        volatile EventLoop loop;
        volatile Connection connection;
        volatile SSLEngine engine;

        @Override
        public void onMessage(Connection source, Message message) {
            connection = source;
            receivedPayloads.add(ByteBufUtil.getBytes(((Append) message).batches()));
            message.release();
        }

        @Override
        public void onClosed(Connection source) {
            receivedPayloads.add(CLOSED);
        }

        SslContext captureEngines(SslContext context) {
            return new DelegatingSslContext(context) {
                @Override
                protected void initEngine(SSLEngine newEngine) {
                    engine = newEngine;
                }
            };
        }

        void runOnLoop(Runnable task) {
            CompletableFuture.runAsync(task, loop).join();
        }

        void expectPayload(int length) throws InterruptedException {
            assertThat(Arrays.mismatch(receivedPayloads.take(), createBytes(length)))
                    .isEqualTo(-1);
        }
    }

    @BeforeEach
    void generateCertificates(@TempDir Path directory) throws IOException {
        assumeTrue(Epoll.isAvailable() && OpenSsl.isAvailable());
        authority = new ClusterAuthority(directory);
        authority.generateFiles(List.of(SecuredCluster.HOST));
    }

    @AfterEach
    void closeRuntimes() {
        runtimes.forEach(NettyRuntime::close);
        assertThat(fatalErrors).isEmpty();
    }

    @Test
    void keepsTheOrderThroughPartialWritesAndAClose() throws Exception {
        connectClient(SslProvider.OPENSSL, SslProvider.OPENSSL);
        var random = new Random(3);
        int[] lengths = random.ints(300, 0, 22)
                .map(bits -> 1 + random.nextInt(1 << bits))
                .toArray();
        lengths[0] = HUGE_PAYLOAD_BYTES;

        for (int length : lengths) {
            sendPayload(node, length);
        }
        node.runOnLoop(node.connection::close);

        for (int length : lengths) {
            client.expectPayload(length);
        }
        assertThat(client.receivedPayloads.take()).isSameAs(CLOSED);
        assertThat(sideWriteCount.get()).isPositive();
        assertPayloadsReleased();
    }

    /** The loop reads the key update while it has not yet queued the records that the socket did not take. */
    @ParameterizedTest
    @CsvSource({"OPENSSL, 1", "JDK, 0"})
    void keepsTheOrderWhenThePeerUpdatesItsKeysDuringAWrite(SslProvider nodeProvider, int expectedSideWriteCount)
            throws Exception {
        connectClient(nodeProvider, SslProvider.JDK);
        client.runOnLoop(() -> client.connection.setReadPaused(true));
        Executor sideThread = getSideThread();
        CompletableFuture<Void> sideThreadResumed = blockThread(sideThread);
        sendPayload(node, HUGE_PAYLOAD_BYTES);
        CompletableFuture<Void> loopResumed = blockThread(node.loop);
        sideThreadResumed.complete(null);
        CompletableFuture.runAsync(() -> {}, sideThread).join();

        client.engine.beginHandshake(); // Requests a key update of both ends.
        sendPayload(client, 2);
        loopResumed.complete(null);
        node.expectPayload(2);
        sendPayload(node, 3);
        client.runOnLoop(() -> client.connection.setReadPaused(false));

        client.expectPayload(HUGE_PAYLOAD_BYTES);
        client.expectPayload(3);
        assertThat(sideWriteCount).hasValue(expectedSideWriteCount);
    }

    @Test
    void closesTheConnectionIfTheEncryptionFails() throws Exception {
        connectClient(SslProvider.OPENSSL, SslProvider.OPENSSL);
        CompletableFuture<Void> sideThreadResumed = blockThread(getSideThread());
        sendPayload(node, LARGE_PAYLOAD_BYTES);
        node.engine.closeOutbound();
        sideThreadResumed.complete(null);

        assertThat(client.receivedPayloads.take()).isSameAs(CLOSED);
        assertThat(node.receivedPayloads.take()).isSameAs(CLOSED);
        assertPayloadsReleased();
    }

    private void connectClient(SslProvider nodeProvider, SslProvider clientProvider)
            throws IOException, InterruptedException {
        Path directory = authority.getNodeDirectory(SecuredCluster.HOST);
        SslContext nodeContext = SslContextBuilder.forServer(
                        directory.resolve(Tls.CERTIFICATE_FILE_NAME).toFile(),
                        directory.resolve(Tls.KEY_FILE_NAME).toFile())
                .sslProvider(nodeProvider)
                .build();
        NettyRuntime nodeRuntime = createRuntime(new Tls(nodeContext, node.captureEngines(nodeContext)));
        node.loop = nodeRuntime.createLoop("node");
        NettyServer server = nodeRuntime.listen(SecuredCluster.HOST, 0, SecuredCluster.HOST);
        server.register(Service.CONTROLLER, node.loop, _ -> node);
        SslContext context = SslContextBuilder.forClient()
                .sslProvider(clientProvider)
                .protocols("TLSv1.3")
                .trustManager(authority.getCaFile().toFile())
                .build();
        client.loop =
                createRuntime(new Tls(client.captureEngines(context), null)).createLoop("client");
        client.runOnLoop(
                () -> client.connection = client.loop.connect(server.getAddress(), Service.CONTROLLER, client));
        for (int count = 0; count < 3; count++) { // The first reads of a socket take another path.
            sendPayload(client, 1);
            node.expectPayload(1);
            node.runOnLoop(() -> {});
        }
    }

    private NettyRuntime createRuntime(Tls tls) {
        var runtime = new NettyRuntime(fatalErrors::add, tls);
        runtimes.add(runtime);
        runtime.enableSideThreads(0, descriptor -> {
            sideWriteCount.incrementAndGet();
            return new DescriptorDuplicator().applyAsInt(descriptor);
        });
        return runtime;
    }

    /** Returns once the thread of {@code executor} is blocked, which it stays until the result is completed. */
    private static CompletableFuture<Void> blockThread(Executor executor) {
        var blocked = new CompletableFuture<Void>();
        var resumed = new CompletableFuture<Void>();
        executor.execute(() -> {
            blocked.complete(null);
            resumed.join();
        });
        blocked.join();
        return resumed;
    }

    private Executor getSideThread() {
        return CompletableFuture.supplyAsync(node.loop::findSideThread, node.loop)
                .join();
    }

    private void assertPayloadsReleased() {
        CompletableFuture.runAsync(() -> {}, getSideThread()).join();
        node.runOnLoop(() -> {});
        assertThat(payloads).allMatch(payload -> payload.refCnt() == 0);
    }

    /** Returns after the loop has flushed the payload. */
    private void sendPayload(End sender, int length) {
        ByteBuf payload = Unpooled.directBuffer(length).writeBytes(createBytes(length));
        payloads.add(payload);
        sender.runOnLoop(() -> sender.connection.send(new Append(payload)));
        sender.runOnLoop(() -> {});
    }

    private static byte[] createBytes(int length) {
        byte[] bytes = new byte[length];
        new Random(length).nextBytes(bytes);
        return bytes;
    }
}
