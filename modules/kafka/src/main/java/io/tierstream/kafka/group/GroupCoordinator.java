package io.tierstream.kafka.group;

import static io.tierstream.client.kafka.GroupTables.CONTAINER_ID;
import static io.tierstream.client.kafka.GroupTables.TABLE_PREFIX;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tierstream.client.kafka.CommittedOffset;
import io.tierstream.client.kafka.GroupSnapshot;
import io.tierstream.client.kafka.GroupSnapshot.MemberSettings;
import io.tierstream.client.kafka.TableCodec;
import io.tierstream.client.partition.TableHandle;
import io.tierstream.kafka.context.HeapLimit;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.protocol.message.TableMessage;
import io.tierstream.protocol.message.TableMessage.ScanTables;
import io.tierstream.protocol.message.TableMessage.Table;
import io.tierstream.protocol.message.TableMessage.TableEntry;
import io.tierstream.protocol.message.TableMessage.TableValues;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.runtime.Completions;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The groups of one principal that this node coordinates. Each is a table in container 0, with its last generation and
 * its offsets. Updates are conditional on the table's version, so of two nodes that both act as the coordinator, one
 * fails, and then loads the group again. Confined to its event loop.
 */
public final class GroupCoordinator {
    private static final Logger LOGGER = LoggerFactory.getLogger(GroupCoordinator.class);
    private static final Duration TIME_TO_LIVE = Duration.ofDays(30);
    private static final long RENEWAL_INTERVAL_NANOS = TimeUnit.HOURS.toNanos(1);
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long UNLOAD_DELAY_NANOS = TimeUnit.SECONDS.toNanos(60);
    private static final long MIN_UNLOAD_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long GROUP_OVERHEAD_BYTES = 2 << 10;
    private static final long OFFSET_KEY_BYTES = 160;
    private static final long UNKNOWN_STREAM_ID = -1;
    private static final Set<Errors> MEMBERSHIP_ERRORS =
            Set.of(Errors.UNKNOWN_MEMBER_ID, Errors.ILLEGAL_GENERATION, Errors.FENCED_INSTANCE_ID);

    private final Map<String, CompletableFuture<LoadedGroup>> groups = new HashMap<>();
    private final HeapLimit heap;
    private TokenContext context;
    private boolean tickScheduled;

    /** A group in memory. Its offsets are not cached, since only the table is sure to hold the latest ones. */
    public final class LoadedGroup {
        final ConsumerGroup membership;
        private final String groupId;
        private final TableHandle table;

        /** The keys of the stored offsets. A stream id is unknown if the token that loaded the group may not read it. */
        private final Map<String, Long> streamIdsByKey = new HashMap<>();

        private final Set<String> keysStoredDuringCleanup = new HashSet<>();
        private long updateNanos = getNanos() - RENEWAL_INTERVAL_NANOS;
        private long cleanupNanos = updateNanos;
        private long requestNanos = getNanos();
        private long heapBytes = GROUP_OVERHEAD_BYTES;
        private boolean closed;

        LoadedGroup(String groupId, Table stored) {
            this.groupId = groupId;
            this.table = new TableHandle(
                    context.getCluster(), CONTAINER_ID, TABLE_PREFIX + groupId, stored.version(), TIME_TO_LIVE);
            GroupSnapshot snapshot = GroupSnapshot.EMPTY;
            for (TableEntry entry : stored.entries()) {
                if (entry.key().equals(GroupSnapshot.TABLE_KEY)) {
                    snapshot = TableCodec.decode(GroupSnapshot.class, entry);
                } else {
                    streamIdsByKey.put(entry.key(), decodeStreamId(entry));
                }
            }
            this.membership = new ConsumerGroup(
                    context.getLoop().getEventLoop(),
                    context.getLoop().getBrokers().view().clusterId(),
                    snapshot,
                    this::storeSnapshot);
            membership.removeMembersOfOtherClusters();
        }

