package io.tierstream.iceberg;

import io.tierstream.protocol.message.IcebergMessage;
import io.tierstream.protocol.message.IcebergMessage.ChangedStream;
import io.tierstream.protocol.message.IcebergMessage.ChangedStreams;
import io.tierstream.protocol.message.IcebergMessage.ListChangedStreams;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.ProblemRegistry;
import io.tierstream.protocolserver.runtime.CoalescingRunner;
import io.tierstream.protocolserver.runtime.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads that write all tables, while this node owns the publisher's container in one epoch. Thread-safe. */
final class TablePublisher {
    private static final Logger LOGGER = LoggerFactory.getLogger(TablePublisher.class);
    private static final int THREADS_PER_POOL = 8;

    /** A failover or a truncation can fail a single attempt. */
    private static final int FAILURES_PER_PROBLEM = 3;

    private final ClusterSource cluster;
    private final IntSupplier containerCount;
    private final ProblemRegistry.Reporter problemReporter;
    private final TableWriter writer;
    private final TableCleaner cleaner;
    private final ExecutorService timers = createPool("table-timer-");
    private final ExecutorService requestExecutor = createPool("table-request-");
    private final ExecutorService streamExecutor = startWorkers("table-stream-");
    private final ExecutorService fileExecutor = startWorkers("table-file-");
    private final Set<String> runningTasks = ConcurrentHashMap.newKeySet();
    private final Map<String, TaskFailure> failuresByTask = new ConcurrentHashMap<>();
    private final ContainerPoller<ChangedStreams> changePoller =
            new ContainerPoller<>(this::listChangedStreams, Duration.ofSeconds(1));

    /** Repeated flushes of one slow stream would otherwise occupy all threads of {@link #requestExecutor}. */
    private final CoalescingRunner<String, Message> flushes = new CoalescingRunner<>(this::startFlush);

    /** Has a thread for each stream whose flush waits for a compaction, which has no time limit. */
    private final ExecutorService compactionExecutor = Executors.newThreadPerTaskExecutor(
            Thread.ofVirtual().name("table-compaction-", 0).factory());

    /** A permit starts the next round of {@link #startChangedStreams} before its interval has ended. */
    private final Semaphore earlyRounds = new Semaphore(0);

    /** Null until the tables have been listed. Confined to the thread of {@link #verifyTables}. */
    private @Nullable Set<TableKeys> unverifiedTables;

    private boolean closed;

    private record TaskFailure(int count, String message) {}

    TablePublisher(
            TableConfig config,
            ClusterSource cluster,
            ProblemRegistry problems,
            String clusterId,
            IntSupplier containerCount,
            ObjectStore objectStore) {
        this.cluster = cluster;
        this.containerCount = containerCount;
        this.problemReporter = problems.createReporter(ProblemCode.TABLE_BEHIND);
        var bucket = new BlockingBucket(objectStore);
        var locks = new TableLocks();
        this.writer = new TableWriter(cluster, clusterId, bucket, locks, fileExecutor, config.deletionDelay());
        this.cleaner = new TableCleaner(bucket, locks);
        repeatTask(config.interval(), earlyRounds, this::startChangedStreams);
        repeatTask(
                config.interval(), new Semaphore(0), () -> runTask("listing the tables", () -> verifyTables(bucket)));
        repeatTask(
                Collections.max(List.of(config.interval(), config.deletionDelay())),
                new Semaphore(0),
                this::deleteOldFiles);
    }

    CompletableFuture<Message> loadTable(String streamName) {
        return CompletableFuture.supplyAsync(() -> writer.loadTable(streamName), requestExecutor);
    }

    CompletableFuture<Message> publishTable(String streamName) {
        return flushes.requestRun(streamName);
    }

    private CompletableFuture<Message> startFlush(String streamName) {
        return CompletableFuture.supplyAsync(() -> writer.compactTieredEvents(streamName), compactionExecutor)
                .thenAcceptAsync(this::publishTieredEvents, requestExecutor)
                .thenApply(_ -> new Success());
    }

    /** A flush ends the failures of its table, and suggests that the cause of any others has ended too. */
    private void publishTieredEvents(TableKeys keys) {
        writer.publishTieredEvents(keys);
        failuresByTask.remove(getUpdateTaskName(keys));
        updateProblem();
        if (findRepeatedFailure().isPresent()) {
            earlyRounds.release();
        }
    }

    private static String getUpdateTaskName(TableKeys keys) {
        return "updating " + keys.getLocationKey();
    }

    /** Interrupts the threads without waiting. A commit that they still make is as valid as any other. */
    synchronized void close() {
        closed = true;
        List.of(timers, compactionExecutor, requestExecutor, streamExecutor, fileExecutor)
                .forEach(ExecutorService::shutdownNow);
        problemReporter.clearProblem();
    }

