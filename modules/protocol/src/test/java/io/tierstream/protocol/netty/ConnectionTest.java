package io.tierstream.protocol.netty;

import static io.tierstream.protocol.netty.TransportFixture.assertPayload;
import static io.tierstream.protocol.netty.TransportFixture.createPayload;
import static io.tierstream.protocol.netty.TransportFixture.runOnLoop;
import static io.tierstream.protocol.netty.TransportFixture.takeElement;
import static io.tierstream.protocol.netty.TransportFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.message.AppendMessage.Append;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.ReadMessage.GrantCredit;
import io.tierstream.protocol.netty.TransportFixture.Endpoint;
import io.tierstream.protocol.netty.TransportFixture.Transport;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.ServiceRegistry.Registration;
import java.io.IOException;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** The contract of {@link Connection} and of service registration, which every transport must meet. */
@ParameterizedClass
@EnumSource(Transport.class)
class ConnectionTest {
    @Parameter
    Transport transport;

    private TransportFixture fixture;

    @BeforeEach
    void startFixture() throws IOException {
        fixture = new TransportFixture(transport);
    }

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    @Test
    void deliversMessagesOfMixedSizesInOrderInBothDirections() {
        Endpoint client = fixture.connect(Service.JOURNAL);
        Endpoint server = fixture.takeAcceptedEndpoint();
        var random = new Random(1);
        int[] lengths =
                random.ints(300, 0, 21).map(bits -> random.nextInt(1 << bits)).toArray();
        lengths[100] = 9 << 20;
        for (Endpoint sender : new Endpoint[] {client, server}) {
            runOnLoop(sender.loop, () -> {
                for (int length : lengths) {
                    sender.connection.send(new GrantCredit(length));
                    sender.connection.send(new Append(createPayload(length)));
                }
            });
        }
        for (Endpoint receiver : new Endpoint[] {client, server}) {
            for (int length : lengths) {
                assertThat(receiver.takeMessage()).isEqualTo(new GrantCredit(length));
                assertPayload(receiver.takeMessage(), length);
            }
        }
    }

    @Test
    void deliversMessagesThatWereSentAndClosedBeforeTheConnectionWasEstablished() {
        for (int index = 0; index < 200; index++) {
            int length = index * index;
            var client = new Endpoint(fixture.clientLoop);
            runOnLoop(client.loop, () -> {
                Connection connection = client.loop.connect(fixture.server.getAddress(), Service.JOURNAL, client);
                connection.send(new Append(createPayload(length)));
                connection.close();
            });
            Endpoint server = fixture.takeAcceptedEndpoint();
            assertPayload(server.takeMessage(), length);
            server.assertClosed();
            assertThat(client.events).isEmpty();
        }
    }

    @Test
    void deliversTheLastMessageOfAPeerThatClosesWithUnreadInput() {
        Endpoint client = fixture.connect(Service.JOURNAL);
        Endpoint server = fixture.takeAcceptedEndpoint();
        server.setReadPaused(true);
        ByteBuf unreadPayload = createPayload(16 << 20);
        client.send(new Append(unreadPayload));

        runOnLoop(server.loop, () -> {
            server.connection.send(new Success());
            server.connection.close();
        });

        assertThat(client.takeMessage()).isEqualTo(new Success());
        client.assertClosed();
        waitUntil(() -> unreadPayload.refCnt() == 0);
        assertThat(server.events).isEmpty();
    }

    @Test
    void releasesAPayloadThatIsSentOnAClosedConnection() {
        Endpoint client = fixture.connect(Service.JOURNAL);
        client.close();
        ByteBuf payload = createPayload(10);

        client.send(new Append(payload));

        assertThat(payload.refCnt()).isZero();
    }

    @Test
    void pausedReceiverLeavesBytesQueuedAtTheSenderUntilItResumes() {
        int messageCount = 64;
        int length = 1 << 20;
        Endpoint client = fixture.connect(Service.JOURNAL);
        Endpoint server = fixture.takeAcceptedEndpoint();
        server.setReadPaused(true);
        for (int index = 0; index < messageCount; index++) {
            client.send(new Append(createPayload(length)));
        }

        assertThat(client.getQueuedBytes()).isBetween((long) length, (messageCount + 1L) * length);
        assertThat(server.events).isEmpty();

        server.setReadPaused(false);
        for (int index = 0; index < messageCount; index++) {
            assertPayload(server.takeMessage(), length);
        }
        assertThat(client.getQueuedBytes()).isZero();
    }

