package io.tierstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.ControllerMessage.ConfigureStream;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.ControllerMessage.PrepareUpdate;
import io.tierstream.protocol.message.ControllerMessage.UpdatePrepared;
import io.tierstream.protocol.message.Message;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UpdateRoundsTest {
    private final TestCluster cluster = TestCluster.startCluster(1);

    @BeforeEach
    void createStream() {
        cluster.createStream("fleet");
    }

    @Test
    void appliesTheUpdatesOfARoundInAnyOrderDespiteARepeatAndAnInvalidOne() {
        List<UpdatePrepared> round = prepareRound(4);

        assertThat(updateRetention(round.get(3), 3000)).isInstanceOf(Layout.class);
        assertThat(updateRetention(round.get(3), 3000)).isInstanceOf(Layout.class);
        assertThat(updateRetention(round.get(2), -1).toString()).contains("INVALID_ARGUMENT", "retentionMillis");
        assertThat(updateRetention(round.get(0), 1000)).isInstanceOf(Layout.class);
        assertThat(updateRetention(round.get(1), 2000)).isInstanceOf(Layout.class);

        assertThat(fetchRetentionMillis()).isEqualTo(2000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesAnAbandonedUpdateAfterOneOfALaterRound(boolean leaderKilled) {
        UpdatePrepared abandoned = prepareRound(1).getFirst();
        if (leaderKilled) {
            cluster.getLeader().process.kill();
        }
        List<UpdatePrepared> round = prepareRound(2);
        updateRetention(round.getFirst(), 9000);

        assertThat(updateRetention(abandoned, 1000).toString()).contains("FENCED");
        assertThat(fetchRetentionMillis()).isEqualTo(9000);
    }

    @Test
    void refusesTheAbandonedUpdatesOfARoundAfterOneThatWasComputedFromALayout() {
        List<UpdatePrepared> round = prepareRound(2);
        var stream = cluster.getLayout("fleet").stream();
        updateRetention(new UpdatePrepared(cluster.createToken(), stream.streamId(), stream.configVersion()), 9000);

        assertThat(round)
                .allSatisfy(abandoned ->
                        assertThat(updateRetention(abandoned, 1000).toString()).contains("FENCED"));
        assertThat(fetchRetentionMillis()).isEqualTo(9000);
    }

    @Test
    void failsTheLookupsOfAMissingStream() {
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(cluster.callController(new PrepareUpdate(cluster.createToken(), "missing"))
                            .toString())
                    .contains("STREAM_NOT_FOUND");
        }
    }

    /** The lookups wait for an earlier round that is abandoned, and so share the next. */
    private List<UpdatePrepared> prepareRound(int updateCount) {
        cluster.callController(new PrepareUpdate(cluster.createToken(), "fleet"));
        List<CompletableFuture<Message>> lookups = IntStream.range(0, updateCount)
                .mapToObj(_ -> cluster.sendRequest(new PrepareUpdate(cluster.createToken(), "fleet")))
                .toList();
        return lookups.stream()
                .map(cluster::awaitResult)
                .map(UpdatePrepared.class::cast)
                .toList();
    }

    private Message updateRetention(UpdatePrepared prepared, long retentionMillis) {
        return cluster.callController(new ConfigureStream(
                prepared.requestToken(),
                "fleet",
                prepared.streamId(),
                prepared.configVersion(),
                null,
                retentionMillis,
                null,
                null,
                null,
                List.of(),
                null,
                null));
    }

    private long fetchRetentionMillis() {
        return cluster.getLayout("fleet").stream().config().retentionMillis();
    }
}
