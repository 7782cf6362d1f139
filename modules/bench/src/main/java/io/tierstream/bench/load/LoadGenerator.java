package io.tierstream.bench.load;

import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.payload.EventStamp;
import io.tierstream.client.AppendCallback;
import io.tierstream.client.EventWriter;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Appends events on an open-loop schedule. Latency counts from the time at which an event was due, so a blocked or
 * refused append, and every event behind it, shows in the result. Each key has one writer, and each writer one thread.
 */
public final class LoadGenerator implements AppendCallback {
    private static final int KEY_INDEX_BITS = 24;

    private final BenchOptions options;
    private final KeySpace keySpace;
    private final RunClock clock;
    private final List<EventWriter> writers;
    private final LatencyRecorder appendLatencies = new LatencyRecorder();
    private final LatencyRecorder sendLags = new LatencyRecorder();
    private final AtomicIntegerArray sentCounts;
    private final AtomicIntegerArray acknowledgedCounts;
    private final LongAdder sentValueBytes = new LongAdder();
    private final LongAdder refusalCount = new LongAdder();
    private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
    private final List<Thread> threads = new ArrayList<>();
    private volatile long endMicros = Long.MAX_VALUE;

    /** Prepares threads that send {@code flows} until the end of the run. */
    public LoadGenerator(
            BenchOptions options,
            KeySpace keySpace,
            RunClock clock,
            List<EventWriter> writers,
            List<Flow> flows,
            int threadCount) {
        this.options = options;
        this.keySpace = keySpace;
        this.clock = clock;
        this.writers = writers;
        this.sentCounts = new AtomicIntegerArray(keySpace.getKeyCount());
        this.acknowledgedCounts = new AtomicIntegerArray(keySpace.getKeyCount());
        var random = new SplittableRandom(options.seed());
        Duration duration = options.warmup().plus(options.duration());
        for (int threadIndex = 0; threadIndex < threadCount; threadIndex++) {
            int ownIndex = threadIndex;
            IntPredicate ownsKey = keyIndex -> keyIndex % writers.size() % threadCount == ownIndex;
            Schedule[] schedules = flows.stream()
                    .map(flow -> new Schedule(flow, keySpace.getKeyCount(), ownsKey, duration, random.split()))
                    .toArray(Schedule[]::new);
            threads.add(Thread.ofPlatform()
                    .name("generator-" + threadIndex)
                    .daemon()
                    .unstarted(() -> sendEvents(schedules)));
        }
    }

    public void start() {
        threads.forEach(Thread::start);
    }

    /** Sends no event that is due at or after {@code elapsed}. */
    public void stopAt(Duration elapsed) {
        endMicros = TimeUnit.MICROSECONDS.convert(elapsed);
    }

    /** Waits until every event has been sent and has completed. */
    public void awaitCompletion() throws InterruptedException {
        for (Thread thread : threads) {
            thread.join();
        }
        try {
            writers.forEach(EventWriter::flush);
        } catch (TierstreamException exception) {
            failure.compareAndSet(null, exception);
        }
    }

    /** Returns the first failure of a writer, after which nothing more is sent, or null. */
    public @Nullable RuntimeException getFailure() {
        return failure.get();
    }

    public LatencyRecorder getAppendLatencies() {
        return appendLatencies;
    }

    /** Returns how late the generator itself handed events to the writers. */
    public LatencyRecorder getSendLags() {
        return sendLags;
    }

    public int getSentCount(int keyIndex) {
        return sentCounts.get(keyIndex);
    }

    /** Returns the number of a key's events that are acknowledged, which are always its first ones. */
    public int getAcknowledgedCount(int keyIndex) {
        return acknowledgedCounts.get(keyIndex);
    }

    public long getSentValueBytes() {
        return sentValueBytes.sum();
    }

    /** Returns the number of times that a writer's buffer stayed full. Each such event was sent again. */
    public long getRefusalCount() {
        return refusalCount.sum();
    }

    @Override
    public void onComplete(long context, @Nullable TierstreamException error) {
        if (error != null) {
            failure.compareAndSet(null, error);
            return;
        }
        acknowledgedCounts.incrementAndGet((int) (context & ((1 << KEY_INDEX_BITS) - 1)));
        appendLatencies.recordLatency(context >>> KEY_INDEX_BITS, clock.getMicros());
    }

    private void sendEvents(Schedule[] schedules) {
        Function<EventStamp, byte[]> encoder =
                options.payloadFormat().createEncoder(options.seed(), keySpace.getKeys(), options.eventBytes());
        try {
            while (failure.get() == null) {
                Schedule schedule = schedules[0];
                for (Schedule other : schedules) {
                    schedule = other.getDueMicros() < schedule.getDueMicros() ? other : schedule;
                }
                long dueMicros = schedule.getDueMicros();
                long nowMicros = clock.getMicros();
                if (dueMicros >= endMicros) {
                    return;
                } else if (nowMicros < dueMicros) {
                    LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(dueMicros - nowMicros));
                } else {
                    sendLags.recordLatency(dueMicros, nowMicros);
                    int keyIndex = schedule.takeKeyIndex();
                    var stamp = new EventStamp(keyIndex, sentCounts.getAndIncrement(keyIndex), dueMicros);
                    sendEvent(stamp, encoder.apply(stamp));
                }
            }
        } catch (RuntimeException exception) {
            failure.compareAndSet(null, exception);
        }
    }

    private void sendEvent(EventStamp stamp, byte[] value) {
        EventWriter writer = writers.get(stamp.keyIndex() % writers.size());
        long context = stamp.dueMicros() << KEY_INDEX_BITS | stamp.keyIndex();
        while (true) {
            try {
                writer.append(keySpace.getKeyBytes(stamp.keyIndex()), value, this, context);
                sentValueBytes.add(value.length);
                return;
            } catch (TierstreamException exception) {
                if (exception.getCode() != ErrorCode.THROTTLED) {
                    throw exception;
                }
                refusalCount.increment();
            }
        }
    }
}
