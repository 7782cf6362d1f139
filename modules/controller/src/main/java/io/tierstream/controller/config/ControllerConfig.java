package io.tierstream.controller.config;

import io.tierstream.protocol.model.Address;
import java.time.Duration;
import java.util.List;

/**
 * The settings of the controller.
 *
 * @param voters those that found the cluster; later only the nodes to ask first, and this one if it has the role
 * @param failureTimeout the silence after which any node is suspected; a third of it suffices for one whose heartbeats are on time
 * @param startupTimeout how long a restarted controller waits for the known nodes before it assigns containers,
 *     and for how long a node that has just started gets a longer failure timeout
 * @param rebalanceDelay how long a node must be up before containers move to it from other live nodes
 * @param retentionGracePeriod how long events stay readable after a retention limit has moved the start time past them
 */
public record ControllerConfig(
        List<Voter> voters,
        Duration heartbeatInterval,
        Duration failureTimeout,
        Duration startupTimeout,
        Duration rebalanceDelay,
        Scaling scaling,
        Duration retentionGracePeriod) {
    /** A node with the controller role, and its main address. */
    public record Voter(int nodeId, Address address) {}

    /**
     * The settings of automatic scaling.
     *
     * @param mergeDelay how long neighbouring segments must be cold before they are merged
     */
    public record Scaling(boolean enabled, Duration pollInterval, Duration mergeDelay) {
        public static final Scaling DEFAULT = new Scaling(true, Duration.ofMillis(250), Duration.ofSeconds(30));

        public Scaling {
            checkPositive("pollInterval", pollInterval);
            checkPositive("mergeDelay", mergeDelay);
        }
    }

    public ControllerConfig {
        voters = List.copyOf(voters);
        if (voters.isEmpty() || voters.stream().map(Voter::nodeId).distinct().count() != voters.size()) {
            throw new IllegalArgumentException("voters=%s must be one or more distinct nodes".formatted(voters));
        }
        checkPositive("heartbeatInterval", heartbeatInterval);
        if (failureTimeout.compareTo(heartbeatInterval.multipliedBy(2)) < 0) {
            throw new IllegalArgumentException("failureTimeout=%s must be at least twice heartbeatInterval=%s"
                    .formatted(failureTimeout, heartbeatInterval));
        }
    }

    public static ControllerConfig createDefault(List<Voter> voters) {
        return new ControllerConfig(
                voters,
                Duration.ofMillis(50),
                Duration.ofMillis(550),
                Duration.ofSeconds(3),
                Duration.ofSeconds(3),
                Scaling.DEFAULT,
                Duration.ofMinutes(10));
    }

    public ControllerConfig withFailureTimeout(Duration timeout) {
        return new ControllerConfig(
                voters, heartbeatInterval, timeout, startupTimeout, rebalanceDelay, scaling, retentionGracePeriod);
    }

    public ControllerConfig withScaling(Scaling settings) {
        return new ControllerConfig(
                voters,
                heartbeatInterval,
                failureTimeout,
                startupTimeout,
                rebalanceDelay,
                settings,
                retentionGracePeriod);
    }

    public ControllerConfig withRetentionGracePeriod(Duration period) {
        return new ControllerConfig(
                voters, heartbeatInterval, failureTimeout, startupTimeout, rebalanceDelay, scaling, period);
    }

    public List<Address> getVoterAddresses() {
        return voters.stream().map(Voter::address).toList();
    }

    public List<Integer> getVoterIds() {
        return voters.stream().map(Voter::nodeId).toList();
    }

    private static void checkPositive(String name, Duration value) {
        if (!value.isPositive()) {
            throw new IllegalArgumentException("%s=%s must be positive".formatted(name, value));
        }
    }
}
