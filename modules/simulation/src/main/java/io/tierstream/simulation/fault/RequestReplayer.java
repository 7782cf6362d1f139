package io.tierstream.simulation.fault;

import io.tierstream.protocol.message.ControllerMessage;
import io.tierstream.protocol.message.JournalMessage;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.SegmentMessage;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.simulation.swarm.Choices;
import io.tierstream.simulation.workload.DirectClient;
import io.tierstream.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Delivers copies of earlier requests, as if a retry had been delayed for any time on an abandoned connection. */
final class RequestReplayer {
    /** The requests between servers that change state and hold no buffer. */
    private static final Set<Class<? extends Message>> REPLAYED_TYPES = Set.of(
            ControllerMessage.UpdateExtents.class,
            JournalMessage.Fence.class,
            SegmentMessage.CreateSegments.class,
            SegmentMessage.SealSegment.class,
            SegmentMessage.ActivateSegment.class,
            SegmentMessage.ReleaseHandoff.class,
            SegmentMessage.UpdateStream.class);

    private record DeliveredRequest(Address destination, Service service, Message body) {}

    private final DirectClient client;
    private final List<Address> addresses;
    private final Choices choices;
    private final List<DeliveredRequest> requests = new ArrayList<>();

    RequestReplayer(SimulatedWorld world, List<Address> addresses, Choices choices) {
        this.client = new DirectClient(world, "replayer");
        this.addresses = addresses;
        this.choices = choices;
    }

    void recordRequest(Address destination, Service service, Message body) {
        if (REPLAYED_TYPES.contains(body.getClass())) {
            requests.add(new DeliveredRequest(destination, service, body));
        }
    }

    /** A request for a container or the controller goes to every node, so that it reaches the present owner or leader. */
    void replayRequests(int count) {
        for (int index = 0; index < count && !requests.isEmpty(); index++) {
            DeliveredRequest request = choices.chooseOne(requests);
            for (Address address : request.service.equals(Service.JOURNAL) ? List.of(request.destination) : addresses) {
                client.sendRequest(address, request.service, request.body, _ -> {});
            }
        }
    }
}
