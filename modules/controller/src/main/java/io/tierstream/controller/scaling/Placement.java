package io.tierstream.controller.scaling;

import io.tierstream.controller.scaling.ContainerLoad.Use;
import io.tierstream.controller.scaling.SplitPlanner.Part;
import io.tierstream.controller.state.Command.NewSegment;
import io.tierstream.controller.state.MetadataState;
import io.tierstream.protocol.model.Bytes;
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
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Chooses containers for new segments, and keeps neighbouring key ranges together, so that a client with a narrow range of keys
 * needs few containers. Only ready containers are chosen, since the requests for a segment's keys wait for its container, whose
 * recovery has no time limit. Loads are in cost bytes per second. Not thread-safe.
 */
public final class Placement {
    /** Utilizations within this ratio are not worth a pause of any key, or a break in a run of neighbouring segments. */
    static final double MAX_IMBALANCE_RATIO = 1.25;

    static final Comparator<ContainerLoad> BY_UTILIZATION = Comparator.comparingDouble(ContainerLoad::getUtilization);

    private final MetadataState state;
    private final Predicate<Ownership> isReady;
    private final IntToDoubleFunction storeWeights;
    private final IntPredicate isSuspect;
    private final List<ContainerLoad> containers = new ArrayList<>();
    private List<Store> stores = List.of();
    private long storesViewVersion;

    /** The containers that {@link #stores} excludes until they are ready, which changes no view version. */
    private List<Ownership> unreadyContainers = List.of();

    /** A store that is up, and owns at least one ready container. At least one has a positive {@code weight}. */
    record Store(
            double weight,
            boolean suspect,
            int loopCount,
            List<ContainerLoad> containers,
            List<ContainerLoad> readyContainers) {
        int countActive() {
            int count = 0;
            for (ContainerLoad container : containers) {
                count += container.use == Use.ACTIVE ? 1 : 0;
            }
            return count;
        }

        boolean canActivate() {
            return weight > 0
                    && !suspect
                    && countActive() < loopCount
                    && readyContainers.stream().anyMatch(container -> container.use != Use.ACTIVE);
        }

        boolean isSlow() {
            return weight <= ContainerLoad.MAX_SLOW_WEIGHT;
        }

        double getLoad() {
            double load = 0;
            for (ContainerLoad container : containers) {
                load += container.getLoad();
            }
            return load;
        }

        private double getUtilization() {
            return getLoad() / (weight * loopCount);
        }

        /** A throttled store accepts less than it is offered, so its load says nothing about its spare capacity. */
        private boolean acceptsSegments() {
            return containers.stream().noneMatch(container -> container.full || container.throttled);
        }
    }

    private record Candidate(int storeIndex, double utilization) {}

    /**
     * @param isReady tests whether the owner has recovered the container in the given epoch
     * @param storeWeights maps a node id to the part of an equal share of the load that it should have, from 0 to 1
     * @param isSuspect tests whether a node's weight may be about to fall; as a replica, it may be why the others are late
     */
    public Placement(
            MetadataState state,
            Predicate<Ownership> isReady,
            IntToDoubleFunction storeWeights,
            IntPredicate isSuspect) {
        this.state = state;
        this.isReady = isReady;
        this.storeWeights = storeWeights;
        this.isSuspect = isSuspect;
    }

    /**
     * Places the segments that a user has asked for, one at each of {@code starts}. Their load is unknown, so they are spread over
     * the stores as if each had {@code segmentLoad}.
     *
     * @throws TierstreamException of code {@code UNAVAILABLE} when no store is up and has a ready container
     */
    public List<NewSegment> placeSegments(Collection<Bytes> starts, double segmentLoad) {
        List<Store> targets = listTargetStores();
        var candidates = new PriorityQueue<>(
                Comparator.comparingDouble(Candidate::utilization).thenComparingInt(Candidate::storeIndex));
        for (int index = 0; index < targets.size(); index++) {
            candidates.add(new Candidate(index, targets.get(index).getUtilization()));
        }
        Map<Integer, Integer> countsByContainer = new LinkedHashMap<>();
        for (int count = 0; count < starts.size(); count++) {
            int index = candidates.remove().storeIndex;
            countsByContainer.merge(assignLoad(targets.get(index), segmentLoad), 1, Integer::sum);
            candidates.add(new Candidate(index, targets.get(index).getUtilization()));
        }
        List<NewSegment> segments = new ArrayList<>();
        Iterator<Bytes> nextStarts = starts.iterator();
        countsByContainer.forEach((containerId, count) -> {
            for (int index = 0; index < count; index++) {
                segments.add(new NewSegment(nextStarts.next(), containerId));
            }
        });
        return segments;
    }

    /** Places the successor of {@code parent} on the least loaded other store, or like any segment if there is none. */
    NewSegment placeSuccessor(SegmentInfo parent, double segmentLoad) {
        Bytes start = parent.range().start();
        return getStores().stream()
                .filter(store -> store.weight > 0 && !store.containers.contains(getContainer(parent.containerId())))
                .min(Comparator.comparingDouble(Store::getUtilization))
                .map(store -> new NewSegment(start, assignLoad(store, segmentLoad)))
                .orElseGet(() -> placeSegments(List.of(start), segmentLoad).getFirst());
    }