        public CompletableFuture<JoinGroupResponseData> joinMember(
                JoinGroupRequestData request, MemberSettings settings, JoinProtocol protocol) {
            long growthBytes = membership.estimateGrowth(request.memberId(), settings);
            if (closed) {
                throw Errors.NOT_COORDINATOR.exception();
            } else if (growthBytes > 0 && !heap.tryAddBytes(growthBytes)) {
                LOGGER.warn("Refusing a member of the Kafka group '{}': {}", groupId, heap.describeUsage());
                throw Errors.GROUP_MAX_SIZE_REACHED.exception();
            }
            heapBytes += growthBytes;
            return membership.join(request, settings, protocol);
        }

        CompletableFuture<SyncGroupResponseData> syncMember(SyncGroupRequestData request) {
            boolean restartedLeader = membership.isFromRestartedLeader(request);
            CompletableFuture<SyncGroupResponseData> response = membership.sync(request);
            if (restartedLeader) {
                verifyAssignment();
            }
            return response;
        }

        /** A restarted leader notices only later changes of the topics, so the earlier ones start a rebalance here. */
        private void verifyAssignment() {
            GroupSnapshot snapshot = membership.createSnapshot();
            CompletableFuture<Boolean> complete = CompletableFuture.completedFuture(true);
            for (var entry : ConsumerMetadata.countAssignedPartitions(snapshot).entrySet()) {
                complete = complete.thenCompose(earlierComplete -> earlierComplete && !closed
                        ? fetchPartitionCount(entry.getKey()).thenApply(entry.getValue()::equals)
                        : CompletableFuture.completedFuture(false));
            }
            var _ = complete.whenComplete((result, error) -> {
                if (!closed && (error != null || !result)) {
                    membership.replaceAssignment(snapshot.generation());
                }
            });
        }

        boolean exists() {
            return membership.getState() != GroupState.EMPTY || !streamIdsByKey.isEmpty();
        }

        /** Here and below, {@code requester} has the token that may read the topics of the changed offsets. */
        public CompletableFuture<Void> storeOffsets(TokenContext requester, List<TableEntry> offsets) {
            for (TableEntry entry : offsets) {
                streamIdsByKey.put(entry.key(), decodeStreamId(entry));
                keysStoredDuringCleanup.add(entry.key());
            }
            return updateTable(requester, offsets);
        }

        boolean hasOffset(String key, long streamId) {
            return streamIdsByKey.getOrDefault(key, UNKNOWN_STREAM_ID) == streamId;
        }

        /** {@code keys} need not exist. */
        CompletableFuture<Void> removeOffsets(TokenContext requester, List<String> keys) {
            List<TableEntry> removals = keys.stream()
                    .filter(streamIdsByKey.keySet()::remove)
                    .map(key -> new TableEntry(key, null))
                    .toList();
            return removals.isEmpty() ? CompletableFuture.completedFuture(null) : updateTable(requester, removals);
        }

        /** At most once an hour, removes the keys that {@code search} finds, unless they are stored again meanwhile. */
        void removeObsoleteOffsets(TokenContext requester, Function<Table, CompletableFuture<List<String>>> search) {
            if (getNanos() - cleanupNanos < RENEWAL_INTERVAL_NANOS) {
                return;
            }
            cleanupNanos = getNanos();
            keysStoredDuringCleanup.clear();
            table.setCluster(requester.getCluster());
            table.fetchLatest().thenCompose(search).thenAccept(keys -> {
                for (String key : keys) {
                    if (!closed && !keysStoredDuringCleanup.contains(key) && streamIdsByKey.remove(key) != null) {
                        updateTable(requester, List.of(new TableEntry(key, null)));
                    }
                }
            });
        }

        /** An error that expels a member is valid only if no other node has coordinated the group since it was loaded. */
        private <T> CompletableFuture<T> confirmError(Throwable error) {
            if (!MEMBERSHIP_ERRORS.contains(Errors.forException(error))) {
                return failedFuture(error);
            }
            table.setCluster(context.getCluster());
            return table.detectForeignUpdate().thenCompose(stale -> {
                if (stale) {
                    close();
                }
                return failedFuture(closed ? Errors.NOT_COORDINATOR.exception() : error);
            });
        }

