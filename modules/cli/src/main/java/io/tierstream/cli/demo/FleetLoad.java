package io.tierstream.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierstream.bench.payload.TelemetryGenerator;
import io.tierstream.client.EventWriter;
import io.tierstream.protocol.model.TierstreamException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Appends the events of a {@link Fleet} on its own thread, in an open loop: latency counts from the time at which an event
 * was due. Thread-safe.
 */
final class FleetLoad {
    private final Fleet fleet;
    private final EventWriter writer;
    private final long startNanos = System.nanoTime();
    private final CompletableFuture<Void> sender;
    private volatile boolean stopRequested;
    /** Indexed by event. Guarded by this. */
    private long[] latenciesNanos = new long[1024];

    private int acknowledgedCount;

    /** Starts appending, and takes ownership of {@code writer}. */
    FleetLoad(Fleet fleet, EventWriter writer) {
        this.fleet = fleet;
        this.writer = writer;
        sender = CompletableFuture.runAsync(
                this::sendEvents,
                task -> Thread.ofPlatform().daemon().name("fleet-load").start(task));
    }

    /** Returns the index of the next event that will be due. */
    int getDueEventIndex() {
        return (int) ((System.nanoTime() - startNanos) * fleet.eventsPerSecond() / 1_000_000_000) + 1;
    }

    synchronized int getAcknowledgedCount() {
        return acknowledgedCount;
    }

    /**
     * Stops, and waits until every event that was sent is acknowledged or the writer has failed.
     *
     * @return the latency of each event, by index
     */
    long[] stopAndGetLatenciesNanos() {
        stopRequested = true;
        try {
            sender.join();
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof TierstreamException failure ? failure : exception;
        }
        synchronized (this) {
            return Arrays.copyOf(latenciesNanos, acknowledgedCount);
        }
    }

    private void sendEvents() {
        TelemetryGenerator generator = fleet.createGenerator();
        int eventIndex = 0;
        while (!stopRequested) {
            long waitNanos = fleet.getDueNanos(eventIndex) - (System.nanoTime() - startNanos);
            if (waitNanos > 0) {
                LockSupport.parkNanos(waitNanos);
                continue;
            }
            byte[] key = Fleet.KEYS.get(Fleet.getTruckIndex(eventIndex)).getBytes(UTF_8);
            writer.append(key, fleet.generateValue(generator, eventIndex), this::recordOutcome, eventIndex);
            eventIndex++;
        }
        writer.close();
    }

    /** A failure needs no record, because closing the writer throws it. */
    private synchronized void recordOutcome(long context, @Nullable TierstreamException error) {
        if (error != null) {
            return;
        }
        int eventIndex = (int) context;
        if (eventIndex >= latenciesNanos.length) {
            latenciesNanos = Arrays.copyOf(latenciesNanos, 2 * eventIndex);
        }
        latenciesNanos[eventIndex] = System.nanoTime() - startNanos - fleet.getDueNanos(eventIndex);
        acknowledgedCount++;
    }
}
