package io.tierstream.client.writer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.fake.ClientFixture;
import io.tierstream.client.fake.FakeCluster;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.SegmentMessage.WriterIdStatus;
import io.tierstream.protocol.model.ErrorCode;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WriterIdCheckerTest {
    private static final Failure REFUSAL = new Failure(ErrorCode.PERMISSION_DENIED, "the writer id has no principal");

    private final ClientFixture fixture = new ClientFixture(1);
    private final WriterIdChecker checker = new WriterIdChecker(fixture.client);

    @BeforeEach
    void createStream() {
        fixture.cluster.createStream("g", "p");
    }

    @Test
    void repeatsACheckThatAnEarlierReleaseCouldNotAnswer() {
        Message unsupported = new Failure(ErrorCode.UNSUPPORTED_VERSION, "unknown type");

        assertThat(checkWriterId(unsupported, new WriterIdStatus(false))).isCompleted();
        assertThat(checkWriterId(REFUSAL, new WriterIdStatus(false))).isCompletedExceptionally();
    }

    @Test
    void acceptsAnIdThatTheContainerOfAnEarlierReleaseMayHaveStored() {
        Message unsupported = new Failure(ErrorCode.UNSUPPORTED_VERSION, "unknown type");

        assertThat(checkWriterId(REFUSAL, unsupported)).isCompleted();
        assertThat(checkWriterId(REFUSAL, new WriterIdStatus(false))).isCompletedExceptionally();
    }

    @Test
    void acceptsAnIdThatAnotherContainerHasStored() {
        assertThat(checkWriterId(REFUSAL, new WriterIdStatus(true))).isCompleted();
    }

    @Test
    void remembersACheckThatAllContainersHavePassed() {
        assertThat(checkWriterId(new WriterIdStatus(false), new WriterIdStatus(false)))
                .isCompleted();
        assertThat(checkWriterId(REFUSAL, REFUSAL)).isCompleted();
    }

    /** The container of the first segment answers {@code firstResult}, and the others {@code otherResult}. */
    private CompletableFuture<Void> checkWriterId(Message firstResult, Message otherResult) {
        Layout layout =
                fixture.awaitResult(new LayoutRequests(fixture.client).fetchCurrentLayout(FakeCluster.STREAM_NAME));
        int firstId = layout.segments().get(0).containerId();
        fixture.cluster.containerScript = (containerId, request) -> containerId == firstId ? firstResult : otherResult;
        CompletableFuture<Void> result = checker.checkWriterId(layout, "import");
        fixture.runForMillis(1000);
        return result;
    }
}
