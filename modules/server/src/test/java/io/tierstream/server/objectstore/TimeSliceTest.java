package io.tierstream.server.objectstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadFactory;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class TimeSliceTest {
    private static final Path CURRENT_THREAD = Path.of("/proc/thread-self");

    @BeforeEach
    void requireKernelWithCustomSlices() {
        int[] version = Arrays.stream(System.getProperty("os.version").split("\\D+"))
                .limit(2)
                .mapToInt(Integer::parseInt)
                .toArray();
        assumeTrue(Arrays.compare(version, new int[] {6, 12}) >= 0 && Files.exists(CURRENT_THREAD.resolve("sched")));
    }

    @Test
    void isInheritedExceptByBackgroundThreads() throws Exception {
        callOnThread(Thread::new, () -> {
            long defaultNanos = readField(CURRENT_THREAD, "se.slice");
            long priority = readField(CURRENT_THREAD, "prio");

            TimeSlice.SHORT.applyToCurrentThread();

            assertThat(readField(CURRENT_THREAD, "prio")).isEqualTo(priority);
            assertThat(callOnThread(Thread::new, () -> readField(CURRENT_THREAD, "se.slice")))
                    .isEqualTo(300_000);
            assertThat(callOnThread(
                            BackgroundThreads.wrapFactory(Thread::new), () -> readField(CURRENT_THREAD, "se.slice")))
                    .isEqualTo(defaultNanos);
            return 0L;
        });
    }

    @Test
    void appliesToTheCollectorButNotToTheCompiler() throws IOException {
        TimeSlice.SHORTEST.applyToCollector();
        try {
            assertThat(readField(findThread("VM Thread"), "se.slice")).isEqualTo(100_000);
            assertThat(readField(findThread("C1 Compiler"), "se.slice")).isGreaterThan(300_000);
        } finally {
            TimeSlice.DEFAULT.applyToCollector();
        }
    }

    private static long callOnThread(ThreadFactory factory, Callable<Long> task) throws Exception {
        var future = new FutureTask<>(task);
        factory.newThread(future).start();
        return future.get();
    }

    private static Path findThread(String namePrefix) throws IOException {
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            for (Path thread : threads.toList()) {
                if (Files.readString(thread.resolve("comm")).startsWith(namePrefix)) {
                    return thread;
                }
            }
        }
        throw new AssertionError("no thread has namePrefix=" + namePrefix);
    }

    private static long readField(Path thread, String name) throws IOException {
        return Files.readAllLines(thread.resolve("sched")).stream()
                .filter(line -> line.startsWith(name + " "))
                .mapToLong(line ->
                        Long.parseLong(line.substring(line.indexOf(':') + 1).strip()))
                .findFirst()
                .orElseThrow();
    }
}
