package io.tierstream.checker.workload;

import io.tierstream.checker.cluster.Security;
import io.tierstream.checker.history.RunClock;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Produces with librdkafka, which treats more responses as fatal for an idempotent producer than the Java client does. */
final class KcatProducer {
    private static final Duration MAX_LIFETIME = Duration.ofMinutes(2);
    private static final int MAX_ERROR_LENGTH = 2_000;

    private KcatProducer() {}

    /** Runs one {@code kcat} process, which retries without limit. Its exit with status 0 acknowledges all its events. */
    static void runProducer(ClientContext context, double eventsPerSecond) {
        try {
            Path errorFile = Files.createTempFile("check-promises", ".error");
            errorFile.toFile().deleteOnExit();
            Process process = new ProcessBuilder(createCommand(context))
                    .redirectError(errorFile.toFile())
                    .start();
            List<Runnable> acknowledgements = new ArrayList<>();
            boolean hasAcceptedInput = writeEvents(context, eventsPerSecond, process, acknowledgements);
            int exitStatus = process.onExit().join().exitValue();
            if (exitStatus != 0 || !hasAcceptedInput) {
                String errors = Files.readString(errorFile);
                throw new RequestException(
                        "EXIT_STATUS_" + exitStatus,
                        false,
                        errors.substring(Math.max(0, errors.length() - MAX_ERROR_LENGTH)));
            }
            acknowledgements.forEach(Runnable::run);
        } catch (IOException exception) {
            throw new IllegalStateException("cannot run kcat", exception);
        }
    }

    private static boolean writeEvents(
            ClientContext context, double eventsPerSecond, Process process, List<Runnable> acknowledgements) {
        var source = new EventSource(context.stream(), context.random(), eventsPerSecond, EventCodec.MetadataKind.TIME);
        long endMicros = context.chooseDeadlineMicros(MAX_LIFETIME);
        try (OutputStream input = process.getOutputStream()) {
            while (context.isRunning() && RunClock.getMicros() < endMicros) {
                for (EventSource.SentEvent event : source.awaitEvents(10)) {
                    input.write(event.getKeyBytes());
                    input.write('|');
                    input.write(event.value());
                    input.write('\n');
                    acknowledgements.add(event.acknowledgement());
                }
                input.flush();
            }
            return true;
        } catch (IOException brokenPipe) {
            return false;
        }
    }

    private static List<String> createCommand(ClientContext context) {
        Map<String, String> settings =
                new TreeMap<>(Security.getLibrdkafkaSettings(context.endpoints().credentials()));
        settings.put("bootstrap.servers", context.endpoints().kafkaEndpoints());
        settings.put("enable.idempotence", "true");
        settings.put("partitioner", "murmur2_random");
        settings.put("compression.type", context.chooseElement(KafkaClients.COMPRESSION_TYPES));
        settings.put("message.max.bytes", Integer.toString(KafkaClients.MAX_REQUEST_BYTES));
        settings.put("socket.timeout.ms", Integer.toString(KafkaClients.REQUEST_TIMEOUT_MILLIS));
        settings.put("message.timeout.ms", "0");
        // -E continues after an error that is not fatal, such as the loss of all connections.
        List<String> command =
                new ArrayList<>(List.of("kcat", "-F", "/dev/null", "-P", "-E", "-K|", "-t", context.getStreamName()));
        settings.forEach((name, value) -> command.add("-X" + name + "=" + value));
        return command;
    }
}