        CompletableFuture<Void> deleteGroup(TokenContext requester) {
            if (!streamIdsByKey.keySet().stream()
                    .map(TableMessage::findTopic)
                    .filter(Objects::nonNull)
                    .allMatch(requester::mayRead)) {
                throw Errors.GROUP_AUTHORIZATION_FAILED.exception();
            }
            List<TableEntry> removals = Stream.concat(
                            Stream.of(GroupSnapshot.TABLE_KEY), streamIdsByKey.keySet().stream())
                    .map(key -> new TableEntry(key, null))
                    .toList();
            streamIdsByKey.clear();
            return updateTable(requester, removals);
        }

        private CompletableFuture<Void> storeSnapshot(GroupSnapshot snapshot) {
            return exists()
                    ? updateTable(
                            context, List.of(TableCodec.encode(GroupSnapshot.TABLE_KEY, GroupSnapshot.class, snapshot)))
                    : deleteGroup(context);
        }

        private CompletableFuture<Void> updateTable(TokenContext requester, List<TableEntry> entries) {
            updateNanos = getNanos();
            table.setCluster(requester.getCluster());
            return table.updateEntries(entries).whenComplete((_, error) -> {
                if (error != null) {
                    if (!closed && Completions.hasCode(error, ErrorCode.EVENT_TOO_LARGE)) {
                        // Kafka's group responses have no field for a message.
                        LOGGER.warn(
                                "Cannot store the Kafka group '{}'; delete unused groups: {}",
                                groupId,
                                error.getMessage());
                        if (entries.getFirst().key().equals(GroupSnapshot.TABLE_KEY)) {
                            membership.failWaitingMembers(Errors.GROUP_MAX_SIZE_REACHED);
                        }
                    }
                    close();
                }
            });
        }

        private void handleTick() {
            long unloadDelayNanos = heap.isHalfFull() ? MIN_UNLOAD_DELAY_NANOS : UNLOAD_DELAY_NANOS;
            if (!isCoordinator(groupId) || (membership.isUnused() && getNanos() - requestNanos > unloadDelayNanos)) {
                close();
                return;
            }
            long newHeapBytes =
                    GROUP_OVERHEAD_BYTES + OFFSET_KEY_BYTES * streamIdsByKey.size() + membership.estimateBytes();
            heap.addBytes(newHeapBytes - heapBytes);
            heapBytes = newHeapBytes;
            membership.handleTick();
            if (membership.getState() == GroupState.STABLE && getNanos() - updateNanos >= RENEWAL_INTERVAL_NANOS) {
                storeSnapshot(membership.createSnapshot()); // After a load, this also fences the previous coordinator.
            }
        }

        private void close() {
            if (!closed) {
                closed = true;
                groups.remove(groupId);
                heap.addBytes(-heapBytes);
                membership.failWaitingMembers(Errors.NOT_COORDINATOR);
            }
        }
    }

    public GroupCoordinator(TokenContext context) {
        this.context = context;
        this.heap = context.getLoop().getHeap().groups();
    }

    /** Acts through the token of the latest request, since an earlier one of the principal may have been revoked. */
    public void setTokenContext(TokenContext latest) {
        context = latest;
    }

    /** Runs {@code action} on a group of this node, which is loaded first if necessary. */
    public <T> CompletableFuture<T> useGroup(String groupId, Function<LoadedGroup, CompletableFuture<T>> action) {
        if (groupId.isEmpty() || groupId.length() > Limits.MAX_GROUP_NAME_LENGTH) {
            return failedFuture(Errors.INVALID_GROUP_ID.exception());
        }
        if (!isCoordinator(groupId)) {
            return failedFuture(Errors.NOT_COORDINATOR.exception());
        }
        if (!groups.containsKey(groupId) && !heap.tryAddBytes(GROUP_OVERHEAD_BYTES)) {
            return failedFuture(Errors.COORDINATOR_LOAD_IN_PROGRESS.exception(heap.describeUsage()));
        }
        CompletableFuture<LoadedGroup> group = groups.computeIfAbsent(
                groupId,
                _ -> fetchTable(context, groupId)
                        .thenApply(table -> new LoadedGroup(groupId, table))
                        .whenComplete((_, error) -> heap.addBytes(error == null ? 0 : -GROUP_OVERHEAD_BYTES)));
        scheduleTick();
        return group.thenCompose(loaded -> {
            loaded.requestNanos = getNanos();
            return CompletableFuture.completedFuture(loaded)
                    .thenCompose(action)
                    .exceptionallyCompose(loaded::confirmError);
        });
    }

