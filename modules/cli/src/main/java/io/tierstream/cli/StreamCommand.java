package io.tierstream.cli;

import io.tierstream.cli.output.Output;
import io.tierstream.client.Admin;
import io.tierstream.client.StreamDescription;
import io.tierstream.client.StreamUpdate;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TopicOptions;
import io.tierstream.text.JsonReports;
import io.tierstream.text.TimeArgument;
import io.tierstream.text.TimeParser;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tierstream stream}: one subcommand for each stream operation of {@link Admin}. */
@Command(
        name = "stream",
        description = "Create, inspect, scale and delete streams.",
        synopsisSubcommandLabel = "COMMAND",
        addMethodSubcommands = false)
final class StreamCommand {
    static final String NAME_HELP = "The name of the stream.";

    private static final Duration FLUSH_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration REMOVAL_TIMEOUT = Duration.ofMinutes(1);

    @Command(
            name = "create",
            description = "Create a stream, and return when it accepts appends.",
            footer = {
                "%nExamples:",
                "  tierstream stream create fleet --split-at eu/ --split-at us/ --retention 730d",
                "  tierstream stream create orders --routing hashed --priority high",
                "  tierstream stream create clicks --routing partitioned --partitions 12"
            })
    void createStream(
            @Parameters(paramLabel = "NAME", description = NAME_HELP) String name,
            @Option(
                            names = "--routing",
                            paramLabel = "ordered|hashed|partitioned",
                            defaultValue = "ordered",
                            description = "ordered (default) keeps a key prefix in few segments; hashed spreads keys"
                                    + " that only ever grow; partitioned has fixed partitions, as in Kafka.")
                    Routing routing,
            @Option(
                            names = "--partitions",
                            paramLabel = "N",
                            description = "The fixed partition count of a partitioned stream.")
                    @Nullable
                    Integer partitionCount,
            @Option(names = "--split-at", paramLabel = "KEY", description = "Start a segment at KEY.") @Nullable
                    List<Bytes> splitKeys,
            @Mixin StreamSettingOptions settings,
            @Mixin ConnectionOptions connection) {
        StreamConfig config = settings.createConfig(routing, partitionCount);
        TopicOptions topic = settings.createTopicOptions();
        printLayout(
                "Created", connection.callAdmin(admin -> admin.createStream(name, config, getKeys(splitKeys), topic)));
    }

    @Command(
            name = "list",
            description = "List the streams and their settings.",
            footer = {"%nExample:", "  tierstream stream list --json"})
    void listStreams(
            @Option(names = "--json", description = "Print one JSON object.") boolean json,
            @Mixin ConnectionOptions connection)
            throws IOException {
        List<StreamInfo> streams = connection.callAdmin(Admin::listStreams);
        if (json) {
            StreamReport.printListJson(streams);
        } else {
            StreamReport.printListText(streams);
        }
    }

    @Command(
            name = "describe",
            description = "Show the settings, totals and active segments of a stream.",
            footer = {"%nExample:", "  tierstream stream describe fleet --json | jq .untiered_bytes"})
    void describeStream(
            @Parameters(paramLabel = "NAME", description = NAME_HELP) String name,
            @Option(names = "--json", description = "Print one JSON object.") boolean json,
            @Mixin ConnectionOptions connection)
            throws IOException {
        StreamDescription description = connection.callAdmin(admin -> admin.describeStream(name));
        if (json) {
            Output.printJson(JsonReports.describeStream(description));
        } else {
            StreamReport.printDescriptionText(description);
        }
    }

    @Command(
            name = "update",
            description = "Change the given settings of a stream.",
            footer = {"%nExample:", "  tierstream stream update fleet --segment-target 1MB/s"})
    void updateStream(
            @Parameters(paramLabel = "NAME", description = NAME_HELP) String name,
            @Mixin StreamSettingOptions settings,
            @Mixin ConnectionOptions connection) {
        StreamUpdate update = settings.createUpdate();
        TopicOptions topic = settings.createTopicOptions();
        if (update.equals(new StreamUpdate(null, null, null)) && topic.equals(TopicOptions.DEFAULT)) {
            throw Converters.createUsageError(
                    "pass at least one of --segment-target, --retention, --retention-size, --priority, --quota, --column, --storage, --topic-boundary, --topic-partitions and --prefix-topic");
        }
        Layout layout = connection.callAdmin(admin -> admin.updateStream(name, update, topic));
        StreamReport.printListText(List.of(layout.stream()));
    }

    @Command(
            name = "truncate",
            description = "Expire the events that were appended before a time, and free their objects.",
            footer = {"%nExample:", "  tierstream stream truncate fleet --before 2027-01-01"})
    void truncateStream(
            @Parameters(paramLabel = "NAME", description = NAME_HELP) String name,
            @Option(
                            names = "--before",
                            required = true,
                            paramLabel = "TIME",
                            description = "Exclusive: " + TimeParser.FORMS + ".")
                    TimeArgument before,
            @Mixin ConnectionOptions connection) {
        try (TierstreamClient client = connection.connectClient(REMOVAL_TIMEOUT)) {
            Instant beforeTime = switch (before) {
                case TimeArgument.Relative(Duration age) -> client.getAdmin().truncateStream(name, age);
                case TimeArgument.Absolute(Instant time) -> {
                    client.getAdmin().truncateStream(name, time);
                    yield time;
                }
            };
            System.out.printf("Truncated stream %s before %s.%n", name, beforeTime);
        }
    }

