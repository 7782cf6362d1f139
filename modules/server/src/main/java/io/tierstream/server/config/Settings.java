package io.tierstream.server.config;

import io.netty.util.NetUtil;
import io.tierstream.protocol.model.NodeInfo.Role;
import io.tierstream.store.config.HistoryConfig;
import io.tierstream.text.Units;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Every setting of a node. A test keeps {@code docs/configuration.md} equal to this table. */
public final class Settings {
    private static final List<Setting<?>> TABLE = new ArrayList<>();
    private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
    private static final int DEFAULT_PORT = 7400;

    public static final Setting<Integer> NODE_ID = defineRequired(
            "node.id",
            SettingType.ofInteger(0, 999_999),
            "Identifies the node in the cluster. Its data directory records it.");

    public static final Setting<List<Voter>> VOTERS = defineRequired(
            "controller.voters",
            SettingType.VOTERS,
            "The voters that found the cluster, normally 3 or 5. Later, the first nodes to ask for the current voters.");

    public static final Setting<List<Role>> ROLES = defineDerived(
            "node.roles",
            SettingType.ROLES,
            "`journal,store`, and `controller` on a voter",
            config -> config.findVoter().isPresent() ? List.of(Role.values()) : List.of(Role.JOURNAL, Role.STORE),
            "What the node runs. A node has the `controller` role if it is in its own `controller.voters`.");

    public static final Setting<String> ZONE = defineDerived(
            "node.zone",
            SettingType.TEXT,
            "`node-<node.id>`",
            config -> "node-" + config.getValue(NODE_ID),
            "The failure domain. The copies of a journal entry are in distinct zones.");

    public static final Setting<String> LISTEN_HOST = define(
            "listen.host",
            SettingType.TEXT,
            "127.0.0.1",
            "The local address that the node's port and its Raft port bind. `0.0.0.0` binds all interfaces.");

    public static final Setting<Integer> LISTEN_PORT = defineDerived(
            "listen.port",
            SettingType.ofInteger(1, 65_535),
            "a voter's port in `controller.voters`, otherwise `" + DEFAULT_PORT + "`",
            config -> config.findVoter().map(voter -> voter.address().port()).orElse(DEFAULT_PORT),
            "The port for clients and other nodes.");

    public static final Setting<String> ADVERTISED_HOST = defineDerived(
            "advertised.host",
            SettingType.TEXT,
            "a voter's host in `controller.voters`, otherwise `listen.host`",
            config -> config.findVoter().map(voter -> voter.address().host()).orElse(config.getValue(LISTEN_HOST)),
            "The host name or address under which clients and other nodes reach this node.");

    public static final Setting<Optional<String>> EXTERNAL_HOST = defineOptional(
            "external.host",
            SettingType.TEXT,
            "A second name of this node, with the same ports, for Kafka clients and for Java clients none of whose endpoints has a node's `advertised.host`.");

    public static final Setting<Optional<Path>> SECURITY_DIRECTORY = defineOptional(
            "security.directory",
            SettingType.PATH,
            "This node's certificates, from `tierstream security init`. Required while security is enabled.");

    public static final Setting<Boolean> SECURITY_ENABLED = defineDerived(
            "security.enabled",
            SettingType.BOOLEAN,
            "`true` with `security.directory`, or a `listen.host` beyond loopback",
            config -> config.getValue(SECURITY_DIRECTORY).isPresent() || !isLoopback(config.getValue(LISTEN_HOST)),
            "TLS and authentication on every port. With `false`, anyone who reaches a port can read, change and delete all data.");

    public static final Setting<Integer> MAX_CONNECTIONS = define(
            "limits.max-connections",
            SettingType.ofInteger(16, 100_000_000),
            "500000",
            "The client connections of the node's port. It is lowered to three quarters of the process's limit on open files.");

    public static final Setting<Path> DATA_DIRECTORY = defineRequired(
            "data.directory",
            SettingType.PATH,
            "Holds the journal and the Raft log. Created if absent. A relative path starts at the working directory.");

    public static final Setting<Long> MEMORY_BUDGET = define(
            "memory.budget",
            SettingType.ofSize("256MiB", "1TiB"),
            "4GiB",
            "The resident memory of the node, heap included. Caches and uploads get what the JVM leaves of it.");

    public static final Setting<Long> HISTORY_BANDWIDTH = define(
            "history.bytes-per-second",
            SettingType.ofSize("1MiB", "1TiB"),
            "512MiB",
            "The limit on the stored bytes that a node serves to history readers. Keep it below the network's spare capacity.");

