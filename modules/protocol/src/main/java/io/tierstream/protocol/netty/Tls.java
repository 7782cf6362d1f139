package io.tierstream.protocol.netty;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The TLS 1.3 contexts of a {@link NettyRuntime}, from PEM files. Netty uses BoringSSL where its native library loads, and
 * the JDK otherwise. The connecting side verifies the host name. A peer with a certificate of the CA is a node. Thread-safe.
 */
public final class Tls {
    public static final String CA_FILE_NAME = "ca.pem";
    public static final String CERTIFICATE_FILE_NAME = "node.pem";
    public static final String KEY_FILE_NAME = "node.key";

    private static final String PROTOCOL = "TLSv1.3";

    private volatile SslContext clientContext;
    private volatile @Nullable SslContext serverContext;

    /** {@code serverContext} is null for a client. */
    public Tls(SslContext clientContext, @Nullable SslContext serverContext) {
        this.clientContext = clientContext;
        this.serverContext = serverContext;
    }

    /** Returns the contexts of a client, which has no certificate. */
    public static Tls createForClient(Path caFile) {
        return new Tls(buildContext(caFile, () -> createClientBuilder(caFile)), null);
    }

    /** Returns the contexts of a client that presents a node's certificate, and so counts as a node. */
    public static Tls createForClient(Path caFile, Path certificateFile, Path keyFile) {
        return new Tls(
                buildContext(
                        certificateFile,
                        () -> createClientBuilder(caFile).keyManager(certificateFile.toFile(), keyFile.toFile())),
                null);
    }

    /**
     * Returns the contexts of a node.
     *
     * @param clientAuth {@code OPTIONAL} for a port that also serves clients, {@code REQUIRE} for one that serves only nodes
     */
    public static Tls createForNode(Path caFile, Path certificateFile, Path keyFile, ClientAuth clientAuth) {
        return new Tls(
                createForClient(caFile, certificateFile, keyFile).getClientContext(),
                createServerContext(caFile, certificateFile, keyFile, clientAuth));
    }

    public SslContext getClientContext() {
        return clientContext;
    }

    public @Nullable SslContext getServerContext() {
        return serverContext;
    }

    /** Makes later handshakes use the contexts of {@code other}. Open connections keep theirs. */
    public void replaceContexts(Tls other) {
        clientContext = other.clientContext;
        serverContext = other.serverContext;
    }

    private static SslContext createServerContext(
            Path caFile, Path certificateFile, Path keyFile, ClientAuth clientAuth) {
        return buildContext(
                certificateFile,
                () -> SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile())
                        .trustManager(readPem(caFile))
                        .clientAuth(clientAuth));
    }

    private static SslContextBuilder createClientBuilder(Path caFile) {
        return SslContextBuilder.forClient().trustManager(readPem(caFile)).endpointIdentificationAlgorithm("HTTPS");
    }

    /** Netty refuses white space at the end of a line, which RFC 7468 allows and a copy from a terminal adds. */
    private static InputStream readPem(Path file) {
        try {
            return new ByteArrayInputStream(
                    Files.readString(file, ISO_8859_1).stripIndent().getBytes(ISO_8859_1));
        } catch (IOException exception) {
            throw new IllegalArgumentException(exception);
        }
    }

    private static SslContext buildContext(Path file, Supplier<SslContextBuilder> builder) {
        try {
            return builder.get().protocols(PROTOCOL).build();
        } catch (SSLException | IllegalArgumentException exception) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "cannot set up TLS with file=%s: %s".formatted(file, exception.getMessage()),
                    exception);
        }
    }
}
