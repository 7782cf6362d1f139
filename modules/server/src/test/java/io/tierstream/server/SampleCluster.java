package io.tierstream.server;

import static io.tierstream.server.SampleCluster.MAIN_STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.ClientAuth;
import io.tierstream.client.Admin;
import io.tierstream.client.Event;
import io.tierstream.client.EventReader;
import io.tierstream.client.EventWriter;
import io.tierstream.client.GroupStart;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.StreamDescription;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.event.Header;
import io.tierstream.protocol.message.GroupMessage.GroupSummary;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.SegmentMessage;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.Token;
import io.tierstream.protocol.netty.NettyRuntime;
import io.tierstream.protocol.rpc.RequestChannel;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.server.security.ClusterAuthority;
import io.tierstream.server.security.SecurityDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.apache.kafka.clients.admin.AdminClient;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** A secured node with two buckets on the files of a format sample, and descriptions of what clients read from it. */
final class SampleCluster implements AutoCloseable {
    static final String MAIN_STREAM = "ordered";
    static final String WRITER_ID = "gateway";
    static final String KAFKA_GROUP = "consumers";
    static final String CUT_FILE = "cut";
    static final String READER_TOKEN_FILE = "reader.token";

    /** The security files that a sample keeps. It omits the certificates, which would expire. */
    static final List<String> SECURITY_FILES =
            List.of("security/admin.token", "security/nodes/" + SecuredCluster.HOST + "/cluster.properties");

    final SecuredCluster secured;
    final TierstreamClient client;
    final Admin admin;

    private final Path directory;
    private final int kafkaPort;

    SampleCluster(Path directory, int firstPort, String... settings) throws IOException {
        this.directory = directory;
        this.kafkaPort = firstPort + InProcessCluster.PORT_COUNT;
        var cluster = new InProcessCluster(directory, 1, firstPort);
        List<String> overrides = new ArrayList<>(List.of(
                "kafka.port=" + kafkaPort,
                "object-store.extra-buckets=" + cluster.createBucket("extra"),
                "scaling.automatic=false",
                "compaction.rate=0",
                "tiering.window-age=1d"));
        overrides.addAll(List.of(settings));
        secured = new SecuredCluster(directory, cluster, overrides);
        secured.startNode(1);
        boolean restoring = overrides.stream().anyMatch(setting -> setting.startsWith("restore.cluster-id="));
        client = restoring ? secured.connectOperator() : secured.connectAdmin();
        admin = client.getAdmin();
    }

