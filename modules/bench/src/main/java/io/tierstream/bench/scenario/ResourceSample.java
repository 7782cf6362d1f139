package io.tierstream.bench.scenario;

import io.tierstream.bench.BenchCluster;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The resources that a run has used so far.
 *
 * @param nodeCpuSeconds by pid
 * @param generatorThreadCpuSeconds by the name of the thread pool
 * @param sentBytes of all network interfaces of this machine, loopback and protocol headers included
 */
record ResourceSample(
        Map<String, Double> nodeCpuSeconds,
        double objectStoreCpuSeconds,
        double generatorCpuSeconds,
        Map<String, Double> generatorThreadCpuSeconds,
        double sentBytes,
        double receivedBytes) {
    private static final Path NETWORK_COUNTERS = Path.of("/proc/net/dev");
    private static final int RECEIVED_BYTES_COLUMN = 0;
    private static final int SENT_BYTES_COLUMN = 8;

    static ResourceSample takeSample(BenchCluster cluster, ServerUsage usage) throws IOException {
        usage.sampleCpuSeconds();
        List<String> interfaces = Files.exists(NETWORK_COUNTERS) ? Files.readAllLines(NETWORK_COUNTERS) : List.of();
        return new ResourceSample(
                usage.getCpuSecondsByProcess(),
                sumCpuSeconds(cluster.getObjectStoreProcesses()),
                sumCpuSeconds(List.of(ProcessHandle.current())),
                sampleThreads(),
                sumColumn(interfaces, SENT_BYTES_COLUMN),
                sumColumn(interfaces, RECEIVED_BYTES_COLUMN));
    }

    private static double sumCpuSeconds(List<ProcessHandle> processes) {
        return processes.stream()
                .mapToDouble(process ->
                        process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1000.0)
                .reduce(Double::sum)
                .orElse(Double.NaN);
    }

    private static Map<String, Double> sampleThreads() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        Map<String, Double> seconds = new TreeMap<>();
        for (ThreadInfo thread : threads.getThreadInfo(threads.getAllThreadIds())) {
            if (thread != null) {
                String poolName = thread.getThreadName().replaceFirst("(-\\d| \\|).*", "");
                seconds.merge(poolName, Math.max(0, threads.getThreadCpuTime(thread.getThreadId())) / 1e9, Double::sum);
            }
        }
        return seconds;
    }

    private static double sumColumn(List<String> interfaces, int column) {
        return interfaces.stream()
                .filter(line -> line.contains(":"))
                .mapToDouble(line -> Double.parseDouble(
                        line.substring(line.indexOf(':') + 1).strip().split(" +")[column]))
                .reduce(Double::sum)
                .orElse(Double.NaN);
    }
}
