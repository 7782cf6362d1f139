package io.tierstream.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The console and the OpenAPI description, from the class path. */
final class StaticFiles {
    private static final Pattern FILE_NAME = Pattern.compile("(?:console/)?[a-z-]+\\.([a-z]+)");
    private static final Map<String, String> CONTENT_TYPES = Map.of(
            "html",
            "text/html",
            "js",
            "text/javascript",
            "css",
            "text/css",
            "svg",
            "image/svg+xml",
            "yaml",
            "application/yaml");

    private StaticFiles() {}

    static void sendFile(Exchange exchange, String name) {
        Matcher matcher = FILE_NAME.matcher(name);
        String contentType = matcher.matches() ? CONTENT_TYPES.get(matcher.group(1)) : null;
        try (InputStream input = contentType == null ? null : StaticFiles.class.getResourceAsStream(name)) {
            if (input == null) {
                exchange.refuse(HttpResponseStatus.NOT_FOUND, "file='%s' does not exist".formatted(name));
            } else {
                exchange.sendBytes(HttpResponseStatus.OK, contentType + "; charset=utf-8", input.readAllBytes());
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
