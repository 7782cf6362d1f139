package io.tierstream.protocol.netty;

import static io.tierstream.protocol.netty.TransportFixture.HOST;
import static io.tierstream.protocol.netty.TransportFixture.TIMEOUT;
import static io.tierstream.protocol.netty.TransportFixture.callOnLoop;
import static io.tierstream.protocol.netty.TransportFixture.runOnLoop;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.codec.Varints;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.netty.TransportFixture.Endpoint;
import io.tierstream.protocol.netty.TransportFixture.Transport;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What only socket connections can meet: bad input, unreachable addresses and host names. */
class SocketConnectionTest {
    private TransportFixture fixture;

    @BeforeEach
    void startFixture() throws IOException {
        fixture = new TransportFixture(Transport.DEFAULT_SOCKETS);
    }

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    @Test
    void sendsAnEmptyFrameWhileItReadsAnIncompleteOne() throws IOException {
        try (var socket = new Socket(
                InetAddress.getLoopbackAddress(), fixture.server.getAddress().port())) {
            socket.setTcpNoDelay(true);
            socket.getOutputStream().write(ByteBufUtil.getBytes(createPreamble().writeInt(1 << 20)));
            var input = new DataInputStream(socket.getInputStream());

            TransportFixture.waitUntil(() -> {
                try {
                    socket.getOutputStream().write(0);
                    return input.available() > 0;
                } catch (IOException exception) {
                    throw new UncheckedIOException(exception);
                }
            });

            assertThat(input.readInt()).isZero();
        }
    }

