package io.tierstream.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.netty.LoopbackPorts;
import java.io.File;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A MinIO process on a loopback port, without its console, update checks and telemetry. */
final class MinioServer {
    static final String ACCESS_KEY = "test-access";
    static final String SECRET_KEY = "test-secret";

    final URI endpoint = URI.create("http://127.0.0.1:" + LoopbackPorts.reserveRange(1));
    private final Path directory;
    private Process process;

    MinioServer(Path directory, List<String> buckets) throws IOException {
        this.directory = directory;
        for (String bucket : buckets) {
            Files.createDirectories(directory.resolve("data").resolve(bucket));
        }
    }

    static boolean isInstalled() {
        return Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .anyMatch(path -> Files.isExecutable(Path.of(path, "minio")));
    }

    void start() throws IOException, InterruptedException {
        Path logFile = directory.resolve("minio.log");
        var builder = new ProcessBuilder(
                "minio",
                "server",
                "--address",
                endpoint.getAuthority(),
                directory.resolve("data").toString());
        builder.environment().clear();
        builder.environment()
                .putAll(Map.of(
                        "HOME",
                        directory.toString(),
                        "MINIO_ROOT_USER",
                        ACCESS_KEY,
                        "MINIO_ROOT_PASSWORD",
                        SECRET_KEY,
                        "MINIO_BROWSER",
                        "off",
                        "MINIO_UPDATE",
                        "off",
                        "MINIO_CALLHOME_ENABLE",
                        "off"));
        process = builder.redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        while (!isReady()) {
            assertThat(process.isAlive())
                    .as("minio is running: %s", Files.readString(logFile))
                    .isTrue();
            Thread.sleep(50);
        }
    }

    void kill() throws InterruptedException {
        if (process != null) {
            process.destroyForcibly().waitFor();
        }
    }

    private boolean isReady() {
        try {
            var connection = (HttpURLConnection)
                    endpoint.resolve("/minio/health/cluster").toURL().openConnection(Proxy.NO_PROXY);
            return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
        } catch (IOException exception) {
            return false;
        }
    }
}