    public static final Setting<Integer> HISTORY_REQUEST_RATE = define(
            "history.requests-per-second",
            SettingType.ofInteger(1, 100_000),
            String.valueOf(HistoryConfig.DEFAULT_REQUESTS_PER_SECOND),
            "The limit on the object store requests that a node makes for history readers, which bounds their CPU time.");

    public static final Setting<Boolean> HISTORY_CACHE = define(
            "history.cache",
            SettingType.BOOLEAN,
            "true",
            "Whether a node keeps recently read slices, in a sixteenth of its memory budget.");

    public static final Setting<Duration> FAILURE_TIMEOUT = define(
            "controller.failure-timeout",
            SettingType.ofDuration("200ms", "10m"),
            "550ms",
            "The silence after which the controller moves a node's containers. It shrinks to a third, or 200 ms, while the node's heartbeats are on time, and grows up to eightfold while the node pauses repeatedly. A closed connection moves them at once.");

    public static final Setting<Duration> RETENTION_GRACE_PERIOD = define(
            "controller.retention-grace-period",
            SettingType.ofDuration("1s", "1d"),
            "10m",
            "How long a position at a stream's start time stays readable after a retention limit has moved that time.");

    public static final Setting<Boolean> AUTOMATIC_SCALING = define(
            "scaling.automatic",
            SettingType.BOOLEAN,
            "true",
            "Whether the controller splits and merges segments by load.");

    public static final Setting<Duration> MERGE_DELAY = define(
            "scaling.merge-delay",
            SettingType.ofDuration("1s", "30d"),
            "30s",
            "How long adjacent segments must have little load before they are merged.");

    public static final long MIN_JOURNAL_CAPACITY_BYTES = 128 << 20;

    public static final Setting<Long> JOURNAL_CAPACITY = define(
            "journal.capacity",
            SettingType.ofSize(Units.formatBytes(MIN_JOURNAL_CAPACITY_BYTES), "64TiB"),
            "4GiB",
            "The disk space of this node's journal. It bounds the data that can wait for object storage.");

    public static final Setting<Long> JOURNAL_PREALLOCATION = define(
            "journal.max-preallocation",
            SettingType.ofSize("0B", "64TiB"),
            "64TiB",
            "How much of `journal.capacity` is reserved on disk at start-up. A local cluster, whose nodes share a disk, sets 256MiB.");

    public static final Setting<Integer> REPLICATION_FACTOR = define(
            "journal.replication-factor",
            SettingType.ofChoice(List.of(1, 3, 5)),
            "3",
            "The copies of each journal entry. An append is acknowledged when a majority has synced it.");

    public static final Setting<Boolean> DIRECT_IO = define(
            "journal.direct-io",
            SettingType.BOOLEAN,
            "true",
            "Bypasses the page cache where the file system supports it. Writes are synced in both modes.");

    public static final Setting<Integer> CONTAINER_LOOP_COUNT = defineDerived(
            "store.loop-count",
            SettingType.ofInteger(1, 256),
            "the square root of half the core count, rounded",
            config -> (int) Math.round(Math.sqrt(CORE_COUNT / 2.0)),
            "The threads that host containers. Fewer threads form larger journal entries.");

    public static final Setting<Integer> HTTP_PORT = defineDerived(
            "http.port",
            SettingType.ofInteger(0, 65_535),
            "`listen.port` + 3",
            config -> config.getValue(LISTEN_PORT) > 65_532 ? 0 : config.getValue(LISTEN_PORT) + 3,
            "The port for the HTTP API, metrics and the console, on `listen.host`. 0 disables the listener.");

    public static final Setting<Integer> HTTP_LOOP_COUNT = defineDerived(
            "http.loop-count",
            SettingType.ofInteger(1, 256),
            "`store.loop-count`",
            config -> config.getValue(CONTAINER_LOOP_COUNT),
            "The threads that serve HTTP connections.");

    public static final Setting<Integer> KAFKA_PORT = define(
            "kafka.port",
            SettingType.ofInteger(0, 65_535),
            "0",
            "The port for Kafka clients, on `listen.host`. 0 disables the listener.");

    public static final Setting<Integer> KAFKA_LOOP_COUNT = defineDerived(
            "kafka.loop-count",
            SettingType.ofInteger(1, 256),
            "`store.loop-count`",
            config -> config.getValue(CONTAINER_LOOP_COUNT),
            "The threads that serve Kafka connections.");

    public static final Setting<Integer> KAFKA_AUTO_CREATE_PARTITIONS = define(
            "kafka.auto-create-partitions",
            SettingType.ofInteger(0, 10_000),
            "0",
            "The partitions of a missing topic that a Kafka client with the admin right creates by using it, or 0 to create none.");

