package io.tierstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.controller.TokenSynchronizer.LegacyFile;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.SecurityMessage.CreateToken;
import io.tierstream.protocol.message.SecurityMessage.ListTokens;
import io.tierstream.protocol.message.SecurityMessage.RevokeToken;
import io.tierstream.protocol.message.SecurityMessage.TokenTableCopy;
import io.tierstream.protocol.message.SecurityMessage.Tokens;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Permission;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.Token;
import io.tierstream.protocol.model.TokenInfo;
import io.tierstream.protocol.model.TokenTable;
import io.tierstream.protocolserver.security.AccessControl;
import io.tierstream.testkit.SimulatedObjectStore;
import io.tierstream.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;

/** Three voters, the further nodes 4 and 5, a bucket, a stream, and one token that all have learned. */
abstract class TokenFixture {
    static final List<Integer> NODE_IDS = List.of(1, 2, 3, 4, 5);
    static final Duration SEVERAL_LEASES = Duration.ofSeconds(20);

    final TestCluster cluster = new TestCluster(1);
    final SimulatedObjectStore bucket = new SimulatedObjectStore(cluster.world);
    final Token token = new Token(1, Token.generateSecret());
    final RevokeToken revocation = new RevokeToken(token.tokenId());
    final Map<Integer, AccessControl> controls = new TreeMap<>();
    final Map<Integer, TokenTableCopy> legacyFiles = new TreeMap<>();
    final Set<Integer> idsWithoutBucket = new HashSet<>();
    boolean bucketOwned = true;
    boolean historyCurrent = true;

    @BeforeEach
    void createToken() {
        NODE_IDS.forEach(this::startNode);
        cluster.awaitBalancedOwnership();
        cluster.createStream("events");
        cluster.callController(
                new CreateToken("user", List.of(Permission.CLUSTER_ADMIN), Token.hashSecret(token.secret())));
        waitUntilAcceptedEverywhere(token);
    }

    void startNode(int nodeId) {
        synchronizeTokens(cluster.startNode(nodeId));
    }

    void killNodes(Integer... nodeIds) {
        Stream.of(nodeIds).forEach(nodeId -> cluster.nodes.get(nodeId).process.kill());
    }

    void synchronizeTokens(TestNode node) {
        int nodeId = node.info.nodeId();
        TokenTableCopy legacyCopy = legacyFiles.get(nodeId);
        controls.put(
                nodeId,
                node.synchronizeTokens(
                        loop -> idsWithoutBucket.contains(nodeId)
                                ? null
                                : new RevocationRecords(
                                        loop,
                                        bucket.createClient(node.process),
                                        _ -> CompletableFuture.completedFuture(bucketOwned),
                                        () -> historyCurrent),
                        legacyCopy == null ? null : new LegacyFile(legacyCopy, () -> legacyFiles.remove(nodeId))));
    }

    void revokeToken() {
        assertThat(cluster.callController(revocation)).isEqualTo(new Success());
    }

    void assertUnconfirmed(String expectedCause) {
        assertThat(cluster.callNode(cluster.getLeader(), revocation)).isInstanceOfSatisfying(Failure.class, failure -> {
            assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE);
            assertThat(failure.message()).contains(expectedCause);
        });
    }

    void stopNodesAndBlockQuorum() {
        NODE_IDS.stream()
                .map(nodeId -> cluster.nodes.get(nodeId).process)
                .filter(SimulatedProcess::isAlive)
                .forEach(SimulatedProcess::kill);
        cluster.consensus.setQuorumBlocked(true);
    }

    Token createAdminToken() {
        String secret = Token.generateSecret();
        var created = (Tokens) cluster.callController(
                new CreateToken("user", List.of(Permission.CLUSTER_ADMIN), Token.hashSecret(secret)));
        return new Token(created.tokens().getFirst().tokenId(), secret);
    }

    Token replaceAdminTokens() {
        Token replacement = createAdminToken();
        cluster.callController(revocation);
        cluster.callController(new RevokeToken(TokenTable.INITIAL_TOKEN_ID));
        return replacement;
    }

    List<Long> listTokenIds() {
        return ((Tokens) cluster.callController(new ListTokens()))
                .tokens().stream().map(TokenInfo::tokenId).toList();
    }

    void waitUntilAcceptedEverywhere(Token validToken) {
        cluster.runUntil(() -> NODE_IDS.stream().allMatch(nodeId -> findRefusal(nodeId, validToken) == null));
    }

    void assertRefusedEverywhere(Token revokedToken) {
        assertThat(NODE_IDS).map(nodeId -> findRefusal(nodeId, revokedToken)).containsOnly(ErrorCode.UNAUTHENTICATED);
    }

    void assertNeverAcceptsToken(Integer... nodeIds) {
        assertThat(cluster.world.tryRunUntil(
                        () -> Stream.of(nodeIds).anyMatch(nodeId -> findRefusal(nodeId) == null), SEVERAL_LEASES))
                .isFalse();
    }

    /** Returns null if the node accepts the token. */
    ErrorCode findRefusal(int nodeId) {
        return findRefusal(nodeId, token);
    }

    ErrorCode findRefusal(int nodeId, Token presentedToken) {
        try {
            controls.get(nodeId).verifyToken(presentedToken);
            return null;
        } catch (TierstreamException exception) {
            return exception.getCode();
        }
    }
}
