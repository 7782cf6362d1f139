package io.tierstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Calls one node with the JDK's HTTP client. {@code token} may be null. */
record HttpCaller(HttpClient client, String url, String token) {
    static HttpClient createClient(Path caFile) throws IOException, GeneralSecurityException {
        KeyStore certificates = KeyStore.getInstance(KeyStore.getDefaultType());
        certificates.load(null, null);
        try (InputStream input = Files.newInputStream(caFile)) {
            certificates.setCertificateEntry(
                    "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
        }
        var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(certificates);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        return HttpClient.newBuilder().sslContext(context).build();
    }

    HttpCaller withToken(String otherToken) {
        return new HttpCaller(client, url, otherToken);
    }

    /** {@code target} is a method, a space and a path. */
    HttpResponse<String> sendRequest(String target, String body) throws IOException {
        return sendRequest(target, body, HttpResponse.BodyHandlers.ofString());
    }

    String fetchText(String target, String body) throws IOException {
        HttpResponse<String> response = sendRequest(target, body);
        assertThat(response.statusCode()).as("%s: %s", target, response.body()).isBetween(200, 201);
        return response.body();
    }

    JsonNode fetchJson(String target, String body) throws IOException {
        return CommandRunner.parseJson(fetchText(target, body));
    }

    /** Returns once the status has arrived. */
    BufferedReader openLines(String path) throws IOException {
        var response = sendRequest("GET " + path, "", HttpResponse.BodyHandlers.ofInputStream());
        assertThat(response.statusCode()).isEqualTo(200);
        return new BufferedReader(new InputStreamReader(response.body(), UTF_8));
    }

    <T> HttpResponse<T> sendRequest(String target, String body, HttpResponse.BodyHandler<T> handler)
            throws IOException {
        String[] parts = target.split(" ");
        var request = HttpRequest.newBuilder(URI.create(url + parts[1]))
                .method(parts[0], HttpRequest.BodyPublishers.ofString(body));
        if (token != null) {
            request.header("Authorization", "Bearer " + token);
        }
        try {
            return client.send(request.build(), handler);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted during " + target, exception);
        }
    }
}
