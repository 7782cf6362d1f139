package io.tierstream.protocol.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.ReadMessage.SliceData;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A peer that opens too many sockets, or does not read, is closed while others are served. */
class ClientLimitsTest implements ConnectionHandler {
    private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
    private final NettyRuntime runtime = new NettyRuntime(fatalError::complete);
    private final CompletableFuture<Void> closed = new CompletableFuture<>();
    private final ByteBuf payload = Unpooled.directBuffer(8 << 20).writeZero(8 << 20);
    private final CompletableFuture<SocketConnection> accepted = new CompletableFuture<>();
    private final EventLoop loop = runtime.createLoop("service");
    private NettyServer server;

    @BeforeEach
    void startServer() throws IOException {
        server = runtime.listen("127.0.0.1", 0, "127.0.0.1");
        server.register(Service.HISTORY, loop, connection -> {
            accepted.complete((SocketConnection) connection);
            return this;
        });
    }

    @AfterEach
    void stopServer() {
        runtime.close();
        payload.release();
        assertThat(fatalError).isNotDone();
    }

    /** Answers a request with a large payload, and echoes anything else. */
    @Override
    public void onMessage(Connection connection, Message message) {
        connection.send(message instanceof Request ? new SliceData(payload.retainedSlice()) : message);
    }

    @Override
    public void onClosed(Connection connection) {
        closed.complete(null);
    }

    @Test
    void closesAPeerWhoseUnreadOutputExceedsTheLimit() throws Exception {
        try (Socket greedy = sendMessages(new Request(0, new Success()), 100)) {
            closed.get(20, TimeUnit.SECONDS);
            try (Socket other = sendMessages(new Success(), 1)) {
                assertThat(readMessage(other)).isEqualTo(new Success());
            }
            assertThat(greedy.isClosed()).isFalse();
            assertThat(payload.refCnt()).isOne();
        }
    }

    /** Each read is too small for the kernel to report the socket as writable. */
    @Test
    void countsEachSmallReadAsProgress() throws Exception {
        try (Socket slow = sendMessages(new Request(0, new Success()), 2)) {
            slow.setReceiveBufferSize(64 << 10);
            SocketConnection connection = accepted.get(20, TimeUnit.SECONDS);
            for (int readCount = 0; readCount < 4; readCount++) {
                long previousBytes = TransportFixture.callOnLoop(loop, connection::getTransferredBytes);
                slow.getInputStream().skipNBytes(256 << 10);
                TransportFixture.waitUntil(
                        () -> TransportFixture.callOnLoop(loop, connection::getTransferredBytes) > previousBytes);
                assertThat(closed).isNotDone();
            }
        }
    }

    @Test
    void refusesConnectionsBeyondTheLimitUntilOneCloses() throws Exception {
        server.setMaxClientConnections(1);
        try (Socket first = sendMessages(new Success(), 1)) {
            assertThat(readMessage(first)).isEqualTo(new Success());
            try (Socket second = sendMessages(new Success(), 1)) {
                assertThat(readMessage(second).toString()).contains("THROTTLED", "limits.max-connections=1");
            }
        }
        closed.get(20, TimeUnit.SECONDS);
        try (Socket third = sendMessages(new Success(), 1)) {
            assertThat(readMessage(third)).isEqualTo(new Success());
        }
    }

    @Test
    void acceptsANewerPeerThatAlsoSupportsThisVersion() {
        ByteBuf preamble = Unpooled.buffer();
        Preamble.write(preamble, Service.HISTORY);

        assertThat(Preamble.read(preamble.setByte(4, RecordCodec.FORMAT_VERSION + 1)))
                .extracting(Preamble::service, Preamble::getAgreedVersion)
                .containsExactly(Service.HISTORY, RecordCodec.FORMAT_VERSION);
    }

    private Socket sendMessages(Message message, int count) throws IOException {
        ByteBuf bytes = Unpooled.buffer();
        Preamble.write(bytes, Service.HISTORY);
        bytes.setByte(5, RecordCodec.FORMAT_VERSION); // With this minVersion, the node sends no version frame.
        byte[] frame = RecordCodec.encodeToArray(Message.class, message);
        for (int index = 0; index < count; index++) {
            bytes.writeInt(frame.length).writeBytes(frame);
        }
        var socket =
                new Socket(InetAddress.getLoopbackAddress(), server.getAddress().port());
        socket.setSoTimeout(20_000);
        socket.getOutputStream().write(ByteBufUtil.getBytes(bytes));
        return socket;
    }

    private static Message readMessage(Socket socket) throws IOException {
        var input = new DataInputStream(socket.getInputStream());
        return RecordCodec.decode(Message.class, input.readNBytes(input.readInt()));
    }
}