    /**
     * Places {@code parts}, which divide {@code load}, after their parents' removal from the plan. They stay in {@code origin}
     * unless that overloads it, and otherwise fill it and then one container of {@code targets} after the other.
     */
    static List<NewSegment> placeParts(
            List<ContainerLoad> targets, ContainerLoad origin, List<Part> parts, double load) {
        double meanUtilization = computeMeanUtilization(targets, load);
        ContainerLoad container = targets.contains(origin) ? origin : Collections.min(targets, BY_UTILIZATION);
        boolean fits = container.getLoad() + load <= container.getCapacity() * meanUtilization * MAX_IMBALANCE_RATIO;
        List<NewSegment> segments = new ArrayList<>();
        for (Part part : parts) {
            double partLoad = part.share() * load;
            if (!fits && container.getLoad() + partLoad / 2 > container.getCapacity() * meanUtilization) {
                container = Collections.min(targets, BY_UTILIZATION);
            }
            container.planAddition(partLoad);
            segments.add(new NewSegment(part.start(), container.containerId));
        }
        return segments;
    }

    /** Returns the utilization that {@code containers} would have if they shared their load and {@code addedLoad} evenly. */
    static double computeMeanUtilization(List<ContainerLoad> containers, double addedLoad) {
        double load = addedLoad;
        double capacity = 0;
        for (ContainerLoad container : containers) {
            load += container.getLoad();
            capacity += container.getCapacity();
        }
        return load / capacity;
    }

    /** Returns the containers that may receive the load of splits, merges and moves. It is not empty while any store is up. */
    List<ContainerLoad> listTargetContainers() {
        List<Store> targets = listTargetStores();
        List<ContainerLoad> active = targets.stream()
                .flatMap(store -> store.readyContainers.stream())
                .filter(container -> container.use == Use.ACTIVE)
                .toList();
        return active.isEmpty()
                ? targets.stream().map(Placement::selectContainer).toList()
                : active;
    }

    /** Returns the last known load of a container, also after its owner has failed. */
    public double getLoad(int containerId) {
        return getContainer(containerId).getLoad();
    }

    ContainerLoad getContainer(int containerId) {
        while (containers.size() <= containerId) {
            containers.add(new ContainerLoad(containers.size(), state.getStreams()));
        }
        return containers.get(containerId);
    }

    /** Forgets the previous round's plans, and takes the present weights of the stores. */
    void startRound() {
        containers.forEach(ContainerLoad::clearPlans);
        rebuildStores();
    }

    List<Store> getStores() {
        if (state.getView().version() != storesViewVersion
                || unreadyContainers.stream().anyMatch(isReady)) {
            rebuildStores();
        }
        return stores;
    }

    /** A store that is throttled, or whose journal has no space for more segments, is a target only if all are alike. */
    private List<Store> listTargetStores() {
        List<Store> usable =
                getStores().stream().filter(store -> store.weight > 0).toList();
        if (usable.isEmpty()) {
            throw new TierstreamException(
                    ErrorCode.UNAVAILABLE, "no node with the store role is up and has a ready container");
        }
        List<Store> accepting = usable.stream().filter(Store::acceptsSegments).toList();
        return accepting.isEmpty() ? usable : accepting;
    }

    /** Adds {@code load} to a container of {@code store}, and returns that container's id. */
    private static int assignLoad(Store store, double load) {
        ContainerLoad container = selectContainer(store);
        container.planAddition(load);
        return container.containerId;
    }

    /** Uses as few containers of {@code store} as its segments need, and the least loaded of them. */
    private static ContainerLoad selectContainer(Store store) {
        int segmentCount = 0;
        for (ContainerLoad container : store.readyContainers) {
            segmentCount += container.getSegmentCount();
        }
        List<ContainerLoad> preferred = new ArrayList<>(store.readyContainers);
        preferred.sort(Comparator.<ContainerLoad, Boolean>comparing(container -> container.use != Use.ACTIVE)
                .thenComparingInt(container -> -container.getSegmentCount()));
        int usedCount = Math.max(store.countActive(), segmentCount / ContainerDemand.MAX_SEGMENT_COUNT + 1);
        return Collections.min(
                preferred.subList(0, Math.min(usedCount, preferred.size())),
                Comparator.comparingDouble(ContainerLoad::getLoad));
    }

    private void rebuildStores() {
        ClusterView view = state.getView();
        unreadyContainers = view.containers().stream().filter(isReady.negate()).toList();
        Set<Integer> unreadyIds =
                unreadyContainers.stream().map(Ownership::containerId).collect(Collectors.toSet());
        Map<Integer, List<ContainerLoad>> containersByNode = new HashMap<>();
        for (Ownership ownership : view.containers()) {
            containersByNode
                    .computeIfAbsent(ownership.nodeId(), _ -> new ArrayList<>())
                    .add(getContainer(ownership.containerId()));
        }
        stores = new ArrayList<>();
        for (Member member : view.members()) {
            List<ContainerLoad> owned =
                    containersByNode.getOrDefault(member.node().nodeId(), List.of());
            List<ContainerLoad> ready = owned.stream()
                    .filter(container -> !unreadyIds.contains(container.containerId))
                    .toList();
            if (!ready.isEmpty()
                    && member.state() == NodeState.UP
                    && member.node().roles().contains(Role.STORE)) {
                double weight = storeWeights.applyAsDouble(member.node().nodeId());
                stores.add(new Store(
                        weight,
                        isSuspect.test(member.node().nodeId()),
                        member.node().containerCapacity(),
                        owned,
                        ready));
            }
        }
        if (stores.stream().allMatch(store -> store.weight == 0)) {
            stores.replaceAll(store -> new Store(1, false, store.loopCount, store.containers, store.readyContainers));
        }
        stores.forEach(store -> store.containers.forEach(container -> container.storeWeight = store.weight));
        storesViewVersion = view.version();
    }
}
