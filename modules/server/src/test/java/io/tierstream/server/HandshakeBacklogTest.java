package io.tierstream.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.DelegatingSslContext;
import io.netty.handler.ssl.SslHandler;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.ExpectCluster;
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
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A node pauses until each caller's handshake has timed out twice, and then needs four timeouts for one handshake of each caller.
 * The timeout is a fortieth of that in production.
 */
class HandshakeBacklogTest {
    private static final int CALLER_COUNT = 40;
    private static final long HANDSHAKE_TIMEOUT_MILLIS = 250;
    private static final long HANDSHAKE_DURATION_MILLIS = 25;

    private final CountDownLatch timeoutsUntilResumption = new CountDownLatch(2 * CALLER_COUNT);
    private final CountDownLatch missingMessages = new CountDownLatch(CALLER_COUNT);
    private final CountDownLatch testEnd = new CountDownLatch(1);
    private final Queue<Throwable> fatalErrors = new ConcurrentLinkedQueue<>();
    private NettyRuntime serverRuntime;
    private NettyRuntime clientRuntime;

    @AfterEach
    void closeRuntimes() {
        testEnd.countDown();
        clientRuntime.close();
        serverRuntime.close();
        assertThat(fatalErrors).isEmpty();
    }

    @Test
    void callersConnectAfterAPauseThatExceedsTheHandshakeTimeout(@TempDir Path directory) throws Exception {
        var authority = new ClusterAuthority(directory);
        authority.generateFiles(List.of(SecuredCluster.HOST));
        Tls tls = new SecurityDirectory(authority.getNodeDirectory(SecuredCluster.HOST)).createTls(ClientAuth.OPTIONAL);
        var serverContext = new DelegatingSslContext(tls.getServerContext()) {
            @Override
            protected void initEngine(SSLEngine engine) {
                delayHandshake();
            }
        };
        var clientContext = new DelegatingSslContext(
                Tls.createForClient(authority.getCaFile()).getClientContext()) {
            @Override
            protected void initEngine(SSLEngine engine) {}

            @Override
            protected void initHandler(SslHandler handler) {
                handler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MILLIS);
            }
        };
        serverRuntime = new NettyRuntime(fatalErrors::add, new Tls(tls.getClientContext(), serverContext));
        clientRuntime = new NettyRuntime(fatalErrors::add, new Tls(clientContext, null));
        NettyServer server = serverRuntime.listen(SecuredCluster.HOST, 0, SecuredCluster.HOST);
        server.register(Service.CONTROLLER, serverRuntime.createLoop("service"), _ -> new MessageCounter());
        EventLoop clientLoop = clientRuntime.createLoop("client");

        for (int index = 0; index < CALLER_COUNT; index++) {
            clientLoop.execute(new Caller(clientLoop, server.getAddress())::connectAndSend);
        }

        assertThat(missingMessages.await(10, TimeUnit.SECONDS))
                .as("all callers have connected")
                .isTrue();
    }

    private void delayHandshake() {
        try {
            timeoutsUntilResumption.await(10, TimeUnit.SECONDS);
            testEnd.await(HANDSHAKE_DURATION_MILLIS, TimeUnit.MILLISECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private final class MessageCounter implements ConnectionHandler {
        @Override
        public void onMessage(Connection source, Message message) {
            missingMessages.countDown();
        }

        @Override
        public void onClosed(Connection source) {}
    }

    private final class Caller implements ConnectionHandler {
        private final EventLoop loop;
        private final Address address;

        Caller(EventLoop loop, Address address) {
            this.loop = loop;
            this.address = address;
        }

        void connectAndSend() {
            loop.connect(address, Service.CONTROLLER, this).send(new ExpectCluster("cluster"));
        }

        @Override
        public void onMessage(Connection source, Message message) {}

        @Override
        public void onClosed(Connection source) {
            timeoutsUntilResumption.countDown();
            if (testEnd.getCount() > 0) {
                connectAndSend();
            }
        }
    }
}
