package io.tierstream.store.append;

import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.event.PackedRecords;
import io.tierstream.protocol.message.SegmentMessage.LoadReport;
import io.tierstream.protocol.message.SegmentMessage.SegmentLoad;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.CheckpointSpace;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.store.log.AcceptedEvents;
import io.tierstream.store.state.KeyScanner;
import io.tierstream.store.state.Segment;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;

/** Measures the load of each segment between two reports, and samples its keys in proportion to their load. */
public final class LoadMeter {
    private static final int SAMPLES_PER_SECOND_AT_TARGET = 128;
    private static final int MAX_SAMPLE_SIZE = 1024;

    /** Only a split needs a sample, and those of all segments would be most of what the controller receives. */
    private static final double MIN_SAMPLED_FRACTION_OF_TARGET = 0.9;

    private final EventLoop loop;
    private final KeyScanner scanner = new KeyScanner();
    private final Long2ObjectMap<SegmentMeter> meters = new Long2ObjectLinkedOpenHashMap<>();
    private long intervalStartNanos;

    public LoadMeter(EventLoop loop) {
        this.loop = loop;
        this.intervalStartNanos = loop.getNanos();
    }

    /** Returns the load since the previous report, and starts a new interval. */
    public LoadReport createReport(
            boolean acceptsSplits,
            long commitLatencyNanos,
            int cpuPercent,
            CheckpointSpace checkpointSpace,
            boolean throttled) {
        long intervalNanos = loop.getNanos() - intervalStartNanos;
        List<SegmentLoad> loads = new ArrayList<>();
        for (SegmentMeter meter : meters.values()) {
            Segment segment = meter.segment;
            if (segment.getStatus() == Segment.Status.ACTIVE) {
                loads.add(new SegmentLoad(
                        segment.getStream().streamId(),
                        segment.getId(),
                        meter.eventCount,
                        meter.byteCount,
                        meter.backlogCostBytes,
                        meter.isNearTarget(intervalNanos) ? meter.sample : List.of()));
            }
        }
        meters.clear();
        intervalStartNanos += intervalNanos;
        return new LoadReport(
                intervalNanos, loads, acceptsSplits, commitLatencyNanos, cpuPercent, checkpointSpace, throttled);
    }

    void recordEvents(AcceptedEvents events) {
        getMeter(events.getSegment()).recordEvents(events);
    }

    /** Notes a batch whose oldest event has waited for {@code ageSeconds}. Only one second's share of it is present load. */
    void recordBacklog(Segment segment, int eventCount, int batchBytes, int ageSeconds) {
        long costBytes = batchBytes + (long) eventCount * SegmentLoad.EVENT_COST_BYTES;
        getMeter(segment).backlogCostBytes += costBytes * ageSeconds / (ageSeconds + 1);
    }

    /** Lists {@code segment} in the next report even without events, so that its stream's quota stays divided. */
    void recordQuotaDebt(Segment segment) {
        getMeter(segment);
    }

    private SegmentMeter getMeter(Segment segment) {
        SegmentMeter meter = meters.get(segment.getId());
        if (meter == null) {
            meter = new SegmentMeter(segment);
            meters.put(segment.getId(), meter);
        }
        return meter;
    }

    private final class SegmentMeter {
        final Segment segment;
        List<Bytes> sample = new ArrayList<>();
        long eventCount;
        long byteCount;
        long backlogCostBytes;
        long meanStride;
        long costUntilSample;

        SegmentMeter(Segment segment) {
            this.segment = segment;
            long targetBytesPerSecond = segment.getStream().config().segmentTargetBytesPerSecond();
            this.meanStride = Math.clamp(
                    targetBytesPerSecond / SAMPLES_PER_SECOND_AT_TARGET, SegmentLoad.EVENT_COST_BYTES, 1 << 30);
            this.costUntilSample = loop.getRandom().nextLong(meanStride);
        }

        void recordEvents(AcceptedEvents events) {
            eventCount += events.getEventCount();
            byteCount += events.getRecordBytes();
            long cost = events.getRecordBytes() + (long) events.getEventCount() * SegmentLoad.EVENT_COST_BYTES;
            if (cost <= costUntilSample) {
                costUntilSample -= cost;
                return;
            }
            int recordIndex = events.getRecordsIndex();
            for (int eventIndex = 0; eventIndex < events.getEventCount(); eventIndex++) {
                int recordLength = EventRecord.getLength(events.getBuffer(), recordIndex);
                costUntilSample -= recordLength
                        + PackedRecords.computeGrowth(events.getBuffer(), recordIndex, recordIndex + recordLength)
                        + SegmentLoad.EVENT_COST_BYTES;
                while (costUntilSample < 0) {
                    scanner.loadKey(segment.getRouting(), events.getBuffer(), recordIndex);
                    addSample(scanner.copyKey());
                }
                recordIndex += recordLength;
            }
        }

        boolean isNearTarget(long intervalNanos) {
            double targetBytes = segment.getStream().config().segmentTargetBytesPerSecond() * (intervalNanos / 1e9);
            return byteCount + eventCount * SegmentLoad.EVENT_COST_BYTES
                    >= targetBytes * MIN_SAMPLED_FRACTION_OF_TARGET;
        }

        /** Halves a full sample and doubles the stride. The stride is random, since keys often arrive in a cycle. */
        private void addSample(Bytes key) {
            sample.add(key);
            if (sample.size() == MAX_SAMPLE_SIZE) {
                List<Bytes> halved = new ArrayList<>(MAX_SAMPLE_SIZE);
                for (int index = 0; index < MAX_SAMPLE_SIZE; index += 2) {
                    halved.add(sample.get(index + loop.getRandom().nextInt(2)));
                }
                sample = halved;
                meanStride *= 2;
            }
            costUntilSample += meanStride / 2 + loop.getRandom().nextLong(meanStride);
        }
    }
}
