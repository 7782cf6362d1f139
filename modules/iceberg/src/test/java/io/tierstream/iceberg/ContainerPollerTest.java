package io.tierstream.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ContainerPollerTest {
    @Test
    @Timeout(30)
    void returnsTheOtherAnswersWhileAContainerIsSilentAndItsAnswerLater() {
        var silentCall = new CompletableFuture<String>();
        List<CompletableFuture<String>> calls = List.of(
                silentCall,
                CompletableFuture.failedFuture(new IllegalStateException()),
                CompletableFuture.completedFuture("changes"));
        List<Integer> requestedIds = new ArrayList<>();
        var poller = new ContainerPoller<String>(
                containerId -> {
                    requestedIds.add(containerId);
                    return calls.get(containerId);
                },
                Duration.ofMillis(10));

        assertThat(poller.pollContainers(3)).containsOnlyKeys(1, 2);
        assertThat(poller.pollContainers(3)).containsOnlyKeys(1, 2);
        silentCall.complete("late changes");

        assertThat(poller.pollContainers(3).values()).containsExactlyElementsOf(calls);
        assertThat(requestedIds).containsOnlyOnce(0);
        poller.pollContainers(3);
        assertThat(requestedIds).endsWith(0, 1, 2);
    }
}
