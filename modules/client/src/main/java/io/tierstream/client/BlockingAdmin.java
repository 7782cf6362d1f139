package io.tierstream.client;

import io.tierstream.client.admin.AdminOperations;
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
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The {@link Admin} that runs {@link AdminOperations} on one of the client's loops and waits for them. */
final class BlockingAdmin implements Admin {
    private final ClientLoop loop;
    private final AdminOperations operations;
    private final GroupOperations groups;

    BlockingAdmin(ClientLoop loop, Executor decoders) {
        this.loop = loop;
        this.operations = new AdminOperations(loop.getCluster());
        this.groups = new GroupOperations(loop.getCluster(), decoders);
    }

    @Override
    public Layout createStream(String name, StreamConfig config, List<Bytes> splitKeys) {
        return loop.runOperation(() -> operations.createStream(name, config, splitKeys));
    }

    @Override
    public Layout updateStream(String name, StreamUpdate update) {
        return loop.runOperation(() -> operations.updateStream(name, update));
    }

    @Override
    public void truncateStream(String name, Instant beforeTime) {
        loop.runOperation(() -> operations.truncateStream(name, beforeTime));
    }

    @Override
    public Instant truncateStream(String name, Duration age) {
        return loop.runOperation(() -> operations.truncateStream(name, age));
    }

    @Override
    public Instant getClusterTime() {
        return loop.runOperation(() -> operations.fetchClusterTime(Duration.ZERO));
    }

    @Override
    public void deleteStream(String name) {
        loop.runOperation(() -> operations.deleteStream(name));
    }

    @Override
    public List<StreamInfo> listStreams() {
        return loop.runOperation(operations::listStreams);
    }

    @Override
    public Layout getLayout(String name) {
        return loop.runOperation(() -> operations.getLayout(name));
    }

    @Override
    public StreamDescription describeStream(String name) {
        return loop.runOperation(() -> operations.describeStream(name));
    }

    @Override
    public Layout scaleStream(String name, List<Bytes> splitKeys, List<Bytes> mergeKeys) {
        return loop.runOperation(() -> operations.scaleStream(name, splitKeys, mergeKeys));
    }

    @Override
    public Layout movePartitions(String name, List<Integer> partitions) {
        return loop.runOperation(() -> operations.movePartitions(name, partitions));
    }

    @Override
    public void flushStream(String name) {
        loop.runOperation(() -> operations.flushStream(name));
    }

    @Override
    public void flushTable(String name) {
        loop.runOperation(() -> operations.flushTable(name));
    }

    @Override
    public String getTableMetadataUrl(String name) {
        return loop.runOperation(() -> operations.getTableVersion(name)).metadataUrl();
    }

    @Override
    public List<String> listChunkUrls(
            String name, Bytes keyPrefix, @Nullable Instant fromTime, @Nullable Instant toTime) {
        return loop.runOperation(() -> operations.listChunkUrls(name, keyPrefix, fromTime, toTime));
    }

    @Override
    public String createSqlView(
            String name, Bytes keyPrefix, @Nullable Instant fromTime, @Nullable Instant toTime, String urlPrefix) {
        return loop.runOperation(() -> operations.createSqlView(name, keyPrefix, fromTime, toTime, urlPrefix));
    }

    @Override
    public RestoreResult restoreCluster() {
        return loop.runOperation(operations::restoreCluster);
    }

    @Override
    public List<GroupSummary> listGroups(String streamName) {
        return loop.runOperation(() -> groups.listGroups(streamName));
    }

    @Override
    public List<KafkaGroupDescription> describeKafkaGroups(String streamName) {
        return loop.runOperation(() -> new KafkaGroupQuery(loop.getCluster()).describeGroups(streamName));
    }

    @Override
    public GroupDescription describeGroup(String streamName, String groupName) {
        return loop.runOperation(() -> groups.describeGroup(streamName, groupName));
    }

    @Override
    public void resetGroup(String streamName, String groupName, GroupStart start) {
        loop.runOperation(() -> groups.resetGroup(streamName, groupName, start));
    }

    @Override
    public void deleteGroup(String streamName, String groupName) {
        loop.runOperation(() -> groups.deleteGroup(streamName, groupName));
    }

    @Override
    public ClusterStatus getClusterStatus() {
        return loop.runOperation(operations::getClusterStatus);
    }

    @Override
    public void declareNodeLost(int nodeId) {
        loop.runOperation(() -> operations.declareNodeLost(nodeId));
    }

    @Override
    public void drainNode(int nodeId) {
        loop.runOperation(() -> operations.setNodeDraining(nodeId, true));
    }

    @Override
    public void cancelDrain(int nodeId) {
        loop.runOperation(() -> operations.setNodeDraining(nodeId, false));
    }

    @Override
    public void confirmClocks() {
        loop.runOperation(() -> operations.confirmClocks());
    }

    @Override
    public void removeNode(int nodeId) {
        loop.runOperation(() -> operations.removeNode(nodeId));
    }

    @Override
    public void changeVoters(List<Integer> addedIds, List<Integer> removedIds) {
        loop.runOperation(() -> operations.changeVoters(addedIds, removedIds));
    }

    @Override
    public Token createToken(String principal, List<Permission> permissions) {
        String secret = Token.generateSecret();
        var request = new CreateToken(principal, List.copyOf(permissions), Token.hashSecret(secret));
        Tokens created = loop.runOperation(() -> loop.getCluster().callController(request, Tokens.class));
        return new Token(created.tokens().get(0).tokenId(), secret);
    }

    @Override
    public List<TokenInfo> listTokens() {
        return loop.runOperation(() -> loop.getCluster().callController(new ListTokens(), Tokens.class))
                .tokens();
    }

    @Override
    public void revokeToken(long tokenId) {
        loop.runOperation(() -> loop.getCluster().callController(new RevokeToken(tokenId), Success.class));
    }
}
