package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocolserver.log.ContainerLog;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.store.log.ContainerBudget;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

class ContainerHeapTest {
    private static final int CONTAINER_COUNT = 4;

    @Test
    void heapShareFollowsASmallBudget() {
        ContainerBudget budget = createBudget(64 << 20);

        assertThat(budget.getHeapBytes()).isEqualTo(8 << 20).isEqualTo(budget.getMemoryBytes());
    }

    @Test
    void heapSharesOfALargeBudgetSumToHalfOfTheHeap() {
        assertThat(createBudget(1L << 39).getHeapBytes())
                .isEqualTo(Runtime.getRuntime().maxMemory() / 2 / CONTAINER_COUNT);
    }

    private static ContainerBudget createBudget(long memoryBytes) {
        var unusedLog = (ContainerLog) Proxy.newProxyInstance(
                ContainerLog.class.getClassLoader(), new Class<?>[] {ContainerLog.class}, (_, method, _) -> {
                    throw new UnsupportedOperationException(method.getName());
                });
        var budget = new ContainerBudget(StoreConfig.createDefault(memoryBytes), () -> memoryBytes, unusedLog);
        budget.setLocalContainerCount(CONTAINER_COUNT);
        return budget;
    }
}