    /** Runs one round. Rounds must not overlap. */
    void startChangedStreams() {
        Set<String> taskNames = new HashSet<>();
        Set<TableKeys> changedTables = new HashSet<>();
        Map<TableKeys, List<Integer>> containerIdsByDeletedTable = new HashMap<>();
        int count = containerCount.getAsInt();
        Map<Integer, CompletableFuture<ChangedStreams>> completedCalls = changePoller.pollContainers(count);
        IntStream.range(0, count).forEach(containerId -> {
            String taskName = "reading the changes of containerId=" + containerId;
            taskNames.add(taskName);
            CompletableFuture<ChangedStreams> call = completedCalls.get(containerId);
            if (call == null) {
                return;
            }
            runTask(taskName, () -> {
                for (ChangedStream stream : Blocking.awaitResult(call).streams()) {
                    var keys = new TableKeys(stream.name(), stream.streamId());
                    changedTables.add(keys);
                    if (stream.deleted()) {
                        containerIdsByDeletedTable
                                .computeIfAbsent(keys, _ -> new ArrayList<>())
                                .add(containerId);
                    }
                }
            });
        });
        for (TableKeys keys : changedTables) {
            String taskName = getUpdateTaskName(keys);
            List<Integer> containerIds = containerIdsByDeletedTable.get(keys);
            taskNames.add(taskName);
            startTask(
                    taskName,
                    containerIds == null
                            ? () -> writer.publishChanges(keys)
                            : () -> writer.dropTable(keys, containerIds));
        }
        failuresByTask.keySet().retainAll(taskNames);
        updateProblem();
    }

    /** Verifies each stored table once, since the procedures for copied clusters and buckets end with a restart. */
    private void verifyTables(BlockingBucket bucket) {
        if (unverifiedTables == null) {
            Blocking.awaitResult(listChangedStreams(IcebergMessage.PUBLISHER_CONTAINER_ID));
            unverifiedTables = bucket.listKeys(TableKeys.ROOT_PREFIX, "")
                    .flatMap(key -> TableKeys.findTable(key).stream())
                    .collect(Collectors.toCollection(LinkedHashSet::new));
        }
        unverifiedTables.removeIf(keys -> runTask("verifying " + keys.getLocationKey(), () -> {
            try {
                writer.verifyTable(keys);
            } catch (TierstreamException exception) {
                if (exception.getCode() != ErrorCode.STREAM_NOT_FOUND) {
                    throw exception;
                }
            }
        }));
    }

    /** A container answers only while this cluster may change the bucket. */
    private void deleteOldFiles() {
        runTask("deleting old table files", () -> {
            Blocking.awaitResult(listChangedStreams(IcebergMessage.PUBLISHER_CONTAINER_ID));
            cleaner.runPass();
        });
    }

    private CompletableFuture<ChangedStreams> listChangedStreams(int containerId) {
        return cluster.startContainerCall(containerId, new ListChangedStreams(), ChangedStreams.class);
    }

    /** Has no effect while the previous task with {@code name} is queued or running. */
    private void startTask(String name, Runnable task) {
        if (runningTasks.add(name)) {
            streamExecutor.execute(() -> {
                try {
                    runTask(name, task);
                    updateProblem();
                } finally {
                    runningTasks.remove(name);
                }
            });
        }
    }

    /** No failure of a table may stop the node, so every exception is only reported. Returns whether there was none. */
    private boolean runTask(String name, Runnable task) {
        try {
            task.run();
            failuresByTask.remove(name);
            return true;
        } catch (RuntimeException exception) {
            var failure =
                    new TaskFailure(1, "%s failed and will be repeated: %s".formatted(name, exception.getMessage()));
            failuresByTask.merge(
                    name, failure, (earlier, latest) -> new TaskFailure(earlier.count + 1, latest.message));
            if (!timers.isShutdown()) {
                LOGGER.warn("{}", failure.message, exception instanceof TierstreamException ? null : exception);
            }
            return false;
        }
    }

    private synchronized void updateProblem() {
        findRepeatedFailure()
                .filter(_ -> !closed)
                .ifPresentOrElse(
                        failure -> problemReporter.raiseProblem(failure.message), problemReporter::clearProblem);
    }

    private Optional<TaskFailure> findRepeatedFailure() {
        return failuresByTask.values().stream()
                .filter(failure -> failure.count >= FAILURES_PER_PROBLEM)
                .findAny();
    }

    /** A permit of {@code earlyStarts} ends the delay. */
    private void repeatTask(Duration delay, Semaphore earlyStarts, Runnable task) {
        timers.submit(() -> {
            while (!timers.isShutdown()) {
                if (earlyStarts.tryAcquire(delay.toNanos(), TimeUnit.NANOSECONDS)) {
                    earlyStarts.drainPermits();
                }
                task.run();
            }
            return true;
        });
    }

    /** Starts all threads now, so that they inherit the caller's low priority. Virtual threads have that of whichever carrier runs them. */
    static ExecutorService startWorkers(String namePrefix) {
        var workers = new ThreadPoolExecutor(
                THREADS_PER_POOL,
                THREADS_PER_POOL,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
        workers.prestartAllCoreThreads();
        return workers;
    }

    private static ExecutorService createPool(String namePrefix) {
        return Executors.newFixedThreadPool(
                THREADS_PER_POOL, Thread.ofVirtual().name(namePrefix, 0).factory());
    }
}
