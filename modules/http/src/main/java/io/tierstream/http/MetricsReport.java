package io.tierstream.http;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.tierstream.client.KafkaGroupDescription;
import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.message.GroupMessage.GroupKey;
import io.tierstream.protocol.message.MetricsMessage.ContainerMetrics;
import io.tierstream.protocol.message.MetricsMessage.StageTotals;
import io.tierstream.protocol.model.AppendStage;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ContainerStatus;
import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.runtime.MetricRegistry;
import io.tierstream.protocol.runtime.NodeMetric;
import io.tierstream.text.JsonText;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The metrics of one scrape. {@code docs/monitoring.md} lists them, and a test compares the two. */
final class MetricsReport {
    private static final double MICROS_PER_SECOND = 1e6;

    private final Map<String, GaugeSnapshot.Builder> gauges = new TreeMap<>();
    private final Map<String, CounterSnapshot.Builder> counters = new TreeMap<>();
    private final Map<String, HistogramSnapshot.Builder> histograms = new TreeMap<>();

    void addProcess() {
        var heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
        addGauge("heap_used_bytes", "Used JVM heap.", Labels.EMPTY, (double) heap.getUsed());
        addGauge("heap_max_bytes", "The limit on the JVM heap.", Labels.EMPTY, (double) heap.getMax());
        addGauge(
                "start_time_seconds",
                "When the process started.",
                Labels.EMPTY,
                (double) ManagementFactory.getRuntimeMXBean().getStartTime() / 1000);
        ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .ifPresent(cpuTime -> addCounter(
                        "cpu_seconds", "CPU time of the process.", Labels.EMPTY, (double) cpuTime.toMillis() / 1000));
    }

    void addRegistry(MetricRegistry registry, long nowNanos) {
        for (NodeMetric metric : NodeMetric.values()) {
            for (MetricRegistry.Sample sample : registry.collectSamples(metric, nowNanos)) {
                Labels labels = Labels.of(metric.getLabelNames(), sample.labelValues());
                if (metric.isHistogram()) {
                    addHistogram(metric.getName(), metric.getHelp(), labels, sample.total(), sample.bucketCounts());
                } else {
                    addCounter(metric.getName(), metric.getHelp(), labels, (double) sample.total());
                }
            }
        }
    }

    void addNodeProblems(List<Problem> problems) {
        addProblemCounts("node_problems", "1 while this node has raised the problem.", problems);
    }

    /** {@code status} is null if no voter answered. */
    void addCluster(@Nullable ClusterStatus status) {
        boolean hasLeader = status != null && status.leaderNodeId() != ClusterView.NO_NODE;
        addGauge("controller_available", "1 if a controller leader answers.", Labels.EMPTY, hasLeader ? 1 : 0);
        addGauge(
                "healthy",
                "1 if the cluster has no problem.",
                Labels.EMPTY,
                status != null && status.isHealthy() ? 1 : 0);
        if (status != null) {
            addProblemCounts("cluster_problems", "The problems in the cluster status.", status.problems());
        }
        if (status == null || !hasLeader) {
            return;
        }
        addGauge(
                "under_replicated_extents",
                "Journal extents that lack a live replica.",
                Labels.EMPTY,
                status.underReplicatedExtentCount());
        long readyCount =
                status.containers().stream().filter(ContainerStatus::ready).count();
        addGauge("unavailable_containers", "Containers without a recovered owner.", Labels.EMPTY, (double)
                (status.view().containers().size() - readyCount));
        for (NodeState state : NodeState.values()) {
            addGauge("nodes", "Members of the cluster.", Labels.of("state", JsonText.formatConstant(state)), (double)
                    status.view().members().stream()
                            .filter(member -> member.state() == state)
                            .count());
        }
    }