    @Test
    void reportsTheCloseAfterTheMessagesThatAPausedReceiverHadNotRead() {
        Endpoint client = fixture.connect(Service.JOURNAL);
        Endpoint server = fixture.takeAcceptedEndpoint();
        server.setReadPaused(true);
        for (int index = 0; index < 3; index++) {
            client.send(new Append(createPayload(40_000)));
        }
        client.close();

        server.setReadPaused(false);

        for (int index = 0; index < 3; index++) {
            assertPayload(server.takeMessage(), 40_000);
        }
        server.assertClosed();
    }

    @Test
    void reportsAnUnregisteredServiceOnceAndReleasesQueuedPayloads() {
        var client = new Endpoint(fixture.clientLoop);
        ByteBuf payload = createPayload(100_000);
        runOnLoop(client.loop, () -> {
            client.loop
                    .connect(fixture.server.getAddress(), Service.ofContainer(7), client)
                    .send(new Append(payload));
            assertThat(client.events).isEmpty();
        });

        client.assertClosed();
        waitUntil(() -> payload.refCnt() == 0);
        assertThat(client.events).isEmpty();
    }

    @Test
    void cancellingAReplacedRegistrationKeepsItsSuccessorAndOpenConnections() {
        Function<Connection, ConnectionHandler> acceptor = fixture::acceptConnection;
        Registration replaced = fixture.server.register(Service.HISTORY, fixture.serverLoop, acceptor);
        Registration successor = fixture.server.register(Service.HISTORY, fixture.serverLoop, acceptor);
        replaced.cancel();
        Endpoint client = fixture.connect(Service.HISTORY);
        Endpoint server = fixture.takeAcceptedEndpoint();

        successor.cancel();

        fixture.connect(Service.HISTORY).assertClosed();
        client.send(new Success());
        assertThat(server.takeMessage()).isEqualTo(new Success());
    }

    @Test
    void acceptorCanCloseTheConnectionBeforeAnyMessageIsDelivered() {
        var server = new Endpoint(fixture.serverLoop);
        fixture.server.register(Service.HISTORY, fixture.serverLoop, connection -> {
            connection.close();
            return server;
        });
        Endpoint client = fixture.connect(Service.HISTORY);
        client.send(new Success());

        client.assertClosed();
        assertThat(server.events).isEmpty();
    }

    @Test
    void passesExceptionsOfAcceptorsAndHandlersToTheFatalErrorHandler() {
        fixture.server.register(Service.HISTORY, fixture.serverLoop, connection -> {
            throw new IllegalStateException("acceptor");
        });
        fixture.connect(Service.HISTORY).assertClosed();
        assertThat(takeElement(fixture.fatalErrors)).hasMessage("acceptor");

        fixture.server.register(Service.HISTORY, fixture.serverLoop, connection -> new ConnectionHandler() {
            @Override
            public void onMessage(Connection source, Message message) {
                throw new IllegalStateException("onMessage");
            }

            @Override
            public void onClosed(Connection source) {
                throw new IllegalStateException("onClosed");
            }
        });
        Endpoint client = fixture.connect(Service.HISTORY);
        client.send(new Success());
        client.close();
        assertThat(takeElement(fixture.fatalErrors)).hasMessage("onMessage");
        assertThat(takeElement(fixture.fatalErrors)).hasMessage("onClosed");
    }

    @Test
    void refusesACallFromAnotherThread() {
        Endpoint client = fixture.connect(Service.JOURNAL);

        assertThatIllegalStateException().isThrownBy(() -> client.connection.send(new Success()));
    }

    @Test
    void passesTheSameMessageObjectOnlyWithinAProcess() {
        var message = new GrantCredit(5);

        fixture.connect(Service.JOURNAL).send(message);

        Message received = fixture.takeAcceptedEndpoint().takeMessage();
        assertThat(received).isEqualTo(message);
        if (transport == Transport.IN_PROCESS) {
            assertThat(received).isSameAs(message);
        }
    }
}
