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
import io.tierstream.protocolserver.event.BatchChecksums;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The offsets of a segment of a partitioned stream: its base offset, and those of its producers' latest batches. A producer's
 * batches are kept for as long as its writer entry, since only they tell a retry from other records with the same sequences.
 */
public final class PartitionOffsets {
    /** Keeps a handoff, which holds all runs, within one message. */
    public static final int MAX_WRITER_COUNT = 16_384;

    /** In a full partition, a writer that has been idle for this long gives way to a new one. */
    public static final Duration MIN_RETENTION = Duration.ofHours(1);

    /** An estimate of the heap for the runs of one writer. */
    private static final long WRITER_BYTES = 640;

    private static final long OVERTAKEN_RUN_BYTES = 128;

    /** The oldest give way, so that these add at most a fifth to a handoff. */
    private static final int MAX_OVERTAKEN_RUN_COUNT = MAX_WRITER_COUNT;

    private final WriterRegistry registry;
    private final long baseOffset;
    private FutureEventTimes futureTimes;
    private RestoredBatches restoredBatches;

    /** From the least to the most recently active writer, each with its runs from the oldest to the latest. */
    private final SequencedMap<String, Deque<SequenceRun>> runsByWriter = new LinkedHashMap<>();

    /** In the order of their addition. */
    private final SequencedSet<SequenceRun> overtakenRuns = new LinkedHashSet<>();

    /** Not logged, so after a recovery or a handoff each producer's first batch starts a pipeline. */
    private final Object2LongMap<String> pipelineIdsByWriter = new Object2LongOpenHashMap<>(0);

    PartitionOffsets(PartitionState state, WriterRegistry registry) {
        this.registry = registry;
        this.baseOffset = state.baseOffset();
        this.futureTimes = state.futureTimes();
        this.restoredBatches = new RestoredBatches(state.restoredRuns());
        state.recentRuns().forEach(this::addRun);
        addOvertakenRuns(state.overtakenRuns());
    }

    long getBaseOffset() {
        return baseOffset;
    }

    FutureEventTimes getFutureTimes() {
        return futureTimes;
    }

    public RestoredBatches getRestoredBatches() {
        return restoredBatches;
    }

    /** Forgets the writers, but still recognizes their latest batches among the segment's first {@code eventCount} events. */
    void keepRestoredBatches(long eventCount) {
        restoredBatches = RestoredBatches.selectRuns(
                Stream.concat(runsByWriter.values().stream(), Stream.of(overtakenRuns, restoredBatches.listRuns(0)))
                        .flatMap(Collection::stream),
                baseOffset + eventCount);
        forgetWriters(_ -> true);
    }

    private void forgetWriters(Predicate<String> condition) {
        long writerCount = runsByWriter.size();
        runsByWriter.keySet().removeIf(condition);
        registry.addBytes((runsByWriter.size() - writerCount) * WRITER_BYTES);
        pipelineIdsByWriter.keySet().retainAll(runsByWriter.keySet());
        long runCount = overtakenRuns.size();
        overtakenRuns.removeIf(run -> !hasWriter(run.session()));
        registry.addBytes((overtakenRuns.size() - runCount) * OVERTAKEN_RUN_BYTES);
    }

    /** Notes the pipeline of a batch that is stored next, and returns whether it differs from that of the previous one. */
    public boolean changePipeline(WriterSession session, long pipelineId) {
        return pipelineIdsByWriter.put(session.writerId(), pipelineId) != pipelineId;
    }

    /** Keeps the latest runs of {@code session} beyond its next batches. */
    void keepOvertakenRuns(WriterSession session) {
        addOvertakenRuns(getRuns(session));
    }

    /** A producer retries within its request timeout, so a run need not outlast {@link #MIN_RETENTION} of later ones. */
    private void addOvertakenRuns(Collection<SequenceRun> runs) {
        long runCount = overtakenRuns.size();
        long retentionMicros = TimeUnit.MICROSECONDS.convert(MIN_RETENTION);
        for (SequenceRun run : runs) {
            int previousCount = overtakenRuns.size();
            overtakenRuns.add(run);
            while (overtakenRuns.size() > MAX_OVERTAKEN_RUN_COUNT
                    || run.appendTimeMicros() - overtakenRuns.getFirst().appendTimeMicros() > retentionMicros) {
                overtakenRuns.removeFirst();
            }
            recordRunGrowth(run, overtakenRuns.size() - previousCount);
        }
        registry.addBytes((overtakenRuns.size() - runCount) * OVERTAKEN_RUN_BYTES);
    }

    /** Returns whether a run of {@code session} would displace no writer that may still retry. */
    public boolean hasCapacity(WriterSession session, long nowMicros) {
        return runsByWriter.size() < MAX_WRITER_COUNT
                || hasWriter(session)
                || nowMicros - runsByWriter.firstEntry().getValue().getLast().appendTimeMicros()
                        > TimeUnit.MICROSECONDS.convert(MIN_RETENTION);
    }

    public boolean hasWriter(WriterSession session) {
        return runsByWriter.containsKey(session.writerId());
    }

    /** Returns the partition offset of the event with {@code sequence}, or {@code UNKNOWN_OFFSET}. */
    public long findOffset(WriterSession session, long sequence) {
        for (SequenceRun run : getRuns(session)) {
            long index = sequence - run.firstSequence();
            if (run.session().equals(session) && index >= 0 && index < run.eventCount()) {
                return run.firstOffset() + index;
            }
        }
        return PartitionResult.UNKNOWN_OFFSET;
    }

