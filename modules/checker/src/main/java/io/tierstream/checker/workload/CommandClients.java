package io.tierstream.checker.workload;

import io.tierstream.checker.cluster.Launcher;
import io.tierstream.checker.history.Interval;
import io.tierstream.checker.history.ReadHistory;
import io.tierstream.checker.history.RunClock;
import io.tierstream.checker.history.Selection;
import java.util.ArrayList;
import java.util.List;

/** Appends and reads with the {@code tierstream} command. Its errors have no code, so status 1 counts as retryable. */
final class CommandClients {
    private CommandClients() {}

    static void sendBatch(ClientContext context, String writerId, List<EventSource.SentEvent> events) {
        List<String> arguments = List.of(
                "append",
                context.getStreamName(),
                "--key-field",
                EventCodec.KEY_FIELD,
                "--sequence-field",
                EventCodec.SEQUENCE_FIELD,
                "--writer-id",
                writerId);
        checkStatus(Launcher.runCommand(
                context.endpoints().nativeEndpoints(),
                context.endpoints().credentials(),
                arguments,
                JsonLines.encodeEvents(events)));
    }

    static void readRandomSelection(ClientContext context) {
        Selection selection = Selections.chooseKeysAndTimes(context);
        if (!selection.hasFromTime()) { // The output is held in memory.
            selection = selection.withKeys(EventSource.chooseTruckPrefix(context.random()), false);
        }
        List<String> arguments = new ArrayList<>(List.of("read", context.getStreamName(), "--format", "json"));
        JsonLines.encodeSelection(selection)
                .forEach((name, value) -> arguments.add("--" + name.replace('_', '-') + "=" + value));
        long requestMicros = RunClock.getMicros();
        Launcher.Result result = Launcher.runCommand(
                context.endpoints().nativeEndpoints(), context.endpoints().credentials(), arguments, new byte[0]);
        Interval interval = RunClock.getIntervalSince(requestMicros);
        ReadHistory read = context.stream().addRead(context.name(), ReadHistory.Kind.READER, selection, interval);
        result.output()
                .lines()
                .forEach(line -> read.recordDelivery(
                        JsonLines.decodeDelivery(context.getStreamName(), JsonLines.parseLine(line)), interval));
        checkStatus(result);
        read.recordEnd(interval);
    }

    private static void checkStatus(Launcher.Result result) {
        if (result.exitStatus() != 0) {
            throw new RequestException(
                    "EXIT_STATUS_" + result.exitStatus(), result.exitStatus() == 1, result.errorOutput());
        }
    }
}