    public static final Setting<Boolean> WARM_UP = defineDerived(
            "store.warm-up",
            SettingType.BOOLEAN,
            "`true` with at least 8 cores",
            config -> CORE_COUNT >= 8,
            "Runs a private cluster in memory for a few seconds at start, which shortens the first takeover of a container.");

    public static final Setting<Long> TIERING_WINDOW_SIZE = define(
            "tiering.window-size",
            SettingType.ofSize("64KiB", "256MiB"),
            "64MiB",
            "A container uploads its untiered events when they reach this size. If they compress well, it waits for twice that, and a busy container for up to 512MiB.");

    public static final Setting<Duration> TIERING_WINDOW_AGE = define(
            "tiering.window-age",
            SettingType.ofDuration("10ms", "1d"),
            "30s",
            "A container uploads its untiered events when the oldest reaches this age.");

    public static final Setting<Duration> CATALOG_INTERVAL = define(
            "catalog.interval",
            SettingType.ofDuration("100ms", "1h"),
            "30s",
            "How often a container writes its manifest, drops expired slices and deletes unreferenced objects.");

    public static final Setting<Duration> DELETION_DELAY = define(
            "catalog.deletion-delay",
            SettingType.ofDuration("0s", "1d"),
            "1h",
            "An object is kept this long after the index and the Iceberg table have dropped it, for queries that have listed it.");

    public static final Setting<Duration> ORPHAN_DELAY = define(
            "catalog.orphan-delay",
            SettingType.ofDuration("1s", "365d"),
            "1d",
            "An upload that was never committed is kept at least this long.");

    public static final Setting<Duration> COMPACTION_AGE = define(
            "compaction.max-age",
            SettingType.ofDuration("100ms", "365d"),
            "1d",
            "A stream's shared and small chunks are compacted when they reach 16 MiB or this age.");

    public static final Setting<Long> COMPACTION_RATE = define(
            "compaction.rate",
            SettingType.ofSize("0B", "1GiB"),
            "2MiB",
            "The uncompressed bytes that each container compacts in a second, at most. 0 disables compaction.");

    public static final Setting<Long> MERGED_CHUNK_SIZE = define(
            "compaction.chunk-size",
            SettingType.ofSize("0B", "1GiB"),
            "128MiB",
            "A stream's chunks are concatenated up to this stored size if they have less than half of it, or a sixteenth for incompressible events. 0 disables that.");

    public static final Setting<Boolean> TABLE_ENABLED = define(
            "table.enabled",
            SettingType.BOOLEAN,
            "true",
            "Whether each stream is kept as an Iceberg table. Give all nodes the same value.");

    public static final Setting<Integer> TIERING_WORKER_COUNT = defineDerived(
            "tiering.worker-count",
            SettingType.ofInteger(1, 256),
            "`store.loop-count`",
            config -> config.getValue(CONTAINER_LOOP_COUNT),
            "The threads that sort and compress chunks.");

    public static final Setting<Optional<URI>> OBJECT_STORE_ENDPOINT = defineOptional(
            "object-store.endpoint", SettingType.URL, "An S3-compatible service. Required on a store node.");

    public static final Setting<String> OBJECT_STORE_REGION =
            define("object-store.region", SettingType.TEXT, "us-east-1", "The region for which requests are signed.");

    public static final String VIRTUAL_HOST_ADDRESSING = "virtual-host";

    public static final Setting<String> OBJECT_STORE_ADDRESSING = define(
            "object-store.addressing",
            SettingType.ofChoice(List.of("path", VIRTUAL_HOST_ADDRESSING)),
            "path",
            "Whether a bucket's name is in the path or in the host name of a request.");

    public static final Setting<Optional<String>> OBJECT_STORE_ENCRYPTION = defineOptional(
            "object-store.encryption",
            SettingType.ofChoice(List.of("AES256", "aws:kms", "aws:kms:dsse")),
            "The server-side encryption that each upload requests. Without it, the bucket's default applies.");

    public static final Setting<Optional<String>> OBJECT_STORE_KMS_KEY_ID =
            defineOptional("object-store.kms-key-id", SettingType.TEXT, "The key for `aws:kms` and `aws:kms:dsse`.");

    public static final Setting<Optional<String>> OBJECT_STORE_BUCKET = defineOptional(
            "object-store.bucket", SettingType.TEXT, "The existing bucket for chunks. Required on a store node.");

