package io.tierstream.controller;

import io.tierstream.controller.config.ControllerConfig;
import io.tierstream.controller.membership.FailureDetector;
import io.tierstream.protocol.message.ControllerMessage.GetView;
import io.tierstream.protocol.message.ControllerMessage.Heartbeat;
import io.tierstream.protocol.message.ControllerMessage.JournalLoads;
import io.tierstream.protocol.message.ControllerMessage.LeaderRaftAddress;
import io.tierstream.protocol.message.ControllerMessage.PositionSaved;
import io.tierstream.protocol.message.ControllerMessage.Probation;
import io.tierstream.protocol.message.ControllerMessage.Redirect;
import io.tierstream.protocol.message.ControllerMessage.SavePosition;
import io.tierstream.protocol.message.ControllerMessage.StatePosition;
import io.tierstream.protocol.message.ControllerMessage.View;
import io.tierstream.protocol.message.FenceMessage.FenceReport;
import io.tierstream.protocol.message.FenceMessage.FenceState;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Response;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ContainerStatus;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.JournalLoad;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.WorkReport;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.ServiceRegistry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Represents a node to the controller: sends heartbeats to every voter and receives cluster views. The configured
 * voters are only the first nodes that it asks; each view replaces them. Without the controller role, it also serves {@link Service#CONTROLLER}. Confined to its event loop, construction included.
 */
public final class NodeAgent {
    private static final Logger LOG = LoggerFactory.getLogger(NodeAgent.class);

    /** After this many, the connection may be dead without having been reset, or in a long retransmission backoff. */
    private static final int MAX_UNACKNOWLEDGED_HEARTBEATS = 4 * FailureDetector.HEARTBEATS_PER_ACKNOWLEDGEMENT;

    /** After this many, an acknowledgement is a whole interval overdue, and the node would not receive a view either. */
    private static final int MAX_UNANSWERED_HEARTBEATS = 2 * FailureDetector.HEARTBEATS_PER_ACKNOWLEDGEMENT;

    private final EventLoop loop;
    private final ControllerConfig config;
    private final Listener listener;
    private final List<VoterLink> links = new ArrayList<>();
    private final @Nullable RequestServer server;
    private NodeInfo self;
    private String clusterId;
    private @Nullable ClusterView view;
    private String awaited;
    private @Nullable Address raftAddress;
    private @Nullable Address leaderRaftAddress;
    private List<Problem> problems = List.of();
    private List<Probation> probations = List.of();
    private List<Integer> unreachableNodeIds = List.of();
    private @Nullable StatePosition statePosition;
    private List<Address> savedVoterAddresses = List.of();
    private List<Integer> savedVoterIds = List.of();

    /** The latest refusal after which the agent asked the voters for their cluster. */
    private @Nullable Refusal queriedRefusal;

    /** Whether a view has had this incarnation. */
    private boolean joined;

    private boolean draining;
    private boolean warmingUp;
    private @Nullable Runnable drainCallback;
    private boolean closed;

    private record Refusal(Failure failure, Connection connection, long receivedNanos) {}

    /** The rest of the node. Called on the agent's loop, and never inside a call to the agent. */
    public interface Listener {
        /**
         * Delivers a view with a greater version. It may predate this incarnation's registration. The node saves
         * {@code clusterId} from the first one, and passes it to the agent after a restart.
         */
        void onViewChanged(ClusterView view);

        /** The node saves {@code position}, and passes it to {@link NodeAgent#acceptPosition} after a restart. */
        default void onPositionChanged(StatePosition position) {}

        /** Saves the latest position without delay, and then runs {@code callback} on any thread. */
        default void flushPosition(Runnable callback) {
            callback.run();
        }

        /** Polled for each heartbeat. */
        List<ContainerStatus> getContainerStatuses();

        /** Polled for each heartbeat. */
        default WorkReport getWorkReport() {
            return WorkReport.IDLE;
        }

        /** Polled for each heartbeat. */
        default FenceReport getFenceReport() {
            return FenceReport.EMPTY;
        }

        default void onFenceState(FenceState state) {}

        /** Polled for each heartbeat. Null if the node does not need {@link #onJournalLoads}. */
        default @Nullable JournalLoad getJournalLoad() {
            return null;
        }

        default void onJournalLoads(List<JournalLoad> loads) {}

        /** The node belongs to another cluster, its id is in use, or its release does not fit. The agent has closed itself. */
        void onRefused(TierstreamException cause);
    }

    /**
     * Starts the agent.
     *
     * @param clusterId the cluster that the node's data belongs to, or empty when it has joined none
     */
    public NodeAgent(
            EventLoop loop,
            NodeInfo self,
            String clusterId,
            ControllerConfig config,
            ServiceRegistry registry,
            Listener listener) {
        this.loop = loop;
        this.self = self;
        this.clusterId = clusterId;
        this.config = config;
        this.listener = listener;
        config.getVoterAddresses().forEach(address -> links.add(new VoterLink(address)));
        boolean voter = config.getVoterIds().contains(self.nodeId());
        this.awaited = voter ? "controller voter %d is starting".formatted(self.nodeId()) : "";
        this.server = voter ? null : new RequestServer(loop, registry, new RequestHandler());
        loop.execute(this::runHeartbeatTimer);
    }

    public int getNodeId() {
        return self.nodeId();
    }

    /** Returns the latest view, or null before the first. */
    public @Nullable ClusterView getView() {
        return view;
    }

    /** Also asks the voters that the node has saved, whose addresses may differ from the configured ones. */
    public void addSavedVoters(List<Address> addresses) {
        savedVoterAddresses = addresses;
        addresses.stream()
                .filter(address -> !config.getVoterAddresses().contains(address))
                .forEach(address -> links.add(new VoterLink(address)));
    }

    public void setSavedVoterIds(List<Integer> nodeIds) {
        savedVoterIds = nodeIds;
    }

    /** Returns whether this node has no view yet, and the voters that it has saved omit it. */
    boolean isOmittedFromSavedVoters() {
        return view == null && !savedVoterIds.isEmpty() && !savedVoterIds.contains(self.nodeId());
    }

    /** Returns where the voters may be while there is no view: the configured addresses, and then the saved ones. */
    List<Address> listPossibleVoters() {
        return Stream.concat(config.getVoterAddresses().stream(), savedVoterAddresses.stream())
                .distinct()
                .toList();
    }

    /** Returns the last one that a leader has sent while this node's voter was waiting, or null. */
    @Nullable
    Address getLeaderRaftAddress() {
        return leaderRaftAddress;
    }

    /** Returns the latest position that a leader has sent to this node, also before a restart. */
    public @Nullable StatePosition getStatePosition() {
        return statePosition;
    }

    /** Reports {@code position} from now on, unless a later one is known. Returns whether it does. */
    public boolean acceptPosition(StatePosition position) {
        boolean later = position.isAfter(statePosition);
        if (later) {
            statePosition = position;
        }
        return later;
    }

    /** While {@code warmingUp}, the controller moves no container to this node for the sake of balance. */
    public void setWarmingUp(boolean warmingUp) {
        this.warmingUp = warmingUp;
    }

    /** Changes the roles or the journal incarnation of this process, such as after a disk failure. */
    public void setNode(NodeInfo node) {
        self = node;
        loop.execute(this::sendHeartbeats);
    }

    /**
     * Asks the controller to move this node's containers away. {@code callback} runs once they have other owners, or no
     * other store is up. It never runs while the controller has no quorum, so the caller needs a timeout.
     */
    public void startDrain(Runnable callback) {
        draining = true;
        drainCallback = callback;
        loop.execute(this::sendHeartbeats);
        loop.execute(this::completeDrain); // An operator may have drained the node already.
    }

    /** Closes the connections, which makes the controller fail this node over at once. */
    public void close() {
        closed = true;
        links.forEach(VoterLink::disconnect);
        if (server != null) {
            server.close();
        }
    }

    /** Reports what keeps this node's voter from catching up. The node becomes UP only once {@code condition} is empty. */
    void setAwaitedCondition(String condition) {
        // A former voter's log names the voters of its time, whose loss the operator must not declare.
        String reported = !condition.isEmpty() && isOmittedFromSavedVoters()
                ? "nodeId=%d is no voter, and waits for a leader among the voters %s"
                        .formatted(self.nodeId(), savedVoterIds)
                : condition;
        if (!reported.equals(awaited)) {
            awaited = reported;
            loop.execute(this::sendHeartbeats);
        }
    }

    void setProbations(List<Probation> newProbations) {
        probations = newProbations;
    }

    void setUnreachableNodeIds(List<Integer> nodeIds) {
        unreachableNodeIds = nodeIds;
    }

    void setRaftAddress(Address address) {
        raftAddress = address;
    }

    private void runHeartbeatTimer() {
        if (!closed) {
            sendHeartbeats();
            loop.schedule(config.heartbeatInterval().toNanos(), this::runHeartbeatTimer);
        }
    }

    private void sendHeartbeats() {
        if (!closed) {
            List<ContainerStatus> statuses = List.copyOf(listener.getContainerStatuses());
            refreshProblems();
            WorkReport work = listener.getWorkReport();
            FenceReport fence = listener.getFenceReport();
            JournalLoad journalLoad = listener.getJournalLoad();
            links.forEach(link -> link.sendHeartbeat(statuses, work, fence, journalLoad));
        }
    }

    private void refreshProblems() {
        List<Problem> previous = problems;
        problems = loop.getProblemRegistry().listProblems(self.nodeId());
        for (Problem problem : problems) {
            if (previous.stream().noneMatch(other -> other.code() == problem.code())) {
                LOG.warn("Problem {}: {}", problem.code(), problem.message());
            }
        }
        for (Problem problem : previous) {
            if (problems.stream().noneMatch(other -> other.code() == problem.code())) {
                LOG.info("Problem {} has ended", problem.code());
            }
        }
    }

    private void acceptView(ClusterView newView, Address source) {
        boolean foreign = !clusterId.isEmpty() && !clusterId.equals(newView.clusterId());
        if (closed || foreign || (view != null && newView.version() <= view.version())) {
            return;
        }
        if (newView.featureLevel() > self.getRelease().maxFeatureLevel()) {
            haltNode(new TierstreamException(
                    ErrorCode.UNSUPPORTED_VERSION, self.getRelease().describeMismatch(newView.featureLevel())));
            return;
        }
        joined |= findOwnMember(newView) != null;
        clusterId = newView.clusterId();
        view = newView;
        updateLinks(newView, source);
        listener.onViewChanged(newView);
        completeDrain();
    }

    /**
     * Standbys get heartbeats too, so that one that is added and elected at once already knows which nodes are alive.
     * {@code source} stays linked, since a voter that is replaying its log can send a view whose voters are all gone.
     */
    private void updateLinks(ClusterView newView, Address source) {
        Set<Address> addresses = new LinkedHashSet<>(newView.voters());
        addresses.add(source);
        newView.members().stream()
                .filter(member -> member.isRunning() && member.node().roles().contains(NodeInfo.Role.CONTROLLER))
                .forEach(member -> addresses.add(member.node().address()));
        for (VoterLink link : List.copyOf(links)) {
            if (!addresses.remove(link.address)) {
                link.disconnect();
                links.remove(link);
            }
        }
        addresses.forEach(address -> links.add(new VoterLink(address)));
    }

    /** The settings and the saved voters can still name a removed voter, whose address another cluster may use by now. */
    private void handleRefusal(VoterLink source, Refusal refusal) {
        Failure failure = refusal.failure();
        List<Address> voters = view != null ? view.voters() : savedVoterAddresses;
        if (areVotersKnown() && !voters.contains(source.address)) {
            LOG.warn(
                    "Ignoring address={}, which is not among the voters {}: {}",
                    source.address,
                    voters,
                    failure.message());
            source.disconnect();
            links.remove(source);
            return;
        }
        if (source.getCurrentRefusal() == null) {
            LOG.warn("The node at the voter's address={} refuses this one: {}", source.address, failure.message());
        }
        source.refusal = refusal;
        if (failure.code() == ErrorCode.UNSUPPORTED_VERSION) {
            handleVersionRefusal(failure, areVotersKnown() ? voters : config.getVoterAddresses());
        } else if (clusterId.isEmpty() || isRefusedByAllVoters()) {
            haltNode(failure.toException());
        } else if (queriedRefusal == null
                || loop.getNanos() - queriedRefusal.receivedNanos()
                        > config.failureTimeout().toNanos() / 2) {
            // Only a leader refuses a heartbeat, and it does not say whether it leads this node's cluster.
            queriedRefusal = refusal;
            links.forEach(VoterLink::queryView);
        }
    }

    /** A refusal by this node's own cluster is final. A node of another cluster counts as one that refuses. */
    private void handleQueriedView(VoterLink link, Connection source, ClusterView queriedView) {
        Refusal refusal = link.refusal;
        if (queriedView.clusterId().equals(clusterId)) {
            if (refusal != null && refusal.connection().equals(source)) {
                haltNode(refusal.failure().toException());
            }
        } else if (queriedRefusal != null) {
            link.refusal = new Refusal(queriedRefusal.failure(), source, loop.getNanos());
            if (isRefusedByAllVoters()) {
                haltNode(queriedRefusal.failure().toException());
            }
        }
    }

    /** If the settings share no address with the saved voters, the data directory is the likelier mistake. */
    private boolean areVotersKnown() {
        return view != null || !Collections.disjoint(savedVoterAddresses, config.getVoterAddresses());
    }

    /** Returns whether no other address remains at which this node's cluster can answer. */
    private boolean isRefusedByAllVoters() {
        Set<Address> addresses = new HashSet<>(view != null ? view.voters() : config.getVoterAddresses());
        if (view == null && areVotersKnown()) {
            addresses.addAll(savedVoterAddresses);
        }
        addresses.remove(self.address());
        config.voters().stream()
                .filter(voter -> voter.nodeId() == self.nodeId())
                .forEach(voter -> addresses.remove(voter.address()));
        return links.stream().allMatch(link -> !addresses.contains(link.address) || link.getCurrentRefusal() != null);
    }

    /** Only a node that has not joined can be the one with the wrong release, so no other is halted. */
    private void handleVersionRefusal(Failure refusal, List<Address> voters) {
        List<Address> incompatibleVoters = links.stream()
                .filter(VoterLink::isVersionRefused)
                .map(link -> link.address)
                .filter(voters::contains)
                .toList();
        if (!joined && 2 * incompatibleVoters.size() > voters.size()) {
            haltNode(new TierstreamException(
                    refusal.code(),
                    "the voters %s run another release, and answer: %s"
                            .formatted(incompatibleVoters, refusal.message())));
        }
    }

    private void haltNode(TierstreamException cause) {
        close();
        listener.onRefused(cause);
    }

    private void completeDrain() {
        Runnable callback = drainCallback;
        if (callback != null && view != null && isDrained(view)) {
            drainCallback = null;
            callback.run();
        }
    }

    /** The controller has moved the containers by the update that marks the node as draining. */
    private boolean isDrained(ClusterView newView) {
        Member member = findOwnMember(newView);
        return member != null && member.state() == NodeState.DRAINING;
    }

    private @Nullable Member findOwnMember(ClusterView newView) {
        Member member = newView.findMember(self.nodeId());
        return member != null && member.node().incarnation() == self.incarnation() ? member : null;
    }

    /** Stands in for a controller. A node that takes this one for a voter learns the actual ones from its view. */
    private final class RequestHandler implements RequestServer.Handler {
        @Override
        public void handleRequest(Message request, Consumer<Message> reply) {
            if (view == null) {
                reply.accept(new Redirect(listPossibleVoters(), -1));
            } else {
                reply.accept(request instanceof GetView ? new View(view) : new Redirect(view.voters(), -1));
            }
        }

        @Override
        public void onMessage(Connection connection, Message message) {
            if (message instanceof Heartbeat heartbeat && view != null && heartbeat.viewVersion() < view.version()) {
                connection.send(new View(view));
            }
        }
    }

    /**
     * The connection to one voter. A silent connection stays open until its replacement is acknowledged, because a voter
     * that was only paused would take the close for this node's failure.
     */
    private final class VoterLink implements ConnectionHandler {
        private final Address address;
        private @Nullable Connection connection;
        private @Nullable Connection silentConnection;
        private @Nullable List<ContainerStatus> sentStatuses;
        private @Nullable Refusal refusal;
        private int unacknowledgedCount;

        /** Unlike {@link #unacknowledgedCount}, it continues on the replacement of a silent connection. */
        private long unansweredCount;

        VoterLink(Address address) {
            this.address = address;
        }

        void sendHeartbeat(
                List<ContainerStatus> statuses, WorkReport work, FenceReport fence, @Nullable JournalLoad journalLoad) {
            if (connection != null && ++unacknowledgedCount > MAX_UNACKNOWLEDGED_HEARTBEATS) {
                if (silentConnection == null) {
                    silentConnection = connection;
                } else {
                    connection.close();
                }
                connection = null;
            }
            if (connection == null) {
                connection = loop.connect(address, Service.CONTROLLER, this);
                sentStatuses = null;
                unacknowledgedCount = 0;
            }
            long viewVersion = view == null ? 0 : view.version();
            connection.send(new Heartbeat(
                    self,
                    clusterId,
                    viewVersion,
                    draining,
                    warmingUp,
                    awaited,
                    raftAddress,
                    statuses.equals(sentStatuses) ? null : statuses,
                    problems,
                    work,
                    ++unansweredCount <= MAX_UNANSWERED_HEARTBEATS,
                    probations,
                    unreachableNodeIds,
                    statePosition,
                    fence,
                    journalLoad));
            sentStatuses = statuses;
        }

        /** A node repeats its refusal for as long as it holds. */
        @Nullable
        Failure getCurrentRefusal() {
            return refusal != null
                            && loop.getNanos() - refusal.receivedNanos()
                                    <= config.failureTimeout().toNanos()
                    ? refusal.failure()
                    : null;
        }

        boolean isVersionRefused() {
            Failure failure = getCurrentRefusal();
            return failure != null && failure.code() == ErrorCode.UNSUPPORTED_VERSION;
        }

        void queryView() {
            if (connection != null) {
                connection.send(new Request(1, new GetView()));
            }
        }

        void disconnect() {
            closeSilentConnection();
            if (connection != null) {
                connection.close();
                connection = null;
            }
        }

        @Override
        public void onMessage(Connection source, Message message) {
            message.release();
            unansweredCount = 0;
            if (source.equals(connection)) {
                unacknowledgedCount = 0;
                closeSilentConnection();
            }
            if (message instanceof View(ClusterView newView)) {
                acceptView(newView, address);
            } else if (message instanceof FenceState state) {
                listener.onFenceState(state);
            } else if (message instanceof JournalLoads(List<JournalLoad> loads)) {
                listener.onJournalLoads(loads);
            } else if (message instanceof LeaderRaftAddress(Address leaderAddress)) {
                leaderRaftAddress = leaderAddress;
            } else if (message instanceof StatePosition position && acceptPosition(position)) {
                listener.onPositionChanged(position);
            } else if (message instanceof SavePosition(StatePosition position)) {
                if (acceptPosition(position)) {
                    listener.onPositionChanged(position);
                }
                listener.flushPosition(() -> loop.execute(() -> source.send(new PositionSaved(position))));
            } else if (message instanceof Failure failure && !failure.code().isRetryable()) {
                handleRefusal(this, new Refusal(failure, source, loop.getNanos()));
            } else if (message instanceof Response response
                    && response.body() instanceof View(ClusterView queriedView)) {
                handleQueriedView(this, source, queriedView);
            }
        }

        @Override
        public void onClosed(Connection source) {
            if (source.equals(connection)) {
                connection = null;
                unansweredCount = 0;
            } else {
                silentConnection = null;
            }
        }

        private void closeSilentConnection() {
            if (silentConnection != null) {
                silentConnection.close();
                silentConnection = null;
            }
        }
    }
}
