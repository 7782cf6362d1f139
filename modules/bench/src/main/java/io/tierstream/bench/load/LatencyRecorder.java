package io.tierstream.bench.load;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.AbstractHistogram;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.IntCountsHistogram;

/**
 * Latencies in microseconds, to within 1%, grouped by the second in which each event was due. It takes about 5 KB for each
 * second, whatever the number of events and threads. Thread-safe.
 */
public final class LatencyRecorder {
    private static final int SIGNIFICANT_DIGITS = 2;
    private static final int RECENT_SECOND_COUNT = 4;
    private static final int BUFFERED_SAMPLE_COUNT = 128;

    /** The due time, the end time and the event count. */
    private static final int SAMPLE_LONGS = 3;

    /** Its lock is taken after that of a thread's histograms. */
    private final NavigableMap<Long, IntCountsHistogram> merged = new TreeMap<>();

    private final List<RecentSeconds> allThreads = new CopyOnWriteArrayList<>();

    @SuppressWarnings("ThreadLocalUsage")
    private final ThreadLocal<RecentSeconds> ownSeconds = ThreadLocal.withInitial(() -> {
        var recent = new RecentSeconds();
        allThreads.add(recent);
        return recent;
    });

    public void recordLatency(long dueMicros, long nowMicros) {
        recordLatencies(dueMicros, nowMicros, 1);
    }

    public void recordLatencies(long dueMicros, long nowMicros, int eventCount) {
        ownSeconds.get().addSample(dueMicros, nowMicros, eventCount);
    }

    /** Returns the greatest {@code nowMicros} that was recorded, or 0. */
    public long getLastEndMicros() {
        return allThreads.stream()
                .mapToLong(RecentSeconds::getLastEndMicros)
                .max()
                .orElse(0);
    }

    /** Returns the histogram of each second, in HdrHistogram's compressed encoding. */
    public Map<Long, byte[]> exportHistograms() {
        Map<Long, byte[]> encodings = new HashMap<>();
        visitSeconds(0, Long.MAX_VALUE, (second, histogram) -> {
            ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
            encodings.put(second, Arrays.copyOf(buffer.array(), histogram.encodeIntoCompressedByteBuffer(buffer)));
        });
        return encodings;
    }

    /** Adds the result of another recorder's {@link #exportHistograms}. */
    public void importHistograms(Map<Long, byte[]> encodings) throws DataFormatException {
        for (Map.Entry<Long, byte[]> entry : encodings.entrySet()) {
            mergeHistogram(
                    entry.getKey(), Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(entry.getValue()), 0));
        }
    }

    /** Returns the latencies of the events that were due in [{@code fromSecond}, {@code toSecond}). */
    public Latencies getLatencies(long fromSecond, long toSecond) {
        var total = new Histogram(SIGNIFICANT_DIGITS);
        visitSeconds(fromSecond, Math.max(fromSecond, toSecond), (_, histogram) -> total.add(histogram));
        return summarizeHistogram(total);
    }

    /** Returns the latencies of the events that were due in the selected seconds. */
    public Latencies getLatencies(LongPredicate isSelected) {
        var total = new Histogram(SIGNIFICANT_DIGITS);
        visitSeconds(0, Long.MAX_VALUE, (second, histogram) -> {
            if (isSelected.test(second)) {
                total.add(histogram);
            }
        });
        return summarizeHistogram(total);
    }

    private void visitSeconds(long fromSecond, long toSecond, BiConsumer<Long, AbstractHistogram> visitor) {
        allThreads.forEach(RecentSeconds::transferAll);
        synchronized (merged) {
            merged.subMap(fromSecond, toSecond).forEach(visitor);
        }
    }

    private void mergeHistogram(long second, Histogram histogram) {
        synchronized (merged) {
            merged.computeIfAbsent(second, _ -> new IntCountsHistogram(SIGNIFICANT_DIGITS))
                    .add(histogram);
        }
    }

    private static Latencies summarizeHistogram(Histogram total) {
        return new Latencies(
                total.getTotalCount(),
                total.getValueAtPercentile(50) / 1000.0,
                total.getValueAtPercentile(99) / 1000.0,
                total.getValueAtPercentile(99.9) / 1000.0,
                total.getMaxValue() / 1000.0);
    }

    /**
     * One thread's histograms of the latest seconds, whose lock is contended only by a query. The thread buffers its samples, since
     * a lock and a histogram that has left the CPU cache cost more than the callback that is being measured.
     */
    private final class RecentSeconds {
        private final long[] seconds = new long[RECENT_SECOND_COUNT];
        private final Histogram[] histograms = Stream.generate(() -> new Histogram(SIGNIFICANT_DIGITS))
                .limit(RECENT_SECOND_COUNT)
                .toArray(Histogram[]::new);

        private final long[] samples = new long[BUFFERED_SAMPLE_COUNT * SAMPLE_LONGS];

        /** The end of the samples. Only the owning thread writes it. */
        private final AtomicInteger endIndex = new AtomicInteger();

        // Guarded by this.
        private int recordedIndex;
        private long lastEndMicros;

        void addSample(long dueMicros, long nowMicros, int eventCount) {
            int index = endIndex.getPlain();
            samples[index] = dueMicros;
            samples[index + 1] = nowMicros;
            samples[index + 2] = eventCount;
            endIndex.setRelease(index + SAMPLE_LONGS);
            if (index + SAMPLE_LONGS == samples.length) {
                emptyBuffer();
            }
        }

        synchronized long getLastEndMicros() {
            recordSamples();
            return lastEndMicros;
        }

        synchronized void transferAll() {
            recordSamples();
            for (int slot = 0; slot < RECENT_SECOND_COUNT; slot++) {
                transferSlot(slot);
            }
        }

        private synchronized void emptyBuffer() {
            recordSamples();
            recordedIndex = 0;
            endIndex.set(0);
        }

        private void recordSamples() {
            for (int limitIndex = endIndex.get(); recordedIndex < limitIndex; recordedIndex += SAMPLE_LONGS) {
                long dueMicros = samples[recordedIndex];
                long endMicros = samples[recordedIndex + 1];
                long second = dueMicros / 1_000_000;
                int slot = (int) (second & (RECENT_SECOND_COUNT - 1));
                if (seconds[slot] != second) {
                    transferSlot(slot);
                    seconds[slot] = second;
                }
                histograms[slot].recordValueWithCount(Math.max(0, endMicros - dueMicros), samples[recordedIndex + 2]);
                lastEndMicros = Math.max(lastEndMicros, endMicros);
            }
        }

        private void transferSlot(int slot) {
            if (histograms[slot].getTotalCount() > 0) {
                mergeHistogram(seconds[slot], histograms[slot]);
                histograms[slot].reset();
            }
        }
    }

    /** A summary of the latencies of {@code eventCount} events. */
    public record Latencies(long eventCount, double p50Millis, double p99Millis, double p999Millis, double maxMillis) {}
}
