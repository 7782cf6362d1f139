package io.tierstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.ControllerMessage.DeclareNodeLost;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.SecurityMessage.Authenticate;
import io.tierstream.protocol.message.SecurityMessage.CreateToken;
import io.tierstream.protocol.message.SecurityMessage.ListTokens;
import io.tierstream.protocol.message.SecurityMessage.RevokeToken;
import io.tierstream.protocol.message.SecurityMessage.TokenTableCopy;
import io.tierstream.protocol.message.SecurityMessage.Tokens;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.Permission;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.Token;
import io.tierstream.protocol.model.TokenInfo;
import io.tierstream.protocol.model.TokenTable;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.security.AccessControl;
import io.tierstream.testkit.ExpectedFailure;
import io.tierstream.testkit.Latency;
import io.tierstream.testkit.RecordingHandler;
import io.tierstream.testkit.SimulatedObjectStore;
import io.tierstream.testkit.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three voters, the further nodes 4 and 5, and one token that all have learned. */
class RevocationTest {
    private static final List<Integer> NODE_IDS = List.of(1, 2, 3, 4, 5);
    private static final Duration SEVERAL_LEASES = Duration.ofSeconds(20);

    private final TestCluster cluster = new TestCluster(1);
    private final Token token = new Token(1, Token.generateSecret());
    private final RevokeToken revocation = new RevokeToken(token.tokenId());
    private final Map<Integer, AccessControl> controls = new TreeMap<>();
    private final Map<Integer, TokenTableCopy> savedCopies = new TreeMap<>();
    private boolean savesFail;
    private boolean markerWritesFail;
    private boolean historyCurrent = true;

    /** Null until {@link #restartNodesWithABucket}, so that it hides no defect of the exchange between nodes. */
    private SimulatedObjectStore bucket;

    @BeforeEach
    void createToken() {
        NODE_IDS.forEach(this::startNode);
        cluster.awaitBalancedOwnership();
        cluster.callController(
                new CreateToken("user", List.of(Permission.CLUSTER_ADMIN), Token.hashSecret(token.secret())));
        cluster.runUntil(() -> NODE_IDS.stream().allMatch(nodeId -> findRefusal(nodeId) == null));
    }

    @Test
    void refusesATokenOfAnotherClusterPermanently() {
        var foreignToken = new Token(7, Token.generateSecret());
        assertThat(NODE_IDS).map(nodeId -> findRefusal(nodeId, foreignToken)).containsOnly(ErrorCode.UNAVAILABLE);

        cluster.world.runFor(SEVERAL_LEASES);

        assertRefusedEverywhere(foreignToken);
    }

    @Test
    void nodeThatMissedACreationRefusesTheTokenOnlyRetryably() {
        var foreignToken = new Token(2, Token.generateSecret());
        cluster.runUntil(() -> findRefusal(5, foreignToken) == ErrorCode.UNAUTHENTICATED);
        cluster.isolateNode(cluster.nodes.get(5));
        Token created = createAdminToken();
        assertThat(created.tokenId()).isEqualTo(foreignToken.tokenId());

        assertThat(cluster.world.tryRunUntil(() -> findRefusal(5, created) != ErrorCode.UNAVAILABLE, SEVERAL_LEASES))
                .isFalse();

        cluster.world.getNetwork().heal();
        cluster.runUntil(() -> findRefusal(5, created) != ErrorCode.UNAVAILABLE);
        assertThat(findRefusal(5, created)).isNull();
    }

