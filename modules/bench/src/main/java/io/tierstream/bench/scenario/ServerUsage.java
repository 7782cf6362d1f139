package io.tierstream.bench.scenario;

import io.tierstream.bench.BenchCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The CPU time and memory of the node processes, summed over restarts. Only a local cluster has any. */
final class ServerUsage {
    private final BenchCluster cluster;
    private final Map<Long, Duration> cpuTimesByPid = new LinkedHashMap<>();
    private long maxResidentBytes;

    ServerUsage(BenchCluster cluster) {
        this.cluster = cluster;
    }

    /** Samples the processes, and returns the CPU seconds of all of them so far, or NaN when there are none. */
    double sampleCpuSeconds() throws IOException {
        for (ProcessHandle process : cluster.getNodeProcesses()) {
            process.info().totalCpuDuration().ifPresent(time -> cpuTimesByPid.put(process.pid(), time));
            maxResidentBytes = Math.max(maxResidentBytes, readStatusBytes(process.pid(), "VmHWM"));
        }
        return cpuTimesByPid.isEmpty()
                ? Double.NaN
                : cpuTimesByPid.values().stream().mapToLong(Duration::toMillis).sum() / 1000.0;
    }

    /** Returns the CPU seconds of each process at the last sample, by pid, in the order in which they were first seen. */
    Map<String, Double> getCpuSecondsByProcess() {
        Map<String, Double> seconds = new LinkedHashMap<>();
        cpuTimesByPid.forEach((pid, time) -> seconds.put(pid.toString(), time.toMillis() / 1000.0));
        return seconds;
    }

    /** Returns the largest resident size of one node, or null when it could not be read. */
    @Nullable
    Long getMaxResidentBytes() {
        return maxResidentBytes == 0 ? null : maxResidentBytes;
    }

    /** Returns a size from a process's status file, or 0 when it cannot be read. */
    static long readStatusBytes(long pid, String fieldName) {
        try {
            return Files.readAllLines(Path.of("/proc", String.valueOf(pid), "status")).stream()
                    .filter(line -> line.startsWith(fieldName + ":"))
                    .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException exception) {
            return 0; // The process has ended, or the system is not Linux.
        }
    }
}
