package io.tierstream.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.ExecutorService;
import org.junit.jupiter.api.Test;

/** A platform thread gets its nice value as it does an inheritable variable: from the thread that creates it. */
class TableWorkersTest {
    private static final InheritableThreadLocal<String> CREATOR = new InheritableThreadLocal<>();

    @Test
    void areCreatedByTheCallerAndNotByTheSubmitterOfATask() throws Exception {
        CREATOR.set("caller");
        try (ExecutorService workers = TablePublisher.startWorkers("test-")) {
            CREATOR.set("submitter");

            assertThat(workers.submit(CREATOR::get).get()).isEqualTo("caller");
            assertThat(workers.submit(() -> Thread.currentThread().isVirtual()).get())
                    .isFalse();
        } finally {
            CREATOR.remove();
        }
    }
}
