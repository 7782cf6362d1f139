package io.tierstream.server.objectstore;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.UnpooledByteBufAllocator;
import java.net.URI;
import java.net.UnknownHostException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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
}
