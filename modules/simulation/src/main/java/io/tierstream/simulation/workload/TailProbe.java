package io.tierstream.simulation.workload;

import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.SegmentMessage.GetSegmentTails;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import io.tierstream.protocol.message.SegmentMessage.SegmentTails;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.simulation.history.Violation;
import io.tierstream.simulation.swarm.Coverage;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Asks every node for the tails of known segments, as a reader with an arbitrarily old view would. An answer must not
 * precede one that any client had received before the request was sent. Real readers rarely reach a replaced owner.
 */
public final class TailProbe {
    private static final long INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

    private final SimulatedWorld world;
    private final List<Address> addresses;
    private final Coverage coverage;
    private final DirectClient client;

    /** The latest reported tail of each segment, by container id and segment id. */
    private final Map<Integer, Map<Long, SegmentTail>> tailsByContainer = new TreeMap<>();

    private boolean stopped;

    public TailProbe(SimulatedWorld world, List<Address> addresses, Coverage coverage) {
        this.world = world;
        this.addresses = addresses;
        this.coverage = coverage;
        this.client = new DirectClient(world, "tail-probe");
    }

    public void start() {
        if (!stopped) {
            tailsByContainer.forEach(this::probeContainer);
            world.schedule(INTERVAL_NANOS, this::start);
        }
    }

    public void stop() {
        stopped = true;
    }

    /** Records the tails that any client receives. */
    public void observeMessage(Service service, Message body) {
        if (body instanceof SegmentTails(List<SegmentTail> tails)) {
            Map<Long, SegmentTail> knownTails = tailsByContainer.computeIfAbsent(service.id(), _ -> new TreeMap<>());
            for (SegmentTail tail : tails) {
                knownTails.merge(tail.segmentId(), tail, (known, _) -> isBefore(known, tail) ? tail : known);
            }
        }
    }

    private void probeContainer(int containerId, Map<Long, SegmentTail> knownTails) {
        List<SegmentTail> minTails = List.copyOf(knownTails.values());
        var request = new GetSegmentTails(List.copyOf(knownTails.keySet()));
        for (Address address : addresses) {
            client.sendRequest(address, Service.ofContainer(containerId), request, result -> {
                if (result instanceof SegmentTails(List<SegmentTail> tails)) {
                    checkTails(address, tails, minTails);
                }
            });
        }
    }

    private void checkTails(Address address, List<SegmentTail> tails, List<SegmentTail> minTails) {
        coverage.incrementCounter("tailProbe.answers");
        for (int index = 0; index < minTails.size(); index++) {
            if (isBefore(tails.get(index), minTails.get(index))) {
                throw new Violation(
                        Violation.Kind.STALE_TAIL,
                        "%s reported %s after a client had received %s"
                                .formatted(address, tails.get(index), minTails.get(index)));
            }
        }
    }

    private static boolean isBefore(SegmentTail first, SegmentTail second) {
        return first.endOffset() < second.endOffset()
                || (first.successors().isEmpty() && !second.successors().isEmpty());
    }
}
