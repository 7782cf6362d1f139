package io.tierstream.client.cluster;

import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.rpc.Route;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Routes through another node to one that the cluster considers running, but that answers none of this client's view
 * polls. The first answer restores the direct route. Confined to its event loop.
 */
public final class RouteSelector implements Route.Selector {
    /** The cluster replaces a node that has crashed sooner than this. */
    static final long FORWARDING_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final EventLoop loop;
    private final Consumer<Address> prober;
    private final Map<Address, Member> runningMembers = new HashMap<>();
    private final Map<Address, Long> answerNanosByAddress = new HashMap<>();
    private final Map<Address, Outage> outages = new HashMap<>();
    private final Set<Integer> ownerIds = new HashSet<>();
    private List<Member> members = List.of();

    /** The failed polls of one node since its last answer. */
    private static final class Outage {
        final Member member;
        final long startNanos;

        @Nullable
        Address forwarder;

        boolean silenceReported;

        Outage(Member member, long startNanos) {
            this.member = member;
            this.startNanos = startNanos;
        }
    }

    /** {@code prober} polls a node, unless it has done so recently. */
    RouteSelector(EventLoop loop, Consumer<Address> prober) {
        this.loop = loop;
        this.prober = prober;
    }

    void onViewChanged(ClusterView view) {
        members = view.members();
        ownerIds.clear();
        view.containers().forEach(ownership -> ownerIds.add(ownership.nodeId()));
        runningMembers.clear();
        members.stream()
                .filter(Member::isRunning)
                .forEach(member -> runningMembers.put(member.node().address(), member));
        outages.entrySet().removeIf(entry -> !entry.getValue().member.equals(runningMembers.get(entry.getKey())));
    }

    void recordAnswer(Address address) {
        answerNanosByAddress.put(address, loop.getNanos());
        outages.remove(address);
    }

    void recordFailure(Address address, long pollNanos) {
        Member member = runningMembers.get(address);
        if (member != null) {
            outages.putIfAbsent(address, new Outage(member, pollNanos));
        }
    }

    @Override
    public Route selectRoute(Route destination) {
        Outage outage = outages.get(destination.address());
        if (outage == null || loop.getNanos() - outage.startNanos < FORWARDING_DELAY_NANOS) {
            return destination;
        }
        prober.accept(destination.address());
        if (outage.forwarder == null || !canForward(outage.forwarder, outage)) {
            outage.forwarder = chooseNode(address -> canForward(address, outage), !outage.silenceReported);
        }
        return outage.forwarder == null ? destination : createForwardedRoute(outage.forwarder, destination);
    }

    /** Returns {@code destination} itself if its node is not running. */
    Route createForwardedRoute(Address forwarder, Route destination) {
        Member member = runningMembers.get(destination.address());
        if (member == null) {
            return destination;
        }
        return new Route(
                forwarder,
                destination.service().toForwardedService(member.node().nodeId()));
    }

    /** The forwarder may be cut off from the destination too, so the next route draws one again, from all nodes. */
    @Override
    public void reportSilence(Route destination) {
        prober.accept(destination.address());
        Outage outage = outages.get(destination.address());
        if (outage != null) {
            outage.forwarder = null;
            outage.silenceReported = true;
        }
    }

    /** Returns whether the last poll of {@code address} has failed. */
    boolean hasOutage(Address address) {
        return outages.containsKey(address);
    }

    /**
     * Returns a route to {@code destination} that starts neither at {@code slowAddress} nor at a node with an outage, or null.
     * It prefers the direct route.
     */
    @Nullable
    Route chooseAlternativeRoute(Route destination, Address slowAddress) {
        if (!destination.address().equals(slowAddress) && !hasOutage(destination.address())) {
            return destination;
        }
        Address forwarder = chooseNode(
                address -> !address.equals(slowAddress) && runningMembers.containsKey(address) && !hasOutage(address),
                true);
        return forwarder == null || !runningMembers.containsKey(destination.address())
                ? null
                : createForwardedRoute(forwarder, destination);
    }

    /** Makes {@link #selectRoute} use {@code forwarder} for the present outage of {@code destination}, if there is one. */
    void setForwarder(Address destination, Address forwarder) {
        Outage outage = outages.get(destination);
        if (outage != null) {
            outage.forwarder = forwarder;
        }
    }

    /** {@code preferOwners} avoids the nodes without containers, among which is a node on probation for its slow link. */
    private @Nullable Address chooseNode(Predicate<Address> isEligible, boolean preferOwners) {
        List<Member> candidates = new ArrayList<>();
        for (Member member : members) {
            if (isEligible.test(member.node().address())) {
                candidates.add(member);
            }
        }
        Predicate<Member> isOwner = member -> ownerIds.contains(member.node().nodeId());
        if (preferOwners && candidates.stream().anyMatch(isOwner)) {
            candidates.removeIf(isOwner.negate());
        }
        return candidates.isEmpty()
                ? null
                : candidates
                        .get(loop.getRandom().nextInt(candidates.size()))
                        .node()
                        .address();
    }

    private boolean canForward(Address address, Outage outage) {
        return runningMembers.containsKey(address)
                && !outages.containsKey(address)
                && answerNanosByAddress.getOrDefault(address, outage.startNanos) - outage.startNanos > 0;
    }
}
