package io.tierstream.controller.scaling;

import io.tierstream.controller.state.Command.NewSegment;
import io.tierstream.controller.state.MetadataState;
import io.tierstream.protocol.message.SegmentMessage.LoadReport;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.CheckpointSpace;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.NodeInfo.Role;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.TierstreamException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Chooses containers for new segments: the least loaded store for its capacity, then its least loaded
 * {@linkplain ContainerPacker active} container. Only ready containers are chosen, since the requests for a segment's keys
 * wait for its container, whose recovery has no time limit. Load that was assigned since a container's last report is
 * counted too. Loads are in cost bytes per second. Not thread-safe.
 */
public final class Placement {
    /** The load that each segment counts for even when idle, so that idle segments are spread as well. */
    private static final double SEGMENT_BASE_LOAD = 1000;

    private final MetadataState state;
    private final Predicate<Ownership> isReady;
    private final Map<Integer, Double> loadsByContainer = new HashMap<>();
    private final Map<Integer, ContainerPacker> packersByNode = new HashMap<>();

    /** The segments that were placed since each container's last report, which the metadata may not have yet. */
    private final Map<Integer, Integer> placedCounts = new HashMap<>();

    /** The load that was assigned or removed in this poll interval, which its reports are too early to show. */
    private final Map<Integer, Double> roundChanges = new HashMap<>();

    /** The containers whose last report had no journal space for more segments. */
    private final Set<Integer> fullContainerIds = new HashSet<>();

    private final CongestionTracker congestion = new CongestionTracker();
    private List<Store> stores = List.of();
    private long storesViewVersion;

    /** The containers that {@link #stores} excludes until they are ready, which changes no view version. */
    private List<Ownership> unreadyContainers = List.of();

    /** A store that is up, and owns at least one ready container. {@code packer} has only the ready ones. */
    record Store(double capacity, List<Integer> containerIds, ContainerPacker packer) {}

    private record Candidate(int storeIndex, double utilization) {}

    /** {@code isReady} tests whether the owner has recovered the container in the given epoch. */
    public Placement(MetadataState state, Predicate<Ownership> isReady) {
        this.state = state;
        this.isReady = isReady;
    }

    /**
     * Places one segment at each of {@code starts}, and adds {@code segmentLoad} to the chosen container each time. A store
     * whose journal has no space for more segments is chosen only if all are alike.
     *
     * @throws TierstreamException of code {@code UNAVAILABLE} when no store is up and has a ready container
     */
    public List<NewSegment> placeSegments(Collection<Bytes> starts, double segmentLoad) {
        if (getStores().isEmpty()) {
            throw new TierstreamException(
                    ErrorCode.UNAVAILABLE, "no node with the store role is up and has a ready container");
        }
        var candidates = new PriorityQueue<>(
                Comparator.comparingDouble(Candidate::utilization).thenComparingInt(Candidate::storeIndex));
        boolean allFull = stores.stream().allMatch(this::isFull);
        for (int index = 0; index < stores.size(); index++) {
            if (allFull || !isFull(stores.get(index))) {
                candidates.add(new Candidate(index, getUtilization(stores.get(index))));
            }
        }
        List<NewSegment> segments = new ArrayList<>();
        for (Bytes start : starts) {
            int index = candidates.remove().storeIndex;
            segments.add(new NewSegment(start, assignLoad(stores.get(index), segmentLoad)));
            candidates.add(new Candidate(index, getUtilization(stores.get(index))));
        }
        return segments;
    }

    /** Places the successor of {@code parent} on the least loaded other store, or like any segment if there is none. */
    NewSegment placeSuccessor(SegmentInfo parent, double segmentLoad) {
        Bytes start = parent.range().start();
        return getStores().stream()
                .filter(store -> !store.containerIds.contains(parent.containerId()))
                .min(Comparator.comparingDouble(this::getUtilization))
                .map(store -> new NewSegment(start, assignLoad(store, segmentLoad)))
                .orElseGet(() -> placeSegments(List.of(start), segmentLoad).getFirst());
    }

