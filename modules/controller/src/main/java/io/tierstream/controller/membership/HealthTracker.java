package io.tierstream.controller.membership;

import io.tierstream.controller.membership.HealthPolicy.Cause;
import io.tierstream.controller.membership.HealthPolicy.Health;
import io.tierstream.protocol.message.ControllerMessage.Probation;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.NodeInfo.Role;
import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.model.WorkReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the {@link HealthPolicy} over time. A late store gets a lower {@link StoreWeight}, by which segments and journal replicas
 * are placed. One whose work does not complete is put on probation. It then owns no containers, but keeps its other roles.
 * Probation ends after a period without symptoms, which doubles with each repetition, or with the node's process.
 *
 * <p>Every voter decides this from the heartbeats, and adopts the decisions of the others, so it outlasts a leader. Times are on the clock of the
 * {@link FailureDetector}. Confined to its event loop.
 */
public final class HealthTracker {
    private static final Logger LOG = LoggerFactory.getLogger(HealthTracker.class);
    private static final long FIRST_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(15);
    private static final long MAX_PERIOD_NANOS = TimeUnit.MINUTES.toNanos(8);

    /** A store without containers, such as one that has just started, may have a symptom for this long. */
    private static final long WARM_UP_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** The time after which a symptom that has ended is forgotten, at most. */
    private static final long MAX_SYMPTOM_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** For this long after a store has received a container from a running store, it is on trial. */
    private static final long TRIAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** After this time, the period starts again from the first. */
    private static final long HISTORY_NANOS = TimeUnit.MINUTES.toNanos(10);

    /** The causes that are failures and not slowness, and so do not follow the load to another store. */
    private static final List<String> FAILURE_CAUSES =
            List.of(Cause.UNREACHABLE.description, Cause.OBJECT_STORE.description, Cause.STALLED_TIERING.description);

    private final FailureDetector detector;
    private final Map<Integer, Store> stores = new TreeMap<>();
    private ClusterBaseline baseline = ClusterBaseline.EMPTY;
    private Map<Integer, Address> unreachableAddresses = Map.of();
    private @Nullable ClusterView previousView;
    private long nowNanos;

    private static final class Store {
        final long incarnation;
        final StoreWeight weight = new StoreWeight();

        /** Grows while the store has a symptom and shrinks while it has none, so that a brief gap does not reset it. */
        long symptomNanos;

        /** The sequence of the present or last probation, or 0. */
        long sequence;

        /** The reason for the present or last probation, or empty. */
        String cause = "";

        boolean slow;
        long periodNanos;
        long endNanos;

        @Nullable
        Ownership trialContainer;

        long trialEndNanos;

        Store(long incarnation) {
            this.incarnation = incarnation;
        }
    }

    public HealthTracker(FailureDetector detector) {
        this.detector = detector;
    }

    /** Evaluates the latest heartbeats. Without a controller leader, a stalled recovery says nothing about a store. */
    public void updateStores(ClusterView view, boolean hasLeader) {
        long elapsedNanos = detector.getClockNanos() - nowNanos;
        nowNanos = detector.getClockNanos();
        if (previousView == null || previousView.version() != view.version()) {
            followView(view);
        }
        Map<Integer, WorkReport> reports = new TreeMap<>();
        Map<Integer, NodeSession> sessions = detector.selectLiveSessions(view);
        unreachableAddresses = findUnreachableAddresses(view, sessions);
        sessions.forEach((nodeId, session) -> {
            session.heartbeat.probations().forEach(this::adoptProbation);
            Store store = stores.get(nodeId);
            if (store != null && store.incarnation == session.getNode().incarnation()) {
                reports.put(nodeId, session.heartbeat.work());
            }
        });
        baseline = baseline.withReports(reports, nowNanos);
        boolean canCompare = detector.hearsVoterMajority(view);
        stores.forEach((nodeId, store) -> {
            WorkReport report = reports.get(nodeId);
            Health health = Health.GOOD;
            if (canCompare && report != null) {
                // Overload could delay the answers of most nodes.
                health = unreachableAddresses.containsKey(nodeId) && unreachableAddresses.size() <= sessions.size() / 2
                        ? Health.createFailure(Cause.UNREACHABLE)
                        : HealthPolicy.assessStore(nodeId, report, hasLeader && isRecovering(view, store), baseline);
            }
            boolean hadFullWeight = store.weight.getWeight() == 1;
            boolean wasExcluded = store.weight.getWeight() == 0;
            store.weight.update(health, elapsedNanos);
            double weight = store.weight.getWeight();
            if (report != null && ((hadFullWeight && weight < 1) || (!wasExcluded && weight == 0))) {
                LOG.info(
                        "nodeId={} {}: cause={} {}",
                        nodeId,
                        weight == 0 ? "receives no load" : "loses weight",
                        health.cause(),
                        report.delays());
            }
            Cause symptom = health.cause();
            if (symptom == null || !symptom.isFailure()) {
                store.symptomNanos = Math.clamp(store.symptomNanos - elapsedNanos, 0, MAX_SYMPTOM_MEMORY_NANOS);
            } else {
                store.symptomNanos += elapsedNanos;
                handleSymptom(view, nodeId, store, symptom);
            }
        });
    }

