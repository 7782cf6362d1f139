package io.tierstream.client.writer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.fake.ClientFixture;
import io.tierstream.client.fake.FakeCluster;
import io.tierstream.protocol.message.ControllerMessage.GetCurrentLayout;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LayoutRequestsTest {
    private final ClientFixture fixture = new ClientFixture(1);
    private final LayoutRequests requests = new LayoutRequests(fixture.client);

    @Test
    void laterCallsShareARequestThatIsSentAfterThem() {
        var segments = fixture.cluster.createStream();
        Layout first = fixture.awaitResult(requests.fetchCurrentLayout(FakeCluster.STREAM_NAME));
        fixture.cluster.scaleSegments(segments, "m");

        List<CompletableFuture<Layout>> results = Stream.generate(
                        () -> requests.fetchCurrentLayout(FakeCluster.STREAM_NAME))
                .limit(100)
                .toList();
        fixture.runForMillis(100);

        assertThat(first.segments()).hasSize(1);
        assertThat(results)
                .allMatch(result -> result.isDone() && result.join().segments().size() == 2);
        assertThat(fixture.cluster.controllerRequests)
                .filteredOn(GetCurrentLayout.class::isInstance)
                .hasSizeBetween(2, 3);
    }

    @Test
    void failsEveryCallOfASharedRequest() {
        List<CompletableFuture<Layout>> results = Stream.generate(() -> requests.fetchCurrentLayout("missing"))
                .limit(3)
                .toList();

        fixture.runForMillis(100);

        assertThat(results).allMatch(CompletableFuture::isCompletedExceptionally);
    }
}
