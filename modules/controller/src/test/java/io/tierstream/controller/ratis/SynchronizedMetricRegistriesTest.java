package io.tierstream.controller.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.ratis.metrics.MetricRegistries;
import org.junit.jupiter.api.Test;

class SynchronizedMetricRegistriesTest {
    /** Ratis uses the first provider on the class path. */
    @Test
    void replacesTheDefaultProvider() {
        assertThat(MetricRegistries.global()).isInstanceOf(SynchronizedMetricRegistries.class);
    }
}