    public boolean isOnProbation(int nodeId) {
        Store store = stores.get(nodeId);
        return store != null && isOnProbation(store);
    }

    /** Returns the part of an equal share of the load that a store should have, from 0 to 1. */
    public double getWeight(int nodeId) {
        Store store = stores.get(nodeId);
        return store == null ? 1 : isOnProbation(store) ? 0 : store.weight.getWeight();
    }

    /** Returns whether a store has just become late, so that its weight may be about to fall. */
    public boolean isSuspect(int nodeId) {
        Store store = stores.get(nodeId);
        return store != null && store.weight.isSuspect();
    }

    /** Returns the nodes that would delay commits as journal replicas. */
    public List<Integer> listSlowNodeIds() {
        List<Integer> nodeIds = new ArrayList<>();
        stores.forEach((nodeId, store) -> {
            Cause cause = store.weight.findExclusionCause();
            if (isSlow(nodeId) || (cause != null && cause.slowsOtherRoles())) {
                nodeIds.add(nodeId);
            }
        });
        return nodeIds;
    }

    /** Returns whether a store has just had a symptom, which may not have lasted long enough for probation. */
    boolean hasSymptom(int nodeId) {
        Store store = stores.get(nodeId);
        return store != null && (store.symptomNanos > 0 || store.weight.isProblem());
    }

    /** Returns whether a node is on probation for a cause that would slow a controller leader too. */
    public boolean isSlow(int nodeId) {
        Store store = stores.get(nodeId);
        return store != null && isOnProbation(store) && store.slow;
    }

    public List<Probation> listProbations() {
        List<Probation> probations = new ArrayList<>();
        stores.forEach((nodeId, store) -> {
            if (isOnProbation(store)) {
                probations.add(new Probation(
                        nodeId,
                        store.incarnation,
                        store.sequence,
                        store.cause,
                        store.slow,
                        store.periodNanos,
                        store.endNanos - nowNanos));
            }
        });
        return probations;
    }

    public List<Problem> listProblems() {
        List<Problem> problems = new ArrayList<>();
        unreachableAddresses.forEach((nodeId, address) -> problems.add(new Problem(
                ProblemCode.NODE_UNREACHABLE,
                nodeId,
                "the node sends heartbeats, but the voters cannot connect to its address=" + address)));
        stores.forEach((nodeId, store) -> {
            Cause cause = store.weight.findExclusionCause();
            if (isOnProbation(store)) {
                problems.add(new Problem(
                        ProblemCode.NODE_ON_PROBATION,
                        nodeId,
                        "%s. It receives containers again after %d s without symptoms, or after a restart"
                                .formatted(store.cause, TimeUnit.NANOSECONDS.toSeconds(store.periodNanos))));
            } else if (cause != null && store.weight.isProblem()) {
                problems.add(new Problem(ProblemCode.NODE_SLOW, nodeId, cause.description + ". It receives no load"));
            }
        });
        return problems;
    }

    /** Most of the other voters must agree, since one report can be caused by the reporter's own link. */
    private static Map<Integer, Address> findUnreachableAddresses(
            ClusterView view, Map<Integer, NodeSession> sessions) {
        Map<Integer, Address> addresses = new TreeMap<>();
        sessions.forEach((nodeId, session) -> {
            int voterCount = 0;
            int reportCount = 0;
            for (int voterId : view.voterIds()) {
                NodeSession voter = sessions.get(voterId);
                if (voter != null && voterId != nodeId) {
                    voterCount++;
                    reportCount += voter.heartbeat.unreachableNodeIds().contains(nodeId) ? 1 : 0;
                }
            }
            if (reportCount > voterCount / 2) {
                addresses.put(nodeId, session.getNode().address());
            }
        });
        return addresses;
    }

    private boolean isOnProbation(Store store) {
        return nowNanos < store.endNanos;
    }

