package io.tierstream.bench.load;

import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.KeySpace;
import io.tierstream.bench.payload.EventStamp;
import io.tierstream.bench.payload.InputPrefetcher;
import io.tierstream.client.AppendCallback;
import io.tierstream.client.EventWriter;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Appends events on an open-loop schedule. Latency counts from the time at which an event was due, so a blocked or
 * refused append, and every event behind it, shows in the result. Each key has one writer, and each writer one thread.
 */
public final class LoadGenerator implements AppendCallback {
    private static final int COUNTER_INDEX_BITS = 24;

    /** A thread wakes at most this often. The wait is part of an event's latency, and of the reported lag. */
    private static final long MIN_WAKE_INTERVAL_MICROS = 200;

    /** The interval for one thread. It grows with the square of their count, since a busier machine has fewer idle cores to wake on. */
    private static final long BASE_WAKE_INTERVAL_MICROS = 7;

    private static final long MAX_WAKE_INTERVAL_MICROS = 1000;

    /** The most events that a thread sends for one reading of the clock. */
    private static final int MAX_BURST_EVENTS = 64;

    private final KeySpace keySpace;
    private final RunClock clock;
    private final InputPrefetcher prefetcher;
    private final EventSink[] writers;
    private final int[] writerIndexes;

    /** For each key, the index of its counters. Those of one writer are adjacent, so threads share few cache lines. */
    private final int[] counterIndexes;

    private final LatencyRecorder appendLatencies = new LatencyRecorder();
    private final LatencyRecorder sendLags = new LatencyRecorder();
    private final AtomicIntegerArray sentCounts;
    private final AtomicIntegerArray acknowledgedCounts;
    private final LongAdder sentValueBytes = new LongAdder();
    private final LongAdder refusalCount = new LongAdder();
    private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
    private final List<Thread> threads = new ArrayList<>();
    private volatile long endMicros = Long.MAX_VALUE;
    private volatile long abandonMicros = Long.MAX_VALUE;
    private volatile boolean abandoned;

    /** The events that one thread has drawn and is about to send. */
    private static final class Burst {
        final int[] keyIndexes = new int[MAX_BURST_EVENTS];
        final long[] dueMicros = new long[MAX_BURST_EVENTS];
        int eventCount;

        /** Keeps the compiler from removing the prefetching loads. */
        @SuppressWarnings("UnusedVariable")
        int loadedSum;
    }

    /** Prepares threads that send {@code flows} until the end of the run. */
    public LoadGenerator(
            BenchOptions options,
            KeySpace keySpace,
            RunClock clock,
            List<EventWriter> writers,
            List<Flow> flows,
            int threadCount) {
        this(options, keySpace, clock, WriterSet.assignRoundRobin(writers), flows, threadCount);
    }

    /** Prepares threads that send the part of {@code flows} whose keys have a writer in {@code writerSet}. */
    public LoadGenerator(
            BenchOptions options,
            KeySpace keySpace,
            RunClock clock,
            WriterSet writerSet,
            List<Flow> flows,
            int threadCount) {

        this.keySpace = keySpace;
        this.clock = clock;
        this.prefetcher = options.payloadFormat().getPrefetcher(options.seed(), keySpace.getKeys());
        this.writers = writerSet.sinks().toArray(EventSink[]::new);
        int keyCount = keySpace.getKeyCount();
        this.writerIndexes =
                IntStream.range(0, keyCount).map(writerSet.writerIndexes()).toArray();
        this.counterIndexes = new int[keyCount];
        List<Integer> keysByWriter = IntStream.range(0, keyCount)
                .boxed()
                .sorted(Comparator.comparingInt(keyIndex -> writerIndexes[keyIndex]))
                .toList();
        for (int index = 0; index < keyCount; index++) {
            counterIndexes[keysByWriter.get(index)] = index;
        }
        this.sentCounts = new AtomicIntegerArray(keyCount);
        this.acknowledgedCounts = new AtomicIntegerArray(keyCount);
        // Shards have the same seed, and must not send at the same instants.
        int firstOwnKey = IntStream.range(0, keyCount)
                .filter(keyIndex -> writerIndexes[keyIndex] != WriterSet.NO_WRITER)
                .findFirst()
                .orElse(0);
        var random = new SplittableRandom(options.seed() + firstOwnKey);
        Duration duration = options.warmup().plus(options.duration());
        int[] threadIndexes = assignThreads(flows, threadCount);
        for (int threadIndex = 0; threadIndex < threadCount; threadIndex++) {
            Function<EventStamp, byte[]> encoder = options.createEncoder(keySpace);
            int ownIndex = threadIndex;
            IntPredicate ownsKey = keyIndex -> writerIndexes[keyIndex] != WriterSet.NO_WRITER
                    && threadIndexes[writerIndexes[keyIndex]] == ownIndex;
            Schedule[] schedules = flows.stream()
                    .map(flow -> new Schedule(flow, keyCount, ownsKey, duration, random.split()))
                    .toArray(Schedule[]::new);
            threads.add(Thread.ofPlatform()
                    .name("generator-" + threadIndex)
                    .daemon()
                    .unstarted(() -> sendEvents(schedules, encoder)));
        }
    }

