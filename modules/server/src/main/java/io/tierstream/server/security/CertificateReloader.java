package io.tierstream.server.security;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslHandler;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.netty.Tls;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's TLS contexts, which follow the files of its {@link SecurityDirectory}. Changed files are used for new connections once
 * the node can complete a handshake with itself, so a partial copy or a wrong certificate changes nothing. Thread-safe.
 */
public final class CertificateReloader implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(CertificateReloader.class);
    private static final long POLL_INTERVAL_SECONDS = 1;

    private final SecurityDirectory directory;
    private final List<String> hosts;
    private final Map<ClientAuth, Tls> tlsByClientAuth;
    private final ScheduledExecutorService poller = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("tierstream-certificates").daemon().factory());

    // Confined to the poller.
    private List<Bytes> loadedContents;
    private String lastError = "";

    /** {@code hosts} are the names for which a new certificate must be valid. */
    public CertificateReloader(SecurityDirectory directory, List<String> hosts) {
        this.directory = directory;
        this.hosts = hosts;
        this.loadedContents = readContents();
        this.tlsByClientAuth = createContexts();
        var _ = poller.scheduleWithFixedDelay(
                this::pollFiles, POLL_INTERVAL_SECONDS, POLL_INTERVAL_SECONDS, TimeUnit.SECONDS);
    }

    public Tls getTls(ClientAuth clientAuth) {
        return Objects.requireNonNull(tlsByClientAuth.get(clientAuth));
    }

    @Override
    public void close() {
        poller.shutdownNow();
    }

    /** A certificate can become valid later, so refused files are checked again at each poll. */
    private void pollFiles() {
        List<Bytes> contents = readContents();
        if (contents.equals(loadedContents)) {
            return;
        }
        try {
            Map<ClientAuth, Tls> replacements = createContexts();
            hosts.forEach(host -> checkHandshake(Objects.requireNonNull(replacements.get(ClientAuth.REQUIRE)), host));
            if (contents.equals(readContents())) {
                replacements.forEach((clientAuth, tls) -> getTls(clientAuth).replaceContexts(tls));
                loadedContents = contents;
                lastError = "";
                LOGGER.info("Reloaded the certificates of security.directory={}", directory.path());
            }
        } catch (RuntimeException exception) {
            String error = String.valueOf(exception.getMessage());
            if (!error.equals(lastError)) {
                lastError = error;
                LOGGER.warn("Keeping the previous certificates of security.directory={}: {}", directory.path(), error);
            }
        }
    }

    private Map<ClientAuth, Tls> createContexts() {
        Map<ClientAuth, Tls> contexts = new EnumMap<>(ClientAuth.class);
        for (ClientAuth clientAuth : ClientAuth.values()) {
            contexts.put(clientAuth, directory.createTls(clientAuth));
        }
        return contexts;
    }

    /** An unreadable file counts as empty; {@link #createContexts} names the error. */
    private List<Bytes> readContents() {
        List<Bytes> contents = new ArrayList<>();
        for (String name : List.of(Tls.CA_FILE_NAME, Tls.CERTIFICATE_FILE_NAME, Tls.KEY_FILE_NAME)) {
            try {
                contents.add(Bytes.wrap(Files.readAllBytes(directory.path().resolve(name))));
            } catch (IOException exception) {
                contents.add(Bytes.EMPTY);
            }
        }
        return contents;
    }

    private static void checkHandshake(Tls tls, String host) {
        List<Throwable> errors = new ArrayList<>();
        SslHandler server = Objects.requireNonNull(tls.getServerContext()).newHandler(ByteBufAllocator.DEFAULT);
        EmbeddedChannel serverChannel = createChannel(server, errors);
        EmbeddedChannel clientChannel =
                createChannel(tls.getClientContext().newHandler(ByteBufAllocator.DEFAULT, host, 1), errors);
        boolean transferred = true;
        while (transferred && errors.isEmpty()) {
            transferred = transferOutput(clientChannel, serverChannel);
            transferred |= transferOutput(serverChannel, clientChannel);
        }
        boolean succeeded = server.handshakeFuture().isSuccess();
        clientChannel.finishAndReleaseAll();
        serverChannel.finishAndReleaseAll();
        if (!succeeded) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "node.pem must match node.key, be signed by ca.pem and be valid for host=%s: %s"
                            .formatted(
                                    host,
                                    errors.stream().map(Throwable::getMessage).toList()));
        }
    }

    private static EmbeddedChannel createChannel(SslHandler handler, List<Throwable> errors) {
        return new EmbeddedChannel(handler, new ChannelInboundHandlerAdapter() {
            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                errors.add(cause);
            }
        });
    }

    private static boolean transferOutput(EmbeddedChannel source, EmbeddedChannel destination) {
        Object output = source.readOutbound();
        if (output != null) {
            destination.writeInbound(output);
        }
        return output != null;
    }
}
