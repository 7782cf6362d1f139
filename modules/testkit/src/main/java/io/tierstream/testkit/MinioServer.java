package io.tierstream.testkit;

import io.tierstream.protocolserver.netty.LoopbackPorts;
import java.io.File;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A MinIO process on a loopback port, without its console, update checks and telemetry. */
public final class MinioServer {
    public static final String ACCESS_KEY = "test-access";
    public static final String SECRET_KEY = "test-secret";

    public final URI endpoint = URI.create("http://127.0.0.1:" + LoopbackPorts.reserveRange(1));
    private final Path directory;
    private @Nullable Process process;

    public MinioServer(Path directory, List<String> buckets) throws IOException {
        this.directory = directory;
        for (String bucket : buckets) {
            Files.createDirectories(directory.resolve("data").resolve(bucket));
        }
    }

    public static boolean isInstalled() {
        return findExecutable("minio").isPresent();
    }

    /** Returns the first program with {@code name} on {@code PATH}. */
    public static Optional<Path> findExecutable(String name) {
        return Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .map(path -> Path.of(path, name))
                .filter(Files::isExecutable)
                .findFirst();
    }

    public void start() throws IOException, InterruptedException {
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
            if (!process.isAlive()) {
                throw new IOException("minio has exited: " + Files.readString(logFile));
            }
            Thread.sleep(50);
        }
    }

    public void kill() throws InterruptedException {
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