    public void start() {
        threads.forEach(Thread::start);
    }

    /** Sends no event that is due at or after {@code elapsed}. */
    public void stopAt(Duration elapsed) {
        endMicros = TimeUnit.MICROSECONDS.convert(elapsed);
    }

    /** Sends nothing after {@code elapsed}, even if events that were due earlier are unsent. */
    public void abandonAt(Duration elapsed) {
        abandonMicros = TimeUnit.MICROSECONDS.convert(elapsed);
    }

    /** Returns whether {@link #abandonAt} has left events unsent, so that the latencies are lower bounds. */
    public boolean isAbandoned() {
        return abandoned;
    }

    /** Waits until every event has been sent and has completed. */
    public void awaitCompletion() throws InterruptedException {
        joinThreads();
        try {
            Arrays.stream(writers).forEach(EventSink::flush);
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
        return sentCounts.get(counterIndexes[keyIndex]);
    }

    /** Returns the number of a key's events that are acknowledged, which are always its first ones. */
    public int getAcknowledgedCount(int keyIndex) {
        return acknowledgedCounts.get(counterIndexes[keyIndex]);
    }

    public long getTotalAcknowledgedCount() {
        return sumCounts(acknowledgedCounts);
    }

    /** Returns the time of the latest acknowledgement on the run's clock, or 0 before the first. */
    public long getLastAcknowledgementMicros() {
        return appendLatencies.getLastEndMicros();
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
        int counterIndex = (int) (context & ((1 << COUNTER_INDEX_BITS) - 1));
        // A key has one writer, whose callbacks run on one thread.
        acknowledgedCounts.setRelease(counterIndex, acknowledgedCounts.getPlain(counterIndex) + 1);
        appendLatencies.recordLatency(context >>> COUNTER_INDEX_BITS, clock.getMicros());
    }

    private void joinThreads() throws InterruptedException {
        for (Thread thread : threads) {
            thread.join();
        }
    }

    private static long sumCounts(AtomicIntegerArray counts) {
        return IntStream.range(0, counts.length()).mapToLong(counts::get).sum();
    }

    /** Returns each writer's thread. The busiest writers are placed first, each on the least loaded thread. */
    private int[] assignThreads(List<Flow> flows, int threadCount) {
        double[] writerLoads = new double[writers.length];
        for (Flow flow : flows) {
            double totalWeight = IntStream.range(0, writerIndexes.length)
                    .mapToDouble(flow.keyWeights())
                    .sum();
            for (int keyIndex = 0; keyIndex < writerIndexes.length; keyIndex++) {
                if (writerIndexes[keyIndex] != WriterSet.NO_WRITER && totalWeight > 0) {
                    writerLoads[writerIndexes[keyIndex]] += flow.keyWeights().applyAsDouble(keyIndex) / totalWeight;
                }
            }
        }
        int[] threadIndexes = new int[writers.length];
        double[] threadLoads = new double[threadCount];
        IntStream.range(0, writers.length)
                .boxed()
                .sorted(Comparator.comparingDouble(index -> -writerLoads[index]))
                .forEach(writerIndex -> {
                    int threadIndex = IntStream.range(0, threadCount)
                            .boxed()
                            .min(Comparator.comparingDouble(index -> threadLoads[index]))
                            .orElseThrow();
                    threadIndexes[writerIndex] = threadIndex;
                    threadLoads[threadIndex] += writerLoads[writerIndex];
                });
        return threadIndexes;
    }

    private void sendEvents(Schedule[] schedules, Function<EventStamp, byte[]> encoder) {
        long wakeIntervalMicros = Math.clamp(
                BASE_WAKE_INTERVAL_MICROS * threads.size() * threads.size(),
                MIN_WAKE_INTERVAL_MICROS,
                MAX_WAKE_INTERVAL_MICROS);
        var burst = new Burst();
        try {
            long wakeMicros = Long.MIN_VALUE / 2;
            while (failure.get() == null) {
                long dueMicros = selectEarliest(schedules).getDueMicros();
                long nowMicros = clock.getMicros();
                if (dueMicros >= endMicros) {
                    return;
                } else if (nowMicros >= abandonMicros) {
                    abandoned = true;
                    return;
                } else if (nowMicros < dueMicros) {
                    long sleepMicros = Math.max(dueMicros, wakeMicros + wakeIntervalMicros) - nowMicros;
                    LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(sleepMicros));
                    wakeMicros = clock.getMicros();
                } else {
                    // Every event of a burst counts with the lag of the first, which is the greatest at its start.
                    drawBurst(schedules, Math.min(nowMicros, endMicros - 1), burst);
                    prefetchBurst(burst);
                    sendBurst(burst, encoder);
                    sendLags.recordLatencies(dueMicros, nowMicros, burst.eventCount);
                }
            }
        } catch (RuntimeException exception) {
            failure.compareAndSet(null, exception);
        }
    }

