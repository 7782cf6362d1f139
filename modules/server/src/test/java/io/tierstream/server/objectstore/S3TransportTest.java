package io.tierstream.server.objectstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.async.AsyncResponseTransformer;
import software.amazon.awssdk.services.s3.model.S3Exception;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class S3TransportTest {
    /**
     * The loopback address of an absent interface fails without a socket or a name lookup. With one thread, that precedes the
     * return of the pool's call, as a refusal on another thread sometimes does.
     */
    @Test
    void failsEveryRequestWhoseConnectionFailsAtOnce() {
        var settings = new S3Settings(URI.create("http://[::1%absent0]:1"), "region", "bucket", "key", "secret");
        try (var transport = new S3Transport(settings, UnpooledByteBufAllocator.DEFAULT, 1, Runnable::run)) {
            for (int attempt = 0; attempt < 3; attempt++) {
                var response = transport
                        .getClient()
                        .headObject(request -> request.bucket("bucket").key("key"));

                assertThatThrownBy(response::get).hasRootCauseInstanceOf(UnknownHostException.class);
            }
        }
    }

    /** The call fails on the I/O thread here, so its cancellation always precedes the connection's return to the pool. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheConnectionAfterAnErrorResponse(boolean hasBody) throws IOException {
        Set<InetSocketAddress> clientAddresses = ConcurrentHashMap.newKeySet();
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    clientAddresses.add(exchange.getRemoteAddress());
                    byte[] body =
                            (hasBody ? "<Error><Code>NoSuchKey</Code></Error>" : "").getBytes(StandardCharsets.UTF_8);
                    exchange.sendResponseHeaders(404, hasBody ? body.length : -1);
                    exchange.getResponseBody().write(body);
                    exchange.close();
                });
        server.start();
        var settings = new S3Settings(
                URI.create("http://127.0.0.1:" + server.getAddress().getPort()),
                "region",
                "bucket",
                false,
                new CredentialSource.StaticKey("key", "secret", null),
                Encryption.BUCKET_DEFAULT,
                1,
                Duration.ofMinutes(1),
                Duration.ofMinutes(1));
        try (var transport = new S3Transport(settings, UnpooledByteBufAllocator.DEFAULT, 1, Runnable::run)) {
            for (int attempt = 0; attempt < 5; attempt++) {
                var response = transport
                        .getClient()
                        .getObject(request -> request.bucket("bucket").key("key"), AsyncResponseTransformer.toBytes());

                assertThatThrownBy(response::get).hasCauseInstanceOf(S3Exception.class);
            }
        } finally {
            server.stop(0);
        }

        assertThat(clientAddresses).hasSize(1);
    }
}
