package io.tierstream.store.state;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.message.PartitionMessage;
import io.tierstream.protocol.message.PartitionMessage.PartitionResult;
import io.tierstream.protocol.model.FutureEventTimes;
import io.tierstream.protocol.model.PartitionState;
import io.tierstream.protocol.model.PartitionState.SequenceRun;
import io.tierstream.protocol.model.WriterSession;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * The offsets of a segment of a partitioned stream: its base offset, and those of its producers' latest batches. The
 * latter only answer retries. Writer entries decide what is a duplicate, so forgetting a run never stores one.
 */
final class PartitionOffsets {
    /** A Kafka producer has at most five batches in flight. */
    private static final int MAX_RUNS_PER_WRITER = 5;

    private static final int MAX_WRITERS = 1024;
    private static final long MAX_RUN_AGE_MICROS = TimeUnit.MINUTES.toMicros(5);

    private final long baseOffset;
    private FutureEventTimes futureTimes;

    /** From the least to the most recently active writer. */
    private final SequencedMap<String, Deque<SequenceRun>> runsByWriter = new LinkedHashMap<>();

    PartitionOffsets(PartitionState state) {
        this.baseOffset = state.baseOffset();
        this.futureTimes = state.futureTimes();
        state.recentRuns().forEach(this::addRun);
    }

    long getBaseOffset() {
        return baseOffset;
    }

    FutureEventTimes getFutureTimes() {
        return futureTimes;
    }

    void forgetWriters() {
        runsByWriter.clear();
    }

    /** Returns the partition offset of the event with {@code sequence}, or {@code UNKNOWN_OFFSET}. */
    long findOffset(WriterSession session, long sequence) {
        for (SequenceRun run : runsByWriter.getOrDefault(session.writerId(), new ArrayDeque<>(0))) {
            long index = sequence - run.firstSequence();
            if (run.session().equals(session) && index >= 0 && index < run.eventCount()) {
                return run.firstOffset() + index;
            }
        }
        return PartitionResult.UNKNOWN_OFFSET;
    }

    void addBlock(WriterSession session, ByteBuf buffer, int blockIndex) {
        long maxEventTimeMicros = EventRecord.NO_EVENT_TIME;
        int endIndex = blockIndex + EventBlock.getLength(buffer, blockIndex);
        for (int index = blockIndex + EventBlock.HEADER_BYTES;
                index < endIndex;
                index += EventRecord.getLength(buffer, index)) {
            maxEventTimeMicros = Math.max(maxEventTimeMicros, EventRecord.getEventTimeMicros(buffer, index));
        }
        futureTimes = futureTimes.addEvent(maxEventTimeMicros, EventBlock.getAppendTimeMicros(buffer, blockIndex));
        if (session.writerId().startsWith(PartitionMessage.WRITER_ID_PREFIX)) {
            int eventCount = EventBlock.getEventCount(buffer, blockIndex);
            addRun(new SequenceRun(
                    session,
                    EventBlock.getLastSequence(buffer, blockIndex) - eventCount + 1,
                    baseOffset + EventBlock.getFirstOffset(buffer, blockIndex),
                    eventCount,
                    EventBlock.getAppendTimeMicros(buffer, blockIndex)));
        }
    }

    /** Returns the state of a segment that starts {@code eventCount} events after this one, and forgets idle writers. */
    PartitionState createState(long eventCount, long lastAppendTimeMicros) {
        runsByWriter
                .values()
                .removeIf(runs -> lastAppendTimeMicros - runs.getLast().appendTimeMicros() > MAX_RUN_AGE_MICROS);
        return new PartitionState(
                baseOffset + eventCount,
                runsByWriter.values().stream().flatMap(Deque::stream).toList(),
                futureTimes);
    }

    private void addRun(SequenceRun run) {
        Deque<SequenceRun> runs = runsByWriter.get(run.session().writerId());
        if (runs == null) {
            runs = new ArrayDeque<>(MAX_RUNS_PER_WRITER);
        }
        runsByWriter.putLast(run.session().writerId(), runs);
        if (runsByWriter.size() > MAX_WRITERS) {
            runsByWriter.pollFirstEntry();
        }
        SequenceRun last = runs.peekLast();
        if (last != null
                && last.firstOffset() + last.eventCount() == run.firstOffset()
                && last.firstSequence() + last.eventCount() == run.firstSequence()
                && last.session().equals(run.session())) {
            runs.removeLast();
            runs.addLast(new SequenceRun(
                    run.session(),
                    last.firstSequence(),
                    last.firstOffset(),
                    last.eventCount() + run.eventCount(),
                    run.appendTimeMicros()));
            return;
        }
        if (runs.size() == MAX_RUNS_PER_WRITER) {
            runs.removeFirst();
        }
        runs.addLast(run);
    }
}
