package io.tierstream.server.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocolserver.runtime.ObjectRange;
import io.tierstream.server.config.NodeConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;

/** One mock on loopback is S3, STS and the instance metadata service. Every store gets its address for each that it uses. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class S3CredentialsTest {
    private static final String ROLE_PATH = "/latest/meta-data/iam/security-credentials/";

    private final List<Request> requests = new CopyOnWriteArrayList<>();
    private final ExecutorService handlers = Executors.newVirtualThreadPerTaskExecutor();

    @TempDir
    Path directory;

    private HttpServer server;
    private String endpoint;
    private S3ObjectStore store;

    // What the mock's STS and metadata service answer.
    private volatile String issuedKey = "first";
    private volatile int issuerStatus = 200;
    private volatile CompletableFuture<Void> issuerRelease = CompletableFuture.completedFuture(null);

    /** The status and the code of the errors with which the bucket answers its next requests. */
    private final Queue<Map.Entry<Integer, String>> bucketErrors = new ConcurrentLinkedQueue<>();

    private record Request(String path, Headers headers, String body) {}

    @BeforeEach
    void startMock() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::handleRequest);
        server.setExecutor(handlers);
        server.start();
        endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
    }

    @AfterEach
    void stopMock() {
        if (store != null) {
            store.close();
        }
        issuerRelease.complete(null);
        server.stop(0);
        handlers.close();
    }

    @Test
    void signsWithAStaticSessionTokenAndContactsOnlyTheBucket() {
        openStore("access-key-id=id", "secret-access-key=secret", "session-token=token");

        assertThat(fetchSentCredentials()).isEqualTo("id token");
        assertThat(requests).hasSize(1);
    }

    @Test
    void reportsAnInvalidFileAndRereadsIt() throws Exception {
        Path file = directory.resolve("credentials");
        openStore("credentials=file", "credentials-file=" + file, "credentials-profile=fleet");
        assertThat(fetchFailure()).contains(file.toString(), "cannot be read");

        Files.writeString(file, "[fleet]\ncredential_process=false\n");
        waitUntil(() -> fetchFailure().contains("the profile has no aws_access_key_id"));

        Files.writeString(file, "\uFEFF[fleet]\r\naws_access_key_id = old\r\naws_secret_access_key = secret");
        waitUntil(() -> fetchFailure().isEmpty());
        assertThat(fetchSentCredentials()).isEqualTo("old null");

        Files.writeString(file, "[fleet]\naws_access_key_id=new\naws_secret_access_key=s\naws_session_token=token\n");
        waitUntil(() -> fetchSentCredentials().equals("new token"));
    }

    @Test
    void renewsAWebIdentityWithTheRotatedToken() throws Exception {
        Path tokenFile = Files.writeString(directory.resolve("token"), "jwt-1");
        openWebIdentityStore(tokenFile);
        assertThat(fetchSentCredentials()).isEqualTo("first token-first");
        assertThat(requests.getFirst().body())
                .contains("RoleArn=fleet-role", "WebIdentityToken=jwt-1", "RoleSessionName=tierstream-node-1");

        Files.writeString(tokenFile, "jwt-2");
        // A renewal may already have read the first token. Lasting credentials in answer to it would end the renewals.
        waitUntil(() -> fetchSentCredentials().equals("first token-first")
                && requests.stream().anyMatch(request -> request.body().contains("WebIdentityToken=jwt-2")));
        issuedKey = "second";

        waitUntil(() -> fetchSentCredentials().equals("second token-second"));
    }

    @Test
    void reportsARefusedWebIdentityAndRecovers() throws Exception {
        issuerStatus = 403;
        openWebIdentityStore(Files.writeString(directory.resolve("token"), "jwt-1"));
        assertThat(fetchFailure()).contains("fleet-role", "403").doesNotContain("jwt-1");

        issuerStatus = 200;

        waitUntil(() -> fetchFailure().isEmpty());
    }

    @Test
    void renewsAnInstanceRole() throws Exception {
        openStore("credentials=instance-role", "credentials-endpoint=" + endpoint);
        assertThat(fetchSentCredentials()).isEqualTo("first token-first");
        assertThat(requests.get(1).headers().getFirst("x-aws-ec2-metadata-token"))
                .isEqualTo("metadata-token");

        issuedKey = "second";

        waitUntil(() -> fetchSentCredentials().equals("second token-second"));
    }

    @Test
    void renewsASessionThatOnlyTheBucketKnowsToHaveExpired() throws Exception {
        issuedKey = "lasting";
        openWebIdentityStore(Files.writeString(directory.resolve("token"), "jwt-1"));
        assertThat(fetchSentCredentials()).isEqualTo("lasting token-lasting");
        issuedKey = "renewed";

        bucketErrors.add(Map.entry(400, "ExpiredToken"));
        assertThat(fetchFailure()).contains("400");

        waitUntil(() -> fetchSentCredentials().equals("renewed token-renewed"));
    }

    @Test
    void repeatsAThrottledReadOfAWholeObjectAFewTimes() {
        openStore("access-key-id=id", "secret-access-key=secret");
        bucketErrors.addAll(Collections.nCopies(8, Map.entry(503, "SlowDown")));
        assertThat(store.getObject("owner/0").join().release()).isTrue();

        bucketErrors.addAll(Collections.nCopies(9, Map.entry(503, "SlowDown")));
        assertThatThrownBy(store.getObject("owner/0")::join).hasMessageContaining("503");
        assertThat(requests).hasSize(18);
    }

    @Test
    void requestsEncryptionForUploadsAndConcatenations() {
        openStore("access-key-id=id", "secret-access-key=secret", "encryption=aws:kms", "kms-key-id=fleet-key");

        store.putObject("key", Unpooled.wrappedBuffer(new byte[1])).join();
        var range = new ObjectRange("key", 0, MultipartCopier.MIN_PART_BYTES, 0);
        assertThatThrownBy(store.composeObject("copy", List.of(range), new byte[1])::join)
                .hasMessageContaining("UploadId");

        assertThat(requests).hasSize(2).allSatisfy(request -> {
            assertThat(request.headers().getFirst("x-amz-server-side-encryption"))
                    .isEqualTo("aws:kms");
            assertThat(request.headers().getFirst("x-amz-server-side-encryption-aws-kms-key-id"))
                    .isEqualTo("fleet-key");
        });
    }

    @Test
    void closesWhileTheSourceDoesNotAnswer() throws Exception {
        issuerRelease = new CompletableFuture<>();
        openWebIdentityStore(Files.writeString(directory.resolve("token"), "jwt-1"));
        CompletableFuture<List<String>> listing = store.listKeys("", "");
        waitUntil(() -> !requests.isEmpty());

        store.close();

        assertThatThrownBy(listing::join)
                .cause()
                .isInstanceOfSatisfying(
                        TierstreamException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.CLOSED));
    }

    @Test
    void sendsContentMd5WithABatchDelete() throws Exception {
        openStore("access-key-id=id", "secret-access-key=secret");

        store.deleteObjects(List.of("a", "b")).join();

        Request request = requests.getLast();
        byte[] digest = MessageDigest.getInstance("MD5").digest(request.body().getBytes(UTF_8));
        assertThat(request.body()).contains("<Key>b</Key>");
        assertThat(request.headers().getFirst("Content-MD5"))
                .isEqualTo(Base64.getEncoder().encodeToString(digest));
    }

    /** The request is intercepted before its host name is resolved. */
    @ParameterizedTest
    @CsvSource({"'', http://localhost:1/bucket/key", "virtual-host, http://bucket.localhost:1/key"})
    void addressesTheBucketAsConfigured(String addressing, URI expectedUrl) {
        NodeConfig config = createConfig("access-key-id=id", "secret-access-key=secret", "addressing=" + addressing);
        S3Settings settings = S3Settings.ofNode(config, URI.create("http://localhost:1"), "bucket");
        var interceptor = new ExecutionInterceptor() {
            @Override
            public void beforeTransmission(Context.BeforeTransmission context, ExecutionAttributes attributes) {
                throw new IllegalStateException(context.httpRequest().getUri().toString());
            }
        };

        try (var transport = new S3Transport(settings, UnpooledByteBufAllocator.DEFAULT, 1, Runnable::run)) {
            assertThatThrownBy(() -> transport
                            .getClient()
                            .headObject(request -> request.bucket("bucket")
                                    .key("key")
                                    .overrideConfiguration(
                                            override -> override.addPlugin(client -> client.overrideConfiguration(
                                                    builder -> builder.addExecutionInterceptor(interceptor)))))
                            .join())
                    .hasRootCauseMessage(expectedUrl.toString());
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            credentials=file        | object-store.credentials-file: a value is required
            credentials=default     | is not one of static, file, web-identity, instance-role
            credentials-file=f      | object-store.credentials-file has no effect with object-store.credentials=static
            kms-key-id=k            | object-store.kms-key-id has no effect unless object-store.encryption is aws:kms
            role-arn=r              | object-store.role-arn has no effect with object-store.credentials=static
            """)
    void refusesSettingsThatDoNotFitTheSource(String setting, String expectedMessage) {
        assertThatThrownBy(() -> createConfig("access-key-id=id", "secret-access-key=secret", setting))
                .hasMessageContaining(expectedMessage);
    }

    private void openWebIdentityStore(Path tokenFile) {
        openStore(
                "credentials=web-identity",
                "credentials-endpoint=" + endpoint,
                "role-arn=fleet-role",
                "web-identity-token-file=" + tokenFile);
    }

    private void openStore(String... settings) {
        store = new S3ObjectStore(S3Settings.ofNode(createConfig(settings), URI.create(endpoint), "bucket"));
    }

    private NodeConfig createConfig(String... objectStoreSettings) {
        List<String> settings = new ArrayList<>(List.of(
                "node.id=1",
                "controller.voters=1@127.0.0.1:1:2",
                "data.directory=" + directory,
                "object-store.endpoint=" + endpoint,
                "object-store.bucket=bucket"));
        for (String setting : objectStoreSettings) {
            settings.add("object-store." + setting);
        }
        return NodeConfig.load(null, Map.of(), settings);
    }

    /** Returns the access key and the session token of a new request. */
    private String fetchSentCredentials() {
        store.listKeys("", "").join();
        Headers headers = requests.reversed().stream()
                .filter(request -> request.path().startsWith("/bucket"))
                .findFirst()
                .orElseThrow()
                .headers();
        return headers.getFirst("Authorization").replaceFirst(".*Credential=([^/]+)/.*", "$1") + " "
                + headers.getFirst("X-Amz-Security-Token");
    }

    /** Returns the message with which a new request fails, or an empty string. */
    private String fetchFailure() {
        return store.listKeys("", "")
                .handle((_, failure) -> failure == null ? "" : failure.getMessage())
                .join();
    }

    private static void waitUntil(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(20);
        }
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath();
        String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
        requests.add(new Request(path, exchange.getRequestHeaders(), body));
        boolean forBucket = path.startsWith("/bucket");
        if (!forBucket) {
            issuerRelease.join();
        }
        exchange.getResponseHeaders().add("ETag", "tag");
        Map.Entry<Integer, String> error = forBucket ? bucketErrors.poll() : null;
        String bucketResponse = error != null
                ? "<Error><Code>" + error.getValue() + "</Code></Error>"
                : body.isEmpty()
                        ? "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"
                        : "<DeleteResult/>";
        byte[] response = (forBucket ? bucketResponse : createIssuerResponse(path)).getBytes(UTF_8);
        exchange.sendResponseHeaders(error != null ? error.getKey() : forBucket ? 200 : issuerStatus, response.length);
        exchange.getResponseBody().write(response);
        exchange.close();
    }

    /** The credentials expire soon, so that their renewal is due within the test. */
    private String createIssuerResponse(String path) {
        String key = issuedKey;
        Instant expiration = Instant.now().plus(Duration.ofSeconds(key.equals("first") ? 4 : 3600));
        return switch (path) {
            case "/latest/api/token" -> "metadata-token";
            case ROLE_PATH -> "role";
            case ROLE_PATH + "role" -> """
                    {"AccessKeyId": "%s", "SecretAccessKey": "secret", "Token": "token-%s", "Expiration": "%s"}
                    """.formatted(key, key, expiration);
            default -> """
                    <AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
                    <AccessKeyId>%s</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>
                    <SessionToken>token-%s</SessionToken><Expiration>%s</Expiration>
                    </Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>
                    """.formatted(key, key, expiration);
        };
    }
}
