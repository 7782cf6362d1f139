package io.tierstream.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.epoll.Epoll;
import io.tierstream.protocol.message.AppendMessage.Append;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.netty.NettyRuntime;
import io.tierstream.protocol.netty.NettyServer;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SideThreadWriteTest {
    private static final byte[] CLOSED = {};

    private final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
    private final NettyRuntime senderRuntime = new NettyRuntime(fatalErrors::add);
    private final NettyRuntime receiverRuntime = new NettyRuntime(fatalErrors::add);
    private final Receiver receiver = new Receiver();
    private final Receiver sender = new Receiver();
    private final AtomicInteger sideWriteCount = new AtomicInteger();
    private final List<ByteBuf> payloads = new ArrayList<>();
    private EventLoop loop;
    private Connection connection;

    private static final class Receiver implements ConnectionHandler {
        final BlockingQueue<byte[]> payloads = new LinkedBlockingQueue<>();

        @Override
        public void onMessage(Connection source, Message message) {
            payloads.add(ByteBufUtil.getBytes(((Append) message).batches()));
            message.release();
        }

        @Override
        public void onClosed(Connection source) {
            payloads.add(CLOSED);
        }
    }

    @BeforeEach
    void connectRuntimes() throws IOException, InterruptedException {
        assumeTrue(Epoll.isAvailable());
        NettyServer server = receiverRuntime.listen("127.0.0.1", 0, "127.0.0.1");
        server.register(Service.JOURNAL, receiverRuntime.createLoop("receiver"), _ -> receiver);
        senderRuntime.enableSideThreads(0, descriptor -> {
            sideWriteCount.incrementAndGet();
            return new DescriptorDuplicator().applyAsInt(descriptor);
        });
        loop = senderRuntime.createLoop("sender");
        runOnLoop(() -> connection = loop.connect(server.getAddress(), Service.JOURNAL, sender));
        sendPayload(1);
        receiver.payloads.take();
    }

    @AfterEach
    void closeRuntimes() {
        senderRuntime.close();
        receiverRuntime.close();
        assertThat(fatalErrors).isEmpty();
    }

    @Test
    void keepsTheOrderThroughPartialWritesAndAClose() throws InterruptedException {
        var random = new Random(3);
        int[] lengths = random.ints(300, 0, 22)
                .map(bits -> 1 + random.nextInt(1 << bits))
                .toArray();
        lengths[0] = 12 << 20; // More than a socket takes at once.

        for (int length : lengths) {
            sendPayload(length);
        }
        runOnLoop(connection::close);

        for (int length : lengths) {
            assertThat(Arrays.mismatch(receiver.payloads.take(), createBytes(length)))
                    .isEqualTo(-1);
        }
        assertThat(receiver.payloads.take()).isSameAs(CLOSED);
        assertThat(sideWriteCount.get()).isPositive();
        assertPayloadsReleased();
    }

    @Test
    void releasesItsBuffersAndReportsTheEndWhenThePeerIsGone() throws InterruptedException {
        sendPayload(30 << 20);
        receiverRuntime.close();
        sendPayload(1 << 20);

        assertThat(sender.payloads.take()).isSameAs(CLOSED);
        assertPayloadsReleased();
    }

    private void assertPayloadsReleased() {
        CompletableFuture.supplyAsync(loop::findSideThread, loop)
                .thenCompose(sideThread -> CompletableFuture.runAsync(() -> {}, sideThread))
                .join();
        runOnLoop(() -> {});
        assertThat(payloads).allMatch(payload -> payload.refCnt() == 0);
    }

    private void sendPayload(int length) {
        ByteBuf payload = Unpooled.directBuffer(length).writeBytes(createBytes(length));
        payloads.add(payload);
        runOnLoop(() -> connection.send(new Append(payload)));
    }

    private void runOnLoop(Runnable task) {
        CompletableFuture.runAsync(task, loop).join();
    }

    private static byte[] createBytes(int length) {
        byte[] bytes = new byte[length];
        new Random(length).nextBytes(bytes);
        return bytes;
    }
}
