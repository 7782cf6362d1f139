package io.tierstream.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.KafkaGroupDescription;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Permission;
import io.tierstream.protocol.model.PrefixTopic;
import io.tierstream.protocol.model.Right;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.Token;
import io.tierstream.protocol.model.TokenInfo;
import io.tierstream.protocol.model.TopicOptions;
import io.tierstream.protocolserver.netty.LoopbackPorts;
import io.tierstream.testkit.ExpectedFailure;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.GroupNotEmptyException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** An admin names the Kafka group of another principal as {@code PRINCIPAL/GROUP}. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class KafkaGroupOwnersTest {
    private static final TopicPartition ORDERS = new TopicPartition("shop.orders", 0);
    private static final TopicPartition WAGES = new TopicPartition("staff.wages", 0);
    private static final Permission READ_ALL = new Permission(Right.READ, "");

    private final Map<Token, Admin> kafkaClients = new HashMap<>();
    private SecuredCluster secured;
    private int port;
    private Token tenant;
    private Token shopAdmin;

    @BeforeAll
    void startCluster(@TempDir Path directory) throws Exception {
        port = LoopbackPorts.reserveRange(1);
        secured = new SecuredCluster(directory, 1, "kafka.port=" + port);
        var admin = secured.connectAdmin().getAdmin();
        for (TopicPartition partition : List.of(ORDERS, WAGES)) {
            admin.createStream(partition.topic(), StreamConfig.DEFAULT.withPartitions(1), List.of());
        }
        tenant = secured.createToken("billing", READ_ALL);
        shopAdmin = secured.createToken("operator", new Permission(Right.ADMIN, "shop."), READ_ALL);
    }

    @AfterAll
    void stopCluster() {
        kafkaClients.values().forEach(Admin::close);
        secured.close();
    }

    @Test
    @ExpectedFailure(bug = "admin-reset-misses-kafka-group", message = "billing/team/invoices")
    void adminListsResetsAndDeletesTheGroupsOfItsStreams() throws Exception {
        Token shared = secured.createToken(TokenInfo.SHARED_PRINCIPAL, READ_ALL);
        for (Token admin : List.of(shopAdmin, secured.adminToken)) {
            commitOffset(tenant, "team/invoices", ORDERS, 100);
            assertThat(listGroups(admin, ORDERS)).contains("billing/team/invoices");

            commitOffset(admin, "billing/team/invoices", ORDERS, 40);
            assertThat(fetchOffsets(tenant, "team/invoices")).isEqualTo(Map.of(ORDERS, 40L));
            assertThat(fetchOffsets(admin, "billing/team/invoices")).isEqualTo(Map.of(ORDERS, 40L));

            deleteGroup(admin, "billing/team/invoices");
            assertThat(listGroups(secured.adminToken, ORDERS)).noneMatch(name -> name.endsWith("invoices"));

            commitOffset(shared, "earlier", ORDERS, 1);
            deleteGroup(admin, ":shared/earlier");
            assertThat(fetchOffsets(shared, "earlier")).isEmpty();
        }
    }

    @Test
    void adminHasNoAccessToTheOffsetsOfOtherStreams() throws Exception {
        commitOffset(tenant, "salaries", WAGES, 1);
        assertThat(fetchOffsets(shopAdmin, "billing/salaries")).isEmpty();
        assertThatThrownBy(() -> deleteGroup(shopAdmin, "billing/salaries"))
                .hasCauseInstanceOf(GroupIdNotFoundException.class);

        assertThat(listGroups(shopAdmin, WAGES)).isEmpty();
        assertThat(fetchOffsets(tenant, "salaries")).isEqualTo(Map.of(WAGES, 1L));
    }

    @Test
    @ExpectedFailure(bug = "admin-reset-misses-kafka-group", message = "shop.orders-0=2L")
    void adminReachesOnlyItsStreamsInAGroupOfSeveralStreams() throws Exception {
        commitOffset(tenant, "payroll", WAGES, 1);
        commitOffset(tenant, "payroll", ORDERS, 2);
        assertThat(listGroups(shopAdmin, WAGES)).isEmpty();
        assertThat(fetchOffsets(shopAdmin, "billing/payroll")).isEqualTo(Map.of(ORDERS, 2L));
        assertThatThrownBy(() -> commitOffset(shopAdmin, "billing/payroll", WAGES, 3))
                .hasCauseInstanceOf(TopicAuthorizationException.class);
        assertThatThrownBy(() -> getKafkaClient(shopAdmin)
                        .deleteConsumerGroupOffsets("billing/payroll", Set.of(WAGES))
                        .all()
                        .get())
                .hasCauseInstanceOf(TopicAuthorizationException.class);
        assertThatThrownBy(() -> deleteGroup(shopAdmin, "billing/payroll"))
                .hasCauseInstanceOf(GroupAuthorizationException.class);
        assertThat(fetchOffsets(tenant, "payroll")).isEqualTo(Map.of(WAGES, 1L, ORDERS, 2L));
    }

    @Test
    void idWithASlashStaysInItsOwnNamespace() throws Exception {
        Token reader = secured.createToken("reader", READ_ALL);
        commitOffset(shopAdmin, "billing/audit", ORDERS, 1);
        commitOffset(tenant, "audit", ORDERS, 2);

        commitOffset(reader, "billing/audit", ORDERS, 3);
        commitOffset(shopAdmin, "billing/audit", ORDERS, 4);

        assertThat(fetchOffsets(tenant, "audit")).isEqualTo(Map.of(ORDERS, 2L));
        assertThat(fetchOffsets(reader, "billing/audit")).isEqualTo(Map.of(ORDERS, 3L));
        assertThat(fetchOffsets(shopAdmin, "billing/audit")).isEqualTo(Map.of(ORDERS, 4L));
        assertThat(listGroups(reader, ORDERS)).containsExactly("billing/audit");
        assertThat(listGroups(shopAdmin, ORDERS))
                .contains("billing/audit")
                .noneMatch(name -> name.startsWith("operator/"));
        assertThat(listGroups(secured.adminToken, ORDERS)).contains("reader/billing/audit");
    }

    @Test
    void refusesAClusterAdminsRequestsWithAQualifiedName() throws Exception {
        Token admin = secured.adminToken;
        commitOffset(tenant, "team/refused", ORDERS, 100);
        commitOffset(secured.createToken(TokenInfo.SHARED_PRINCIPAL, READ_ALL), "refused", ORDERS, 100);

        for (String name : List.of("billing/team/refused", ":shared/refused")) {
            List<ThrowingCallable> requests = List.of(
                    () -> commitOffset(admin, name, ORDERS, 40),
                    () -> fetchOffsets(admin, name),
                    () -> describeGroup(admin, name),
                    () -> getKafkaClient(admin)
                            .deleteConsumerGroupOffsets(name, Set.of(ORDERS))
                            .all()
                            .get(),
                    () -> deleteGroup(admin, name));
            requests.forEach(
                    request -> assertThatThrownBy(request).hasCauseInstanceOf(GroupAuthorizationException.class));
        }

        assertThat(fetchOffsets(tenant, "team/refused")).isEqualTo(Map.of(ORDERS, 100L));
        assertThat(listGroups(admin, ORDERS))
                .filteredOn(name -> name.endsWith("refused"))
                .hasSize(2);
        deleteGroup(secured.createToken("billing", READ_ALL), "team/refused");
        assertThat(fetchOffsets(tenant, "team/refused")).isEmpty();
    }

    @Test
    void clusterAdminKeepsItsOwnIdsWithASlash() throws Exception {
        Token admin = secured.adminToken;
        commitOffset(tenant, "export-daily", ORDERS, 1);
        commitOffset(secured.createToken("other", READ_ALL), "export", ORDERS, 1);
        commitOffset(admin, "billing/export", ORDERS, 2);
        commitOffset(tenant, "export", ORDERS, 3);

        commitOffset(admin, "billing/export", ORDERS, 4);

        assertThat(fetchOffsets(admin, "billing/export")).isEqualTo(Map.of(ORDERS, 4L));
        assertThat(fetchOffsets(tenant, "export")).isEqualTo(Map.of(ORDERS, 3L));
    }

    @Test
    void adminOfATopicsNameHasNoAccessToTheGroupsOfItsStream() throws Exception {
        var partition = new TopicPartition("fleet.eu", 0);
        secured.connectAdmin()
                .getAdmin()
                .createStream(
                        "fleet",
                        StreamConfig.DEFAULT,
                        List.of(),
                        TopicOptions.DEFAULT.withPrefixTopics(
                                List.of(new PrefixTopic(partition.topic(), Bytes.ofUtf8("eu/")))));
        Token prefixAdmin = secured.createToken("operator", new Permission(Right.ADMIN, "fleet."));
        commitOffset(tenant, "trips", partition, 0);

        assertThatThrownBy(() -> deleteGroup(prefixAdmin, "billing/trips"))
                .hasCauseInstanceOf(GroupIdNotFoundException.class);

        assertThat(fetchOffsets(tenant, "trips")).isEqualTo(Map.of(partition, 0L));
    }

    @Test
    void listHasOnlyTheOwnGroupsWhileAnAdminDescribesThem() throws Exception {
        Token owner = secured.createToken("lister", READ_ALL);
        List<String> groupIds =
                IntStream.range(0, 40).mapToObj(index -> "listed-" + index).toList();
        for (String groupId : groupIds) {
            commitOffset(owner, groupId, ORDERS, 0);
        }
        commitOffset(shopAdmin, "unlisted", ORDERS, 0);

        for (int round = 0; round < 10; round++) {
            var descriptions = getKafkaClient(shopAdmin)
                    .describeConsumerGroups(groupIds.stream()
                            .map(groupId -> "lister/" + groupId)
                            .toList())
                    .all();
            do {
                assertThat(getKafkaClient(owner).listGroups().all().get())
                        .extracting(GroupListing::groupId)
                        .containsExactlyInAnyOrderElementsOf(groupIds);
            } while (!descriptions.isDone());
        }
    }

    @Test
    @ExpectedFailure(bug = "admin-reset-misses-kafka-group", message = "Expected size: 1 but was: 0")
    void adminSeesTheMembersOfARunningGroupButNeitherChangesNorJoinsIt() throws Exception {
        commitOffset(tenant, "running", ORDERS, 0);
        try (var member = createConsumer(tenant, "running");
                var adminMember = createConsumer(shopAdmin, "billing/running")) {
            waitForAssignment(member);

            assertThat(describeGroup(shopAdmin, "billing/running").members()).hasSize(1);
            assertThatThrownBy(() -> commitOffset(shopAdmin, "billing/running", ORDERS, 1))
                    .hasCauseInstanceOf(UnknownMemberIdException.class);
            assertThatThrownBy(() -> deleteGroup(shopAdmin, "billing/running"))
                    .hasCauseInstanceOf(GroupNotEmptyException.class);
            assertThatThrownBy(() -> waitForAssignment(adminMember)).isInstanceOf(GroupAuthorizationException.class);
            member.commitSync(Map.of(ORDERS, new OffsetAndMetadata(0)));
        }
    }

    private KafkaConsumer<String, String> createConsumer(Token token, String groupId) {
        Map<String, Object> settings = new HashMap<>(secured.getKafkaSettings(port, token));
        settings.put("group.id", groupId);
        return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    }

    private static void waitForAssignment(KafkaConsumer<String, String> consumer) {
        consumer.subscribe(List.of(ORDERS.topic()));
        while (consumer.assignment().isEmpty()) {
            consumer.poll(Duration.ofMillis(50));
        }
    }

    private Admin getKafkaClient(Token token) {
        return kafkaClients.computeIfAbsent(token, _ -> Admin.create(secured.getKafkaSettings(port, token)));
    }

    private void commitOffset(Token token, String groupId, TopicPartition partition, long offset) throws Exception {
        getKafkaClient(token)
                .alterConsumerGroupOffsets(groupId, Map.of(partition, new OffsetAndMetadata(offset)))
                .all()
                .get();
    }

    private Map<TopicPartition, Long> fetchOffsets(Token token, String groupId) throws Exception {
        return getKafkaClient(token)
                .listConsumerGroupOffsets(groupId)
                .partitionsToOffsetAndMetadata()
                .get()
                .entrySet()
                .stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().offset()));
    }

    private ConsumerGroupDescription describeGroup(Token token, String groupId) throws Exception {
        return getKafkaClient(token)
                .describeConsumerGroups(List.of(groupId))
                .all()
                .get()
                .get(groupId);
    }

    private void deleteGroup(Token token, String groupId) throws Exception {
        getKafkaClient(token).deleteConsumerGroups(List.of(groupId)).all().get();
    }

    private List<String> listGroups(Token token, TopicPartition partition) {
        return secured.connectClient(token).getAdmin().describeKafkaGroups(partition.topic()).stream()
                .map(KafkaGroupDescription::name)
                .toList();
    }
}
