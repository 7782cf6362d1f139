package io.tierstream.s3emulator;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests written to a plain socket: those of other clients, and those that the AWS SDK does not send. */
class HttpProtocolTest extends EmulatorTestBase {
    private static final String LAST_HEADER = "Connection: close\r\n\r\n";

    @Test
    void answersPipelinedRequestsInOrder() throws IOException {
        String responses = exchange("PUT /bucket/key HTTP/1.1\r\nContent-Length: 5\r\n\r\nhello"
                + "HEAD /bucket/absent HTTP/1.1\r\n\r\n"
                + "HEAD /bucket/key HTTP/1.1\r\n\r\n"
                + "GET /bucket/key HTTP/1.1\r\nRange: bytes=1-3\r\n" + LAST_HEADER);

        assertThat(responses)
                .containsSubsequence("200 OK", "404 Not Found", "200 OK", "content-length: 5", "206 Partial Content")
                .doesNotContain("<Error>", "hello")
                .endsWith("\r\n\r\nell");
    }

    @Test
    void answersTheListRequestOfDuckDb() throws IOException {
        putObject("a/b=1.parquet", "x");

        assertThat(exchange("GET /bucket/?encoding-type=url&list-type=2&prefix=a%2F HTTP/1.1\r\n" + LAST_HEADER))
                .contains("<Key>a/b%3D1.parquet</Key>", "<Size>1</Size>");
    }

    @Test
    void keepsAnIncompleteUploadInvisibleAndDeletesItOnDisconnect() throws Exception {
        try (Socket socket = connect()) {
            sendText(socket, "PUT /bucket/key HTTP/1.1\r\nContent-Length: 10\r\nExpect: 100-continue\r\n\r\n");
            assertThat(socket.getInputStream().readNBytes(12))
                    .asString(US_ASCII)
                    .isEqualTo("HTTP/1.1 100");
            sendText(socket, "half");

            assertThat(countUploads()).isEqualTo(1);
            assertErrorCode("NoSuchKey", () -> getObject("key"));
        }

        while (countUploads() > 0) {
            Thread.sleep(1);
        }
        assertThat(dataDirectory.resolve(BUCKET)).isEmptyDirectory();
    }

    @Test
    void refusesAnInvalidUploadBeforeItsBodyIsSent() throws IOException {
        assertThat(exchange("PUT /absent/key HTTP/1.1\r\nContent-Length: 10\r\nExpect: 100-continue\r\n\r\n"))
                .startsWith("HTTP/1.1 404");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/bucket/../key",
                "/bucket/a/%2E%2E%2F%2E%2E%2Fkey",
                "/bucket//key",
                "/bucket/a/",
                "/bucket/./key",
                "/bucket/a%00",
                "/bucket/%zz",
                "/./key",
                "/.uploads/key",
                "key"
            })
    void refusesAPathThatIsNotAFileInABucket(String path) throws IOException {
        assertThat(exchange("PUT " + path + " HTTP/1.1\r\nContent-Length: 1\r\n" + LAST_HEADER + "x"))
                .startsWith("HTTP/1.1 400");

        try (Stream<Path> paths = Files.walk(dataDirectory)) {
            assertThat(paths).allMatch(Files::isDirectory);
        }
    }

    @Test
    void acceptsAnUnsignedChunkedBody() throws IOException {
        assertThat(putChunked("4\r\n1234\r\n5\r\n56789\r\n0\r\nx-amz-checksum-crc32c:4waSgw==\r\n\r\n"))
                .startsWith("HTTP/1.1 200");
        assertThat(getObject("key")).isEqualTo("123456789");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "9\r\n123456789\r\n0\r\nx-amz-checksum-crc32c:AAAAAA==\r\n\r\n",
                "9\r\n123456789\r\n0\r\n\r\n",
                "9\r\n123456789\r\n",
                "8\r\n123456789\r\n0\r\nx-amz-checksum-crc32c:4waSgw==\r\n\r\n",
                "0\r\nx-amz-checksum-crc32c:AAAAAA==\r\n\r\n",
                "size\r\n"
            })
    void refusesAMalformedChunkedBody(String body) throws IOException {
        assertThat(putChunked(body)).startsWith("HTTP/1.1 400");
        assertThat(dataDirectory.resolve(BUCKET)).isEmptyDirectory();
    }

    @Test
    void deletesNothingWhenTheDocumentIsMalformed() throws IOException {
        putObject("key", "content");
        String body = "<Delete><Object><Key>key</Key></Object>";

        assertThat(exchange("POST /bucket?delete HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n" + LAST_HEADER
                        + body))
                .contains("MalformedXML");
        assertThat(getObject("key")).isEqualTo("content");
    }

    @Test
    void closesAConnectionThatDoesNotSpeakHttp() throws IOException {
        assertThat(exchange("hello\r\n\r\n")).startsWith("HTTP/1.1 400");
    }

    @Test
    void appliesNoFaultOfAnUpdateWithAnInvalidValue() throws IOException {
        assertThat(exchange("PUT /_admin/faults?put_latency_ms=5&error_rate=high HTTP/1.1\r\n" + LAST_HEADER))
                .contains("400 Bad Request", "error_rate=high");
        assertThat(admin.getFaults()).isEqualTo(FaultSettings.NONE);
    }

    private String putChunked(String body) throws IOException {
        return exchange("PUT /bucket/key HTTP/1.1\r\nContent-Encoding: aws-chunked\r\n"
                + "x-amz-decoded-content-length: 9\r\nx-amz-trailer: x-amz-checksum-crc32c\r\n"
                + "Content-Length: " + body.length() + "\r\n" + LAST_HEADER + body);
    }

    /** Returns everything that the emulator sends until it closes the connection. */
    private String exchange(String requests) throws IOException {
        try (Socket socket = connect()) {
            sendText(socket, requests);
            return new String(socket.getInputStream().readAllBytes(), US_ASCII);
        }
    }

    private Socket connect() throws IOException {
        var socket = new Socket(InetAddress.getLoopbackAddress(), emulator.getPort());
        socket.setSoTimeout(30_000);
        return socket;
    }

    private static void sendText(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(US_ASCII));
    }

    private long countUploads() throws IOException {
        try (Stream<Path> uploads = Files.list(dataDirectory.resolve(".uploads"))) {
            return uploads.count();
        }
    }
}
