package io.tierstream.server.objectstore;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocolserver.runtime.ObjectRange;
import io.tierstream.protocolserver.runtime.ObjectTail;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import software.amazon.awssdk.core.SdkGlobalTime;

/** An empty, truncated or broken response is a retryable failure, and never a success, an absent object or an empty listing. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class BrokenResponseTest {
    private static final String OK = "HTTP/1.1 200 OK\r\nConnection: close\r\n";
    private static final String CHUNKED = "Transfer-Encoding: chunked\r\n\r\n";
    private static final String ENTITY_TAG = "ETag: \"tag\"\r\n";
    private static final String NOT_FOUND = "HTTP/1.1 404 Not Found\r\nConnection: close\r\n";
    private static final int PART_BYTES = MultipartCopier.MIN_PART_BYTES;

    private ServerSocket server;
    private S3ObjectStore store;

    /** Returns the response to a request line. */
    private volatile UnaryOperator<String> responder = UnaryOperator.identity();

    @BeforeAll
    void startServer() throws IOException {
        server = new ServerSocket(0, 128, InetAddress.getLoopbackAddress());
        Thread.ofPlatform().daemon().start(this::serveRequests);
        var endpoint = URI.create("http://127.0.0.1:" + server.getLocalPort());
        store = new S3ObjectStore(new S3Settings(endpoint, "us-east-1", "bucket", "access", "secret"));
    }

    @AfterAll
    void stopServer() throws IOException {
        store.close();
        server.close();
        // The SDK takes the Date of a refusal as a clock skew, and would sign the requests of later clients in this JVM
        // with it.
        SdkGlobalTime.setGlobalTimeOffset(0);
    }

    static Stream<String> listBrokenResponses() {
        return Stream.of(
                formatResponse(OK, ""),
                OK + "\r\n",
                OK + CHUNKED,
                OK + CHUNKED + "0\r\n\r\n",
                OK + CHUNKED + "8\r\n<Result>\r\n",
                formatResponse(NOT_FOUND, ""));
    }

    @ParameterizedTest
    @MethodSource("listBrokenResponses")
    void failsEverySingleRequest(String response) {
        responder = _ -> response;

        assertUnavailable(store.listKeys("", ""));
        assertUnavailable(store.putObject("key", Unpooled.wrappedBuffer(new byte[1])));
        assertUnavailable(store.createObject("key", Unpooled.wrappedBuffer(new byte[1])));
        assertUnavailable(store.getObject("key"));
        assertUnavailable(store.getRange("key", 0, 1));
        assertUnavailable(store.getTail("key", 1));
        assertUnavailable(store.getObjectSize("key"));
        assertUnavailable(store.fetchServerTime());
        assertUnavailable(store.abortUploads(_ -> true));
        assertThat(store.deleteObjects(List.of("key"))
                        .exceptionally(_ -> List.of("key"))
                        .join())
                .containsExactly("key");
    }

    @ParameterizedTest
    @MethodSource("listBrokenResponses")
    void failsACompositionAtEachOfItsRequests(String response) throws Exception {
        responder = BrokenResponseTest::answerComposition;
        composeObject().get();

        for (String pattern :
                List.of("POST .*uploads.*", "PUT .*Number=1.*", "PUT .*Number=2.*", "POST .*uploadId.*")) {
            List<String> requestLines = new CopyOnWriteArrayList<>();
            responder = line -> {
                requestLines.add(line);
                return line.matches(pattern) ? response : answerComposition(line);
            };

            assertUnavailable(composeObject());
            assertThat(requestLines).noneMatch(line -> line.startsWith("PUT") && !line.contains("uploadId"));
        }
    }

    @Test
    void failsACompositionWhoseObjectHasAnotherSize() {
        responder = line -> line.startsWith("HEAD") ? formatHead(PART_BYTES) : answerComposition(line);

        assertUnavailable(composeObject());
    }

    @Test
    void acceptsAnObjectWithoutContentLengthOnlyIfItIsComplete() throws Exception {
        responder = line -> line.startsWith("HEAD") ? formatHead(5) : OK + ENTITY_TAG + CHUNKED + "3\r\n123\r\n";
        assertUnavailable(store.getObject("key"));

        responder = line -> line.startsWith("HEAD") ? formatHead(5) : formatResponse(OK + ENTITY_TAG, "");
        assertUnavailable(store.getObject("key"));

        responder =
                line -> line.startsWith("HEAD") ? formatHead(5) : OK + ENTITY_TAG + CHUNKED + "5\r\n12345\r\n0\r\n\r\n";
        assertThat(store.getObject("key").get().toString(US_ASCII)).isEqualTo("12345");
    }

    @Test
    void readsTheServerTimeFromARefusalButNotFromAServerError() throws Exception {
        String headers = "\r\nConnection: close\r\nDate: Fri, 08 Jan 2027 17:50:07 GMT\r\n";
        for (String status : List.of("200 OK", "403 Forbidden", "404 Not Found")) {
            responder = _ -> formatResponse("HTTP/1.1 " + status + headers, "");
            assertThat(store.fetchServerTime().get()).isEqualTo("2027-01-08T17:50:07Z");
        }

        responder = _ -> formatResponse("HTTP/1.1 502 Bad Gateway" + headers, "");
        assertUnavailable(store.fetchServerTime());
        responder = _ -> formatResponse(NOT_FOUND + "Date: yesterday\r\n", "");
        assertUnavailable(store.fetchServerTime());
    }

    @Test
    void failsAListingThatEndsAfterIsTruncated() {
        String start = "<ListBucketResult><IsTruncated>false</IsTruncated>";
        responder = _ -> OK + CHUNKED + Integer.toHexString(start.length()) + "\r\n" + start + "\r\n";

        assertUnavailable(store.listKeys("", ""));
    }

    @Test
    void distinguishesAMissingBucketFromAMissingObjectInASizeRequest() {
        responder = line -> answerNotFound(line, "NoSuchBucket");
        assertUnavailable(store.getObjectSize("key"));

        responder = line -> answerNotFound(line, "NoSuchKey");
        assertFailure(store.getObjectSize("key"), ErrorCode.OBJECT_NOT_FOUND);
    }

    @Test
    void readsATailWithOneRequestUnlessTheResponseHasAnotherRange() {
        String partial = "HTTP/1.1 206 Partial Content\r\nConnection: close\r\nContent-Range: bytes %s/5\r\n";
        String correct = formatResponse(partial.formatted("3-4"), "45");
        for (String first :
                List.of(correct, formatResponse(OK, "12345"), formatResponse(partial.formatted("0-1"), "12"))) {
            List<String> methods = new CopyOnWriteArrayList<>();
            responder = line -> {
                methods.add(line.substring(0, line.indexOf(' ')));
                return methods.size() == 1 ? first : line.startsWith("HEAD") ? formatHead(5) : correct;
            };

            ObjectTail tail = store.getTail("key", 2).join();

            assertThat(tail.sizeBytes()).isEqualTo(5);
            assertThat(tail.content().toString(US_ASCII)).isEqualTo("45");
            assertThat(methods).isEqualTo(first.equals(correct) ? List.of("GET") : List.of("GET", "HEAD", "GET"));
        }
    }

    private CompletableFuture<Void> composeObject() {
        return store.composeObject("copy", List.of(new ObjectRange("source", 0, PART_BYTES, 0)), new byte[1]);
    }

    private static String answerNotFound(String line, String code) {
        return formatResponse(NOT_FOUND, line.startsWith("HEAD") ? "" : "<Error><Code>" + code + "</Code></Error>");
    }

    private static String answerComposition(String line) {
        return line.startsWith("HEAD")
                ? formatHead(PART_BYTES + 1)
                : formatResponse(
                        OK + ENTITY_TAG,
                        "<Result><UploadId>id</UploadId><ETag>tag</ETag><ChecksumCRC32C>AAAAAA==</ChecksumCRC32C></Result>");
    }

    private static String formatHead(int sizeBytes) {
        return OK + ENTITY_TAG + "Content-Length: " + sizeBytes + "\r\n\r\n";
    }

    private static String formatResponse(String head, String body) {
        return head + "Content-Length: " + body.length() + "\r\n\r\n" + body;
    }

    private void serveRequests() {
        while (!server.isClosed()) {
            try (Socket socket = server.accept()) {
                var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
                List<String> head =
                        reader.lines().takeWhile(line -> !line.isEmpty()).toList();
                long bodyBytes = 0;
                for (String line : head) {
                    String header = line.toLowerCase(Locale.ROOT);
                    if (header.startsWith("expect:")) {
                        socket.getOutputStream().write("HTTP/1.1 100 Continue\r\n\r\n".getBytes(US_ASCII));
                    } else if (header.startsWith("content-length:")) {
                        bodyBytes = Long.parseLong(header.replaceAll("\\D", ""));
                    }
                }
                if (!head.isEmpty() && reader.skip(bodyBytes) == bodyBytes) {
                    socket.getOutputStream()
                            .write(responder.apply(head.getFirst()).getBytes(US_ASCII));
                }
            } catch (IOException | UncheckedIOException e) {
                // The client has closed the connection, or the test has closed the server.
            }
        }
    }

    private static void assertUnavailable(CompletableFuture<?> future) {
        assertFailure(future, ErrorCode.UNAVAILABLE);
    }

    private static void assertFailure(CompletableFuture<?> future, ErrorCode expectedCode) {
        assertThat(future.handle((_, failure) -> failure).join())
                .matches(
                        failure -> failure != null && Completions.hasCode(failure, expectedCode),
                        "has " + expectedCode);
    }
}
