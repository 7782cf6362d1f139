package io.tierstream.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.KafkaGroupDescription;
import io.tierstream.protocol.model.Permission;
import io.tierstream.protocol.model.Right;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.Token;
import io.tierstream.protocolserver.netty.LoopbackPorts;
import java.io.DataInputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigsOptions;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeConsumerGroupsOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeGroupsResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The refusal matrix of the Kafka port: every request without a token, and every topic operation beyond a token's rights. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class KafkaAccessTest {
    private static final String TOPIC = "private.topic";
    private static final String KEYED_STREAM = "private.keyed";
    private static final TopicPartition PARTITION = new TopicPartition(TOPIC, 0);
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private SecuredCluster secured;
    private int port;

    @BeforeAll
    void startCluster(@TempDir Path directory) throws Exception {
        port = LoopbackPorts.reserveRange(1);
        secured = new SecuredCluster(directory, 1, "kafka.port=" + port);
        var admin = secured.connectAdmin().getAdmin();
        admin.createStream(TOPIC, StreamConfig.DEFAULT.withPartitions(1), List.of());
        admin.createStream(KEYED_STREAM, StreamConfig.DEFAULT, List.of());
        produce(secured.adminToken, TOPIC);
        admin.flushStream(TOPIC);
    }

    @AfterAll
    void stopCluster() {
        secured.close();
    }

    @Test
    void closesAConnectionThatSendsAnyRequestBeforeItsToken() throws Exception {
        for (ApiKeys api : ApiKeys.values()) {
            if (api.hasValidVersion()
                    && !Set.of(ApiKeys.SASL_HANDSHAKE, ApiKeys.SASL_AUTHENTICATE)
                            .contains(api)) {
                var header = new RequestHeader(
                        api, (short) Math.max(api.oldestVersion(), Math.min(api.latestVersion(), 1)), "test", 1);
                ByteBuffer request = RequestUtils.serialize(
                        header.data(), header.headerVersion(), api.messageType.newRequest(), header.apiVersion());
                try (Socket socket = secured.connectTls(port)) {
                    socket.getOutputStream()
                            .write(ByteBuffer.allocate(Integer.BYTES + request.remaining())
                                    .putInt(request.remaining())
                                    .put(request)
                                    .array());
                    assertThat(socket.getInputStream().read() >= 0).as(api.name).isEqualTo(api == ApiKeys.API_VERSIONS);
                }
            }
        }
    }

    @Test
    void storesRecordsWithZeroAcksUntilTheProducerClosesAfterAnError() throws Exception {
        byte[] authentication = KafkaProtocolTest.encodeRequest(new SaslAuthenticateRequestData()
                .setAuthBytes(("\0\0" + secured.adminToken.formatWithSecret()).getBytes(StandardCharsets.UTF_8)));
        try (Socket socket = secured.connectTls(port)) {
            KafkaProtocolTest.writeFrame(socket, authentication.length, authentication);
            var input = new DataInputStream(socket.getInputStream());
            input.skipNBytes(input.readInt());
            KafkaProtocolTest.assertRecordsAreStoredAfterAnError(
                    secured.connectAdmin().getAdmin(), socket);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void authenticatesAfterVersion0OfTheHandshake(boolean isValid) throws Exception {
        var header = new RequestHeader(ApiKeys.SASL_HANDSHAKE, (short) 0, "test", 1);
        byte[] handshake = Utils.toArray(RequestUtils.serialize(
                header.data(),
                header.headerVersion(),
                new SaslHandshakeRequestData().setMechanism("PLAIN"),
                header.apiVersion()));
        Token token = isValid ? secured.adminToken : new Token(secured.adminToken.tokenId(), Token.generateSecret());
        byte[] message = ("\0\0" + token.formatWithSecret()).getBytes(StandardCharsets.UTF_8);
        try (Socket socket = secured.connectTls(port)) {
            var input = new DataInputStream(socket.getInputStream());
            KafkaProtocolTest.writeFrame(socket, handshake.length, handshake);
            assertThat(AbstractResponse.parseResponse(ByteBuffer.wrap(input.readNBytes(input.readInt())), header)
                            .errorCounts())
                    .containsOnlyKeys(Errors.NONE);

            KafkaProtocolTest.writeFrame(socket, message.length, message);

            if (isValid) {
                assertThat(input.readInt()).isZero();
                byte[] request = KafkaProtocolTest.encodeRequest(new MetadataRequestData());
                KafkaProtocolTest.writeFrame(socket, request.length, request);
                assertThat(input.readInt()).isPositive();
            } else {
                assertThat(input.read()).isEqualTo(-1);
            }
        }
    }

    @Test
    void refusesAWrongOrRevokedToken() {
        Token revoked = createToken("revoked", Right.ADMIN, "");
        secured.connectAdmin().getAdmin().revokeToken(revoked.tokenId());
        createToken("later", Right.READ, ""); // Returns once the node has a later table.
        for (Token token : List.of(revoked, new Token(secured.adminToken.tokenId(), Token.generateSecret()))) {
            assertThatThrownBy(() -> produce(token, TOPIC)).hasCauseInstanceOf(SaslAuthenticationException.class);
        }
    }

    @Test
    void allowsEachOperationOnlyWithItsRight() throws Exception {
        Token reader = createToken("reader", Right.READ, "private.");
        Token writer = createToken("writer", Right.APPEND, "private.");
        Token unrelatedToken = createToken("unrelated", Right.ADMIN, "public.");
        for (String topic : List.of(TOPIC, KEYED_STREAM)) {
            produce(writer, topic);
            assertThatThrownBy(() -> produce(reader, topic)).hasStackTraceContaining("AuthorizationException");
            assertThatThrownBy(() -> produce(unrelatedToken, topic)).hasStackTraceContaining("AuthorizationException");
        }
        consume(reader);
        assertThat(listKafkaGroups(secured.adminToken)).containsExactly("reader/group");
        assertThat(listKafkaGroups(reader)).containsExactly("group");
        assertThat(listKafkaGroups(createToken("other", Right.ADMIN, "private.")))
                .isEmpty();
        for (Token token : List.of(writer, unrelatedToken)) {
            assertThatThrownBy(() -> consume(token)).isInstanceOf(TopicAuthorizationException.class);
        }
        for (Token token : List.of(reader, writer, unrelatedToken)) {
            try (Admin admin = Admin.create(getSettings(token))) {
                assertThatThrownBy(admin.createTopics(List.of(new NewTopic("private.new", 1, (short) 1)))
                                .all()::get)
                        .hasCauseInstanceOf(TopicAuthorizationException.class);
                assertThatThrownBy(admin.deleteTopics(List.of(TOPIC)).all()::get)
                        .hasCauseInstanceOf(TopicAuthorizationException.class);
                assertThat(admin.listTopics().names().get()).hasSize(token.equals(unrelatedToken) ? 0 : 2);
                assertThat(admin.listGroups().all().get())
                        .extracting(GroupListing::groupId)
                        .isEqualTo(token.equals(reader) ? List.of("group") : List.of());
                var offsets = admin.listConsumerGroupOffsets("group").partitionsToOffsetAndMetadata();
                if (token.equals(writer)) {
                    assertThatThrownBy(offsets::get).hasCauseInstanceOf(GroupAuthorizationException.class);
                } else {
                    assertThat(offsets.get()).hasSize(token.equals(reader) ? 1 : 0);
                }
                if (!token.equals(reader)) {
                    assertThatThrownBy(admin.listOffsets(Map.of(PARTITION, OffsetSpec.latest()))
                                    .all()::get)
                            .hasCauseInstanceOf(TopicAuthorizationException.class);
                }
            }
        }
    }

    @Test
    void keepsAGroupFromTheTokensOfItsPrincipalThatCannotReadItsTopic() throws Exception {
        var partition = new TopicPartition("shop.orders", 0);
        var cluster = secured.connectAdmin().getAdmin();
        cluster.createStream(partition.topic(), StreamConfig.DEFAULT.withPartitions(1), List.of());
        var committed = Map.of(partition, new OffsetAndMetadata(1));
        Token mixed = secured.createToken(
                "shop", new Permission(Right.APPEND, "shop."), new Permission(Right.READ, "other."));
        try (Admin reader = Admin.create(getSettings(createToken("shop", Right.READ, "shop.")))) {
            reader.alterConsumerGroupOffsets("billing", committed).all().get();
            for (Token token : List.of(createToken("shop", Right.APPEND, "shop."), mixed)) {
                try (Admin admin = Admin.create(getSettings(token))) {
                    assertThatThrownBy(admin.alterConsumerGroupOffsets(
                                            "billing", Map.of(partition, new OffsetAndMetadata(999)))
                                    .all()::get)
                            .hasCauseInstanceOf(AuthorizationException.class);
                    assertThatThrownBy(admin.deleteConsumerGroups(List.of("billing"))
                                    .all()::get)
                            .hasCauseInstanceOf(GroupAuthorizationException.class);
                    if (token.equals(mixed)) {
                        assertThat(admin.listConsumerGroupOffsets("billing")
                                        .partitionsToOffsetAndMetadata()
                                        .get())
                                .isEmpty();
                    } else {
                        assertThatThrownBy(admin.describeConsumerGroups(List.of("billing"))
                                        .all()::get)
                                .hasCauseInstanceOf(GroupAuthorizationException.class);
                    }
                }
            }
            assertThat(reader.listConsumerGroupOffsets("billing")
                            .partitionsToOffsetAndMetadata()
                            .get())
                    .isEqualTo(committed);
            reader.deleteConsumerGroups(List.of("billing")).all().get();
        }
    }

    /** kafka-python decodes them before it checks the error. */
    @Test
    void refusedGroupDescriptionHasNoOmittedOperations() throws Exception {
        Token token = createToken("appender", Right.APPEND, "private.");
        var request =
                new DescribeGroupsRequestData().setGroups(List.of("audit")).setIncludeAuthorizedOperations(true);
        try (Socket socket = secured.connectTls(port)) {
            var input = new DataInputStream(socket.getInputStream());
            byte[] response = {};
            for (ApiMessage message : List.of(
                    new SaslAuthenticateRequestData()
                            .setAuthBytes(("\0\0" + token.formatWithSecret()).getBytes(StandardCharsets.UTF_8)),
                    request)) {
                byte[] frame = KafkaProtocolTest.encodeRequest(message);
                KafkaProtocolTest.writeFrame(socket, frame.length, frame);
                response = input.readNBytes(input.readInt());
            }

            var described = (DescribeGroupsResponse)
                    AbstractResponse.parseResponse(ByteBuffer.wrap(response), KafkaProtocolTest.createHeader(request));
            assertThat(described.data().groups()).singleElement().satisfies(group -> {
                assertThat(group.errorCode()).isEqualTo(Errors.GROUP_AUTHORIZATION_FAILED.code());
                assertThat(group.authorizedOperations()).isZero();
            });
        }
    }

    @ParameterizedTest
    @EnumSource(Right.class)
    void validatesAChangeOnlyForAnAdmin(Right right) throws Exception {
        try (var admin = Admin.create(getSettings(createToken("validator", right, "private.")))) {
            var setting = new AlterConfigOp(new ConfigEntry("retention.ms", "1"), AlterConfigOp.OpType.SET);
            var results = List.of(
                    admin.createTopics(
                                    List.of(new NewTopic("private.new", 1, (short) 1)),
                                    new CreateTopicsOptions().validateOnly(true))
                            .all(),
                    admin.incrementalAlterConfigs(
                                    Map.of(new ConfigResource(ConfigResource.Type.TOPIC, TOPIC), List.of(setting)),
                                    new AlterConfigsOptions().validateOnly(true))
                            .all());
            for (var result : results) {
                if (right == Right.ADMIN) {
                    result.get();
                } else {
                    assertThatThrownBy(result::get).hasCauseInstanceOf(TopicAuthorizationException.class);
                }
            }
            var operations = admin.describeTopics(
                            List.of(TOPIC), new DescribeTopicsOptions().includeAuthorizedOperations(true))
                    .allTopicNames()
                    .get()
                    .get(TOPIC)
                    .authorizedOperations();
            assertThat(operations.containsAll(List.of(AclOperation.ALTER, AclOperation.ALTER_CONFIGS)))
                    .isEqualTo(right == Right.ADMIN);
        }
    }

    /** kafka-python always requests them, and fails on the value that stands for an omitted field. */
    @Test
    void reportsTheAuthorizedOperationsIfTheyAreRequested() throws Exception {
        try (var admin = Admin.create(getSettings(createToken("auditor", Right.READ, "private.")))) {
            var topicOptions = new DescribeTopicsOptions().includeAuthorizedOperations(true);
            var clusterOptions = new DescribeClusterOptions().includeAuthorizedOperations(true);
            var groupOptions = new DescribeConsumerGroupsOptions().includeAuthorizedOperations(true);

            assertThat(admin.describeTopics(List.of(TOPIC), topicOptions)
                            .allTopicNames()
                            .get()
                            .get(TOPIC)
                            .authorizedOperations())
                    .containsOnly(AclOperation.READ, AclOperation.DESCRIBE, AclOperation.DESCRIBE_CONFIGS);
            assertThat(admin.describeCluster(clusterOptions)
                            .authorizedOperations()
                            .get())
                    .containsOnly(AclOperation.DESCRIBE, AclOperation.DESCRIBE_CONFIGS);
            assertThat(admin.describeConsumerGroups(List.of("audit"), groupOptions)
                            .all()
                            .get()
                            .get("audit")
                            .authorizedOperations())
                    .containsOnly(AclOperation.READ, AclOperation.DESCRIBE, AclOperation.DELETE);
            assertThat(admin.describeCluster().authorizedOperations().get()).isNull();
        }
    }

    private List<String> listKafkaGroups(Token token) {
        return secured.connectClient(token).getAdmin().describeKafkaGroups(TOPIC).stream()
                .map(KafkaGroupDescription::name)
                .toList();
    }

    private Token createToken(String principal, Right right, String prefix) {
        return secured.createToken(principal, new Permission(right, prefix));
    }

    private void produce(Token token, String topic) throws Exception {
        try (var producer = new KafkaProducer<>(getSettings(token), new StringSerializer(), new StringSerializer())) {
            producer.send(new ProducerRecord<>(topic, "key", "value")).get();
        }
    }

    private void consume(Token token) {
        Map<String, Object> settings = getSettings(token);
        settings.putAll(Map.of("group.id", "group", "enable.auto.commit", false));
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(PARTITION));
            consumer.seek(PARTITION, 0);
            assertThat(consumer.poll(TIMEOUT)).isNotEmpty();
            consumer.commitSync();
        }
    }

    private Map<String, Object> getSettings(Token token) {
        return secured.getKafkaSettings(port, token);
    }
}
