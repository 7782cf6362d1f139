package io.tierstream.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.tierstream.client.Admin;
import io.tierstream.client.EventWriter;
import io.tierstream.client.GroupOptions;
import io.tierstream.client.GroupReader;
import io.tierstream.client.GroupStart;
import io.tierstream.client.TierstreamClient;
import io.tierstream.client.WriterOptions;
import io.tierstream.protocol.message.GroupMessage.GroupSummary;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Permission;
import io.tierstream.protocol.model.Right;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.Token;
import io.tierstream.protocol.model.TokenInfo;
import io.tierstream.protocolserver.netty.LoopbackPorts;
import io.tierstream.store.catalog.CatalogManifest;
import io.tierstream.store.index.FrameCodec;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AdminClient;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writer ids, reader groups and Kafka groups that were used before a cluster was secured. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class EnablingSecurityTest {
    private static final String REFUSAL = "was used before security was enabled";
    private static final TopicPartition PARTITION = new TopicPartition("topic", 0);

    private SecuredCluster secured;
    private int kafkaPort;
    private Admin admin;
    private Token sharedToken;
    private Token ownToken;

    @BeforeAll
    void useClusterAndEnableSecurity(@TempDir Path directory) throws Exception {
        kafkaPort = LoopbackPorts.reserveRange(1);
        var cluster = new InProcessCluster(directory, 1);
        secured = new SecuredCluster(directory, cluster, List.of("kafka.port=" + kafkaPort));
        cluster.startNode(1, "kafka.port=" + kafkaPort);
        try (var client = TierstreamClient.connect(SecuredCluster.HOST + ":" + cluster.getPort(1));
                var kafka = AdminClient.create(Map.of("bootstrap.servers", SecuredCluster.HOST + ":" + kafkaPort))) {
            for (String stream : List.of("written", "read")) {
                client.getAdmin().createStream(stream);
                appendEvents(client, stream, "import", 3);
            }
            client.getAdmin()
                    .createStream("split", StreamConfig.DEFAULT, List.of(Bytes.ofUtf8("1"), Bytes.ofUtf8("2")));
            appendEvents(client, "split", "import", 1);
            client.getAdmin().resetGroup("split", "earlier", GroupStart.Boundary.START);
            assertThat(countGroupEvents(client, "group")).isEqualTo(3);
            appendEvents(client, "read", "import", 5);
            client.getAdmin().createStream(PARTITION.topic(), StreamConfig.DEFAULT.withPartitions(1), List.of());
            kafka.alterConsumerGroupOffsets("group", Map.of(PARTITION, new OffsetAndMetadata(7)))
                    .all()
                    .get();
        }
        cluster.removeNode(1).close();
        secured.startNode(1);
        admin = secured.connectAdmin().getAdmin();
        Permission[] permissions = {new Permission(Right.READ, ""), new Permission(Right.APPEND, "")};
        sharedToken = secured.createToken(TokenInfo.SHARED_PRINCIPAL, permissions);
        ownToken = secured.createToken("alice", permissions);
    }

    @AfterAll
    void stopCluster() {
        secured.close();
    }

    @Test
    void resentEventsAreNotStoredAgain() {
        TierstreamClient own = secured.connectClient(ownToken);
        TierstreamClient shared = secured.connectClient(sharedToken);

        assertThatThrownBy(() -> appendEvents(own, "written", "import", 4)).hasMessageContaining(REFUSAL);
        assertThat(admin.describeStream("written").eventCount()).isEqualTo(3);
        appendEvents(shared, "written", "import", 4);
        assertThat(admin.describeStream("written").eventCount()).isEqualTo(4);

        appendEvents(own, "written", "other", 1);
        assertThatThrownBy(() -> appendEvents(shared, "written", "other/alice", 2))
                .hasMessageContaining(REFUSAL);
        assertThat(admin.describeStream("written").eventCount()).isEqualTo(5);
    }

    /** The id has reached only the segment of the key 0. */
    @Test
    void refusedWriterIdStoresNoEventInTheSegmentsThatItHadNotReached() {
        TierstreamClient own = secured.connectClient(ownToken);

        assertThatThrownBy(() -> {
                    try (EventWriter writer =
                            own.createWriter("split", WriterOptions.DEFAULT.withCallerSequences("import"))) {
                        var _ = writer.appendWithSequence(1, "1".getBytes(UTF_8), "1".getBytes(UTF_8));
                        writer.flush();
                    }
                })
                .hasMessageContaining(REFUSAL);

        assertThat(admin.describeStream("split").eventCount()).isEqualTo(1);
        appendEvents(secured.connectClient(sharedToken), "split", "import", 3);
        appendEvents(own, "split", "other", 3);
        assertThat(admin.describeStream("split").eventCount()).isEqualTo(6);
    }

    @Test
    void establishedWriterIdContinuesAfterTheSharedPrincipalUsesItInAnotherSegment() {
        admin.createStream("established", StreamConfig.DEFAULT, List.of(Bytes.ofUtf8("m")));
        appendEvents(secured.connectClient(ownToken), "established", "import", 2);
        try (EventWriter writer = secured.connectClient(sharedToken)
                .createWriter("established", WriterOptions.DEFAULT.withCallerSequences("import"))) {
            var _ = writer.appendWithSequence(0, "z".getBytes(UTF_8), "z".getBytes(UTF_8));
            writer.flush();
        }

        appendEvents(secured.connectClient(ownToken), "established", "import", 4);

        assertThat(admin.describeStream("established").eventCount()).isEqualTo(5);
    }

    @Test
    void resetCreatesNoGroupUnderAnEarlierName() {
        Admin own = secured.connectClient(ownToken).getAdmin();

        assertThatThrownBy(() -> own.resetGroup("split", "earlier", GroupStart.Boundary.START))
                .hasMessageContaining(REFUSAL);

        assertThat(admin.listGroups("split")).map(GroupSummary::name).containsExactly(":shared/earlier");
    }

    @Test
    void readerGroupDeliversNoEventAgain() {
        TierstreamClient own = secured.connectClient(ownToken);
        TierstreamClient shared = secured.connectClient(sharedToken);

        assertThatThrownBy(() -> countGroupEvents(own, "group")).hasMessageContaining(REFUSAL);
        assertThat(countGroupEvents(shared, "group")).isEqualTo(2);

        assertThat(countGroupEvents(own, "other")).isEqualTo(5);
        assertThat(shared.getAdmin().listGroups("read")).map(GroupSummary::name).containsExactly("group");
        assertThat(admin.listGroups("read")).map(GroupSummary::name).containsExactly(":shared/group", "alice/other");
        assertThatThrownBy(() -> own.getAdmin().describeGroup("read", ":shared/group"))
                .hasMessageContaining("lacks the admin right");
        assertThatThrownBy(() -> shared.getAdmin().describeGroup("read", "alice/other"))
                .hasMessageContaining("lacks the admin right");
        assertThatThrownBy(() -> shared.getAdmin().describeGroup("read", ":shared/alice/other"))
                .hasMessageContaining("does not exist");
        admin.deleteGroup("read", ":shared/group");
        assertThat(countGroupEvents(own, "group")).isEqualTo(5);
    }

    @Test
    void kafkaGroupKeepsItsOffsets() throws Exception {
        assertThatThrownBy(() -> fetchOffsets(ownToken, "group")).hasCauseInstanceOf(GroupAuthorizationException.class);
        assertThat(fetchOffsets(ownToken, "other")).isEmpty();
        assertThat(fetchOffsets(sharedToken, "group").get(PARTITION).offset()).isEqualTo(7);
    }

    @Test
    void disablingSecurityIsRefusedUntilTheOperatorFollowsTheRunbook(@TempDir Path directory) throws Exception {
        try (var other = new SecuredCluster(directory, 1)) {
            try (TierstreamClient own = other.connectClient(other.createToken("alice", Permission.CLUSTER_ADMIN))) {
                own.getAdmin().createStream("read");
                appendEvents(own, "read", "import", 3);
                assertThat(countGroupEvents(own, "group")).isEqualTo(3);
                own.getAdmin().flushStream("read");
            }
            other.cluster.removeNode(1).close();

            assertThatThrownBy(() -> other.cluster.startNode(1)).hasMessageContaining("has run with security");

            Files.delete(other.cluster.getDataDirectory(1).resolve("secured"));
            other.cluster.startNode(1);
            assertThat(other.cluster.fatalErrors.take()).hasMessageContaining("was used with security");
            other.cluster.removeNode(1).close();

            deleteBucketMarker(other.cluster);
            other.cluster.startNode(1);
            try (var client = TierstreamClient.connect(SecuredCluster.HOST + ":" + other.cluster.getPort(1))) {
                Admin openAdmin = client.getAdmin();
                appendEvents(client, "read", "import/alice", 5);
                assertThat(openAdmin.describeStream("read").eventCount()).isEqualTo(5);
                assertThat(countGroupEvents(client, "alice/group")).isEqualTo(2);

                openAdmin.resetGroup("read", "alice/group", GroupStart.Boundary.START);
                assertThat(countGroupEvents(client, "alice/group")).isEqualTo(5);
                assertThatThrownBy(() -> openAdmin.resetGroup("read", "alice/new", GroupStart.Boundary.START))
                        .hasMessageContaining("must consist of");
            }
        }
    }

    @Test
    void kafkaGroupThatWasContinuedWithoutSecurityDoesNotReturnToItsOldOffsets(@TempDir Path directory)
            throws Exception {
        int port = LoopbackPorts.reserveRange(1);
        try (var other = new SecuredCluster(directory, 1, "kafka.port=" + port)) {
            other.connectAdmin()
                    .getAdmin()
                    .createStream(PARTITION.topic(), StreamConfig.DEFAULT.withPartitions(1), List.of());
            var reading = new Permission(Right.READ, "");
            var own = other.getKafkaSettings(port, other.createToken("alice", reading));
            var shared = other.getKafkaSettings(port, other.createToken(TokenInfo.SHARED_PRINCIPAL, reading));
            commitOffset(own, "group", 1);
            other.cluster.removeNode(1).close();
            Files.delete(other.cluster.getDataDirectory(1).resolve("secured"));
            deleteBucketMarker(other.cluster);
            other.cluster.startNode(1, "kafka.port=" + port);
            commitOffset(Map.of("bootstrap.servers", SecuredCluster.HOST + ":" + port), "group", 2);
            other.cluster.removeNode(1).close();
            other.startNode(1);
            other.createToken("later", reading); // Returns once the node accepts tokens.

            assertThatThrownBy(() -> fetchOffsets(own, "group")).hasCauseInstanceOf(GroupAuthorizationException.class);
            assertThat(fetchOffsets(shared, "group").get(PARTITION).offset()).isEqualTo(2);

            try (var kafka = AdminClient.create(shared)) {
                kafka.deleteConsumerGroups(List.of("group")).all().get();
            }
            commitOffset(own, "group", 3);
            commitOffset(shared, "group", 4); // With security, this is another application's group.
            assertThat(fetchOffsets(own, "group").get(PARTITION).offset()).isEqualTo(3);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreWithoutSecurityIsRefusedUntilTheOperatorFollowsTheRunbook(
            boolean beforeFormat4, @TempDir Path directory) throws Exception {
        String clusterId;
        try (var lost = new SecuredCluster(directory, 1)) {
            TierstreamClient own = lost.connectClient(lost.createToken("alice", Permission.CLUSTER_ADMIN));
            clusterId = own.getAdmin().getClusterStatus().view().clusterId();
            own.getAdmin().createStream("read");
            appendEvents(own, "read", "import", 3);
            assertThat(countGroupEvents(own, "group")).isEqualTo(3);
            own.getAdmin().flushStream("read");
        }

        try (var cluster = new InProcessCluster(directory, 1)) {
            if (beforeFormat4) {
                deleteBucketMarker(cluster);
                clearContainerCounts(cluster, directory.resolve("objects/bucket"));
            }
            cluster.startNode(1, "restore.cluster-id=" + clusterId, "data.directory=" + directory.resolve("restored"));
            TierstreamClient client = cluster.connectClient(1);
            assertThatThrownBy(client.getAdmin()::restoreCluster).hasMessageContaining("was used with security");

            deleteBucketMarker(cluster);
            client.getAdmin().restoreCluster();
            appendEvents(client, "read", "import/alice", 5);
            assertThat(client.getAdmin().describeStream("read").eventCount()).isEqualTo(5);
            assertThat(countGroupEvents(client, "alice/group")).isEqualTo(2);
        }
    }

    private static void deleteBucketMarker(InProcessCluster cluster) throws IOException, InterruptedException {
        assertThat(sendObjectRequest(cluster, "DELETE", "secured", new byte[0])).isEqualTo(204);
    }

    /** A manifest from before format version 4 decodes with {@code containerCount=0}. */
    private static void clearContainerCounts(InProcessCluster cluster, Path bucketDirectory) throws Exception {
        try (var paths = Files.walk(bucketDirectory.resolve("manifest"))) {
            for (Path path : paths.filter(Files::isRegularFile).toList()) {
                String key = bucketDirectory.relativize(path).toString();
                var manifest = CatalogManifest.decodeManifest(key, Unpooled.wrappedBuffer(Files.readAllBytes(path)));
                byte[] content = FrameCodec.encodeFrame(
                        CatalogManifest.class,
                        new CatalogManifest(
                                manifest.containerId(), manifest.completeBeforeMicros(), manifest.checkpoint(), 0));
                assertThat(sendObjectRequest(cluster, "PUT", key, content)).isEqualTo(200);
            }
        }
    }

    private static int sendObjectRequest(InProcessCluster cluster, String method, String key, byte[] content)
            throws IOException, InterruptedException {
        var request = HttpRequest.newBuilder(URI.create(cluster.createBucket("bucket") + "/" + key))
                .method(method, HttpRequest.BodyPublishers.ofByteArray(content))
                .build();
        try (var client = HttpClient.newHttpClient()) {
            return client.send(request, BodyHandlers.discarding()).statusCode();
        }
    }

    private Map<TopicPartition, OffsetAndMetadata> fetchOffsets(Token token, String groupId) throws Exception {
        return fetchOffsets(secured.getKafkaSettings(kafkaPort, token), groupId);
    }

    private static void commitOffset(Map<String, Object> settings, String groupId, long offset) throws Exception {
        try (var kafka = AdminClient.create(settings)) {
            kafka.alterConsumerGroupOffsets(groupId, Map.of(PARTITION, new OffsetAndMetadata(offset)))
                    .all()
                    .get();
        }
    }

    private static Map<TopicPartition, OffsetAndMetadata> fetchOffsets(Map<String, Object> settings, String groupId)
            throws Exception {
        try (var kafka = AdminClient.create(settings)) {
            return kafka.listConsumerGroupOffsets(groupId)
                    .partitionsToOffsetAndMetadata()
                    .get();
        }
    }

    /** Sends the sequences from 0, as a repeated import does. */
    private static void appendEvents(TierstreamClient client, String stream, String writerId, int eventCount) {
        try (EventWriter writer = client.createWriter(stream, WriterOptions.DEFAULT.withCallerSequences(writerId))) {
            for (int sequence = 0; sequence < eventCount; sequence++) {
                byte[] value = String.valueOf(sequence).getBytes(UTF_8);
                var _ = writer.appendWithSequence(sequence, value, value);
            }
            writer.flush();
        }
    }

    private static int countGroupEvents(TierstreamClient client, String groupName) {
        int eventCount = 0;
        try (GroupReader reader = client.joinReaderGroup("read", groupName, GroupOptions.DEFAULT.withFollow(false))) {
            while (!reader.isEndOfStream()) {
                eventCount += reader.poll(Duration.ofMillis(100)).size();
            }
            reader.commit();
        }
        return eventCount;
    }
}