    @Command(
            name = "delete",
            description = "Delete a stream with its events and reader groups. This cannot be undone.",
            footer = {"%nExample:", "  tierstream stream delete fleet"})
    void deleteStream(
            @Parameters(paramLabel = "NAME", description = NAME_HELP) String name,
            @Mixin ConnectionOptions connection) {
        try (TierstreamClient client = connection.connectClient(REMOVAL_TIMEOUT)) {
            client.getAdmin().deleteStream(name);
        }
        System.out.printf("Deleted stream %s.%n", name);
    }

    @Command(
            name = "scale",
            description = "Split or merge segments, and return when the new ones accept appends.",
            footer = {
                "%nExamples:",
                "  tierstream stream scale fleet --split-at us-west/ --split-at us-west0",
                "  tierstream stream scale fleet --merge-at us-west/"
            })
    void scaleStream(
            @Parameters(paramLabel = "NAME", description = NAME_HELP) String name,
            @Option(names = "--split-at", paramLabel = "KEY", description = "Start a segment at KEY.") @Nullable
                    List<Bytes> splitKeys,
            @Option(
                            names = "--merge-at",
                            paramLabel = "KEY",
                            description = "Merge the segment that starts at KEY with the one before it.")
                    @Nullable
                    List<Bytes> mergeKeys,
            @Mixin ConnectionOptions connection) {
        if (splitKeys == null && mergeKeys == null) {
            throw Converters.createUsageError("pass --split-at or --merge-at");
        }
        printLayout(
                "Scaled",
                connection.callAdmin(admin -> admin.scaleStream(name, getKeys(splitKeys), getKeys(mergeKeys))));
    }

    @Command(
            name = "move",
            description = "Continue partitions of a partitioned stream on other stores. Their offsets continue too.",
            footer = {"%nExample:", "  tierstream stream move clicks --partition 0,3"})
    void movePartitions(
            @Parameters(paramLabel = "NAME", description = NAME_HELP) String name,
            @Option(
                            names = "--partition",
                            paramLabel = "N",
                            split = ",",
                            required = true,
                            description = "A partition to move.")
                    List<Integer> partitions,
            @Mixin ConnectionOptions connection) {
        printLayout("Moved", connection.callAdmin(admin -> admin.movePartitions(name, partitions)));
    }

    @Command(
            name = "flush",
            description = "Return when every event acknowledged so far is in object storage and in the Iceberg table.",
            footer = {"%nExample:", "  tierstream stream flush fleet"})
    void flushStream(
            @Parameters(paramLabel = "NAME", description = NAME_HELP) String name,
            @Mixin ConnectionOptions connection) {
        try (TierstreamClient client = connection.connectClient(FLUSH_TIMEOUT);
                var _ = Progress.startReports("waiting for uploads to object storage")) {
            client.getAdmin().flushTable(name);
        }
        System.out.printf("Flushed stream %s to object storage.%n", name);
    }

    @Command(
            name = "table",
            description = "Print the URL of the current metadata file of the stream's Iceberg table.",
            footer = {"%nExample:", "  tierstream stream table fleet"})
    void printTableUrl(
            @Parameters(paramLabel = "NAME", description = NAME_HELP) String name,
            @Option(names = "--json", description = "Print one JSON object.") boolean json,
            @Mixin ConnectionOptions connection)
            throws IOException {
        String url = connection.callAdmin(admin -> admin.getTableMetadataUrl(name));
        if (json) {
            Output.printJson(Map.of("name", name, "metadata_url", url));
        } else {
            System.out.println(url);
        }
    }

    @Command(
            name = "files",
            description = {
                "Print the s3:// URLs of the stream's Parquet chunks.",
                "A chunk that matches the options can also hold other events."
            },
            footer = {"%nExample:", "  tierstream stream files fleet --key-prefix us-west/ --from 2027-01-01 --to 1d"})
    void listFiles(
            @Parameters(paramLabel = "NAME", description = NAME_HELP) String name,
            @Mixin ChunkSelectionOptions selection,
            @Mixin ConnectionOptions connection) {
        Converters.checkTimeOrder(selection.fromTime, selection.toTime, connection);
        Instant fromTime = connection.resolveTime(selection.fromTime);
        Instant toTime = connection.resolveTime(selection.toTime);
        connection
                .callAdmin(admin -> admin.listChunkUrls(name, selection.keyPrefix, fromTime, toTime))
                .forEach(System.out::println);
    }

    @Command(
            name = "sql",
            description = "Print a DuckDB view of the stream's tiered, unexpired events, without gaps.",
            footer = {"%nExample:", "  tierstream stream sql fleet --key-prefix us-west/ --from 7d > view.sql"})
    void printSqlView(
            @Parameters(paramLabel = "NAME", description = NAME_HELP) String name,
            @Mixin ChunkSelectionOptions selection,
            @Option(
                            names = "--object-store-dir",
                            paramLabel = "DIR",
                            description = "Read the files of the emulator's data directory instead of s3:// URLs.")
                    @Nullable
                    Path directory,
            @Mixin ConnectionOptions connection) {
        Converters.checkTimeOrder(selection.fromTime, selection.toTime, connection);
        Instant fromTime = connection.resolveTime(selection.fromTime);
        Instant toTime = connection.resolveTime(selection.toTime);
        String urlPrefix =
                directory == null ? "s3://" : directory.toAbsolutePath().normalize() + "/";
        String statement = connection.callAdmin(
                admin -> admin.createSqlView(name, selection.keyPrefix, fromTime, toTime, urlPrefix));
        System.out.println(statement);
    }

    private static List<Bytes> getKeys(@Nullable List<Bytes> optionValues) {
        return Objects.requireNonNullElse(optionValues, List.of());
    }

    private static void printLayout(String verb, Layout layout) {
        System.out.printf(
                "%s stream %s: epoch %d, active segments: %d.%n",
                verb, layout.stream().name(), layout.epoch(), layout.segments().size());
    }
}
