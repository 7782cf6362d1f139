package io.tierstream.client;

import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.GroupMessage.GroupSummary;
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
import org.jspecify.annotations.Nullable;

/**
 * Manages streams and the cluster. Thread-safe. Each method blocks, and retries through failovers until
 * {@link ClientOptions#requestTimeout}; after a {@code TIMEOUT} its outcome is unknown. Keys are event keys, which the
 * client maps through the stream's routing.
 */
public interface Admin {
    /** Creates a stream with one segment and default settings. */
    default Layout createStream(String name) {
        return createStream(name, StreamConfig.DEFAULT, List.of());
    }

    /** Creates a stream with a segment boundary at each of {@code splitKeys}, and returns when it accepts appends. */
    default Layout createStream(String name, StreamConfig config, List<Bytes> splitKeys) {
        return createStream(name, config, splitKeys, TopicOptions.DEFAULT);
    }

    /** Like {@link #createStream(String, StreamConfig, List)}, with the partitions that Kafka clients see. */
    Layout createStream(String name, StreamConfig config, List<Bytes> splitKeys, TopicOptions topic);

    /**
     * Changes the settings that are not null. With a retention, it returns once the bucket records the change, so that a
     * restore keeps it.
     */
    default Layout updateStream(String name, StreamUpdate update) {
        return updateStream(name, update, TopicOptions.DEFAULT);
    }

    /** Also changes the Kafka topic. Other partitions give all events new offsets, so they are refused while Kafka clients or commits exist. */
    Layout updateStream(String name, StreamUpdate update, TopicOptions topic);

    /**
     * Expires the events with an append time before {@code beforeTime}, which must not be in the future. Readers that still
     * need them fail with {@code DATA_EXPIRED}. Their objects are deleted in the background. It returns once the bucket records
     * the change, so while the object store is down it takes effect but throws {@code TIMEOUT}.
     */
    void truncateStream(String name, Instant beforeTime);

    /**
     * Like {@link #truncateStream(String, Instant)}, for the events that are older than {@code age}, whatever the caller's
     * clock shows. As in retention, clock steps and downtimes of all nodes add no age. Returns the time that it has used.
     */
    Instant truncateStream(String name, Duration age);

    /** Returns the present time by the clock that stamps appends. */
    Instant getClusterTime();

    /**
     * Deletes a stream with its events and reader groups. Its writers and readers fail with {@code STREAM_NOT_FOUND}, also
     * if a new stream takes its name. Its objects are deleted in the background. It waits for the bucket as
     * {@link #truncateStream} does.
     */
    void deleteStream(String name);

    /** Returns all streams in name order. */
    List<StreamInfo> listStreams();

    /** Returns the latest segments. Unlike {@link #describeStream}, it does not wait for the stream's containers. */
    Layout getLayout(String name);

    StreamDescription describeStream(String name);

    /**
     * Adds boundaries at {@code splitKeys}, removes those at {@code mergeKeys}, and returns when the epoch is complete. The
     * result is the latest layout, which can include later epochs that are not.
     */
    Layout scaleStream(String name, List<Bytes> splitKeys, List<Bytes> mergeKeys);

    /** Continues {@code partitions} of a partitioned stream on other stores, and returns when the epoch is complete. */
    Layout movePartitions(String name, List<Integer> partitions);

    /** Returns when every event acknowledged before this call is in object storage. */
    void flushStream(String name);

    /** Like {@link #flushStream}, and returns when the stream's Iceberg table has those events too. */
    void flushTable(String name);

    /** Returns the {@code s3://} URL of the current metadata file of the stream's Iceberg table. */
    String getTableMetadataUrl(String name);

    /**
     * Returns the sorted {@code s3://} URLs of the committed chunks that may hold matching events. A chunk can hold other
     * events too.
     *
     * @param keyPrefix {@link Bytes#EMPTY} for all keys
     * @param fromTime the inclusive lower bound of append times, or null
     * @param toTime the exclusive upper bound of append times, or null
     */
    List<String> listChunkUrls(String name, Bytes keyPrefix, @Nullable Instant fromTime, @Nullable Instant toTime);

    /**
     * Returns a script that creates a DuckDB view, named like the stream, of its tiered, unexpired events that match
     * the bounds of {@link #listChunkUrls}. An event that follows an untiered one of its key is left out, so no key has a gap.
     * It names the present chunks, so it must be created again after they change.
     *
     * @param urlPrefix replaces {@code s3://} in the URLs
     */
    String createSqlView(
            String name, Bytes keyPrefix, @Nullable Instant fromTime, @Nullable Instant toTime, String urlPrefix);

    /**
     * Takes over the bucket from the cluster that the nodes' setting {@code restore.cluster-id} names, and restores its
     * streams. This cluster must never have had one. After a failure, call it again: until it has succeeded, the
     * cluster creates no stream and serves no Kafka group.
     */
    RestoreResult restoreCluster();

    /** Returns the reader groups of a stream in name order. */
    List<GroupSummary> listGroups(String streamName);

    /** Returns the Kafka consumer groups that have committed an offset in a stream or in one of its prefix topics, with their lag in each. */
    List<KafkaGroupDescription> describeKafkaGroups(String streamName);

    /** Returns the members, the committed positions and the lag of a reader group. */
    GroupDescription describeGroup(String streamName, String groupName);

    /**
     * Moves a reader group to {@code start}, or creates it there. Running members continue at the new positions, and their
     * commits of earlier events are ignored.
     */
    void resetGroup(String streamName, String groupName, GroupStart start);

    /** Deletes a reader group with its positions. Running members fail with {@code GROUP_NOT_FOUND}. */
    void deleteGroup(String streamName, String groupName);

    ClusterStatus getClusterStatus();

    /** Declares that the data of a node that is down will never return, so that recovery stops waiting for it. */
    void declareNodeLost(int nodeId);

    /**
     * Starts to move a node's containers and journal data to other nodes, and returns at once. The drain outlasts restarts,
     * and {@link #getClusterStatus} shows its progress. Refused if too few nodes or zones would remain.
     */
    void drainNode(int nodeId);

    /** Returns a draining or drained node to service. */
    void cancelDrain(int nodeId);

    /** Forgets a node that is drained and stopped, or declared lost, and is not a controller voter. */
    void removeNode(int nodeId);

    /** Adds and removes controller voters, one at a time. An added node must be up with the controller role. */
    void changeVoters(List<Integer> addedIds, List<Integer> removedIds);

    /**
     * Confirms that the clocks of most nodes are right after an implausible jump or at a start, so that append times
     * follow them. Refused if they differ from the caller's clock by more than 5 minutes.
     */
    void confirmClocks();

    /**
     * Enables the features of the nodes' release, after which no node can go back to an earlier one. Refused while any node that is
     * not declared lost has an earlier release.
     */
    void finalizeUpgrade();

    /** Creates a token. The result is the only copy of its secret. Like the other token methods, it needs {@link Permission#CLUSTER_ADMIN}. */
    Token createToken(String principal, List<Permission> permissions);

    /** Returns the valid tokens in id order. */
    List<TokenInfo> listTokens();

    /** Revokes a token durably, and returns once no node accepts it. A timeout names the nodes that still may. */
    void revokeToken(long tokenId);
}
