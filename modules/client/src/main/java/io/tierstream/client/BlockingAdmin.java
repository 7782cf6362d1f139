package io.tierstream.client;

import io.tierstream.client.admin.AdminOperations;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.group.GroupOperations;
import io.tierstream.client.kafka.KafkaGroupQuery;
import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.GroupMessage.GroupSummary;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.SecurityMessage.CreateToken;
import io.tierstream.protocol.message.SecurityMessage.ListTokens;
import io.tierstream.protocol.message.SecurityMessage.RevokeToken;
import io.tierstream.protocol.message.SecurityMessage.Tokens;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Permission;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.Token;
import io.tierstream.protocol.model.TokenInfo;
import io.tierstream.protocol.model.TopicOptions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The {@link Admin} that runs {@link AdminOperations} on one of the client's loops and waits for them. */
final class BlockingAdmin implements Admin {
    private final ClientLoop loop;
    private final Executor decoders;

    BlockingAdmin(ClientLoop loop, Executor decoders) {
        this.loop = loop;
        this.decoders = decoders;
    }

    @Override
    public Layout createStream(String name, StreamConfig config, List<Bytes> splitKeys, TopicOptions topic) {
        return runAdminOperation(operations -> operations.createStream(name, config, splitKeys, topic));
    }

    @Override
    public Layout updateStream(String name, StreamUpdate update, TopicOptions topic) {
        return runAdminOperation(operations -> operations.updateStream(name, update, topic));
    }

    @Override
    public void truncateStream(String name, Instant beforeTime) {
        runAdminOperation(operations -> operations.truncateStream(name, beforeTime));
    }

    @Override
    public Instant truncateStream(String name, Duration age) {
        return runAdminOperation(operations -> operations.truncateStream(name, age));
    }

    @Override
    public Instant getClusterTime() {
        return runAdminOperation(operations -> operations.fetchClusterTime(Duration.ZERO));
    }

    @Override
    public void deleteStream(String name) {
        runAdminOperation(operations -> operations.deleteStream(name));
    }

    @Override
    public List<StreamInfo> listStreams() {
        return runAdminOperation(AdminOperations::listStreams);
    }

    @Override
    public Layout getLayout(String name) {
        return runAdminOperation(operations -> operations.getLayout(name));
    }

    @Override
    public StreamDescription describeStream(String name) {
        return runAdminOperation(operations -> operations.describeStream(name));
    }

    @Override
    public Layout scaleStream(String name, List<Bytes> splitKeys, List<Bytes> mergeKeys) {
        return runAdminOperation(operations -> operations.scaleStream(name, splitKeys, mergeKeys));
    }

    @Override
    public Layout movePartitions(String name, List<Integer> partitions) {
        return runAdminOperation(operations -> operations.movePartitions(name, partitions));
    }

    @Override
    public void flushStream(String name) {
        runAdminOperation(operations -> operations.flushStream(name));
    }

    @Override
    public void flushTable(String name) {
        runAdminOperation(operations -> operations.flushTable(name));
    }

    @Override
    public String getTableMetadataUrl(String name) {
        return runAdminOperation(operations -> operations.getTableVersion(name)).metadataUrl();
    }

    @Override
    public List<String> listChunkUrls(
            String name, Bytes keyPrefix, @Nullable Instant fromTime, @Nullable Instant toTime) {
        return runAdminOperation(operations -> operations.listChunkUrls(name, keyPrefix, fromTime, toTime));
    }

    @Override
    public String createSqlView(
            String name, Bytes keyPrefix, @Nullable Instant fromTime, @Nullable Instant toTime, String urlPrefix) {
        return runAdminOperation(operations -> operations.createSqlView(name, keyPrefix, fromTime, toTime, urlPrefix));
    }

    @Override
    public RestoreResult restoreCluster() {
        return runAdminOperation(AdminOperations::restoreCluster);
    }

    @Override
    public List<GroupSummary> listGroups(String streamName) {
        return runGroupOperation(groups -> groups.listGroups(streamName));
    }

    @Override
    public List<KafkaGroupDescription> describeKafkaGroups(String streamName) {
        return runInCallScope(
                cluster -> new KafkaGroupQuery(cluster, decoders, cluster.getRequestTimeoutNanos(), ignored -> {})
                        .describeGroups(streamName));
    }

    @Override
    public GroupDescription describeGroup(String streamName, String groupName) {
        return runGroupOperation(groups -> groups.describeGroup(streamName, groupName));
    }

    @Override
    public void resetGroup(String streamName, String groupName, GroupStart start) {
        runGroupOperation(groups -> groups.resetGroup(streamName, groupName, start));
    }

    @Override
    public void deleteGroup(String streamName, String groupName) {
        runGroupOperation(groups -> groups.deleteGroup(streamName, groupName));
    }

    @Override
    public ClusterStatus getClusterStatus() {
        return runAdminOperation(AdminOperations::getClusterStatus);
    }

    @Override
    public void declareNodeLost(int nodeId) {
        runAdminOperation(operations -> operations.declareNodeLost(nodeId));
    }

    @Override
    public void drainNode(int nodeId) {
        runAdminOperation(operations -> operations.setNodeDraining(nodeId, true));
    }

    @Override
    public void cancelDrain(int nodeId) {
        runAdminOperation(operations -> operations.setNodeDraining(nodeId, false));
    }

    @Override
    public void finalizeUpgrade() {
        runAdminOperation(operations -> operations.finalizeUpgrade());
    }

    @Override
    public void confirmClocks() {
        runAdminOperation(operations -> operations.confirmClocks());
    }

    @Override
    public void removeNode(int nodeId) {
        runAdminOperation(operations -> operations.removeNode(nodeId));
    }

    @Override
    public void changeVoters(List<Integer> addedIds, List<Integer> removedIds) {
        runAdminOperation(operations -> operations.changeVoters(addedIds, removedIds));
    }

    @Override
    public Token createToken(String principal, List<Permission> permissions) {
        String secret = Token.generateSecret();
        var request = new CreateToken(principal, List.copyOf(permissions), Token.hashSecret(secret));
        Tokens created = runInCallScope(cluster -> cluster.callController(request, Tokens.class));
        return new Token(created.tokens().get(0).tokenId(), secret);
    }

    @Override
    public List<TokenInfo> listTokens() {
        return runInCallScope(cluster -> cluster.callController(new ListTokens(), Tokens.class))
                .tokens();
    }

    @Override
    public void revokeToken(long tokenId) {
        runInCallScope(cluster -> cluster.callController(new RevokeToken(tokenId), Success.class));
    }

    private <T> T runAdminOperation(Function<AdminOperations, CompletableFuture<T>> operation) {
        return runInCallScope(cluster -> operation.apply(new AdminOperations(cluster)));
    }

    private <T> T runGroupOperation(Function<GroupOperations, CompletableFuture<T>> operation) {
        return runInCallScope(cluster -> operation.apply(new GroupOperations(cluster, decoders)));
    }

    /** An operation that continued after an interrupt could undo what its caller does next. */
    private <T> T runInCallScope(Function<ClusterClient, CompletableFuture<T>> operation) {
        var callerLeft = new AtomicBoolean();
        try {
            return loop.runOperation(() -> operation.apply(loop.getCluster().createCallScope(callerLeft::get)));
        } finally {
            callerLeft.set(true);
        }
    }
}