    private void followView(ClusterView view) {
        stores.entrySet().removeIf(entry -> {
            Member member = view.findMember(entry.getKey());
            return member == null
                    || member.state() == NodeState.LOST
                    || member.node().incarnation() != entry.getValue().incarnation;
        });
        for (Member member : view.members()) {
            int nodeId = member.node().nodeId();
            Store store = stores.get(nodeId);
            if (store == null && member.isRunning() && member.node().roles().contains(Role.STORE)) {
                stores.put(nodeId, new Store(member.node().incarnation()));
            } else if (store != null && member.state() == NodeState.DRAINING) {
                store.trialEndNanos = nowNanos; // The node is expected to stop.
            } else if (store != null && member.state() == NodeState.DOWN && nowNanos < store.trialEndNanos) {
                startProbation(nodeId, store, Cause.SILENT_AFTER_MOVE);
            }
        }
        if (previousView != null) {
            previousView.containers().forEach(previous -> startTrialIfMoved(view, previous));
        }
        previousView = view;
    }

    /** Only a container that was in service says something about its next owner. */
    private void startTrialIfMoved(ClusterView view, Ownership previous) {
        Ownership current = view.containers().get(previous.containerId());
        Store target = stores.get(current.nodeId());
        if (target != null && current.nodeId() != previous.nodeId() && !isOnProbation(previous.nodeId())) {
            Member source = view.findMember(previous.nodeId());
            if (source != null
                    && source.state() == NodeState.UP
                    && source.node().incarnation() == previous.incarnation()
                    && !detector.isStopping(view, previous.nodeId())) {
                target.trialContainer = current;
                target.trialEndNanos = nowNanos + TRIAL_NANOS;
            }
        }
    }

    private boolean isRecovering(ClusterView view, Store store) {
        Ownership trial = store.trialContainer;
        return trial != null
                && nowNanos < store.trialEndNanos
                && trial.equals(view.containers().get(trial.containerId()))
                && !detector.isContainerReady(trial);
    }

    private void handleSymptom(ClusterView view, int nodeId, Store store, Cause symptom) {
        if (store.symptomNanos < symptom.minNanos) {
            return;
        }
        // A store on trial has had its probation ended by the leader, even if this voter lags, so the symptom is a
        // relapse.
        if (isOnProbation(store) && nowNanos >= store.trialEndNanos) {
            store.endNanos = nowNanos + store.periodNanos;
        } else if (store.symptomNanos >= WARM_UP_NANOS
                || view.containers().stream().anyMatch(container -> container.nodeId() == nodeId)) {
            startProbation(nodeId, store, symptom);
        }
    }

    /** A voter that lags still reports a probation that this one has ended, so only a later one is adopted. */
    private void adoptProbation(Probation probation) {
        Store store = stores.get(probation.nodeId());
        if (store != null
                && store.incarnation == probation.incarnation()
                && probation.sequence() > store.sequence
                && (hasSpaceFor(store) || endOneProbation(probation.cause()))) {
            store.sequence = probation.sequence();
            store.cause = probation.cause();
            store.slow = probation.slow();
            store.periodNanos = probation.periodNanos();
            store.endNanos = nowNanos + probation.remainingNanos();
            store.trialEndNanos = nowNanos;
        }
    }

    /** Half of the stores keep their containers, so that probation cannot overload the rest. */
    private boolean hasSpaceFor(Store store) {
        return isOnProbation(store)
                || stores.values().stream().filter(this::isOnProbation).count() < stores.size() / 2;
    }

    private void startProbation(int nodeId, Store store, Cause cause) {
        store.trialEndNanos = nowNanos;
        if (!hasSpaceFor(store) && !endOneProbation(cause.description)) {
            return;
        }
        boolean repeated = store.sequence > 0 && nowNanos - store.endNanos < HISTORY_NANOS;
        store.sequence++;
        store.periodNanos = repeated ? Math.min(2 * store.periodNanos, MAX_PERIOD_NANOS) : FIRST_PERIOD_NANOS;
        store.endNanos = nowNanos + store.periodNanos;
        store.cause = cause.description;
        store.slow = cause.slowsOtherRoles();
        LOG.warn("nodeId={} is on probation: {}", nodeId, cause.description);
    }

    /**
     * Makes space for a probation with {@code newCause}, at the expense of a store without symptoms. If both causes are
     * slowness, which a store without containers cannot show, a store that has relapsed must have had none for the first period.
     */
    private boolean endOneProbation(String newCause) {
        for (Store store : stores.values()) {
            boolean replaceable = store.symptomNanos == 0
                    && (store.sequence == 1
                            || FAILURE_CAUSES.contains(newCause)
                            || FAILURE_CAUSES.contains(store.cause));
            if (isOnProbation(store)
                    && (replaceable || nowNanos - (store.endNanos - store.periodNanos) >= FIRST_PERIOD_NANOS)) {
                store.endNanos = nowNanos;
                return true;
            }
        }
        return false;
    }
}
