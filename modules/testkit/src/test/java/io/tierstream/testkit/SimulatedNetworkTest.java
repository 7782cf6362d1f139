package io.tierstream.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.tierstream.protocol.message.AppendMessage.Append;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.ReadMessage.GrantCredit;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulatedNetworkTest {
    private static final Duration SECOND = Duration.ofSeconds(1);

    /** A client with an established connection to a server that records the messages of all its connections. */
    private static final class Fixture {
        final SimulatedWorld world;
        final SimulatedProcess client;
        final SimulatedProcess server;
        final EventLoop clientLoop;
        final RecordingHandler clientHandler = new RecordingHandler();
        final RecordingHandler serverHandler = new RecordingHandler();
        final List<Connection> accepted = new ArrayList<>();
        final Connection connection;

        Fixture(long seed) {
            world = new SimulatedWorld(seed);
            client = world.startProcess("client");
            server = world.startProcess("server");
            clientLoop = client.createEventLoop();
            server.getServiceRegistry().register(Service.JOURNAL, server.createEventLoop(), incoming -> {
                accepted.add(incoming);
                return serverHandler;
            });
            connection = clientLoop.connect(server.getAddress(), Service.JOURNAL, clientHandler);
            world.runUntil(() -> !accepted.isEmpty(), SECOND);
        }

        RecordingHandler connect(Address address, Service service) {
            var handler = new RecordingHandler();
            clientLoop.connect(address, service, handler);
            return handler;
        }
    }

    private final Fixture fixture = new Fixture(1);
    private final SimulatedWorld world = fixture.world;

    private static List<Message> createMessages(int count) {
        return LongStream.range(0, count).<Message>mapToObj(GrantCredit::new).toList();
    }

    @Test
    void deliversInOrderAndThenTheClose() {
        createMessages(500).forEach(fixture.connection::send);
        fixture.connection.close();
        world.runUntil(fixture.serverHandler::isClosed, SECOND);
        world.runFor(SECOND);
        assertThat(fixture.serverHandler.getMessages()).isEqualTo(createMessages(500));
        assertThat(fixture.clientHandler.isClosed()).isFalse();
    }

    @Test
    void holdsOnlyTheMessagesOfABlockedService() {
        Address address = fixture.server.getAddress();
        world.getNetwork().blockService(address, Service.CONTROLLER);
        fixture.connection.send(new GrantCredit(0));
        world.runFor(SECOND);
        world.getNetwork().blockService(address, Service.JOURNAL);
        fixture.connection.send(new GrantCredit(1));
        world.runFor(SECOND);
        assertThat(fixture.serverHandler.getMessages()).isEqualTo(createMessages(1));

        world.getNetwork().unblockService(address, Service.JOURNAL);
        world.runFor(SECOND);
        assertThat(fixture.serverHandler.getMessages()).isEqualTo(createMessages(2));
    }

    @Test
    void copiesPayloadAndReleasesItAlsoOnAClosedConnection() {
        fixture.connection.send(
                new Append(fixture.client.getAllocator().buffer().writeByte(7)));
        fixture.connection.close();
        fixture.connection.send(
                new Append(fixture.client.getAllocator().buffer().writeByte(8)));
        world.runFor(SECOND);
        assertThat(fixture.serverHandler.getMessages(Append.class))
                .extracting(append -> ByteBufUtil.hexDump(append.batches()))
                .containsExactly("07");
        fixture.client.getAllocator().checkNoLeaks();
        fixture.server.getAllocator().checkNoLeaks();
    }

    @Test
    void passesThePayloadItselfWithinOneProcess() {
        Connection local = fixture.server
                .createEventLoop()
                .connect(fixture.server.getAddress(), Service.JOURNAL, new RecordingHandler());
        var message = new Append(fixture.server.getAllocator().buffer().writeByte(7));
        local.send(message);
        assertThat(message.batches().refCnt()).isOne();
        world.runFor(SECOND);
        assertThat(fixture.serverHandler.getMessages()).hasSize(1);
        fixture.server.getAllocator().checkNoLeaks();
    }

    @Test
    void refusesUnknownAddressAndUnregisteredService() {
        RecordingHandler unknownAddress = fixture.connect(new Address("absent", 1), Service.JOURNAL);
        RecordingHandler unknownService = fixture.connect(fixture.server.getAddress(), Service.HISTORY);
        world.runFor(SECOND);
        assertThat(unknownAddress.isClosed()).isTrue();
        assertThat(unknownService.isClosed()).isTrue();
    }

    @Test
    void holdsOnlyTheBlockedDirectionUntilHealed() {
        world.getNetwork().blockLink(fixture.client.getAddress(), fixture.server.getAddress());
        fixture.connection.send(new GrantCredit(1));
        fixture.accepted.get(0).send(new GrantCredit(2));
        world.runFor(Duration.ofSeconds(10));
        assertThat(fixture.serverHandler.getMessages()).isEmpty();
        assertThat(fixture.clientHandler.getMessages()).containsExactly(new GrantCredit(2));
        world.getNetwork().heal();
        world.runFor(SECOND);
        assertThat(fixture.serverHandler.getMessages()).containsExactly(new GrantCredit(1));
    }

    @Test
    void timesOutConnectingAcrossAPartition() {
        world.getNetwork().partition(List.of(fixture.client.getAddress()), List.of(fixture.server.getAddress()));
        RecordingHandler handler = fixture.connect(fixture.server.getAddress(), Service.JOURNAL);
        world.runFor(SimulatedNetwork.CONNECT_TIMEOUT.minusNanos(1));
        assertThat(handler.isClosed()).isFalse();
        world.runFor(Duration.ofNanos(1));
        assertThat(handler.isClosed()).isTrue();
    }

    @Test
    void closesConnectionsOfAKilledProcess() {
        fixture.server.kill();
        world.runFor(SECOND);
        assertThat(fixture.clientHandler.isClosed()).isTrue();
    }

    @Test
    void staysSilentAfterPowerLossUntilDataReachesTheRestartedMachine() {
        fixture.server.losePower();
        world.runFor(SECOND);
        world.startProcess(fixture.server.getAddress());
        world.runFor(SECOND);
        assertThat(fixture.clientHandler.isClosed()).isFalse();
        fixture.connection.send(new GrantCredit(1));
        world.runFor(SECOND);
        assertThat(fixture.clientHandler.isClosed()).isTrue();
    }

    @Test
    void closesIdleConnectionAfterPowerLossAndKeepaliveTimeout() {
        fixture.server.losePower();
        world.runFor(SimulatedNetwork.KEEPALIVE_TIMEOUT);
        assertThat(fixture.clientHandler.isClosed()).isTrue();
    }

    @Test
    void queuesAtTheSenderWhileTheReceiverHasPausedReading() {
        world.getNetwork().setSocketBufferBytes(10);
        fixture.accepted.get(0).setReadPaused(true);
        createMessages(50).forEach(fixture.connection::send);
        world.runFor(SECOND);
        assertThat(fixture.serverHandler.getMessages()).isEmpty();
        assertThat(fixture.connection.getQueuedBytes()).isEqualTo(50 * 2 - 10);
        fixture.accepted.get(0).setReadPaused(false);
        world.runFor(SECOND);
        assertThat(fixture.serverHandler.getMessages()).hasSize(50);
        assertThat(fixture.connection.getQueuedBytes()).isZero();
    }

    @Test
    void deliversAPrefixOfAnyLengthAfterAReset() {
        Set<Integer> prefixLengths = new HashSet<>();
        for (int seed = 0; seed < 200; seed++) {
            var run = new Fixture(seed);
            createMessages(3).forEach(run.connection::send);
            run.world.getNetwork().resetRandomConnection();
            run.connection.send(new GrantCredit(99));
            run.world.runUntil(() -> run.clientHandler.isClosed() && run.serverHandler.isClosed(), SECOND);
            List<Message> received = run.serverHandler.getMessages();
            assertThat(received).isEqualTo(createMessages(received.size()));
            prefixLengths.add(received.size());
        }
        assertThat(prefixLengths).containsExactlyInAnyOrder(0, 1, 2, 3);
    }

    @Test
    void givesOneTraceHashPerSeedAndMessageContent() {
        assertThat(computeTraceHash(1, 5))
                .isEqualTo(computeTraceHash(1, 5))
                .isNotEqualTo(computeTraceHash(2, 5))
                .isNotEqualTo(computeTraceHash(1, 6));
    }

    private static long computeTraceHash(long seed, long byteCount) {
        var run = new Fixture(seed);
        run.connection.send(new GrantCredit(byteCount));
        run.world.runFor(SECOND);
        return run.world.getTraceHash();
    }
}
