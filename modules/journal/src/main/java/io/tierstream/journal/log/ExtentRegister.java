package io.tierstream.journal.log;

import io.tierstream.protocol.message.ControllerMessage.Extents;
import io.tierstream.protocol.message.ControllerMessage.GetExtents;
import io.tierstream.protocol.message.ControllerMessage.UpdateExtents;
import io.tierstream.protocol.message.JournalMessage.LogStart;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.Extent;
import io.tierstream.protocol.rpc.ControllerClient;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The owner's copy of its container's extent list, and the writer of the controller's copy.
 *
 * <p>Each update carries the whole list under a new version, and is repeated until it is acknowledged; only then is the next
 * one sent. So a delayed repeat is ignored, and {@code Success} means that this very version is stored. Every list that is
 * sent is safe for a later owner to recover from, so an unknown outcome needs no resolution. Confined to the container's
 * event loop.
 */
final class ExtentRegister {
    private static final Logger LOGGER = LoggerFactory.getLogger(ExtentRegister.class);

    private final LogContext context;
    private final ControllerClient controller;
    private final List<Extent> extents = new ArrayList<>();
    private List<Runnable> waiters = new ArrayList<>();
    private Extents lastSent = new Extents(0, 0, List.of());
    private long version;
    private long startIndex;
    private long nextExtentId;
    private boolean updating;

    ExtentRegister(LogContext context) {
        this.context = context;
        this.nextExtentId = context.ownerEpoch << Integer.SIZE;
        this.controller = new ControllerClient(context.loop, rankVoters(context.getView()));
        onViewChanged();
    }

    void load(Runnable onLoaded) {
        sendUntilAnswered(new GetExtents(context.containerId, context.ownerEpoch), Extents.class, stored -> {
            ExtentInvariants.checkExtents(stored, context.ownerEpoch);
            lastSent = stored;
            version = stored.version();
            startIndex = stored.startIndex();
            extents.addAll(stored.extents());
            onLoaded.run();
        });
    }

    /** Returns a snapshot of the list, in log order: the sealed extents, then the unsealed ones. */
    List<Extent> getExtents() {
        return List.copyOf(extents);
    }

    /** Returns the extent through which the committed, untruncated entry at {@code index} is read. */
    Extent findExtent(long index) {
        for (Extent extent : extents) {
            if (!extent.isSealed() || index < extent.endIndex()) {
                return extent;
            }
        }
        throw new IllegalArgumentException("index=%d is beyond the extents %s".formatted(index, extents));
    }

    long getNextExtentId() {
        return nextExtentId;
    }

    long allocateExtentId() {
        return nextExtentId++;
    }

    long getStartIndex() {
        return startIndex;
    }

    LogStart getStart() {
        return new LogStart(extents.isEmpty() ? 0 : extents.getFirst().ownerEpoch(), startIndex);
    }

    /** Truncates the local list. The controller learns of it with the next update, and replicas need not wait for that. */
    void advanceStart(long index) {
        startIndex = Math.max(startIndex, index);
        if (extents.removeIf(this::isEmptyOrTruncated)) {
            store(() -> {});
        }
    }

    /**
     * Replaces the unsealed extents in the local list with {@code replacements}. Sealed extents get at least this owner's
     * replication factor, because its entries cannot be recovered without the earlier ones.
     */
    void replaceUnsealed(List<Extent> replacements) {
        extents.removeIf(extent -> !extent.isSealed());
        extents.addAll(replacements);
        extents.replaceAll(extent ->
                extent.isSealed() ? extent.withMinReplicationFactor(context.config.replicationFactor()) : extent);
        extents.removeIf(this::isEmptyOrTruncated);
    }

    /** Changes the replicas of a sealed extent, unless it has left the list. */
    void replaceReplicas(Extent extent, List<Extent.Replica> replicas) {
        int index = extents.indexOf(extent);
        if (index >= 0 && !extent.replicas().equals(replicas)) {
            extents.set(index, extent.withReplicas(replicas));
            store(() -> {});
        }
    }

    /**
     * Divides a sealed extent at {@code entryIndex} in the local list, and returns the first part. Returns {@code extent} if it has
     * left the list, or has no untruncated entry before {@code entryIndex}.
     */
    Extent splitSealed(Extent extent, long entryIndex) {
        int index = extents.indexOf(extent);
        if (index < 0 || entryIndex <= Math.max(extent.firstIndex(), startIndex)) {
            return extent;
        }
        extents.set(index, extent.withRange(extent.firstIndex(), entryIndex));
        extents.add(
                index + 1,
                new Extent(
                        allocateExtentId(),
                        extent.ownerEpoch(),
                        entryIndex,
                        extent.endIndex(),
                        extent.replicationFactor(),
                        extent.replicas()));
        return extents.get(index);
    }

    /** Joins adjacent sealed extents of one epoch and replica set, which bounds the list while nothing is truncated. */
    void mergeSealed() {
        int extentCount = extents.size();
        for (int index = extents.size() - 1; index > 0; index--) {
            Extent first = extents.get(index - 1);
            Extent second = extents.get(index);
            if (second.isSealed()
                    && first.ownerEpoch() == second.ownerEpoch()
                    && Set.copyOf(first.replicas()).equals(Set.copyOf(second.replicas()))) {
                extents.set(index - 1, first.withRange(first.firstIndex(), second.endIndex()));
                extents.remove(index);
            }
        }
        if (extents.size() < extentCount) {
            store(() -> {});
        }
    }

    /** Runs {@code onStored} once the controller holds the current list, or a later one. */
    void store(Runnable onStored) {
        waiters.add(onStored);
        sendUpdate();
    }

    void onViewChanged() {
        controller.onViewChanged(context.getView());
    }

    void close() {
        controller.close();
    }

    /** Puts the voters that are up first: one that is paused would cost a recovery the timeout of an attempt. */
    private static List<Address> rankVoters(ClusterView view) {
        List<Address> upAddresses = view.members().stream()
                .filter(member -> member.state() == ClusterView.NodeState.UP)
                .map(member -> member.node().address())
                .toList();
        return view.voters().stream()
                .sorted(Comparator.comparing(address -> !upAddresses.contains(address)))
                .toList();
    }

    private boolean isEmptyOrTruncated(Extent extent) {
        return extent.isSealed() && extent.endIndex() <= Math.max(startIndex, extent.firstIndex());
    }

    private void sendUpdate() {
        if (updating || waiters.isEmpty()) {
            return;
        }
        updating = true;
        List<Runnable> covered = waiters;
        waiters = new ArrayList<>();
        var next = new Extents(++version, startIndex, getExtents());
        ExtentInvariants.checkExtents(next, context.ownerEpoch);
        ExtentInvariants.checkChange(lastSent, next);
        lastSent = next;
        var update = new UpdateExtents(context.containerId, context.ownerEpoch, next);
        sendUntilAnswered(update, Success.class, success -> {
            covered.forEach(Runnable::run);
            updating = false;
            sendUpdate();
        });
    }

    private <T extends Message> void sendUntilAnswered(Message request, Class<T> resultType, Consumer<T> callback) {
        controller.sendRequest(request, ControllerClient.NO_TIMEOUT, result -> {
            if (resultType.isInstance(result)) {
                callback.accept(resultType.cast(result));
            } else if (!context.closeIfFenced(result)) {
                LOGGER.warn("the controller answered {} with {}", request, result);
                result.release();
                context.schedule(
                        context.config.replicaTimeoutNanos(), () -> sendUntilAnswered(request, resultType, callback));
            }
        });
    }
}