    public static final Setting<Optional<List<URI>>> OBJECT_STORE_EXTRA_BUCKETS = defineOptional(
            "object-store.extra-buckets",
            SettingType.BUCKET_URLS,
            "Further empty buckets that share the chunks. pyiceberg needs one endpoint for all. The same on every node, and fixed at the first start.");

    public static final Setting<Optional<String>> RESTORE_CLUSTER_ID = defineOptional(
            "restore.cluster-id",
            SettingType.TEXT,
            "Lets the node run, without changing the bucket, while this other cluster owns it. For `tierstream restore`.");

    public static final Setting<CredentialType> OBJECT_STORE_CREDENTIALS = define(
            "object-store.credentials",
            SettingType.ofChoice(List.of(CredentialType.values())),
            "static",
            "The only source of the object store's credentials.");

    public static final Setting<Optional<String>> OBJECT_STORE_ACCESS_KEY_ID = defineOptional(
            "object-store.access-key-id", SettingType.TEXT, "The key's id. Required for `static` credentials.");

    public static final Setting<Optional<String>> OBJECT_STORE_SECRET_ACCESS_KEY = defineOptional(
            "object-store.secret-access-key", SettingType.TEXT, "The key's secret. Required for `static` credentials.");

    public static final Setting<Optional<String>> OBJECT_STORE_SESSION_TOKEN = defineOptional(
            "object-store.session-token",
            SettingType.TEXT,
            "The session token of `static` credentials that are temporary.");

    public static final Setting<Optional<Path>> OBJECT_STORE_CREDENTIALS_FILE = defineOptional(
            "object-store.credentials-file",
            SettingType.PATH,
            "A file in the format of `~/.aws/credentials`, which is read every second. Required for `file` credentials.");

    public static final Setting<String> OBJECT_STORE_CREDENTIALS_PROFILE =
            define("object-store.credentials-profile", SettingType.TEXT, "default", "The section of that file.");

    public static final Setting<Optional<String>> OBJECT_STORE_ROLE_ARN = defineOptional(
            "object-store.role-arn",
            SettingType.TEXT,
            "The role of `web-identity` credentials, instead of the variable `AWS_ROLE_ARN`.");

    public static final Setting<Optional<Path>> OBJECT_STORE_WEB_IDENTITY_TOKEN_FILE = defineOptional(
            "object-store.web-identity-token-file",
            SettingType.PATH,
            "The token of `web-identity` credentials, instead of the variable `AWS_WEB_IDENTITY_TOKEN_FILE`.");

    public static final Setting<Optional<URI>> OBJECT_STORE_CREDENTIALS_ENDPOINT = defineOptional(
            "object-store.credentials-endpoint",
            SettingType.URL,
            "The STS service for `web-identity`, or the metadata service for `instance-role`, instead of that of AWS.");

    private Settings() {}

    /** Returns the settings in declaration order. */
    public static List<Setting<?>> getAll() {
        return Collections.unmodifiableList(TABLE);
    }

    /** Returns the reference of all settings as a Markdown table. */
    public static String formatReference() {
        var table = new StringBuilder("| Name | Type | Default | Description |\n| --- | --- | --- | --- |\n");
        for (Setting<?> setting : TABLE) {
            table.append("| `%s` | %s | %s | %s |\n"
                    .formatted(
                            setting.name(),
                            setting.type().description(),
                            setting.defaultDescription(),
                            setting.description()));
        }
        return table.toString();
    }

    private static boolean isLoopback(String host) {
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
        return address == null ? host.equals("localhost") : address.isLoopbackAddress();
    }

    private static <T> Setting<T> define(String name, SettingType<T> type, String defaultText, String description) {
        T defaultValue = type.parser().apply(defaultText);
        return defineDerived(name, type, "`" + defaultText + "`", config -> defaultValue, description);
    }

    private static <T> Setting<T> defineRequired(String name, SettingType<T> type, String description) {
        Function<NodeConfig, T> refusal = config -> {
            throw new IllegalArgumentException("a value is required (%s)".formatted(type.description()));
        };
        return defineDerived(name, type, "required", refusal, description);
    }

    private static <T> Setting<Optional<T>> defineOptional(String name, SettingType<T> type, String description) {
        var optionalType =
                new SettingType<Optional<T>>(type.description(), type.parser().andThen(Optional::of));
        return defineDerived(name, optionalType, "none", config -> Optional.empty(), description);
    }

    private static <T> Setting<T> defineDerived(
            String name,
            SettingType<T> type,
            String defaultDescription,
            Function<NodeConfig, T> defaultFunction,
            String description) {
        var setting = new Setting<>(name, type, defaultDescription, defaultFunction, description);
        TABLE.add(setting);
        return setting;
    }
}
