package io.tierstream.simulation;

import static io.tierstream.simulation.ScriptedCluster.STREAM_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.RetentionMessage.ExpireStream;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.StreamConfig;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A truncation returns once the bucket records it, also if a pending one to a later time includes it. */
class PendingTruncationTest {
    private static final List<Bytes> KEYS = List.of(Bytes.ofUtf8("k"));

    private final ScriptedCluster script =
            new ScriptedCluster(1, 3, StreamConfig.DEFAULT.withRetention(2000, 0), List.of());

    /** Retention delivers its start time to the containers 5 s after the controller has committed it. */
    @Test
    void waitsUntilTheContainerHasThePendingTruncationToALaterTime() {
        List<Instant> deliveredTimes = new ArrayList<>();
        script.world.getNetwork().addObserver((_, _, _, message) -> {
            if (message instanceof Request(long _, ExpireStream expiry)) {
                deliveredTimes.add(Instant.EPOCH.plus(
                        Objects.requireNonNull(expiry.start()).timeMicros(), ChronoUnit.MICROS));
            }
        });
        appendForSeconds(1);
        Instant time = script.awaitResult(script.admin.fetchClusterTime(Duration.ofMillis(500)));
        script.world.runFor(Duration.ofSeconds(4));
        assertThat(script.awaitResult(script.admin.describeStream(STREAM_NAME)).startTime())
                .isAfter(time);
        assertThat(deliveredTimes).isEmpty();

        script.awaitResult(script.admin.truncateStream(STREAM_NAME, time));

        assertThat(deliveredTimes).anyMatch(startTime -> !startTime.isBefore(time));
    }

    @Test
    void returnsWhileRetentionKeepsStartingTruncations() {
        appendForSeconds(15);

        CompletableFuture<Instant> truncation = script.admin.truncateStream(STREAM_NAME, Duration.ofSeconds(5));
        appendForSeconds(8);

        assertThat(truncation).isCompleted();
    }

    private void appendForSeconds(int secondCount) {
        for (int second = 0; second < secondCount; second++) {
            script.appendKeys(KEYS);
            script.flushWriter();
            script.awaitResult(script.admin.flushStream(STREAM_NAME));
            script.world.runFor(Duration.ofSeconds(1));
        }
    }
}