    @Test
    void countsEmptyAndIncompleteFramesAsProgress() throws IOException {
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var client = new Endpoint(fixture.clientLoop);
            var address = new Address(HOST, listener.getLocalPort());
            Connection connection =
                    callOnLoop(client.loop, () -> client.loop.connect(address, Service.JOURNAL, client));
            byte[] message = RecordCodec.encodeToArray(Message.class, new Success());
            try (Socket socket = listener.accept()) {
                for (byte next : ByteBufUtil.getBytes(Unpooled.buffer()
                        .writeInt(0)
                        .writeInt(0)
                        .writeInt(message.length)
                        .writeBytes(message))) {
                    long progress = callOnLoop(client.loop, connection::getTransferProgress);
                    socket.getOutputStream().write(next);
                    TransportFixture.waitUntil(
                            () -> callOnLoop(client.loop, connection::getTransferProgress) != progress);
                }

                assertThat(client.takeMessage()).isEqualTo(new Success());
            }
        }
    }

    @Test
    void refusesAnotherProtocolWithTheReason() throws IOException {
        ByteBuf request = Unpooled.copiedBuffer("GET / HTTP/1.1\r\n\r\n", StandardCharsets.US_ASCII);

        assertThat(readRefusal(request)).contains("magic=0x47455420", "only the tierstream protocol");
    }

    @Test
    void refusesAnUnsupportedVersionOrServiceKindWithTheReason() throws IOException {
        assertThat(readRefusal(createPreamble().setShort(4, 0x0909))).contains("protocolVersion=9", "version 4");
        assertThat(readRefusal(createPreamble().setShort(4, 0x0303))).contains("protocolVersion=3", "version 4");
        assertThat(readRefusal(createPreamble().setShort(6, 99))).contains("serviceKind=99");
    }

    @Test
    void namesTheAgreedVersionAndFailsOnlyTheRequestOfAnUnknownType() throws IOException {
        ByteBuf frames = createPreamble().setShort(4, 0x0901).writeInt(4);
        for (int value : new int[] {1, 7, 8000}) { // A request, its id, and the type of its body.
            Varints.writeSigned(value, frames);
        }
        frames.writeInt(1).writeBytes(RecordCodec.encodeToArray(Message.class, new Success()));
        try (var socket = new Socket(
                InetAddress.getLoopbackAddress(), fixture.server.getAddress().port())) {
            socket.setSoTimeout((int) TIMEOUT.toMillis());
            socket.getOutputStream().write(ByteBufUtil.getBytes(frames));
            var input = new DataInputStream(socket.getInputStream());

            assertThat(input.readInt()).isEqualTo(-RecordCodec.FORMAT_VERSION);
            var response = (Message.Response) RecordCodec.decode(Message.class, input.readNBytes(input.readInt()));
            assertThat(response.requestId()).isEqualTo(7);
            assertThat(((Failure) response.body()).code()).isEqualTo(ErrorCode.UNSUPPORTED_VERSION);
            assertThat(((Failure) response.body()).message()).contains("typeId=8000");
            assertThat(fixture.takeAcceptedEndpoint().takeMessage()).isEqualTo(new Success());
        }
    }

    @Test
    void closesOnlyTheConnectionThatSentAnOversizedOrMalformedFrame() throws IOException {
        Endpoint client = fixture.connect(Service.JOURNAL);
        Endpoint server = fixture.takeAcceptedEndpoint();

        assertThat(readRefusal(createPreamble().writeInt(Limits.MAX_FRAME_BYTES + 1)))
                .contains("length=" + (Limits.MAX_FRAME_BYTES + 1), String.valueOf(Limits.MAX_FRAME_BYTES));
        fixture.takeAcceptedEndpoint().assertClosed();
        assertThat(readRefusal(createPreamble().writeInt(1).writeByte(0))).contains("typeId=0");
        fixture.takeAcceptedEndpoint().assertClosed();

        client.send(new Success());
        assertThat(server.takeMessage()).isEqualTo(new Success());
    }

    @Test
    void reportsAnAddressOnWhichNothingListens() {
        fixture.serverRuntime.close();

        fixture.connect(Service.JOURNAL).assertClosed();
    }

    @Test
    void namesTheAddressThatIsAlreadyBound() {
        Address address = fixture.server.getAddress();

        assertThatIOException()
                .isThrownBy(() -> fixture.clientRuntime.listen(HOST, address.port(), HOST))
                .withMessageContaining(address.toString());
    }

    @Test
    void blockedNameLookupDelaysNoOtherConnectionAndEndsWithTheConnectTimeout() {
        var lookupResult = new CompletableFuture<InetAddress>();
        HostResolver.Lookup lookup = host -> switch (host) {
            case "blocked" -> new InetAddress[] {lookupResult.join()};
            case "known" -> new InetAddress[] {InetAddress.getLoopbackAddress()};
            default -> throw new UnknownHostException(host);
        };
        try (var runtime = new NettyRuntime(
                fixture.fatalErrors::add, SocketProvider.getDefault(), lookup, Duration.ofSeconds(2))) {
            EventLoop loop = runtime.createLoop("client");
            Endpoint blocked = connectAndSend(loop, "blocked");
            connectAndSend(loop, "unknown").assertClosed();
            connectAndSend(loop, "known");

            assertThat(fixture.takeAcceptedEndpoint().takeMessage()).isEqualTo(new Success());
            blocked.assertClosed();
        } finally {
            lookupResult.cancel(false);
        }
    }

    @Test
    void closesAConnectionOnlyOnceItsHostNameHasMovedToAnotherAddress() throws Exception {
        InetAddress peer = InetAddress.getLoopbackAddress();
        InetAddress other = InetAddress.getByName("127.0.0.2");
        var answers =
                new ArrayDeque<>(List.of(List.of(peer), List.<InetAddress>of(), List.of(other, peer), List.of(other)));
        HostResolver.Lookup lookup = host -> {
            List<InetAddress> answer = answers.remove();
            if (answer.isEmpty()) {
                throw new UnknownHostException(host);
            }
            return answer.toArray(InetAddress[]::new);
        };
        try (var runtime = new NettyRuntime(
                fixture.fatalErrors::add, SocketProvider.getDefault(), lookup, Duration.ofSeconds(2))) {
            Endpoint endpoint = connectAndSend(runtime.createLoop("client"), "moving");

            assertThat(fixture.takeAcceptedEndpoint().takeMessage()).isEqualTo(new Success());
            endpoint.assertClosed();
            assertThat(answers).isEmpty();
        }
    }

    private Endpoint connectAndSend(EventLoop loop, String host) {
        var endpoint = new Endpoint(loop);
        var address = new Address(host, fixture.server.getAddress().port());
        runOnLoop(loop, () -> loop.connect(address, Service.JOURNAL, endpoint).send(new Success()));
        return endpoint;
    }

    private static ByteBuf createPreamble() {
        ByteBuf bytes = Unpooled.buffer();
        Preamble.write(bytes, Service.JOURNAL);
        return bytes.setByte(5, RecordCodec.FORMAT_VERSION); // With this minVersion, the node sends no version frame.
    }

    /** Sends {@code request} one byte at a time, and returns the failure that precedes the end of the stream. */
    private String readRefusal(ByteBuf request) throws IOException {
        try (var socket = new Socket(
                InetAddress.getLoopbackAddress(), fixture.server.getAddress().port())) {
            socket.setSoTimeout((int) TIMEOUT.toMillis());
            socket.setTcpNoDelay(true);
            for (byte next : ByteBufUtil.getBytes(request)) {
                socket.getOutputStream().write(next);
            }
            var input = new DataInputStream(socket.getInputStream());
            Message response = RecordCodec.decode(Message.class, input.readNBytes(input.readInt()));
            assertThat(input.read()).isEqualTo(-1);
            return ((Failure) response).message();
        }
    }
}
