package io.tierstream.cli;

import io.tierstream.cli.output.Output;
import io.tierstream.client.Admin;
import io.tierstream.client.GroupDescription;
import io.tierstream.client.GroupStart;
import io.tierstream.client.KafkaGroupDescription;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.text.TimeParser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tierstream group}: one subcommand for each reader group operation of {@link Admin}. */
@Command(
        name = "group",
        description = "Inspect, reset and delete the reader groups of a stream.",
        synopsisSubcommandLabel = "COMMAND",
        addMethodSubcommands = false)
final class GroupCommand {
    private static final String GROUP_HELP = "The name of the reader group.";
    private static final String JSON_HELP = "Print one JSON object.";

    @Command(
            name = "list",
            description = "List the reader groups and Kafka consumer groups of a stream.",
            footer = {"%nExample:", "  tierstream group list fleet"})
    void listGroups(
            @Parameters(paramLabel = "STREAM", description = StreamCommand.NAME_HELP) String streamName,
            @Option(names = "--json", description = JSON_HELP) boolean json,
            @Mixin ConnectionOptions connection)
            throws IOException {
        try (TierstreamClient client = connection.connectClient()) {
            Admin admin = client.getAdmin();
            GroupReport.printList(
                    streamName, admin.listGroups(streamName), admin.describeKafkaGroups(streamName), json);
        }
    }

    @Command(
            name = "describe",
            description =
                    "Show the members, committed positions and lag of a reader group, or else of a Kafka consumer group.",
            footer = {"%nExample:", "  tierstream group describe fleet dispatch --json | jq .lag_event_count"})
    void describeGroup(
            @Parameters(paramLabel = "STREAM", description = StreamCommand.NAME_HELP) String streamName,
            @Parameters(paramLabel = "GROUP", description = GROUP_HELP) String groupName,
            @Option(names = "--json", description = JSON_HELP) boolean json,
            @Mixin ConnectionOptions connection)
            throws IOException {
        try (TierstreamClient client = connection.connectClient()) {
            Admin admin = client.getAdmin();
            try {
                GroupReport.printDescription(admin.describeGroup(streamName, groupName), json);
            } catch (TierstreamException exception) {
                if (exception.getCode() != ErrorCode.GROUP_NOT_FOUND
                        && exception.getCode() != ErrorCode.STREAM_NOT_FOUND
                        && exception.getCode() != ErrorCode.INVALID_ARGUMENT) {
                    throw exception;
                }
                // A prefix topic is no stream, and has only Kafka groups.
                KafkaGroupDescription kafkaGroup = admin.describeKafkaGroups(streamName).stream()
                        .filter(group -> group.name().equals(groupName)
                                && group.streamName().equals(streamName))
                        .findFirst()
                        .orElseThrow(() -> exception.getCode() == ErrorCode.GROUP_NOT_FOUND
                                ? exception
                                : new TierstreamException(
                                        ErrorCode.GROUP_NOT_FOUND,
                                        "topic='%s' has no group name='%s'".formatted(streamName, groupName)));
                GroupReport.printKafkaDescription(kafkaGroup, json);
            }
        }
    }

    @Command(
            name = "reset",
            description = "Move a reader group, or create it, and describe it. Running members continue there.",
            footer = {
                "%nExamples:",
                "  tierstream group reset fleet dispatch --to 15m",
                "  tierstream group describe fleet dispatch --json > saved.json",
                "  tierstream group reset fleet dispatch --cut saved.json"
            })
    void resetGroup(
            @Parameters(paramLabel = "STREAM", description = StreamCommand.NAME_HELP) String streamName,
            @Parameters(paramLabel = "GROUP", description = GROUP_HELP) String groupName,
            @Option(
                            names = "--to",
                            paramLabel = "start|tail|TIME",
                            description = "TIME is an inclusive append time: " + TimeParser.FORMS + ".")
                    @Nullable
                    String position,
            @Option(
                            names = "--cut",
                            paramLabel = "FILE",
                            description = "The output of `group describe --json` for any group of the stream.")
                    @Nullable
                    Path cutFile,
            @Option(names = "--json", description = JSON_HELP) boolean json,
            @Mixin ConnectionOptions connection)
            throws IOException {
        if ((position == null) == (cutFile == null)) {
            throw Converters.createUsageError("pass exactly one of --to and --cut");
        }
        GroupStart start = position != null
                ? Converters.convertStart("--to", position, connection)
                : CutFile.readCut(Objects.requireNonNull(cutFile));
        GroupDescription description = connection.callAdmin(admin -> {
            refuseKafkaGroup(admin, streamName, groupName);
            admin.resetGroup(streamName, groupName, start);
            return admin.describeGroup(streamName, groupName);
        });
        GroupReport.printDescription(description, json);
    }

    @Command(
            name = "delete",
            description = "Delete a reader group and its positions. Running members fail.",
            footer = {"%nExample:", "  tierstream group delete fleet dispatch"})
    void deleteGroup(
            @Parameters(paramLabel = "STREAM", description = StreamCommand.NAME_HELP) String streamName,
            @Parameters(paramLabel = "GROUP", description = GROUP_HELP) String groupName,
            @Option(names = "--json", description = JSON_HELP) boolean json,
            @Mixin ConnectionOptions connection)
            throws IOException {
        try (TierstreamClient client = connection.connectClient()) {
            refuseKafkaGroup(client.getAdmin(), streamName, groupName);
            client.getAdmin().deleteGroup(streamName, groupName);
        }
        if (json) {
            Output.printJson(Map.of("deleted", groupName));
        } else {
            System.out.printf("Deleted group %s of stream %s.%n", groupName, streamName);
        }
    }

    /** {@code list} and {@code describe} show both kinds of group, and a reset would create a reader group of the same name. */
    private static void refuseKafkaGroup(Admin admin, String streamName, String groupName) {
        if (admin.listGroups(streamName).stream()
                        .noneMatch(group -> group.name().equals(groupName))
                && admin.describeKafkaGroups(streamName).stream()
                        .anyMatch(group -> group.name().equals(groupName))) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    ("group='%s' of stream='%s' is a Kafka group; reset or delete it with Kafka's tools, such as"
                                    + " kafka-consumer-groups.sh. A reader group of this name is created by its first reader")
                            .formatted(groupName, streamName));
        }
    }
}