    CompletableFuture<Table> fetchTable(TokenContext requester, String groupId) {
        return TableHandle.fetchTable(requester.getCluster(), CONTAINER_ID, TABLE_PREFIX + groupId);
    }

    /** Counts the members of the loaded groups that subscribe to one of {@code topics}. A running member keeps its group loaded. */
    int countMembers(Set<String> topics) {
        return groups.values().stream()
                .filter(group -> group.state() == Future.State.SUCCESS)
                .map(group -> group.resultNow().membership.createSnapshot())
                .filter(snapshot -> !Collections.disjoint(
                        ConsumerMetadata.countAssignedPartitions(snapshot).keySet(), topics))
                .mapToInt(snapshot -> snapshot.members().size())
                .sum();
    }

    /** Lists the stored groups that this node coordinates. */
    CompletableFuture<List<ListedGroup>> listGroups() {
        return context.getLoop()
                .submitTableRead(() -> context.getCluster()
                        .callContainer(
                                CONTAINER_ID, new ScanTables(TABLE_PREFIX, GroupSnapshot.TABLE_KEY), TableValues.class))
                .thenApply(result -> result.values().stream()
                        .filter(entry -> isCoordinator(entry.key()))
                        .map(this::describeGroup)
                        .toList());
    }

    private static long decodeStreamId(TableEntry entry) {
        return entry.value() == null || TableMessage.findTopic(entry.key()) == null
                ? UNKNOWN_STREAM_ID
                : TableCodec.decode(CommittedOffset.class, entry).streamId();
    }

    private ListedGroup describeGroup(TableEntry entry) {
        GroupSnapshot snapshot =
                entry.value() == null ? GroupSnapshot.EMPTY : TableCodec.decode(GroupSnapshot.class, entry);
        GroupState state = snapshot.members().isEmpty() ? GroupState.EMPTY : GroupState.STABLE;
        CompletableFuture<LoadedGroup> group = groups.get(entry.key());
        if (group != null && group.state() == Future.State.SUCCESS) {
            state = group.resultNow().membership.getState();
        } else if (state == GroupState.STABLE) {
            useGroup(
                    entry.key(),
                    CompletableFuture::completedFuture); // Its members may have died with their coordinator.
        }
        return new ListedGroup()
                .setGroupId(entry.key())
                .setProtocolType(snapshot.protocolType())
                .setGroupState(state.toString())
                .setGroupType("classic");
    }

    private CompletableFuture<Integer> fetchPartitionCount(String topic) {
        return context.getLayouts()
                .getRecentLayout(topic)
                .thenApply(layout -> layout.stream().countPartitions())
                .exceptionallyCompose(error -> Completions.hasCode(error, ErrorCode.STREAM_NOT_FOUND)
                        ? CompletableFuture.completedFuture(0)
                        : failedFuture(error));
    }

    private boolean isCoordinator(String groupId) {
        return context.getLoop().getBrokers().chooseCoordinator(groupId)
                == context.getConfig().self().nodeId();
    }

    private long getNanos() {
        return context.getLoop().getEventLoop().getNanos();
    }

    private void scheduleTick() {
        if (tickScheduled || groups.isEmpty()) {
            return;
        }
        tickScheduled = true;
        context.getLoop().getEventLoop().schedule(TICK_NANOS, () -> {
            tickScheduled = false;
            groups.values().removeIf(CompletableFuture::isCompletedExceptionally);
            groups.values().stream()
                    .filter(CompletableFuture::isDone)
                    .map(CompletableFuture::join)
                    .toList()
                    .forEach(LoadedGroup::handleTick);
            scheduleTick();
        });
    }
}