    /** Returns the partition offset of the recent batch with exactly these sequences and records, or {@code UNKNOWN_OFFSET}. */
    public long findBatchOffset(WriterSession session, long firstSequence, int eventCount, int checksum) {
        return Stream.concat(getRuns(session).stream(), overtakenRuns.stream())
                .filter(run -> run.session().equals(session)
                        && run.firstSequence() == firstSequence
                        && run.eventCount() == eventCount
                        && run.checksum() == checksum)
                .mapToLong(SequenceRun::firstOffset)
                .findFirst()
                .orElse(PartitionResult.UNKNOWN_OFFSET);
    }

    /** Returns the partition offset of sequences in a run of format version 1, which has no checksum and can span batches, or {@code UNKNOWN_OFFSET}. */
    public long findUnverifiedOffset(WriterSession session, long firstSequence, int eventCount) {
        return Stream.concat(getRuns(session).stream(), overtakenRuns.stream())
                .filter(run -> run.session().equals(session)
                        && run.checksum() == 0
                        && run.firstSequence() <= firstSequence
                        && firstSequence + eventCount <= run.firstSequence() + run.eventCount())
                .mapToLong(run -> run.firstOffset() + firstSequence - run.firstSequence())
                .findFirst()
                .orElse(PartitionResult.UNKNOWN_OFFSET);
    }

    public boolean hasEpochEnded(WriterSession session) {
        Deque<SequenceRun> runs = runsByWriter.get(session.writerId());
        return runs != null
                && runs.getLast().eventCount() == 0
                && runs.getLast().session().epoch() >= session.epoch();
    }

    void endEpoch(WriterSession session, long timeMicros) {
        addRun(new SequenceRun(session, 0, 0, 0, timeMicros, 0));
    }

    void addBlock(WriterSession session, ByteBuf buffer, int blockIndex) {
        long maxEventTimeMicros = EventRecord.NO_EVENT_TIME;
        int endIndex = blockIndex + EventBlock.getLength(buffer, blockIndex);
        for (int index = blockIndex + EventBlock.HEADER_BYTES;
                index < endIndex;
                index += EventRecord.getLength(buffer, index)) {
            long eventTimeMicros = EventRecord.getEventTimeMicros(buffer, index);
            maxEventTimeMicros = Math.max(maxEventTimeMicros, eventTimeMicros);
            if (eventTimeMicros == EventRecord.NO_EVENT_TIME) {
                futureTimes = futureTimes.addUntimedEvent();
            }
        }
        futureTimes = futureTimes.addEvent(maxEventTimeMicros, EventBlock.getAppendTimeMicros(buffer, blockIndex));
        if (session.writerId().startsWith(PartitionMessage.WRITER_ID_PREFIX)) {
            int eventCount = EventBlock.getEventCount(buffer, blockIndex);
            addRun(new SequenceRun(
                    session,
                    EventBlock.getLastSequence(buffer, blockIndex) - eventCount + 1,
                    baseOffset + EventBlock.getFirstOffset(buffer, blockIndex),
                    eventCount,
                    EventBlock.getAppendTimeMicros(buffer, blockIndex),
                    isListener(session)
                            ? 0
                            : BatchChecksums.computeChecksum(buffer, blockIndex + EventBlock.HEADER_BYTES, endIndex)));
        }
    }

    /** Returns the state of a segment that starts {@code eventCount} events after this one, and forgets expired writers. */
    PartitionState createState(long eventCount, long lastAppendTimeMicros, Predicate<String> hasWriterEntry) {
        forgetWriters(hasWriterEntry.negate());
        return new PartitionState(
                baseOffset + eventCount,
                runsByWriter.values().stream().flatMap(Deque::stream).toList(),
                futureTimes,
                List.copyOf(overtakenRuns),
                restoredBatches.listRuns(lastAppendTimeMicros));
    }

    public static boolean isListener(WriterSession session) {
        return session.writerId().startsWith(PartitionMessage.LISTENER_ID_PREFIX);
    }

    private Collection<SequenceRun> getRuns(WriterSession session) {
        Deque<SequenceRun> runs = runsByWriter.get(session.writerId());
        return runs == null ? List.of() : runs;
    }

    private void addRun(SequenceRun run) {
        Deque<SequenceRun> runs = runsByWriter.get(run.session().writerId());
        if (runs == null) {
            runs = new ArrayDeque<>(1);
            if (runsByWriter.size() < MAX_WRITER_COUNT) {
                registry.addBytes(WRITER_BYTES);
            } else {
                pipelineIdsByWriter.removeLong(runsByWriter.pollFirstEntry().getKey());
            }
        }
        runsByWriter.putLast(run.session().writerId(), runs);
        int previousCount = runs.size();
        SequenceRun last = runs.peekLast();
        if (last != null && last.eventCount() == 0) {
            runs.removeLast(); // The run belongs to a later epoch than the one that has ended.
        } else if (last != null
                && isListener(run.session())
                && last.firstOffset() + last.eventCount() == run.firstOffset()
                && last.firstSequence() + last.eventCount() == run.firstSequence()
                && last.session().equals(run.session())) {
            runs.removeLast();
            runs.addLast(new SequenceRun(
                    run.session(),
                    last.firstSequence(),
                    last.firstOffset(),
                    last.eventCount() + run.eventCount(),
                    run.appendTimeMicros(),
                    0));
            return;
        }
        if (run.eventCount() > 0 && runs.size() == PartitionMessage.MAX_RECENT_BATCH_COUNT) {
            runs.removeFirst();
        }
        runs.addLast(run);
        recordRunGrowth(run, runs.size() - previousCount);
    }

    /** A checkpoint repeats the session in each run, which is about as large as a writer entry. */
    private void recordRunGrowth(SequenceRun run, long countChange) {
        if (countChange != 0) {
            registry.addEncodedGrowth(countChange * WriterEntryPacker.estimateEntryBytes(run.session()));
        }
    }
}