    @Test
    void succeedsOnceEveryNodeRefusesTheToken() {
        assertThat(cluster.callController(revocation)).isEqualTo(new Success());

        assertThat(NODE_IDS).map(this::findRefusal).containsOnly(ErrorCode.UNAUTHENTICATED);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void succeedsOnceAnIsolatedNodeRefusesAllTokens(int nodeId) {
        cluster.isolateNode(cluster.nodes.get(nodeId));

        assertThat(cluster.callController(revocation)).isEqualTo(new Success());

        assertThat(findRefusal(nodeId)).isEqualTo(ErrorCode.UNAVAILABLE);
        cluster.world.getNetwork().heal();
        assertLearnsRevocationBeforeServing(nodeId);
    }

    @Test
    void nodeThatReachesNoVoterLearnsTheRevocationFromAnotherNode() {
        cutOffFromVoters(5);

        assertThat(cluster.callController(revocation)).isEqualTo(new Success());

        assertThat(findRefusal(5)).isEqualTo(ErrorCode.UNAUTHENTICATED);
    }

    @Test
    void namesNodesThatCanRenewEachOthersLeases() {
        cutOffFromVoters(4, 5);

        assertUnconfirmed("nodes [4, 5]");

        cluster.world.getNetwork().heal();
        assertThat(cluster.callController(revocation)).isEqualTo(new Success());
        assertThat(NODE_IDS).map(this::findRefusal).containsOnly(ErrorCode.UNAUTHENTICATED);
    }

    @Test
    void doesNotAwaitNodesThatAreDeclaredLost() {
        for (int nodeId : List.of(4, 5)) {
            cluster.nodes.get(nodeId).process.kill();
            cluster.waitForState(cluster.nodes.get(nodeId), NodeState.DOWN);
            cluster.callController(new DeclareNodeLost(cluster.createToken(), nodeId));
        }

        assertThat(cluster.callController(revocation)).isEqualTo(new Success());
    }

    @Test
    void awaitsNodesThatCannotSaveTheTable() {
        savesFail = true;
        assertUnconfirmed("nodes " + NODE_IDS);

        savesFail = false;
        assertThat(cluster.callController(revocation)).isEqualTo(new Success());
    }

    @Test
    void restartedNodeDoesNotTrustItsSavedTable() {
        cluster.nodes.get(5).process.kill();
        cluster.callController(revocation);

        startNode(5);

        assertLearnsRevocationBeforeServing(5);
    }

    /** A declared loss of Raft logs can leave the controller's table at a lower version than the nodes' copies. */
    @Test
    void noNodeAcceptsARevokedTokenIfSavedCopiesHaveAGreaterVersion() {
        cluster.nodes.get(5).process.kill();
        TokenTableCopy committedCopy = savedCopies.get(5);
        TokenTable table = committedCopy.table();
        // The lost log created and revoked a second token.
        var newerCopy =
                new TokenTableCopy(committedCopy.clusterId(), new TokenTable(table.version() + 2, table.entries()));
        savedCopies.put(5, newerCopy);
        startNode(5);
        cluster.runUntil(() -> NODE_IDS.stream().map(savedCopies::get).allMatch(newerCopy::equals));

        assertThat(cluster.callController(revocation)).isEqualTo(new Success());

        assertThat(NODE_IDS)
                .filteredOn(nodeId -> findRefusal(nodeId) == null)
                .as("nodes that accept the revoked token")
                .isEmpty();
    }

    @Test
    void declaredLossKeepsTheTokenChangesThatTheNodesHaveSaved() {
        Runnable rollBack = cluster.consensus.backUpStorage();
        List<Token> laterTokens =
                Stream.generate(this::createAdminToken).limit(150).toList();
        cluster.callController(revocation);

        rollBackAndDeclareLoss(rollBack);

        assertThat(cluster.callController(new RevokeToken(laterTokens.getFirst().tokenId())))
                .isEqualTo(new Success());
        assertRefusedEverywhere(laterTokens.getFirst());
        waitUntilAcceptedEverywhere(createAdminToken());
        waitUntilAcceptedEverywhere(laterTokens.getLast());
        assertRefusedEverywhere(token);
        assertThat(listTokenIds()).hasSize(151).doesNotContain(token.tokenId());
    }

    /** With {@code newTokenCount=3}, both logs have the same number of token changes. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 10})
    void revocationsOfBothLogsApplyOnceTheOnlyNewerCopyReturns(int newTokenCount) {
        Token sharedToken = createAdminToken();
        loseChangesExceptOnNode5(() -> {
            Stream.generate(this::createAdminToken).limit(3).forEach(this::waitUntilAcceptedEverywhere);
            cluster.callController(revocation);
        });
        List<Token> newTokens =
                Stream.generate(this::createAdminToken).limit(newTokenCount).toList();
        assertThat(cluster.callController(new RevokeToken(sharedToken.tokenId())))
                .isEqualTo(new Success());

        startNode(5);

        assertNeverAcceptsToken(5);
        assertRefusedEverywhere(token);
        assertRefusedEverywhere(sharedToken);
        newTokens.forEach(this::waitUntilAcceptedEverywhere);
        assertThat(listTokenIds()).hasSize(1 + newTokenCount);
    }

    @Test
    void copyThatReturnsBeforeTheFirstChangeIsAdoptedCompletely() {
        var laterToken = new AtomicReference<Token>();
        loseChangesExceptOnNode5(() -> laterToken.set(replaceAdminTokens()));

        startNode(5);

        waitUntilAcceptedEverywhere(laterToken.get());
        assertNeverAcceptsToken(1, 2, 3, 4, 5);
        assertThat(listTokenIds()).containsExactly(laterToken.get().tokenId());
    }

    @Test
    void copyThatReturnsAfterTheFirstChangeDoesNotRevokeTheLastAdminToken() {
        loseChangesExceptOnNode5(this::replaceAdminTokens);
        cluster.callController(new RevokeToken(TokenTable.INITIAL_TOKEN_ID));

        startNode(5);
        cluster.world.runFor(SEVERAL_LEASES);

        waitUntilAcceptedEverywhere(token);
        assertThat(listTokenIds()).containsExactly(token.tokenId());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void awaitsANodeThatWasCutOffBeforeItBecameAMember(boolean reachesStaleVoter) {
        cluster.consensus.setQuorumBlocked(true);
        cluster.world.runFor(SEVERAL_LEASES);
        startNode(6);
        cluster.runUntil(() -> findRefusal(6) == null);
        cluster.nodes.get(6).agent.close();
        List<Integer> isolatedIds = reachesStaleVoter ? List.of(3, 6) : List.of(6);
        cluster.world.runFor(Duration.ofSeconds(1));
        cluster.world
                .getNetwork()
                .partition(
                        isolatedIds.stream().map(TestCluster::getAddress).toList(),
                        NODE_IDS.stream()
                                .filter(nodeId -> !isolatedIds.contains(nodeId))
                                .map(TestCluster::getAddress)
                                .toList());
        cluster.consensus.setQuorumBlocked(false);

        assertThat(cluster.callController(revocation)).isEqualTo(new Success());

        assertThat(cluster.getView().findMember(6)).isNull();
        assertNeverAcceptsToken(6);
    }

    @Test
    void awaitsTheLeaseOfANonMemberWhoseGrantorsHaveRestarted() {
        cluster.consensus.setQuorumBlocked(true);
        cluster.world.runFor(SEVERAL_LEASES);
        startNode(6);
        cluster.runUntil(() -> findRefusal(6) == null);
        cluster.nodes.get(6).agent.close();
        cluster.isolateNode(cluster.nodes.get(6));
        NODE_IDS.forEach(nodeId -> cluster.nodes.get(nodeId).process.kill());
        NODE_IDS.forEach(this::startNode);
        cluster.consensus.setQuorumBlocked(false);

        assertThat(cluster.callController(revocation)).isEqualTo(new Success());

        assertThat(cluster.getView().findMember(6)).isNull();
        assertNeverAcceptsToken(6);
    }

    /** Each voter has to accept the token of {@code cluster declare-lost}. */
    @Test
    void bothOfTwoVotersAcceptTheTokenIfOneHasLostItsCopy() {
        stopNodesAndBlockQuorum();
        savedCopies.remove(2);

        List.of(1, 2).forEach(nodeId -> synchronizeTokens(cluster.startNodeWithVoters(nodeId, 1, 2)));

        cluster.runUntil(() -> findRefusal(1) == null && findRefusal(2) == null);
    }

    @Test
    void voterWithoutAQuorumGetsItsLeaseFromASavedAddressThatItsSettingsLack() {
        stopNodesAndBlockQuorum();
        TestNode node = cluster.startNodeWithVoters(1, 1, 2, 9);
        node.agent.addSavedVoters(cluster.config.getVoterAddresses());
        synchronizeTokens(node);
        startNode(3);

        cluster.runUntil(() -> findRefusal(1) == null);
        assertThat(node.agent.getView()).isNull();
    }

    @Test
    void nonMemberThatListsItselfAsOneOfTwoVotersGetsNoLeaseFromAStaleVoter() {
        cluster.nodes.get(3).process.kill();
        assertThat(cluster.callController(revocation)).isEqualTo(new Success());
        stopNodesAndBlockQuorum();

        startNode(3);
        synchronizeTokens(cluster.startNodeWithVoters(6, 3, 6));

        assertNeverAcceptsToken(3, 6);
    }

    @Test
    void returningNodesThatWereDeclaredLostDoNotRenewEachOthersLeases() {
        restartNodesWithABucket();
        for (int nodeId : List.of(3, 4)) {
            cluster.nodes.get(nodeId).process.kill();
            cluster.waitForState(cluster.nodes.get(nodeId), NodeState.DOWN);
            cluster.callController(new DeclareNodeLost(cluster.createToken(), nodeId));
        }
        assertThat(cluster.callController(revocation)).isEqualTo(new Success());
        stopNodesAndBlockQuorum();

        List.of(3, 4).forEach(this::startNode);

        assertNeverAcceptsToken(3, 4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emptyVotersDoNotAdoptTheTableOfAStaleVoter(boolean quorumBlocked) {
        restartNodesWithABucket();
        bucket.setLatency(Latency.between(Duration.ofSeconds(1), Duration.ofSeconds(2)));
        restartOnlyVotersWithoutTheRevocation();
        cluster.consensus.setQuorumBlocked(quorumBlocked);

        assertNeverAcceptsToken(1, 2, 3);
        assertThat(TestCluster.VOTER_IDS).map(this::findRefusal).containsOnly(ErrorCode.UNAUTHENTICATED);
    }

    @Test
    void staleVoterThatLeadsBeforeTheListingEndsDoesNotAcceptTheToken() {
        restartNodesWithABucket();
        bucket.setLatency(Latency.between(Duration.ofSeconds(3), Duration.ofSeconds(3)));

        restartOnlyVotersWithoutTheRevocation();

        assertNeverAcceptsToken(1, 2, 3);
    }

    @Test
    @ExpectedFailure(bug = "empty-voters-trust-stale-tokens", message = "Expecting value to be false")
    void emptyVotersDoNotAdoptTheTableOfAStaleVoterWithoutTheBucket() {
        restartOnlyVotersWithoutTheRevocation();

        assertNeverAcceptsToken(1, 2, 3);
    }

    @Test
    void revocationSucceedsDuringAnOutageAndIsRecordedAfterIt() {
        restartNodesWithABucket();
        bucket.setOutage(true);

        assertThat(cluster.callController(revocation)).isEqualTo(new Success());

        bucket.setOutage(false);
        cluster.runUntil(() -> bucket.getKeys().size() == 1);
    }

    @Test
    void outageOnlyDelaysTheTokensOfNodesWithoutALeader() {
        restartNodesWithABucket();
        stopNodesAndBlockQuorum();
        bucket.setOutage(true);

        NODE_IDS.forEach(this::startNode);

        waitUntilAcceptedEverywhere(token);
    }

    @Test
    void restartedNodeThatReachesTheLeaderDoesNotAwaitTheBucket() {
        restartNodesWithABucket();
        cluster.nodes.get(5).process.kill();
        bucket.setOutage(true);

        startNode(5);

        cluster.world.runUntil(() -> findRefusal(5) == null, Duration.ofMillis(500));
    }

    @Test
    void revocationThatOnlyTheBucketKnowsSurvivesADeclaredLoss() {
        Token validToken = createAdminToken();
        restartNodesWithABucket();

        loseChangesExceptOnNode5(() -> cluster.callController(revocation));

        assertNeverAcceptsToken(1, 2, 3, 4);
        assertThat(listTokenIds()).containsExactly(TokenTable.INITIAL_TOKEN_ID, validToken.tokenId());
    }

    @Test
    void onlyTheRevocationOfTheInitialTokenAwaitsItsMarker() {
        createAdminToken();
        markerWritesFail = true;
        var initialRevocation = new RevokeToken(TokenTable.INITIAL_TOKEN_ID);
        assertThat(cluster.callNode(cluster.getLeader(), initialRevocation)).isInstanceOf(Failure.class);

        assertThat(cluster.callController(revocation)).isEqualTo(new Success());

        markerWritesFail = false;
        assertThat(cluster.callController(initialRevocation)).isEqualTo(new Success());
    }

    @Test
    void revocationOfACopiedClusterDoesNotApplyToTheOriginal() {
        revokeTokenInACopiedCluster();

        NODE_IDS.forEach(this::startNode);

        assertThat(cluster.world.tryRunUntil(
                        () -> NODE_IDS.stream().anyMatch(nodeId -> findRefusal(nodeId) == ErrorCode.UNAUTHENTICATED),
                        SEVERAL_LEASES))
                .isFalse();
        waitUntilAcceptedEverywhere(token);
        startNode(6);
        cluster.world.runFor(SEVERAL_LEASES);
        assertThat(findRefusal(6)).isNull();
        assertThat(listTokenIds()).contains(token.tokenId());
    }

    @Test
    @ExpectedFailure(bug = "copy-revokes-tokens-of-original", message = "to contain")
    void revocationOfACopiedClusterDoesNotApplyAfterADeclaredLoss() {
        revokeTokenInACopiedCluster();
        NODE_IDS.forEach(this::startNode);
        waitUntilAcceptedEverywhere(token);

        rollBackAndDeclareLoss(cluster.consensus.backUpStorage());

        cluster.world.runFor(SEVERAL_LEASES);
        assertThat(listTokenIds()).contains(token.tokenId());
    }

    @Test
    @ExpectedFailure(bug = "copy-revokes-tokens-of-original", message = "Expecting value to be false")
    void nodeOfARolledBackClusterRefusesTheRevokedTokenWithoutTheStoreRole() {
        revokeTokenInACopiedCluster();
        historyCurrent = false;
        List.of(1, 2, 3, 4).forEach(this::startNode);
        bucket = null;

        startNode(5);

        assertNeverAcceptsToken(5);
    }

    /** The nodes cannot tell whether they are the original or a rolled-back cluster until the operator decides. */
    @Test
    void divergedClusterRefusesTheRevokedTokenWithoutRemovingIt() {
        revokeTokenInACopiedCluster();
        historyCurrent = false;

        NODE_IDS.forEach(this::startNode);

        assertNeverAcceptsToken(1, 2, 3, 4, 5);
        historyCurrent = true;
        waitUntilAcceptedEverywhere(token);
    }

    @Test
    void emptyVotersRenewNoLeaseOfARunningStaleVoterBeforeTheyHaveReadTheBucket() {
        restartNodesWithABucket();
        Runnable rollBack = cluster.consensus.backUpStorage();
        cluster.isolateNode(cluster.nodes.get(3));
        assertThat(cluster.callController(revocation)).isEqualTo(new Success());
        Stream.of(1, 2, 4, 5)
                .forEach(nodeId -> cluster.nodes.get(nodeId).process.kill());
        cluster.consensus.setQuorumBlocked(true);
        rollBack.run();
        savedCopies.keySet().removeAll(List.of(1, 2));
        bucket.setLatency(Latency.between(Duration.ofSeconds(1), Duration.ofSeconds(2)));
        cluster.world.getNetwork().heal();

        List.of(1, 2).forEach(this::startNode);

        assertNeverAcceptsToken(1, 2, 3);
        assertThat(TestCluster.VOTER_IDS).map(this::findRefusal).containsOnly(ErrorCode.UNAUTHENTICATED);
    }

    @Test
    void runningStaleVoterRefusesTheTokenAfterItsCopyIsGivenToAnEmptyVoter() {
        restartNodesWithABucket();

        startVoter1WithTheCopyOfStaleVoter3();

        assertNeverAcceptsToken(1, 3);
        var request = new DeclareNodeLost(cluster.createToken(), 2);
        List.of(1, 3).forEach(voterId -> cluster.callNode(cluster.nodes.get(voterId), request));
        cluster.consensus.setQuorumBlocked(false);
        assertNeverAcceptsToken(1, 3);
    }

    @Test
    @ExpectedFailure(bug = "copied-tokens-file-renews-stale-lease", message = "Expecting value to be false")
    void runningStaleVoterRefusesTheTokenBeforeItsListingEnds() {
        restartNodesWithABucket();
        bucket.setLatency(Latency.between(Duration.ofSeconds(4), Duration.ofSeconds(4)));

        startVoter1WithTheCopyOfStaleVoter3();

        assertNeverAcceptsToken(3);
    }

    @Test
    void runningNodesAcceptTheTokenWithoutALeaderDuringAnOutage() {
        restartNodesWithABucket();
        bucket.setOutage(true);

        TestCluster.VOTER_IDS.forEach(
                nodeId -> cluster.nodes.get(nodeId).process.kill());

        assertThat(cluster.world.tryRunUntil(() -> findRefusal(4) != null || findRefusal(5) != null, SEVERAL_LEASES))
                .isFalse();
    }

    @Test
    @ExpectedFailure(bug = "rolled-back-accepts-token-before-listing", message = "Expecting value to be false")
    void rolledBackClusterRefusesTheRevokedTokenBeforeItsListingEnds() {
        revokeTokenInACopiedCluster();
        historyCurrent = false;
        bucket.setLatency(Latency.between(Duration.ofSeconds(3), Duration.ofSeconds(3)));

        NODE_IDS.forEach(this::startNode);

        assertNeverAcceptsToken(1, 2, 3, 4, 5);
    }

    @Test
    void restartedClusterAcceptsTheTokenDuringAnOutageOnceItHasALeader() {
        restartNodesWithABucket();
        stopNodesAndBlockQuorum();
        bucket.setOutage(true);
        NODE_IDS.forEach(this::startNode);
        cluster.world.runFor(Duration.ofSeconds(1));

        cluster.consensus.setQuorumBlocked(false);

        cluster.world.runUntil(
                () -> NODE_IDS.stream().allMatch(nodeId -> findRefusal(nodeId) == null), Duration.ofSeconds(5));
    }

    /** Voter 3 keeps running, and all other nodes are lost with the revocation. */
    private void startVoter1WithTheCopyOfStaleVoter3() {
        Runnable rollBack = cluster.consensus.backUpStorage();
        cluster.isolateNode(cluster.nodes.get(3));
        assertThat(cluster.callController(revocation)).isEqualTo(new Success());
        cluster.runUntil(() -> bucket.getKeys().size() == 1);
        Stream.of(1, 2, 4, 5)
                .forEach(nodeId -> cluster.nodes.get(nodeId).process.kill());
        cluster.consensus.setQuorumBlocked(true);
        rollBack.run();
        savedCopies.put(1, savedCopies.get(3));
        cluster.world.getNetwork().heal();
        startNode(1);
    }

    /** Leaves all nodes stopped, with the data from before the revocation. */
    private void revokeTokenInACopiedCluster() {
        restartNodesWithABucket();
        Runnable rollBack = cluster.consensus.backUpStorage();
        Map<Integer, TokenTableCopy> originalCopies = Map.copyOf(savedCopies);
        assertThat(cluster.callController(revocation)).isEqualTo(new Success());
        cluster.runUntil(() -> bucket.getKeys().size() == 1);
        NODE_IDS.forEach(nodeId -> cluster.nodes.get(nodeId).process.kill());
        rollBack.run();
        savedCopies.putAll(originalCopies);
    }

    @Test
    void bucketDoesNotRevokeTheLastAdminToken() {
        cluster.callController(new RevokeToken(TokenTable.INITIAL_TOKEN_ID));
        restartNodesWithABucket();

        loseChangesExceptOnNode5(this::replaceAdminTokens);
        cluster.world.runFor(SEVERAL_LEASES);

        assertThat(findRefusal(1)).isNull();
        createAdminToken();
        assertThat(cluster.world.tryRunUntil(() -> findRefusal(1) != null, SEVERAL_LEASES))
                .isFalse();
    }

    @Test
    void nodesWithoutTheStoreRoleRecordNoRevocation() {
        restartNodesWithABucket();
        cluster.nodes.values().forEach(node -> node.agent.setNode(node.info.withoutRole(NodeInfo.Role.STORE)));
        cluster.world.runFor(Duration.ofSeconds(5));

        assertThat(cluster.callController(revocation)).isEqualTo(new Success());

        cluster.world.runFor(SEVERAL_LEASES);
        assertThat(bucket.getKeys()).isEmpty();
    }

    @Test
    void votersWithoutALeaderLearnTheRevocationFromANodeThatPollsThem() {
        restartOnlyVotersWithoutTheRevocation();
        cluster.consensus.setQuorumBlocked(true);

        startNode(4);

        cluster.runUntil(() ->
                TestCluster.VOTER_IDS.stream().allMatch(nodeId -> findRefusal(nodeId) == ErrorCode.UNAUTHENTICATED));
    }

    private void restartOnlyVotersWithoutTheRevocation() {
        Runnable rollBack = cluster.consensus.backUpStorage();
        cluster.nodes.get(3).process.kill();
        assertThat(cluster.callController(revocation)).isEqualTo(new Success());
        List.of(1, 2, 4, 5).forEach(nodeId -> cluster.nodes.get(nodeId).process.kill());
        rollBack.run();
        savedCopies.keySet().removeAll(List.of(1, 2));

        TestCluster.VOTER_IDS.forEach(this::startNode);
    }

    @Test
    void emptyVoterAndStaleVoterDoNotRenewEachOthersLeases() {
        cluster.nodes.get(3).process.kill();
        assertThat(cluster.callController(revocation)).isEqualTo(new Success());
        List.of(1, 2, 4, 5).forEach(nodeId -> cluster.nodes.get(nodeId).process.kill());
        savedCopies.remove(2);

        startNode(3);
        startNode(2);

        assertNeverAcceptsToken(2, 3);
    }

    @Test
    void newNodeDoesNotAdoptTheTableOfAnIsolatedNodeWithALease() {
        cluster.world
                .getNetwork()
                .partition(
                        Stream.of(cluster.getFollower().info.nodeId(), 6)
                                .map(TestCluster::getAddress)
                                .toList(),
                        NODE_IDS.stream()
                                .filter(nodeId ->
                                        nodeId != cluster.getFollower().info.nodeId())
                                .map(TestCluster::getAddress)
                                .toList());
        startNode(6);

        assertThat(cluster.callController(revocation)).isEqualTo(new Success());

        assertNeverAcceptsToken(6);
    }

    @Test
    void emptyNodeAcceptsTheTokenWithoutAQuorum() {
        cluster.nodes.get(3).process.kill();
        cluster.world.getNetwork().partition(List.of(TestCluster.getAddress(1)), List.of(TestCluster.getAddress(2)));
        assertThat(cluster.world.tryRunUntil(() -> findRefusal(4) != null, SEVERAL_LEASES))
                .isFalse();

        startNode(6);

        cluster.runUntil(() -> findRefusal(6) == null);
    }

    @Test
    void votersAcceptTheTokenAfterAMajorityLostItsCopies() {
        NODE_IDS.forEach(nodeId -> cluster.nodes.get(nodeId).process.kill());
        savedCopies.keySet().retainAll(List.of(3));

        TestCluster.VOTER_IDS.forEach(this::startNode);

        cluster.runUntil(() -> TestCluster.VOTER_IDS.stream().allMatch(nodeId -> findRefusal(nodeId) == null));
    }

    @Test
    void nodesAcceptTheTokenWithoutAnyVoter() {
        TestCluster.VOTER_IDS.forEach(
                nodeId -> cluster.nodes.get(nodeId).process.losePower());

        assertThat(cluster.world.tryRunUntil(() -> findRefusal(4) != null || findRefusal(5) != null, SEVERAL_LEASES))
                .isFalse();
    }

    @Test
    void openConnectionGetsNoOutputAfterTheLeaseEnds() {
        TestNode node = cluster.nodes.get(5);
        EventLoop serviceLoop = node.process.createEventLoop();
        var accepted = new CompletableFuture<Connection>();
        controls.get(5)
                .guardRegistry(node.process.getServiceRegistry())
                .register(Service.HISTORY, serviceLoop, connection -> {
                    accepted.complete(connection);
                    return new RecordingHandler();
                });
        var client = new RecordingHandler();
        cluster.clientLoop.connect(node.info.address(), Service.HISTORY, client).send(new Authenticate(token));
        cluster.runUntil(accepted::isDone);
        cluster.isolateNode(node);
        cluster.callController(revocation);

        serviceLoop.execute(() -> accepted.join().send(new Success()));

        cluster.runUntil(client::isClosed);
        assertThat(client.getMessages())
                .singleElement()
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    }

    private void startNode(int nodeId) {
        synchronizeTokens(cluster.startNode(nodeId));
    }

    private void restartNodesWithABucket() {
        bucket = new SimulatedObjectStore(cluster.world);
        NODE_IDS.forEach(nodeId -> cluster.nodes.get(nodeId).process.kill());
        NODE_IDS.forEach(this::startNode);
        cluster.awaitBalancedOwnership();
        waitUntilAcceptedEverywhere(token);
    }

    private void stopNodesAndBlockQuorum() {
        NODE_IDS.stream()
                .map(nodeId -> cluster.nodes.get(nodeId).process)
                .filter(SimulatedProcess::isAlive)
                .forEach(SimulatedProcess::kill);
        cluster.consensus.setQuorumBlocked(true);
    }

    private void synchronizeTokens(TestNode node) {
        int nodeId = node.info.nodeId();
        controls.put(
                nodeId,
                node.synchronizeTokens(
                        bucket == null ? null : bucket.createClient(node.process),
                        savedCopies.get(nodeId),
                        copy -> savesFail
                                ? CompletableFuture.failedFuture(new IOException("injected failure"))
                                : CompletableFuture.completedFuture(savedCopies.put(nodeId, copy)),
                        () -> markerWritesFail
                                ? CompletableFuture.failedFuture(new IOException("injected failure"))
                                : CompletableFuture.completedFuture(null),
                        () -> historyCurrent));
    }

    private Token createAdminToken() {
        String secret = Token.generateSecret();
        var created = (Tokens) cluster.callController(
                new CreateToken("user", List.of(Permission.CLUSTER_ADMIN), Token.hashSecret(secret)));
        return new Token(created.tokens().getFirst().tokenId(), secret);
    }

    private Token replaceAdminTokens() {
        Token replacement = createAdminToken();
        cluster.callController(revocation);
        cluster.callController(new RevokeToken(TokenTable.INITIAL_TOKEN_ID));
        return replacement;
    }

    private List<Long> listTokenIds() {
        return ((Tokens) cluster.callController(new ListTokens()))
                .tokens().stream().map(TokenInfo::tokenId).toList();
    }

    /** Leaves node 5 stopped, with the only copy that has the effect of {@code changes}. */
    private void loseChangesExceptOnNode5(Runnable changes) {
        cluster.world.runFor(Duration.ofSeconds(1));
        Runnable rollBack = cluster.consensus.backUpStorage();
        TokenTableCopy oldCopy = savedCopies.get(1);
        changes.run();
        List.of(4, 5).forEach(nodeId -> cluster.nodes.get(nodeId).process.kill());
        rollBackAndDeclareLoss(() -> {
            rollBack.run();
            List.of(1, 2, 3, 4).forEach(nodeId -> savedCopies.put(nodeId, oldCopy));
            startNode(4);
        });
    }

    private void rollBackAndDeclareLoss(Runnable rollBack) {
        TestCluster.VOTER_IDS.forEach(
                nodeId -> cluster.nodes.get(nodeId).process.kill());
        rollBack.run();
        cluster.consensus.setQuorumBlocked(true);
        TestCluster.VOTER_IDS.forEach(this::startNode);
        cluster.world.runFor(Duration.ofSeconds(10));
        var request = new DeclareNodeLost(cluster.createToken(), 1);
        TestCluster.VOTER_IDS.forEach(voterId -> cluster.callNode(cluster.nodes.get(voterId), request));
        cluster.consensus.setQuorumBlocked(false);
    }

    private void waitUntilAcceptedEverywhere(Token validToken) {
        cluster.runUntil(() -> NODE_IDS.stream().allMatch(nodeId -> findRefusal(nodeId, validToken) == null));
    }

    private void assertRefusedEverywhere(Token revokedToken) {
        assertThat(NODE_IDS).map(nodeId -> findRefusal(nodeId, revokedToken)).containsOnly(ErrorCode.UNAUTHENTICATED);
    }

    private void cutOffFromVoters(Integer... nodeIds) {
        cluster.world
                .getNetwork()
                .partition(
                        Stream.of(nodeIds).map(TestCluster::getAddress).toList(), cluster.config.getVoterAddresses());
    }

    private void assertUnconfirmed(String expectedNodes) {
        assertThat(cluster.callNode(cluster.getLeader(), revocation))
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.message()).contains(expectedNodes));
    }

    private void assertNeverAcceptsToken(Integer... nodeIds) {
        assertThat(cluster.world.tryRunUntil(
                        () -> Stream.of(nodeIds).anyMatch(nodeId -> findRefusal(nodeId) == null), SEVERAL_LEASES))
                .isFalse();
    }

    private void assertLearnsRevocationBeforeServing(int nodeId) {
        cluster.runUntil(() -> findRefusal(nodeId) != ErrorCode.UNAVAILABLE);
        assertThat(findRefusal(nodeId)).isEqualTo(ErrorCode.UNAUTHENTICATED);
    }

    /** Returns null if the node accepts the token. */
    private ErrorCode findRefusal(int nodeId) {
        return findRefusal(nodeId, token);
    }

    private ErrorCode findRefusal(int nodeId, Token presentedToken) {
        try {
            controls.get(nodeId).verifyToken(presentedToken);
            return null;
        } catch (TierstreamException exception) {
            return exception.getCode();
        }
    }
}