    /** Adds {@code load} to a container of {@code store}, and returns that container. */
    int assignLoad(Store store, double load) {
        int containerId = store.packer.selectContainer();
        placedCounts.merge(containerId, 1, Integer::sum);
        addLoad(containerId, Math.max(load, SEGMENT_BASE_LOAD));
        return containerId;
    }

    void recordReport(int containerId, double load, LoadReport report) {
        loadsByContainer.put(containerId, load + roundChanges.getOrDefault(containerId, 0.0));
        placedCounts.remove(containerId);
        if (report.checkpointSpace()
                .describeExcess(1, CheckpointSpace.MAX_PERCENT)
                .isEmpty()) {
            fullContainerIds.remove(containerId);
        } else {
            fullContainerIds.add(containerId);
        }
        congestion.recordLatency(containerId, report.commitLatencyNanos());
        ContainerPacker packer =
                packersByNode.get(state.getView().containers().get(containerId).nodeId());
        if (packer != null) {
            packer.recordCpu(containerId, report.cpuPercent());
        }
    }

    /** Adapts the capacities of the stores to their congestion, and their active containers to their load. Called once per poll interval. */
    void updateCapacities() {
        roundChanges.clear();
        congestion.updateFactors(state.getView(), this::getLoad);
        rebuildStores();
        stores.forEach(store -> store.packer.runRound());
    }

    boolean hasCongestedStore() {
        return congestion.hasCongestedStore();
    }

    void addLoad(int containerId, double load) {
        loadsByContainer.merge(containerId, load, Double::sum);
        roundChanges.merge(containerId, load, Double::sum);
    }

    List<Store> getStores() {
        if (state.getView().version() != storesViewVersion
                || unreadyContainers.stream().anyMatch(isReady)) {
            rebuildStores();
        }
        return stores;
    }

    private void rebuildStores() {
        ClusterView view = state.getView();
        Map<Integer, List<Integer>> containersByNode = view.containers().stream()
                .collect(Collectors.groupingBy(
                        Ownership::nodeId, Collectors.mapping(Ownership::containerId, Collectors.toList())));
        unreadyContainers = view.containers().stream().filter(isReady.negate()).toList();
        Set<Integer> unreadyIds =
                unreadyContainers.stream().map(Ownership::containerId).collect(Collectors.toSet());
        stores = new ArrayList<>();
        for (Member member : view.members()) {
            List<Integer> containerIds =
                    containersByNode.getOrDefault(member.node().nodeId(), List.of());
            List<Integer> readyIds =
                    containerIds.stream().filter(id -> !unreadyIds.contains(id)).toList();
            if (!readyIds.isEmpty()
                    && member.state() == NodeState.UP
                    && member.node().roles().contains(Role.STORE)) {
                double factor = congestion.getCapacityFactor(member.node().nodeId());
                ContainerPacker packer = packersByNode.computeIfAbsent(
                        member.node().nodeId(), _ -> new ContainerPacker(this::getLoad, this::countSegments));
                packer.setContainers(readyIds);
                stores.add(new Store(member.node().containerCapacity() * factor, containerIds, packer));
            }
        }
        storesViewVersion = view.version();
    }

    private boolean isFull(Store store) {
        return store.containerIds.stream().anyMatch(fullContainerIds::contains);
    }

    private double getUtilization(Store store) {
        double load = 0;
        for (int containerId : store.containerIds) {
            load += getLoad(containerId);
        }
        return load / store.capacity;
    }

    private double countSegments(int containerId) {
        return state.getStreams().getSegmentCount(containerId) + placedCounts.getOrDefault(containerId, 0);
    }

    private double getLoad(int containerId) {
        return loadsByContainer.getOrDefault(containerId, 0.0)
                + SEGMENT_BASE_LOAD * state.getStreams().getSegmentCount(containerId);
    }
}
