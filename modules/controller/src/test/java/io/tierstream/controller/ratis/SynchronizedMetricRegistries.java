package io.tierstream.controller.ratis;

import org.apache.ratis.metrics.MetricRegistryInfo;
import org.apache.ratis.metrics.RatisMetricRegistry;
import org.apache.ratis.metrics.impl.MetricRegistriesImpl;

/**
 * The JVM-wide metric registries of Ratis during these tests, whose concurrent clusters have voters with equal names. The
 * default {@code create} returns null if another voter removes the same name meanwhile, and the server then fails to start.
 */
public final class SynchronizedMetricRegistries extends MetricRegistriesImpl {
    @Override
    public synchronized RatisMetricRegistry create(MetricRegistryInfo info) {
        return super.create(info);
    }

    @Override
    public synchronized boolean remove(MetricRegistryInfo info) {
        return super.remove(info);
    }
}
