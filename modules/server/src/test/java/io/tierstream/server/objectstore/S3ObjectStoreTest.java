package io.tierstream.server.objectstore;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.tierstream.protocol.codec.ChecksummedBuffer;
import io.tierstream.protocol.codec.Checksums;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocolserver.runtime.ObjectTail;
import io.tierstream.s3emulator.S3Emulator;
import io.tierstream.s3emulator.S3EmulatorClient;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests against the emulator, and against a scripted socket for responses that the emulator never sends. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class S3ObjectStoreTest {
    private static final String BUCKET = "bucket";
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration SHORT_TIMEOUT = Duration.ofMillis(500);

    private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
    private final List<S3ObjectStore> stores = new ArrayList<>();

    @TempDir
    Path dataDirectory;

    private S3Emulator emulator;
    private S3EmulatorClient admin;
    private S3ObjectStore store;
    private ServerSocket scriptedServer;

    @BeforeEach
    void startServers() throws IOException {
        emulator = S3Emulator.start(0, dataDirectory);
        admin = new S3EmulatorClient(getEndpoint(emulator.getPort()));
        admin.createBucket(BUCKET);
        store = createStore(emulator.getPort(), LONG_TIMEOUT, LONG_TIMEOUT);
        scriptedServer = new ServerSocket(0, 128, InetAddress.getLoopbackAddress());
        scriptedServer.setSoTimeout(50_000);
    }

    @AfterEach
    void stopServersAndCheckForLeaks() throws IOException {
        stores.forEach(S3ObjectStore::close);
        emulator.close();
        scriptedServer.close();
        assertThat(allocator.metric().usedDirectMemory()).isZero();
    }

    @Test
    void storesTheReadableBytesOfACompositeBuffer() throws Exception {
        byte[] bytes = createBytes(3_000_001);
        ByteBuf content = allocator
                .compositeBuffer()
                .addComponent(true, Unpooled.wrappedBuffer(new byte[5]))
                .addComponent(true, Unpooled.wrappedBuffer(bytes, 0, 1000))
                .addComponent(true, allocator.directBuffer().writeBytes(bytes, 1000, bytes.length - 1000))
                .skipBytes(5);

        store.putObject("a/b c+d", content.retain()).get();

        assertThat(dataDirectory.resolve("bucket/a/b c+d")).hasBinaryContent(bytes);
        assertThat(content.readerIndex()).isEqualTo(5);
        assertThat(content.release()).isTrue();
        assertThat(store.getUrl("a/b")).isEqualTo("s3://bucket/a/b");
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "999, 999", "1000, 1000", "1001, 1000"})
    void readsATailAndTheSizeOfItsObject(int maxLength, int expectedLength) throws Exception {
        byte[] bytes = createBytes(1000);
        store.putObject("key", Unpooled.wrappedBuffer(bytes)).get();

        assertThat(store.getTail("key", maxLength).get())
                .isEqualTo(new ObjectTail(1000, Unpooled.wrappedBuffer(bytes, 1000 - expectedLength, expectedLength)));
    }

    @Test
    void storesContentOnlyIfItStillHasTheChecksumOfItsProducer() throws Exception {
        byte[] bytes = createBytes(1000);
        List<ByteBuf> components =
                List.of(Unpooled.wrappedBuffer(bytes, 0, 10), Unpooled.wrappedBuffer(bytes, 10, 990));
        var content = new ChecksummedBuffer(allocator, components, Checksums.computeChecksum(bytes));

        store.putObject("intact", content.retain()).get();
        assertThat(dataDirectory.resolve("bucket/intact")).hasBinaryContent(bytes);

        bytes[500]++;
        assertThatThrownBy(store.putObject("damaged", content)::get).hasMessageContaining("but the body has checksum");
        assertThat(dataDirectory.resolve("bucket/damaged")).doesNotExist();
    }

    @Test
    void storesAndReadsAnEmptyObject() throws Exception {
        store.putObject("empty", createContent(0)).get();

        assertThat(store.getObject("empty").get().readableBytes()).isZero();
    }

    @Test
    void readsExactlyTheRequestedRange() throws Exception {
        store.putObject("key", createContent(2_000_000)).get();

        ByteBuf range = store.getRange("key", 7, 1_999_993).get();

        assertThat(ByteBufUtil.equals(range, Unpooled.wrappedBuffer(createBytes(2_000_000), 7, 1_999_993)))
                .isTrue();
        range.release();
    }

    @Test
    void rejectsARangeThatEndsAfterTheObject() throws Exception {
        store.putObject("key", createContent(100)).get();

        assertFailure(store.getRange("key", 1, 100), ErrorCode.DATA_CORRUPT);
        assertFailure(store.getRange("key", 100, 1), ErrorCode.DATA_CORRUPT);
        assertFailure(store.getRange("key", -1, 1), ErrorCode.INVALID_ARGUMENT);
        assertFailure(store.getRange("key", 0, 0), ErrorCode.INVALID_ARGUMENT);
    }

    @Test
    void reportsADeletedObjectAsNotFound() throws Exception {
        store.putObject("key", createContent(1)).get();
        assertThat(store.deleteObjects(List.of("key")).get()).isEmpty();
        assertThat(store.deleteObjects(List.of("key")).get()).isEmpty();

        assertFailure(store.getRange("key", 0, 1), ErrorCode.OBJECT_NOT_FOUND);
    }

    @Test
    void reportsTheKeysThatABatchDeletionLeft() throws Exception {
        store.putObject("key", createContent(1)).get();

        assertThat(store.deleteObjects(List.of("refused//key", "key", "absent")).get())
                .containsExactly("refused//key");
        assertThat(store.listKeys("", "").get()).isEmpty();
    }

    @Test
    void createsAnObjectOnlyOnce() throws Exception {
        assertFailure(store.getObject("key"), ErrorCode.OBJECT_NOT_FOUND);
        assertThat(store.createObject("key", createContent(3)).get()).isTrue();
        assertThat(store.createObject("key", createContent(4)).get()).isFalse();

        assertThat(ByteBufUtil.getBytes(store.getObject("key").get())).isEqualTo(createBytes(3));
    }

    @Test
    void doesNotReportAMissingBucketAsAMissingObject() throws Exception {
        Files.delete(dataDirectory.resolve(BUCKET));

        assertFailure(store.getRange("key", 0, 1), ErrorCode.UNAVAILABLE);
    }

    @Test
    void listsKeysAfterTheGivenKey() throws Exception {
        for (String key : List.of("a/1", "b/1", "b/2", "c/1")) {
            store.putObject(key, createContent(1)).get();
        }

        assertThat(store.listKeys("b/", "").get()).containsExactly("b/1", "b/2");
        assertThat(store.listKeys("b/", "b/1").get()).containsExactly("b/2");
        assertThat(store.listKeys("b/", "b/2").get()).isEmpty();
    }

    @Test
    void makesOneAttemptAndRecoversAfterAnOutage() throws Exception {
        admin.setErrorRate(1);
        ByteBuf content = createContent(4 << 20);

        assertFailure(store.putObject("key", content), ErrorCode.UNAVAILABLE);
        assertFailure(store.getRange("key", 0, 1), ErrorCode.UNAVAILABLE);

        assertThat(admin.getCounters().injectedErrorCount()).isEqualTo(2);
        waitUntil(() -> content.refCnt() == 0);
        admin.resetFaults();
        store.putObject("key", createContent(1)).get();
    }

    @Test
    void reportsARefusedConnectionAsUnavailable() throws Exception {
        S3ObjectStore scriptedStore = createScriptedStore();
        scriptedServer.close();
        ByteBuf content = createContent(1);

        assertFailure(scriptedStore.putObject("key", content), ErrorCode.UNAVAILABLE);
        waitUntil(() -> content.refCnt() == 0);
    }

    @Test
    void readsTheClockOfTheService() throws Exception {
        Instant startTime = Instant.now();

        assertThat(store.fetchServerTime().get()).isBetween(startTime.minusSeconds(1), Instant.now());
    }

    @Test
    void failsARequestThatMakesNoProgress() {
        S3ObjectStore silentStore = createStore(scriptedServer.getLocalPort(), SHORT_TIMEOUT, LONG_TIMEOUT);

        assertFailure(silentStore.getRange("key", 0, 1), ErrorCode.TIMEOUT);
        assertFailure(silentStore.putObject("key", createContent(1)), ErrorCode.TIMEOUT);
    }

    @Test
    void releasesTheContentOfAnUploadThatTimesOutDuringItsTransfer() throws Exception {
        admin.setWriteBandwidth(100_000);
        ByteBuf content = createContent(32 << 20);

        assertFailure(
                createStore(emulator.getPort(), LONG_TIMEOUT, SHORT_TIMEOUT).putObject("key", content),
                ErrorCode.TIMEOUT);

        waitUntil(() -> content.refCnt() == 0);
        assertThat(admin.getCounters().putCount()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"PT2S, PT10M", "PT10M, PT2S"})
    void sendsOnlyTheOriginalBytesAfterAStalledUploadHasFailed(Duration idleTimeout, Duration requestTimeout)
            throws Exception {
        store.putObject("loads-the-sdk-classes", createContent(1)).get();
        byte[] original = createBytes(32 << 20);
        ByteBuf content = allocator.directBuffer().writeBytes(original);
        CompletableFuture<Void> upload = createStore(scriptedServer.getLocalPort(), idleTimeout, requestTimeout)
                .putObject("key", content.retain());

        try (Socket socket = scriptedServer.accept()) {
            readRequestHead(socket);
            sendText(socket, "HTTP/1.1 100 Continue\r\n\r\n");
            socket.getInputStream().skipNBytes(1);
            assertFailure(upload, ErrorCode.TIMEOUT);
            // Reuses the memory as soon as the store has released it, as a pool would.
            CompletableFuture<Void> reuse = CompletableFuture.runAsync(() -> {
                waitUntil(() -> content.refCnt() == 1);
                content.setZero(0, content.capacity()).release();
            });
            Thread.sleep(200);
            var received = Unpooled.buffer();
            socket.setSoTimeout(1000);
            try {
                while (received.writeBytes(socket.getInputStream(), 1 << 20) >= 0) {}
            } catch (SocketTimeoutException e) {
                // The client has stopped sending, but keeps the connection.
            }
            reuse.get();
            assertThat(received.readableBytes()).isPositive();
            assertThat(ByteBufUtil.equals(received, Unpooled.wrappedBuffer(original, 1, received.readableBytes())))
                    .isTrue();
        }
    }

    /** A timeout closes the connection by itself, so the test above does not depend on this delay of the release. */
    @Test
    void delaysAnActionUntilAStalledWriteHasEnded() throws Exception {
        var settings = createSettings(scriptedServer.getLocalPort(), LONG_TIMEOUT, LONG_TIMEOUT);
        try (var transport = new S3Transport(settings, allocator, 1, Runnable::run)) {
            var body = new UploadBody(Unpooled.wrappedBuffer(createBytes(32 << 20)), 256 << 10);
            transport.getClient().putObject(request -> request.bucket(BUCKET).key("key"), body);
            CountDownLatch actionRan;
            try (Socket socket = scriptedServer.accept()) {
                readRequestHead(socket);
                sendText(socket, "HTTP/1.1 100 Continue\r\n\r\n");
                // Writes complete until the socket buffers are full.
                int attemptCount = 0;
                do {
                    assertThat(attemptCount++)
                            .as("actions that ran during the upload")
                            .isLessThan(200);
                    Thread.sleep(50);
                    actionRan = new CountDownLatch(1);
                    transport.runAfterPendingWrites(actionRan::countDown);
                } while (actionRan.await(500, TimeUnit.MILLISECONDS));
            }

            assertThat(actionRan.await(30, TimeUnit.SECONDS)).isTrue();
        }
    }

    @Test
    void sendsAnUnsignedPayloadWithASignedChecksum() throws Exception {
        createScriptedStore().putObject("key", Unpooled.copiedBuffer("123456789", US_ASCII));

        try (Socket socket = scriptedServer.accept()) {
            assertThat(readRequestHead(socket))
                    .contains("x-amz-content-sha256: UNSIGNED-PAYLOAD", "Content-Length: 9")
                    .contains("x-amz-checksum-crc32c: 4waSgw==")
                    .anyMatch(line -> line.matches("Authorization: .*SignedHeaders=.*x-amz-checksum-crc32c.*"))
                    .noneMatch(line -> line.contains("aws-chunked"));
        }
    }

    @Test
    void rejectsATruncatedResponse() throws Exception {
        CompletableFuture<ByteBuf> read = createScriptedStore().getRange("key", 0, 10);

        respond("HTTP/1.1 206 Partial Content\r\nContent-Range: bytes 0-9/10\r\nContent-Length: 10\r\n\r\n12345");

        assertFailure(read, ErrorCode.UNAVAILABLE);
    }

    @Test
    void rejectsAResponseThatIgnoresTheRange() throws Exception {
        CompletableFuture<ByteBuf> read = createScriptedStore().getRange("key", 2, 5);

        respond("HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\n12345");

        assertFailure(read, ErrorCode.DATA_CORRUPT);
    }

    @Test
    void continuesAListingAfterAnEmptyPage() throws Exception {
        CompletableFuture<List<String>> listing = createScriptedStore().listKeys("", "");

        respondWithListing("<IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken>");
        respondWithListing("<Contents><Key>key</Key></Contents>");

        assertThat(listing.get()).containsExactly("key");
    }

    @Test
    void endsAListingWhoseLastPageHasAnEmptyToken() throws Exception {
        CompletableFuture<List<String>> listing = createScriptedStore().listKeys("", "");
        respondWithListing("<IsTruncated>false</IsTruncated><NextContinuationToken/>");

        assertThat(listing.get()).isEmpty();
    }

    @Test
    void doesNotTakeATruncatedPageWithoutATokenForTheEnd() throws Exception {
        CompletableFuture<List<String>> listing = createScriptedStore().listKeys("", "");
        respondWithListing("<IsTruncated>true</IsTruncated>");

        assertFailure(listing, ErrorCode.UNAVAILABLE);
    }

    @Test
    @SuppressWarnings("deprecation") // The replacement of SelfSignedCertificate is another dependency.
    void refusesAnUntrustedCertificateAndSaysSo() throws Exception {
        var certificate = new io.netty.handler.ssl.util.SelfSignedCertificate("localhost", "EC", 256);
        certificate.delete();
        var context = (JdkSslContext) SslContextBuilder.forServer(certificate.key(), certificate.cert())
                .sslProvider(SslProvider.JDK)
                .build();
        URI endpoint = URI.create("https://127.0.0.1:" + scriptedServer.getLocalPort());
        try (var tlsStore = new S3ObjectStore(new S3Settings(endpoint, "us-east-1", BUCKET, "access", "secret"))) {
            CompletableFuture<List<String>> listing = tlsStore.listKeys("", "");
            // The SDK's pool replaces a connection whose handshake fails before the request has acquired it.
            scriptedServer.setSoTimeout(50);
            int handshakeCount = 0;
            while (!listing.isDone()) {
                try (var socket = (SSLSocket)
                        context.context().getSocketFactory().createSocket(scriptedServer.accept(), null, true)) {
                    assertThatIOException().isThrownBy(socket::startHandshake);
                    handshakeCount++;
                } catch (SocketTimeoutException _) {
                    // No further connection has arrived yet.
                }
            }
            assertThat(handshakeCount).isPositive();
            assertThat(listing.exceptionNow()).hasMessageContaining("the certificate of the endpoint is refused");
        }
    }

    @Test
    void runs64RequestsInParallelAndFailsThemOnClose() throws Exception {
        S3ObjectStore scriptedStore = createScriptedStore();
        List<CompletableFuture<Void>> uploads = IntStream.range(0, 200)
                .mapToObj(index -> scriptedStore.putObject("key" + index, createContent(10)))
                .toList();
        List<Socket> sockets = new ArrayList<>();
        while (sockets.size() < 64) {
            sockets.add(scriptedServer.accept());
            assertThat(readRequestHead(sockets.getLast()).getFirst()).startsWith("PUT /bucket/key");
        }

        scriptedStore.close();

        uploads.forEach(upload -> assertFailure(upload, ErrorCode.CLOSED));
        assertFailure(scriptedStore.putObject("late", createContent(10)), ErrorCode.CLOSED);
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Test
    void validatesSettingsAndDoesNotPrintCredentials() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new S3Settings(URI.create("localhost:1"), "region", BUCKET, "access", "secret"))
                .withMessageContaining("endpoint=localhost:1");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new S3Settings(getEndpoint(1), "region", BUCKET, "", "secret"))
                .withMessageContaining("accessKey");
        assertThat(new S3Settings(getEndpoint(1), "region", BUCKET, "access", "secret").toString())
                .doesNotContain("access", "secret");
    }

    private S3ObjectStore createScriptedStore() {
        return createStore(scriptedServer.getLocalPort(), LONG_TIMEOUT, LONG_TIMEOUT);
    }

    private S3ObjectStore createStore(int port, Duration idleTimeout, Duration requestTimeout) {
        stores.add(new S3ObjectStore(createSettings(port, idleTimeout, requestTimeout), allocator));
        return stores.getLast();
    }

    private static S3Settings createSettings(int port, Duration idleTimeout, Duration requestTimeout) {
        return new S3Settings(
                getEndpoint(port),
                "us-east-1",
                BUCKET,
                false,
                new CredentialSource.StaticKey("access", "secret", null),
                Encryption.BUCKET_DEFAULT,
                64,
                idleTimeout,
                requestTimeout);
    }

    private static URI getEndpoint(int port) {
        return URI.create("http://127.0.0.1:" + port);
    }

    private ByteBuf createContent(int sizeBytes) {
        return allocator.directBuffer(sizeBytes).writeBytes(createBytes(sizeBytes));
    }

    private static byte[] createBytes(int sizeBytes) {
        byte[] bytes = new byte[sizeBytes];
        new Random(sizeBytes).nextBytes(bytes);
        return bytes;
    }

    private void respondWithListing(String elements) throws IOException {
        String body = "<ListBucketResult>" + elements + "</ListBucketResult>";
        respond("HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: " + body.length() + "\r\n\r\n" + body);
    }

    private void respond(String response) throws IOException {
        try (Socket socket = scriptedServer.accept()) {
            readRequestHead(socket);
            sendText(socket, response);
        }
    }

    private static void sendText(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(US_ASCII));
    }

    private static List<String> readRequestHead(Socket socket) throws IOException {
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII))
                .lines()
                .takeWhile(line -> !line.isEmpty())
                .toList();
    }

    private static void assertFailure(CompletableFuture<?> future, ErrorCode expectedCode) {
        assertThat(future.handle((_, failure) -> failure).join())
                .isInstanceOfSatisfying(
                        TierstreamException.class,
                        failure ->
                                assertThat(failure.getCode()).as("%s", failure).isEqualTo(expectedCode));
    }

    private static void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(deadlineNanos - System.nanoTime())
                    .as("time left for the condition")
                    .isPositive();
            LockSupport.parkNanos(1_000_000);
        }
    }
}
