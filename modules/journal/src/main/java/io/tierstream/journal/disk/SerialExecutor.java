package io.tierstream.journal.disk;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs tasks one at a time, in submission order, on a shared pool. A thread keeps running while tasks are queued, so that
 * consecutive writes have no thread handoff between them. Tasks must not throw. Thread-safe.
 */
final class SerialExecutor implements Executor {
    private final Executor threads;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicInteger taskCount = new AtomicInteger();

    SerialExecutor(Executor threads) {
        this.threads = threads;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (taskCount.getAndIncrement() == 0) {
            threads.execute(this::runTasks);
        }
    }

    private void runTasks() {
        do {
            tasks.remove().run();
        } while (taskCount.decrementAndGet() > 0);
    }
}
