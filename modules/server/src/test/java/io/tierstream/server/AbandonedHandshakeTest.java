package io.tierstream.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.DelegatingSslContext;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.ExpectCluster;
import io.tierstream.protocol.netty.NettyRuntime;
import io.tierstream.protocol.netty.NettyServer;
import io.tierstream.protocol.netty.Tls;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.server.security.ClusterAuthority;
import io.tierstream.server.security.SecurityDirectory;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The server's accepting loop blocks in its first TLS handshake, until the test resumes it. */
class AbandonedHandshakeTest implements ConnectionHandler {
    private final CompletableFuture<Void> serverBlocked = new CompletableFuture<>();
    private final CompletableFuture<Void> serverResumed = new CompletableFuture<>();
    private final AtomicInteger handshakeCount = new AtomicInteger();
    private final BlockingQueue<Message> receivedMessages = new LinkedBlockingQueue<>();
    private final Queue<Throwable> fatalErrors = new ConcurrentLinkedQueue<>();
    private NettyRuntime serverRuntime;
    private NettyRuntime otherServerRuntime;
    private NettyRuntime clientRuntime;
    private NettyServer server;
    private NettyServer otherServer;
    private EventLoop clientLoop;
    private Connection firstConnection;

    @BeforeEach
    void startFirstHandshake(@TempDir Path directory) throws Exception {
        var authority = new ClusterAuthority(directory);
        authority.generateFiles(List.of(SecuredCluster.HOST));
        Tls tls = new SecurityDirectory(authority.getNodeDirectory(SecuredCluster.HOST)).createTls(ClientAuth.OPTIONAL);
        var blockingContext = new DelegatingSslContext(tls.getServerContext()) {
            @Override
            protected void initEngine(SSLEngine engine) {
                handshakeCount.incrementAndGet();
                serverBlocked.complete(null);
                serverResumed.join();
            }
        };
        serverRuntime = new NettyRuntime(fatalErrors::add, new Tls(tls.getClientContext(), blockingContext));
        otherServerRuntime = new NettyRuntime(fatalErrors::add, tls);
        clientRuntime = new NettyRuntime(fatalErrors::add, Tls.createForClient(authority.getCaFile()));
        server = startServer(serverRuntime);
        otherServer = startServer(otherServerRuntime);
        clientLoop = clientRuntime.createLoop("client");
        firstConnection = connectAndSend(server, "first");
        serverBlocked.get(30, TimeUnit.SECONDS);
    }

    @AfterEach
    void closeRuntimes() {
        serverResumed.complete(null);
        List.of(clientRuntime, serverRuntime, otherServerRuntime).forEach(NettyRuntime::close);
        assertThat(fatalErrors).isEmpty();
    }

    @Test
    void retriesContinueTheAbandonedHandshakeAndSendOnlyTheirOwnOutput() throws Exception {
        Connection connection = firstConnection;
        for (int retryNumber = 1; retryNumber <= 3; retryNumber++) {
            clientLoop.execute(connection::close);
            connection = connectAndSend(server, "retry-" + retryNumber);
            exchangeWithOtherServer();
        }

        serverResumed.complete(null);

        assertThat(takeMessage()).isEqualTo(new ExpectCluster("retry-3"));
        assertThat(handshakeCount).hasValue(1);
    }

    @Test
    void openConnectionKeepsItsHandshake() throws Exception {
        connectAndSend(server, "second");
        exchangeWithOtherServer();

        serverResumed.complete(null);

        assertThat(List.of(takeMessage(), takeMessage()))
                .containsExactlyInAnyOrder(new ExpectCluster("first"), new ExpectCluster("second"));
    }

    @Test
    void closedConnectionDeliversItsOutputIfOnlyAnotherAddressIsConnected() throws Exception {
        clientLoop.execute(firstConnection::close);
        exchangeWithOtherServer();

        serverResumed.complete(null);

        assertThat(takeMessage()).isEqualTo(new ExpectCluster("first"));
    }

    @Override
    public void onMessage(Connection source, Message message) {
        receivedMessages.add(message);
    }

    @Override
    public void onClosed(Connection source) {}

    private NettyServer startServer(NettyRuntime runtime) throws Exception {
        NettyServer newServer = runtime.listen(SecuredCluster.HOST, 0, SecuredCluster.HOST);
        newServer.register(Service.CONTROLLER, runtime.createLoop("service"), connection -> this);
        return newServer;
    }

    private Connection connectAndSend(NettyServer target, String text) {
        return CompletableFuture.supplyAsync(
                        () -> {
                            Connection connection = clientLoop.connect(target.getAddress(), Service.CONTROLLER, this);
                            connection.send(new ExpectCluster(text));
                            return connection;
                        },
                        clientLoop)
                .join();
    }

    private void exchangeWithOtherServer() throws InterruptedException {
        connectAndSend(otherServer, "other");
        assertThat(takeMessage()).isEqualTo(new ExpectCluster("other"));
    }

    private Message takeMessage() throws InterruptedException {
        return receivedMessages.poll(30, TimeUnit.SECONDS);
    }
}
