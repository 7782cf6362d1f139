package io.tierstream.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.bench.load.LatencyRecorder.Latencies;
import java.util.zip.DataFormatException;
import org.junit.jupiter.api.Test;

class LatencyRecorderTest {
    @Test
    void groupsByDueSecondInAnyOrderOfCompletion() {
        var recorder = new LatencyRecorder();
        for (int round = 0; round < 3; round++) {
            for (long second = 0; second < 20; second++) {
                recorder.recordLatency(second * 1_000_000, second * 1_000_000 + second);
            }
            assertThat(recorder.getLatencies(0, 20).eventCount()).isEqualTo(20L * (round + 1));
        }

        assertThat(recorder.getLatencies(7, 8)).isEqualTo(new Latencies(3, 0.007, 0.007, 0.007, 0.007));
    }

    @Test
    void importedHistogramsGiveThePercentilesOfAllEvents() throws DataFormatException {
        var fast = new LatencyRecorder();
        var slow = new LatencyRecorder();
        fast.recordLatencies(0, 10, 980);
        slow.recordLatencies(0, 200, 20);

        fast.importHistograms(slow.exportHistograms());

        assertThat(fast.getLatencies(0, 1)).isEqualTo(new Latencies(1000, 0.01, 0.2, 0.2, 0.2));
    }
}
