package io.tierstream.cli;

import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import io.tierstream.protocol.netty.NettyRuntime;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import org.slf4j.LoggerFactory;

/** Initializes the client's classes on other threads while the main thread builds the command model. See journal/packaging.md. */
final class ClientPreloader {
    private static final Set<String> CLIENT_COMMANDS = Set.of("stream", "group", "token", "cluster", "append", "read");

    private ClientPreloader() {}

    /** The caller waits for the result before it uses Netty, because concurrent class initialization can deadlock. */
    static CompletableFuture<Void> startPreloading(List<String> arguments) {
        if (arguments.isEmpty() || !CLIENT_COMMANDS.contains(arguments.getFirst()) || arguments.contains("--help")) {
            return CompletableFuture.completedFuture(null);
        }
        boolean usesTls = System.getenv(CredentialOptions.CA_FILE_VARIABLE) != null || arguments.contains("--ca-file");
        if (usesTls) {
            startThread(ClientPreloader::initializeCurve);
            startThread(ClientPreloader::initializeJdkTls);
        }
        return CompletableFuture.runAsync(() -> initializeClient(usesTls), ClientPreloader::startThread);
    }

    private static void startThread(Runnable task) {
        Thread.ofPlatform().daemon().name("preloader").start(task);
    }

    private static void initializeClient(boolean usesTls) {
        LoggerFactory.getILoggerFactory();
        NettyRuntime.getAllocator();
        Epoll.isAvailable();
        if (usesTls) {
            OpenSsl.isAvailable();
        }
    }

    /** Netty lists the JDK's cipher suites, and the JDK parses its root certificates to verify a host name. */
    private static void initializeJdkTls() {
        try {
            SSLContext.getInstance("TLS");
            Class.forName("sun.security.util.AnchorCertificates");
        } catch (GeneralSecurityException | ClassNotFoundException exception) {
            // Another JDK does this work during the handshake, which also reports any failure.
        }
    }

    /** The JDK computes its P-256 table on first use, which would otherwise be during the handshake. */
    private static void initializeCurve() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            generator.generateKeyPair();
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("the JDK does not support curve=secp256r1", exception);
        }
    }
}