    /** {@code metrics} is null if the container did not answer. */
    void addContainer(int containerId, @Nullable ContainerMetrics metrics) {
        Labels labels = createLabels(containerId);
        addGauge("container_ready", "1 if the container has recovered.", labels, metrics == null ? 0 : 1);
        if (metrics == null) {
            return;
        }
        addCounter("appended_events", "Committed events, without duplicates.", labels, (double)
                metrics.commits().eventCount());
        addCounter("appended_bytes", "The encoded size of committed events.", labels, (double)
                metrics.commits().eventBytes());
        addGauge("active_segments", "Segments that accept appends.", labels, metrics.activeSegmentCount());
        addGauge(
                "writer_entries",
                "Pairs of a writer id and a segment that are kept for deduplication.",
                labels,
                (double) metrics.writerSlotCount());
        addGauge("writer_state_bytes", "The heap of the deduplication state.", labels, (double)
                metrics.writerStateBytes());
        addGauge("checkpoint_bytes", "The size of the last checkpoint.", labels, (double) metrics.checkpointBytes());
        addGauge("untiered_bytes", "Events that are only in the journal.", labels, (double) metrics.untieredBytes());
        addGauge(
                "tiering_lag_seconds",
                "The age of the oldest untiered event.",
                labels,
                (double) metrics.tieringLagMicros() / MICROS_PER_SECOND);
        addGauge("journal_capacity_bytes", "The capacity of the container's fullest replica.", labels, (double)
                metrics.journalCapacityBytes());
        addGauge("journal_free_bytes", "The unreserved space of the container's fullest replica.", labels, (double)
                metrics.journalFreeBytes());
        addGauge("appends_paced", "1 while a lack of journal space delays appends.", labels, metrics.pacing() ? 1 : 0);
        addHistogram(
                "commit_seconds",
                "From the first event of a journal entry to its commit.",
                labels,
                metrics.commits().totalMicros(),
                metrics.commits().bucketCounts());
        Iterator<StageTotals> stageTotals = metrics.commits().stages().iterator();
        for (AppendStage stage : AppendStage.values()) {
            StageTotals totals = stageTotals.next();
            addHistogram(
                    "append_stage_seconds",
                    "The time of appends in each stage.",
                    labels.add("stage", stage.getLabel()),
                    totals.totalMicros(),
                    totals.bucketCounts());
        }
    }

    private void addHistogram(String name, String help, Labels labels, long totalMicros, List<Long> bucketCounts) {
        List<Double> bounds = Stream.concat(
                        ContainerMetrics.COMMIT_BOUNDS_MICROS.stream().map(micros -> micros / MICROS_PER_SECOND),
                        Stream.of(Double.POSITIVE_INFINITY))
                .toList();
        histograms
                .computeIfAbsent(
                        name,
                        _ -> HistogramSnapshot.builder()
                                .name("tierstream_" + name)
                                .help(help))
                .dataPoint(HistogramSnapshot.HistogramDataPointSnapshot.builder()
                        .labels(labels)
                        .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, bucketCounts))
                        .sum((double) totalMicros / MICROS_PER_SECOND)
                        .build());
    }

    void addGroups(ContainerMetrics container, Map<GroupKey, LagQuery.GroupLag> lags) {
        addGauge(
                "unreported_groups",
                "Reader groups that this scrape omits.",
                createLabels(container.containerId()),
                container.groupCount() - lags.size());
        Set<Labels> reportedLabels = new HashSet<>();
        container.groups().forEach(group -> {
            LagQuery.GroupLag lag = lags.get(group.key());
            Labels labels =
                    Labels.of("stream", group.streamName(), "group", group.key().name());
            if (lag != null && reportedLabels.add(labels)) {
                addGauge(
                        "group_lag_events", "Events after the committed positions.", labels, (double) lag.eventCount());
                addGauge("group_members", "Members of the reader group.", labels, lag.memberCount());
            }
        });
    }

    void addKafkaGroups(List<KafkaGroupDescription> groups) {
        for (KafkaGroupDescription group : groups) {
            Labels labels = Labels.of("stream", group.streamName(), "group", group.name());
            Long lagEventCount = group.getLagEventCount();
            if (lagEventCount != null) {
                addGauge(
                        "kafka_group_lag_events",
                        "Events after the committed offsets.",
                        labels,
                        lagEventCount.doubleValue());
            }
            addGauge("kafka_group_members", "Members of the Kafka consumer group.", labels, group.memberCount());
        }
    }

    byte[] formatText() {
        List<MetricSnapshot> snapshots = new ArrayList<>();
        histograms.values().forEach(histogram -> snapshots.add(histogram.build()));
        gauges.values().forEach(gauge -> snapshots.add(gauge.build()));
        counters.values().forEach(counter -> snapshots.add(counter.build()));
        var text = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(snapshots));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return text.toByteArray();
    }

    /** Kubernetes uses the label "container" itself. */
    private static Labels createLabels(int containerId) {
        return Labels.of("container_id", String.valueOf(containerId));
    }

    private void addProblemCounts(String name, String help, List<Problem> problems) {
        for (ProblemCode code : ProblemCode.values()) {
            long problemCount =
                    problems.stream().filter(problem -> problem.code() == code).count();
            addGauge(name, help, Labels.of("code", JsonText.formatConstant(code)), (double) problemCount);
        }
    }

    private void addGauge(String name, String help, Labels labels, double value) {
        gauges.computeIfAbsent(
                        name,
                        _ -> GaugeSnapshot.builder().name("tierstream_" + name).help(help))
                .dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                        .labels(labels)
                        .value(value)
                        .build());
    }

    private void addCounter(String name, String help, Labels labels, double value) {
        counters.computeIfAbsent(
                        name,
                        _ -> CounterSnapshot.builder()
                                .name("tierstream_" + name)
                                .help(help))
                .dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                        .labels(labels)
                        .value(value)
                        .build());
    }
}
