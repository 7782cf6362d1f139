package io.tierstream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class NodeWarmUpTest {
    @Test
    void producesThroughKafkaListener() throws IOException {
        List<Throwable> errors = new CopyOnWriteArrayList<>();
        assertThat(NodeWarmUp.runKafkaRound(errors::add)).isPositive();
        assertThat(errors).isEmpty();
    }

    @Test
    void appendsAndReadsAcrossSplits() throws IOException {
        List<Throwable> errors = new CopyOnWriteArrayList<>();

        assertThat(IngestWarmUp.runLoad(errors::add)).isPositive();

        assertThat(errors).isEmpty();
    }

    @Test
    void writesATableOfMergedChunks() throws IOException {
        List<Throwable> errors = new CopyOnWriteArrayList<>();

        assertThat(TableWarmUp.runRounds(errors::add)).isTrue();

        assertThat(errors).isEmpty();
    }

    @Test
    void appendsAndReadsAcrossRecoveries() throws IOException {
        List<Throwable> errors = new CopyOnWriteArrayList<>();

        assertThat(NodeWarmUp.runRounds(errors::add)).isPositive();

        assertThat(errors).isEmpty();
    }
}
