package io.tierstream.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.kafka.produce.ProducePipeline;
import io.tierstream.kafka.produce.ProduceRequests;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.runtime.Service;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.junit.jupiter.api.Test;

class ProducerIdTest {
    private final SimulatedListeners listeners = new SimulatedListeners(1, false);
    private final ClusterView view = listeners.awaitResult(listeners.client.fetchView(SimulatedListeners.TIMEOUT));

    @Test
    void spreadsProducersOverAllContainers() {
        assertThat(collectProgressContainerIds()).hasSameSizeAs(view.containers());
    }

    @Test
    void givesNoProducerAContainerThatDoesNotAnswer() {
        listeners
                .cluster
                .getAddresses()
                .forEach(address -> listeners.world.getNetwork().blockService(address, Service.ofContainer(1)));

        assertThat(collectProgressContainerIds())
                .hasSize(view.containers().size() - 1)
                .doesNotContain(1);
    }

    private Set<Integer> collectProgressContainerIds() {
        Set<Integer> containerIds = new TreeSet<>();
        for (int count = 0; count < view.containers().size(); count++) {
            var response = listeners.awaitResult(listeners.callListener(
                    0,
                    context -> new ProduceRequests(context, new ProducePipeline(new SplittableRandom(1)), () -> {})
                            .initProducerId(new InitProducerIdRequestData().setTransactionalId(null))));
            assertThat(response.errorCode()).isZero();
            containerIds.add(ProduceRequests.getProgressContainerId(response.producerId()));
        }
        return containerIds;
    }
}
