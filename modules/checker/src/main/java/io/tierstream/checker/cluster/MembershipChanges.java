package io.tierstream.checker.cluster;

import io.tierstream.checker.history.RunClock;
import io.tierstream.client.Admin;
import io.tierstream.client.ClientOptions;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces a member of a local cluster by its spare node, with the steps of docs/operations.md. */
final class MembershipChanges {
    private static final Logger LOGGER = LoggerFactory.getLogger(MembershipChanges.class);

    private final LocalCluster cluster;
    private final Duration progressTimeout;

    MembershipChanges(LocalCluster cluster, Duration progressTimeout) {
        this.cluster = cluster;
        this.progressTimeout = progressTimeout;
    }

    /** Has no effect if {@code oldId} is not a voter. */
    void replaceVoter(int oldId, int newId) {
        if (cluster.isVoter(oldId)) {
            retryStep("changeVoters", admin -> admin.changeVoters(List.of(newId), List.of(oldId)));
        }
    }

    void drainNode(int nodeId) {
        retryStep("drainNode", admin -> admin.drainNode(nodeId));
        awaitStep(
                "the drain",
                admin -> admin.getClusterStatus().drains().stream()
                        .anyMatch(drain ->
                                drain.nodeId() == nodeId && drain.awaited().isEmpty()));
    }

    void declareNodeLost(int nodeId) {
        retryStep("declareNodeLost", admin -> admin.declareNodeLost(nodeId));
    }

    void removeNode(int nodeId) {
        retryStep("removeNode", admin -> admin.removeNode(nodeId));
        cluster.finishReplacement(nodeId);
    }

    private void retryStep(String name, Consumer<Admin> step) {
        awaitStep(name, admin -> {
            step.accept(admin);
            return true;
        });
    }

    /** Repeats {@code step} after a refusal too, because the controller may not have noticed a start or a stop yet. */
    private void awaitStep(String name, Predicate<Admin> step) {
        LOGGER.info("Waiting for {}", name);
        if (!RunClock.waitUntil(() -> tryStep(name, step), progressTimeout)) {
            throw new TierstreamException(
                    ErrorCode.TIMEOUT, "%s did not finish within timeout=%s".formatted(name, progressTimeout));
        }
    }

    private boolean tryStep(String name, Predicate<Admin> step) {
        try (var client = TierstreamClient.connect(
                cluster.getNativeEndpoints(), ClientOptions.DEFAULT.withCredentials(cluster.findCredentials()))) {
            return step.test(client.getAdmin());
        } catch (TierstreamException exception) {
            LOGGER.info("Repeating {} after code={}: {}", name, exception.getCode(), exception.getMessage());
            RunClock.sleepMillis(1_000);
            return false;
        }
    }
}
