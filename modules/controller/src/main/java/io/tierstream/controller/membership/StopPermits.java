package io.tierstream.controller.membership;

import io.tierstream.controller.state.ClusterState;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Lets nodes stop only as far as every quorum remains, for one leadership. A node that may stop counts as absent from then
 * on. A later leader knows it by its heartbeats, which announce its drain. Confined to its event loop.
 */
public final class StopPermits {
    private final ClusterState cluster;
    private final FailureDetector detector;
    private final VoterManager voters;
    private final Set<Long> requestingIncarnations = new HashSet<>();
    private final Set<Long> permittedIncarnations = new HashSet<>();

    public StopPermits(ClusterState cluster, FailureDetector detector, VoterManager voters) {
        this.voters = voters;
        this.cluster = cluster;
        this.detector = detector;
    }

    /** Returns what must happen before {@code nodeId} stops, or an empty string, which permits the stop. */
    public String requestStop(int nodeId) {
        ClusterView view = cluster.getView();
        List<Member> running = view.members().stream().filter(Member::isRunning).toList();
        Set<Long> incarnations =
                view.members().stream().map(StopPermits::getIncarnation).collect(Collectors.toSet());
        requestingIncarnations.retainAll(incarnations);
        permittedIncarnations.retainAll(incarnations);
        Set<Integer> stoppingIds = running.stream()
                .filter(member -> permittedIncarnations.contains(getIncarnation(member))
                        || detector.isStopping(view, member.node().nodeId()))
                .map(member -> member.node().nodeId())
                .collect(Collectors.toSet());
        Member requester = view.findMember(nodeId);
        if (requester == null || stoppingIds.contains(nodeId)) {
            return "";
        }
        requestingIncarnations.add(getIncarnation(requester));
        boolean clusterStopping = running.stream()
                .allMatch(member -> requestingIncarnations.contains(getIncarnation(member))
                        || stoppingIds.contains(member.node().nodeId()));
        String awaited = clusterStopping
                ? ""
                : cluster.describeStopCondition(nodeId, stoppingIds, voters.getUnavailableVoterIds());
        if (awaited.isEmpty()) {
            permittedIncarnations.add(getIncarnation(requester));
        }
        return awaited;
    }

    private static long getIncarnation(Member member) {
        return member.node().incarnation();
    }
}
