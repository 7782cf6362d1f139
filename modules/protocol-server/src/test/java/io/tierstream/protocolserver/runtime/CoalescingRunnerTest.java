package io.tierstream.protocolserver.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.Test;

class CoalescingRunnerTest {
    private final List<CompletableFuture<Integer>> runs = new ArrayList<>();
    private final CoalescingRunner<String, Integer> runner = new CoalescingRunner<>(key -> {
        var run = new CompletableFuture<Integer>();
        runs.add(run);
        return run;
    });

    @Test
    void requestsDuringARunShareTheNextEvenAfterAFailure() {
        CompletableFuture<Integer> firstResult = runner.requestRun("a");
        var laterResults = List.of(runner.requestRun("a"), runner.requestRun("a"));
        assertThat(runs).hasSize(1);

        runs.get(0).completeExceptionally(new IllegalStateException());
        runs.get(1).complete(2);

        assertThat(firstResult).isCompletedExceptionally();
        assertThat(laterResults).allSatisfy(result -> assertThat(result).isCompletedWithValue(2));
        assertThat(runs).hasSize(2);
    }

    @Test
    void aRunDelaysNoOtherKey() {
        assertThat(runner.requestRun("a")).isNotDone();
        CompletableFuture<Integer> result = runner.requestRun("b");

        runs.get(1).complete(1);

        assertThat(result).isCompletedWithValue(1);
    }

    @Test
    void aTaskThatThrowsReleasesItsKey() {
        var failingRunner = new CoalescingRunner<String, Integer>(key -> {
            throw new RejectedExecutionException();
        });

        assertThat(failingRunner.requestRun("a")).isCompletedExceptionally();
        assertThat(failingRunner.requestRun("a")).isCompletedExceptionally();
    }
}