    /** Generates new certificates, and extracts the selected files over them. */
    static void extractArchive(Path archive, Path directory, Predicate<String> nameFilter) throws IOException {
        new ClusterAuthority(directory.resolve("security")).generateFiles(List.of(SecuredCluster.HOST));
        try (var input = new ZipInputStream(Files.newInputStream(archive))) {
            for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
                if (nameFilter.test(entry.getName())) {
                    Path file = directory.resolve(entry.getName());
                    Files.createDirectories(file.getParent());
                    Files.copy(input, file, StandardCopyOption.REPLACE_EXISTING);
                }
            }
        }
    }

    Map<String, Object> getKafkaSettings() {
        return secured.getKafkaSettings(kafkaPort, secured.adminToken);
    }

    /** Sends the request that precedes the move of a container, with the node's certificate. */
    void writeCheckpoint() {
        var security = new SecurityDirectory(secured.authority.getNodeDirectory(SecuredCluster.HOST));
        var address = new Address(SecuredCluster.HOST, secured.cluster.getPort(1));
        var result = new CompletableFuture<Message>();
        try (var runtime = new NettyRuntime(result::completeExceptionally, security.createTls(ClientAuth.NONE))) {
            EventLoop loop = runtime.createLoop("sample-checkpoint");
            loop.execute(() -> new RequestChannel(loop, address, Service.ofContainer(0))
                    .sendRequest(
                            new SegmentMessage.WriteCheckpoint(),
                            Duration.ofMinutes(1).toNanos(),
                            result::complete));
            assertThat(result.join()).isInstanceOf(Message.Success.class);
        }
    }

    /** Reads each partition from its earliest to its latest offset, and requires the offsets to be consecutive. */
    List<String> describeKafkaRecords(StreamInfo stream) {
        List<String> lines = new ArrayList<>();
        Map<String, Object> settings = new HashMap<>(getKafkaSettings());
        settings.put("fetch.max.wait.ms", 10);
        try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            for (int index = 0; index < stream.countPartitions(); index++) {
                var partition = new TopicPartition(stream.name(), index);
                long offset = consumer.beginningOffsets(List.of(partition)).get(partition);
                long endOffset = consumer.endOffsets(List.of(partition)).get(partition);
                consumer.assign(List.of(partition));
                consumer.seek(partition, offset);
                while (offset < endOffset) {
                    for (var record : consumer.poll(Duration.ofMillis(100))) {
                        assertThat(record.offset()).isEqualTo(offset++);
                        lines.add("%d %d %s %d"
                                .formatted(
                                        index,
                                        record.offset(),
                                        Arrays.toString(record.key()),
                                        Arrays.hashCode(record.value())));
                    }
                }
            }
        }
        return lines;
    }

    /** Returns one sorted line for each event of each stream. */
    List<String> describeEvents() {
        return describeEvents(ReaderOptions.DEFAULT);
    }

    List<String> describeEvents(ReaderOptions options) {
        return admin.listStreams().stream()
                .flatMap(stream -> readEvents(client, stream.name(), options).stream())
                .toList();
    }

    /** Describes the streams, groups and tokens, and the reads that use the saved cut, the saved token and a page index. */
    List<String> describeMetadata() throws Exception {
        List<String> lines = new ArrayList<>();
        for (StreamInfo stream : admin.listStreams()) {
            describeStream(admin.describeStream(stream.name()), lines);
        }
        admin.listTokens()
                .forEach(token ->
                        lines.add("token %d %s %s".formatted(token.tokenId(), token.principal(), token.permissions())));
        try (var kafka = AdminClient.create(getKafkaSettings())) {
            kafka.listConsumerGroupOffsets(KAFKA_GROUP).partitionsToOffsetAndMetadata().get().entrySet().stream()
                    .map(entry -> "kafka-offset %s %d %s"
                            .formatted(
                                    entry.getKey(),
                                    entry.getValue().offset(),
                                    entry.getValue().metadata()))
                    .sorted()
                    .forEach(lines::add);
        }
        TierstreamClient reader =
                secured.connectClient(Token.parse(Files.readString(directory.resolve(READER_TOKEN_FILE))));
        var cut = GroupStart.Cut.decodeText(Files.readString(directory.resolve(CUT_FILE)));
        readEvents(reader, MAIN_STREAM, ReaderOptions.DEFAULT.withFromCut(cut))
                .forEach(event -> lines.add("after-cut " + event));
        readEvents(reader, MAIN_STREAM, ReaderOptions.DEFAULT.withKey("key-1"))
                .forEach(event -> lines.add("one-key " + event));
        return lines;
    }

    private void describeStream(StreamDescription description, List<String> lines) {
        StreamInfo stream = description.stream();
        StreamConfig config = stream.config();
        lines.add("stream %s id=%d epoch=%d start=%s events=%d"
                .formatted(
                        stream.name(),
                        stream.streamId(),
                        description.epoch(),
                        description.startTime(),
                        description.eventCount()));
        lines.add("  settings "
                + List.of(
                        config.routing(),
                        config.partitionCount(),
                        config.segmentTargetBytesPerSecond(),
                        config.retentionMillis(),
                        config.retentionBytes(),
                        config.priority(),
                        config.quotaBytesPerSecond()));
        description
                .activeSegments()
                .forEach(segment -> lines.add("  segment %d %s".formatted(segment.segmentId(), segment.range())));
        for (GroupSummary group : admin.listGroups(stream.name())) {
            GroupStart.Cut cut =
                    admin.describeGroup(stream.name(), group.name()).getCut();
            lines.add("  group %s %s".formatted(group.name(), new TreeMap<>(cut.getOffsets())));
        }
    }

    static String describeEvent(String streamName, Event event) {
        return "%s at %d:%d %d"
                .formatted(
                        describeContent(
                                streamName, event.key(), event.value(), event.eventTimeMicros(), event.headers()),
                        event.segmentId(),
                        event.offset(),
                        event.appendTimeMicros());
    }

    static List<String> readEvents(TierstreamClient client, String streamName, ReaderOptions options) {
        List<String> lines = new ArrayList<>();
        try (EventReader reader = client.createReader(streamName, options)) {
            while (!reader.isEndOfStream()) {
                for (Event event : reader.poll(Duration.ofSeconds(1))) {
                    lines.add(describeEvent(streamName, event));
                }
            }
        }
        return lines.stream().sorted().toList();
    }

    /** Returns the part of an event's line that its writer determines. */
    static String describeContent(
            String streamName, byte[] key, byte[] value, long eventTimeMicros, List<Header> headers) {
        return "%s %s %s %s %s"
                .formatted(
                        streamName,
                        describeBytes(key),
                        describeBytes(value),
                        eventTimeMicros == EventWriter.NO_EVENT_TIME ? "null" : eventTimeMicros,
                        headers.stream()
                                .map(header -> header.name() + "=" + describeBytes(header.value()))
                                .toList());
    }

    private static String describeBytes(byte[] bytes) {
        if (bytes == null) {
            return "null";
        }
        return bytes.length <= 16
                ? "'" + Bytes.wrap(bytes) + "'"
                : "%dB#%08x".formatted(bytes.length, Arrays.hashCode(bytes));
    }

    @Override
    public void close() {
        secured.close();
    }
}