    /** Fills {@code burst} with events that are due by {@code limitMicros}. */
    private static void drawBurst(Schedule[] schedules, long limitMicros, Burst burst) {
        for (burst.eventCount = 0; burst.eventCount < MAX_BURST_EVENTS; burst.eventCount++) {
            Schedule schedule = selectEarliest(schedules);
            if (schedule.getDueMicros() > limitMicros) {
                return;
            }
            burst.dueMicros[burst.eventCount] = schedule.getDueMicros();
            burst.keyIndexes[burst.eventCount] = schedule.takeKeyIndex();
        }
    }

    /** Each table of keys is a cache miss for most events. These loops overlap the misses of a whole burst. */
    private void prefetchBurst(Burst burst) {
        int sum = 0;
        for (int index = 0; index < burst.eventCount; index++) {
            int keyIndex = burst.keyIndexes[index];
            sum += sentCounts.getPlain(counterIndexes[keyIndex])
                    + writerIndexes[keyIndex]
                    + keySpace.getKeyBytes(keyIndex).length;
        }
        for (int index = 0; index < burst.eventCount; index++) {
            int keyIndex = burst.keyIndexes[index];
            sum += prefetcher.prefetchInputs(keyIndex, sentCounts.getPlain(counterIndexes[keyIndex]));
        }
        burst.loadedSum += sum;
    }

    private void sendBurst(Burst burst, Function<EventStamp, byte[]> encoder) {
        long valueBytes = 0;
        for (int index = 0; index < burst.eventCount; index++) {
            int keyIndex = burst.keyIndexes[index];
            long dueMicros = burst.dueMicros[index];
            int counterIndex = counterIndexes[keyIndex];
            int sequence = sentCounts.getPlain(counterIndex);
            sentCounts.setRelease(counterIndex, sequence + 1);
            byte[] value = encoder.apply(new EventStamp(keyIndex, sequence, dueMicros));
            sendEvent(keyIndex, value, dueMicros << COUNTER_INDEX_BITS | counterIndex);
            valueBytes += value.length;
        }
        sentValueBytes.add(valueBytes);
    }

    private static Schedule selectEarliest(Schedule[] schedules) {
        Schedule earliest = schedules[0];
        for (int index = 1; index < schedules.length; index++) {
            earliest = schedules[index].getDueMicros() < earliest.getDueMicros() ? schedules[index] : earliest;
        }
        return earliest;
    }

    private void sendEvent(int keyIndex, byte[] value, long context) {
        while (true) {
            try {
                writers[writerIndexes[keyIndex]].append(keySpace.getKeyBytes(keyIndex), value, this, context);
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
