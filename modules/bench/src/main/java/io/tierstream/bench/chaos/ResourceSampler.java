package io.tierstream.bench.chaos;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.FaultControl;
import io.tierstream.bench.LiveHeap;
import io.tierstream.bench.Report;
import io.tierstream.bench.load.RunClock;
import io.tierstream.protocol.model.ContainerStatus;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Samples the memory and disk use of a local cluster, and reports their growth. Confined to one thread. */
final class ResourceSampler {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);
    private static final Pattern RESIDENT_KIB = Pattern.compile("VmRSS:\\s+(\\d+)");
    private static final int MIN_SAMPLES_FOR_GROWTH = 4;

    private final BenchCluster cluster;
    private final FaultControl control;
    private final RunClock clock;
    private final RunLog log;
    private final List<Map<String, Long>> samples = new ArrayList<>();

    ResourceSampler(BenchCluster cluster, FaultControl control, RunClock clock, RunLog log) {
        this.cluster = cluster;
        this.control = control;
        this.clock = clock;
        this.log = log;
    }

    /** Records sums over all nodes. Measuring the live heap makes each node collect its garbage. */
    void takeSample() throws IOException {
        Map<String, Long> sample = new LinkedHashMap<>();
        sample.put("elapsed_s", clock.getElapsed().toSeconds());
        for (ProcessHandle node : cluster.getNodeProcesses()) {
            String status = Files.readString(Path.of("/proc", String.valueOf(node.pid()), "status"));
            sample.merge("resident_bytes", 1024 * parseNumber(RESIDENT_KIB, status), Long::sum);
            sample.merge("live_heap_bytes", LiveHeap.measureBytes(node), Long::sum);
        }
        for (int nodeId : control.getNodeIds()) {
            Path directory = control.getDataDirectory(nodeId);
            sample.merge("journal_file_bytes", sumSizes(listFiles(directory, "journal")), Long::sum);
            sample.merge("controller_file_bytes", sumSizes(listFiles(directory, "raft")), Long::sum);
        }
        control.fetchStatus(STATUS_TIMEOUT).ifPresent(status -> {
            // Files are recycled and never deleted, so journal_file_bytes is only a high-water mark.
            control.fetchContainerMetrics(status.view(), STATUS_TIMEOUT).stream()
                    .mapToLong(metrics -> metrics.journalCapacityBytes() - metrics.journalFreeBytes())
                    .max()
                    .ifPresent(usedBytes -> sample.put("fullest_journal_used_bytes", usedBytes));
            sample.put(
                    "untiered_bytes",
                    status.containers().stream()
                            .mapToLong(ContainerStatus::untieredBytes)
                            .sum());
        });
        Map<String, Long> objects = listObjects("");
        sample.put("bucket_bytes", sumSizes(objects));
        sample.put(
                "bucket_metadata_bytes",
                sumSizes(objects)
                        - objects.entrySet().stream()
                                .filter(object -> object.getKey().startsWith("data/"))
                                .mapToLong(Map.Entry::getValue)
                                .sum());
        sample.put("bucket_object_count", (long) objects.size());
        samples.add(sample);
        log.printLine(sample.toString());
    }

    /** Returns the sizes of the objects in a top-level directory of the bucket, by key. */
    Map<String, Long> listObjects(String directoryName) {
        return listFiles(control.getBucketDirectory(), directoryName);
    }

    long measureBucket() {
        return sumSizes(listObjects(""));
    }

    /** Growth is the mean of the last quarter of the samples over that of the second; the first fills the retention. */
    void reportSamples(Report report) {
        report.put("samples", samples);
        int count = samples.size();
        if (count >= MIN_SAMPLES_FOR_GROWTH) {
            Map<String, Double> growth = new LinkedHashMap<>();
            samples.getFirst().keySet().stream()
                    .skip(1)
                    .forEach(name -> growth.put(
                            name,
                            Report.roundDecimal(computeMean(name, samples.subList(count * 3 / 4, count))
                                    / Math.max(1, computeMean(name, samples.subList(count / 4, count / 2))))));
            report.put("growth_ratios", growth);
        }
    }

    private static double computeMean(String name, List<Map<String, Long>> selected) {
        return selected.stream()
                .map(sample -> sample.get(name))
                .filter(Objects::nonNull)
                .mapToLong(Long::longValue)
                .average()
                .orElse(0);
    }

    private static long parseNumber(Pattern pattern, String text) throws IOException {
        Matcher matcher = pattern.matcher(text);
        if (!matcher.find()) {
            throw new IOException("pattern='%s' is not in: %s".formatted(pattern, text));
        }
        return Long.parseLong(matcher.group(1));
    }

    private static long sumSizes(Map<String, Long> sizes) {
        return sizes.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Uses {@link File}, which treats a file that is deleted meanwhile as empty instead of failing. */
    private static Map<String, Long> listFiles(Path root, String directoryName) {
        Map<String, Long> sizes = new TreeMap<>();
        for (File file :
                Objects.requireNonNullElse(root.resolve(directoryName).toFile().listFiles(), new File[0])) {
            String name = root.relativize(file.toPath()).toString();
            if (file.isFile()) {
                sizes.put(name, file.length());
            } else {
                sizes.putAll(listFiles(root, name));
            }
        }
        return sizes;
    }
}
