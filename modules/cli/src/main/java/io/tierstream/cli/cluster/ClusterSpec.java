package io.tierstream.cli.cluster;

import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.NodeInfo.Role;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocolserver.netty.LoopbackPorts;
import io.tierstream.server.config.NodeConfig;
import io.tierstream.server.config.Setting;
import io.tierstream.server.config.Settings;
import io.tierstream.server.config.Voter;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The saved definition of a local cluster, from which its addresses and node settings follow.
 *
 * <p>Node ids start at 1. Node {@code n} serves on {@code basePort + 10 * (n - 1)}, and runs Raft, Kafka and HTTP on the next three. The
 * emulator listens on {@code basePort + 9}.
 *
 * @param objectStoreDirectory the emulator's data directory, or null for the default inside the cluster's directory
 * @param overrides settings that apply to every node
 */
public record ClusterSpec(
        int nodeCount, int basePort, @Nullable Path objectStoreDirectory, Map<String, String> overrides) {
    public static final int DEFAULT_NODE_COUNT = 3;
    public static final int DEFAULT_BASE_PORT = 7400;
    /** The endpoints of a cluster with the default node count and base port. */
    public static final String DEFAULT_ENDPOINTS = "127.0.0.1:7400,127.0.0.1:7410,127.0.0.1:7420";

    static final String HOST = "127.0.0.1";

    private static final int PORT_COUNT = 500;
    private static final int PORTS_PER_NODE = 10;
    private static final int RAFT_PORT_OFFSET = 1;
    private static final int KAFKA_PORT_OFFSET = 2;
    private static final int HTTP_PORT_OFFSET = 3;
    private static final int OBJECT_STORE_PORT_OFFSET = 9;
    private static final int QUORUM_NODE_COUNT = 3;
    private static final String OVERRIDE_PREFIX = "set.";
    private static final List<Setting<?>> GENERATED_SETTINGS = List.of(
            Settings.NODE_ID,
            Settings.VOTERS,
            Settings.LISTEN_HOST,
            Settings.LISTEN_PORT,
            Settings.KAFKA_PORT,
            Settings.HTTP_PORT,
            Settings.ADVERTISED_HOST,
            Settings.SECURITY_DIRECTORY,
            Settings.DATA_DIRECTORY);

    public ClusterSpec {
        checkRange("--nodes", nodeCount, PORT_COUNT / PORTS_PER_NODE);
        checkRange("--base-port", basePort, 65_536 - PORT_COUNT);
        for (Setting<?> setting : GENERATED_SETTINGS) {
            if (overrides.containsKey(setting.name())) {
                throw new TierstreamException(
                        ErrorCode.INVALID_ARGUMENT,
                        "setting %s cannot be overridden: a local cluster derives it from --dir, --nodes and --base-port"
                                .formatted(setting.name()));
            }
        }
        objectStoreDirectory = objectStoreDirectory == null
                ? null
                : objectStoreDirectory.toAbsolutePath().normalize();
        overrides = Collections.unmodifiableMap(new TreeMap<>(overrides));
    }

    /** Returns a definition whose ports, and those of one more node, are reserved until this JVM exits. */
    public static ClusterSpec createOnFreePorts(
            int nodeCount, @Nullable Path objectStoreDirectory, Map<String, String> overrides) throws IOException {
        return new ClusterSpec(
                nodeCount,
                LoopbackPorts.reserveRange((nodeCount + 1) * PORTS_PER_NODE),
                objectStoreDirectory,
                overrides);
    }

    /** Returns this cluster with added nodes. The voters are fixed, so it cannot grow from below three to three. */
    public ClusterSpec withNodeCount(int newNodeCount) {
        var grown = new ClusterSpec(newNodeCount, basePort, objectStoreDirectory, overrides);
        if (newNodeCount < nodeCount || grown.getVoterCount() != getVoterCount()) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "--nodes=%d is outside the range [%d, %d]: a cluster keeps its nodes and its %d voters; use another --dir"
                            .formatted(
                                    newNodeCount,
                                    nodeCount,
                                    getVoterCount() == 1 ? QUORUM_NODE_COUNT - 1 : PORT_COUNT / PORTS_PER_NODE,
                                    getVoterCount()));
        }
        return grown;
    }

    /** Returns the settings of {@code --set}, with the one that {@code --secure} stands for. */
    public static Map<String, String> parseOverrides(List<String> overrides, boolean secure) {
        Map<String, String> settings = NodeConfig.parseOverrides(overrides);
        if (secure) {
            settings.put(Settings.SECURITY_ENABLED.name(), "true");
        }
        return settings;
    }

    public boolean isSecure() {
        return Boolean.parseBoolean(overrides.get(Settings.SECURITY_ENABLED.name()));
    }

    public List<Integer> getNodeIds() {
        return IntStream.rangeClosed(1, nodeCount).boxed().toList();
    }

    public Address getNodeAddress(int nodeId) {
        return new Address(HOST, basePort + PORTS_PER_NODE * (nodeId - 1));
    }

    /** Returns {@code host:port,...} of all nodes. */
    public String getEndpoints() {
        return getNodeIds().stream().map(id -> getNodeAddress(id).toString()).collect(Collectors.joining(","));
    }

    /** Returns the bootstrap servers for Kafka clients. */
    public String getKafkaEndpoints() {
        return getNodeIds().stream().map(id -> HOST + ":" + getKafkaPort(id)).collect(Collectors.joining(","));
    }

    private int getKafkaPort(int nodeId) {
        return getNodeAddress(nodeId).port() + KAFKA_PORT_OFFSET;
    }

    public URI getObjectStoreUrl() {
        return URI.create("http://" + HOST + ":" + getObjectStorePort());
    }

    int getObjectStorePort() {
        return basePort + OBJECT_STORE_PORT_OFFSET;
    }

    /** Returns the ports that a node binds. */
    List<Integer> getNodePorts(int nodeId) {
        int port = getNodeAddress(nodeId).port();
        return hasControllerRole(nodeId)
                ? List.of(port, port + RAFT_PORT_OFFSET, getKafkaPort(nodeId), port + HTTP_PORT_OFFSET)
                : List.of(port, getKafkaPort(nodeId), port + HTTP_PORT_OFFSET);
    }

    /** Returns the number of voters, which is also the default replication factor. */
    public int getVoterCount() {
        return nodeCount >= QUORUM_NODE_COUNT ? QUORUM_NODE_COUNT : 1;
    }

    /** Returns the contents of a node's configuration file. */
    Map<String, String> getNodeSettings(int nodeId, Path dataDirectory) {
        Map<String, String> settings = new TreeMap<>();
        settings.put(Settings.NODE_ID.name(), String.valueOf(nodeId));
        settings.put(
                Settings.VOTERS.name(),
                getNodeIds().stream()
                        .filter(id -> id <= getVoterCount() || (id == nodeId && hasControllerRole(id)))
                        .map(id -> getVoter(id).toString())
                        .collect(Collectors.joining(",")));
        settings.put(Settings.LISTEN_HOST.name(), HOST);
        settings.put(
                Settings.LISTEN_PORT.name(),
                String.valueOf(getNodeAddress(nodeId).port()));
        settings.put(Settings.KAFKA_PORT.name(), String.valueOf(getKafkaPort(nodeId)));
        settings.put(Settings.DATA_DIRECTORY.name(), dataDirectory.toString());
        settings.put(Settings.REPLICATION_FACTOR.name(), String.valueOf(getVoterCount()));
        settings.put(Settings.OBJECT_STORE_ENDPOINT.name(), getObjectStoreUrl().toString());
        settings.put(Settings.JOURNAL_PREALLOCATION.name(), "256MiB");
        settings.put(Settings.OBJECT_STORE_BUCKET.name(), "tierstream");
        settings.put(Settings.OBJECT_STORE_ACCESS_KEY_ID.name(), "local");
        settings.put(Settings.OBJECT_STORE_SECRET_ACCESS_KEY.name(), "local");
        settings.putAll(overrides);
        return settings;
    }

    static ClusterSpec readFile(Path file) throws IOException {
        Map<String, String> fields = NodeConfig.readSettings(file);
        Map<String, String> overrides = new TreeMap<>();
        fields.forEach((name, value) -> {
            if (name.startsWith(OVERRIDE_PREFIX)) {
                overrides.put(name.substring(OVERRIDE_PREFIX.length()), value);
            }
        });
        String objectStoreDirectory = fields.get("object-store-dir");
        try {
            return new ClusterSpec(
                    Integer.parseInt(fields.getOrDefault("nodes", "")),
                    Integer.parseInt(fields.getOrDefault("base-port", "")),
                    objectStoreDirectory == null ? null : Path.of(objectStoreDirectory),
                    overrides);
        } catch (NumberFormatException exception) {
            throw new IOException("file=%s needs integer values for nodes and base-port".formatted(file), exception);
        }
    }

    void writeFile(Path file) throws IOException {
        Map<String, String> fields = new TreeMap<>();
        fields.put("nodes", String.valueOf(nodeCount));
        fields.put("base-port", String.valueOf(basePort));
        if (objectStoreDirectory != null) {
            fields.put("object-store-dir", objectStoreDirectory.toString());
        }
        overrides.forEach((name, value) -> fields.put(OVERRIDE_PREFIX + name, value));
        Directories.writeProperties(file, fields, "The options of `tierstream cluster start`.");
    }

    /** The first nodes found the cluster. Overriding the roles makes the others standbys, which can become voters. */
    private boolean hasControllerRole(int nodeId) {
        String roles = overrides.getOrDefault(Settings.ROLES.name(), "");
        return nodeId <= getVoterCount() || roles.toUpperCase(Locale.ROOT).contains(Role.CONTROLLER.name());
    }

    private Voter getVoter(int nodeId) {
        Address address = getNodeAddress(nodeId);
        return new Voter(nodeId, address, new Address(HOST, address.port() + RAFT_PORT_OFFSET));
    }

    private static void checkRange(String name, int value, int maxValue) {
        if (value < 1 || value > maxValue) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT, "%s=%d is outside the range [1, %d]".formatted(name, value, maxValue));
        }
    }
}
