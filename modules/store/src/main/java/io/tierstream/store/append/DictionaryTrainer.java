package io.tierstream.store.append;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.event.AppendBatch;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.message.AppendMessage.DictionaryOffered;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.template.Templates;
import io.tierstream.protocolserver.dictionary.TrainedDictionary;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.log.LoggedDictionary;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Trains dictionaries on samples of a container's appends, and offers them to the writers. A dictionary holds pieces of
 * events, so each belongs to one stream and one principal. Nothing here is persisted. Confined to the container's loop.
 */
final class DictionaryTrainer {
    private static final int MAX_SCOPE_COUNT = 16;
    private static final int MIN_SAMPLE_COUNT = 16;
    private static final int MAX_SAMPLE_COUNT = 256;

    /** A stream without a dictionary gets one from this many samples, and a better one at the next check. */
    private static final int FIRST_SAMPLE_COUNT = 64;

    /** The sample of an urgent check. Templates from 24 values are within 2% of those from 192. */
    private static final int URGENT_SAMPLE_COUNT = 32;

    /** A check is urgent once the batches that the dictionary does not match outnumber the others by this many. */
    private static final int URGENT_MISMATCH_COUNT = 32;

    /** Ends a sample of long values early, once it has {@link #MIN_SAMPLE_COUNT}. */
    private static final int MAX_SAMPLE_BYTES = 512 << 10;

    /** A backlog has few, long batches. More values of one would make a sample of few keys. */
    private static final int MAX_SAMPLES_PER_BATCH = 4;

    private static final long MIN_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(16);

    /**
     * A dictionary is checked before its interval ends after this many times the least bytes. They count as sent, so values that it no
     * longer shrinks bring the check forward.
     */
    private static final int EARLY_CHECK_FACTOR = 32;

    /** A scope that has had no append for this long gives way to another. */
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final ContainerContext context;
    private final Executor workers;

    /** Runs the urgent checks, which must not wait for the encoding of chunks or at its priority. */
    private final Executor urgentExecutor;

    private final int sampleCount;

    /** A writer that has appended less would not repay the transfer of a dictionary. */
    private final long minWriterBytes;

    private final long minBytesPerCheck;
    private final Map<ScopeKey, Scope> scopes = new LinkedHashMap<>();

    private record ScopeKey(long streamId, String principal) {}

    /** The state of the check that follows a change of shape. It can overlap a periodic check that waits for a worker. */
    private enum UrgentCheck {
        NONE,
        SAMPLING,
        RUNNING
    }

    /** Collects samples once it is due, has a worker choose the dictionary for them, and waits until it is due again. */
    static final class Scope {
        private final long streamId;
        private List<byte[]> samples = new ArrayList<>();
        private int sampleBytes;
        private @Nullable TrainedDictionary dictionary;
        private long dictionaryTimeMicros;
        private long bytesSinceCheck;
        private long lastAppendNanos;
        private long nextCheckNanos;
        private long checkIntervalNanos = MIN_CHECK_INTERVAL_NANOS;
        private long nextUrgentCheckNanos;
        private int mismatchCount;
        private UrgentCheck urgentCheck = UrgentCheck.NONE;
        private boolean checking;
        private boolean removed;

        private Scope(long streamId, long nowNanos) {
            this.streamId = streamId;
            this.nextCheckNanos = nowNanos;
            this.nextUrgentCheckNanos = nowNanos;
        }
    }

    DictionaryTrainer(ContainerContext context, Executor workers, Executor urgentExecutor) {
        this.context = context;
        this.workers = workers;
        this.urgentExecutor = urgentExecutor;
        int entryBytes = context.config().entryBytes();
        this.sampleCount = Math.clamp(entryBytes >> 11, MIN_SAMPLE_COUNT, MAX_SAMPLE_COUNT);
        this.minWriterBytes = entryBytes / 32;
        this.minBytesPerCheck = entryBytes;
    }

    /** Notes the accepted batch at {@code index}, whose packed values use {@code dictionary}, and sends its writer a dictionary that it has not been offered. */
    void recordBatch(
            Connection connection,
            WriterHandle session,
            long streamId,
            ByteBuf batches,
            int index,
            @Nullable LoggedDictionary dictionary,
            long nowNanos) {
        int recordsIndex = AppendBatch.getRecordsIndex(batches, index);
        int endIndex = AppendBatch.getEndIndex(batches, index);
        int batchBytes = endIndex - index;
        Scope scope = session.scope;
        if (scope == null || scope.removed || scope.streamId != streamId) {
            session.unscopedBytes += batchBytes;
            scope = session.unscopedBytes < minWriterBytes
                    ? null
                    : openScope(session, new ScopeKey(streamId, connection.getPrincipal()), nowNanos);
            session.scope = scope;
            if (scope == null) {
                return;
            }
        }
        scope.lastAppendNanos = nowNanos;
        scope.bytesSinceCheck += batchBytes;
        detectShapeChange(scope, batches, recordsIndex, nowNanos);
        int recordIndex = recordsIndex;
        for (int count = 0;
                isCheckDue(scope, nowNanos) && count < MAX_SAMPLES_PER_BATCH && recordIndex < endIndex;
                count++) {
            addSample(scope, copyValue(batches, recordIndex, dictionary), dictionary);
            recordIndex += EventRecord.getLength(batches, recordIndex);
        }
        if (session.offerTimeMicros < scope.dictionaryTimeMicros && scope.dictionary != null) {
            session.offerTimeMicros = scope.dictionaryTimeMicros;
            connection.send(new DictionaryOffered(
                    AppendBatch.getWriterHandle(batches, index),
                    streamId,
                    scope.dictionaryTimeMicros,
                    scope.dictionary.content()));
        }
    }

    /**
     * Starts an urgent sample when most values arrive plain, or as zstd frames instead of template frames. They cost several times the CPU, so
     * a backlog grows until the writers have a new dictionary. The interval bounds the work for writers that never pack.
     */
    private void detectShapeChange(Scope scope, ByteBuf batches, int recordIndex, long nowNanos) {
        if (scope.dictionary == null
                || scope.urgentCheck != UrgentCheck.NONE
                || nowNanos - scope.nextUrgentCheckNanos < 0) {
            return;
        }
        boolean mismatched = EventRecord.isValuePacked(batches, recordIndex)
                ? !PackedValue.isTemplateFrame(batches, EventRecord.getValueIndex(batches, recordIndex))
                        && Templates.isTemplates(scope.dictionary.content())
                : PackedValue.isPackable(EventRecord.getValueLength(batches, recordIndex));
        scope.mismatchCount = Math.clamp(scope.mismatchCount + (mismatched ? 1 : -1), 0, URGENT_MISMATCH_COUNT);
        if (scope.mismatchCount == URGENT_MISMATCH_COUNT) {
            scope.mismatchCount = 0;
            scope.nextUrgentCheckNanos = nowNanos + MIN_CHECK_INTERVAL_NANOS;
            scope.urgentCheck = UrgentCheck.SAMPLING;
            scope.samples.clear();
            scope.sampleBytes = 0;
        }
    }

    private boolean isCheckDue(Scope scope, long nowNanos) {
        if (scope.urgentCheck != UrgentCheck.NONE) {
            return scope.urgentCheck == UrgentCheck.SAMPLING;
        }
        if (nowNanos - scope.nextCheckNanos >= 0) {
            return !scope.checking && scope.bytesSinceCheck >= minBytesPerCheck;
        }
        return !scope.checking
                && scope.dictionary != null
                && scope.bytesSinceCheck >= EARLY_CHECK_FACTOR * minBytesPerCheck;
    }

    private @Nullable Scope openScope(WriterHandle session, ScopeKey key, long nowNanos) {
        session.unscopedBytes = 0;
        if (scopes.size() == MAX_SCOPE_COUNT && !scopes.containsKey(key)) {
            scopes.values().removeIf(scope -> removeIfIdle(scope, nowNanos));
        }
        return scopes.size() < MAX_SCOPE_COUNT
                ? scopes.computeIfAbsent(key, _ -> new Scope(key.streamId, nowNanos))
                : scopes.get(key);
    }

    /** Empties the scope too, since idle writers still refer to it. */
    private static boolean removeIfIdle(Scope scope, long nowNanos) {
        if (nowNanos - scope.lastAppendNanos > IDLE_TIMEOUT_NANOS && !scope.checking) {
            scope.removed = true;
            scope.samples = List.of();
            scope.dictionary = null;
        }
        return scope.removed;
    }

    /** Returns the plain value of a record, or an empty one if it is not packable. */
    private static byte[] copyValue(ByteBuf batches, int recordIndex, @Nullable LoggedDictionary dictionary) {
        int valueIndex = EventRecord.getValueIndex(batches, recordIndex);
        if (dictionary != null && EventRecord.isValuePacked(batches, recordIndex)) {
            try (PackedValue.Decompressor decompressor = PackedValue.openDecompressor()) {
                return decompressor.copyValue(dictionary.content(), batches, valueIndex);
            }
        }
        int valueLength = EventRecord.getValueLength(batches, recordIndex);
        return ByteBufUtil.getBytes(batches, valueIndex, PackedValue.isPackable(valueLength) ? valueLength : 0);
    }

    /** A scope without a dictionary starts from its writer's, so that a stream's writers need not change it for each new container. */
    private void addSample(Scope scope, byte[] value, @Nullable LoggedDictionary writerDictionary) {
        if (!PackedValue.isPackable(value.length)) {
            return;
        }
        scope.samples.add(value);
        scope.sampleBytes += value.length;
        int requiredCount = Math.min(
                sampleCount,
                scope.dictionary == null
                        ? FIRST_SAMPLE_COUNT
                        : scope.urgentCheck == UrgentCheck.SAMPLING ? URGENT_SAMPLE_COUNT : sampleCount);
        if (scope.samples.size() >= (scope.sampleBytes < MAX_SAMPLE_BYTES ? requiredCount : MIN_SAMPLE_COUNT)) {
            List<byte[]> samples = scope.samples;
            TrainedDictionary current = scope.dictionary == null && writerDictionary != null
                    ? TrainedDictionary.adoptDictionary(writerDictionary.content())
                    : scope.dictionary;
            scope.samples = new ArrayList<>();
            scope.sampleBytes = 0;
            if (scope.urgentCheck == UrgentCheck.SAMPLING && current != null) {
                startUrgentCheck(scope, current, writerDictionary, samples);
                return;
            }
            scope.checking = true;
            long startDictionaryTimeMicros = scope.dictionaryTimeMicros;
            workers.execute(() -> {
                TrainedDictionary chosen = TrainedDictionary.chooseDictionary(current, samples);
                context.loop().execute(() -> {
                    scope.checking = false;
                    // Otherwise the samples precede a change of shape.
                    if (scope.dictionaryTimeMicros == startDictionaryTimeMicros) {
                        finishCheck(
                                scope,
                                chosen,
                                chosen != null
                                        && (scope.dictionary == null
                                                || !chosen.content().equals(scope.dictionary.content())));
                    }
                });
            });
        }
    }

    /**
     * The writers can have a later offer of another container, so a dictionary that still suits the values is offered again. A check
     * that offers nothing does not postpone the periodic one.
     */
    private void startUrgentCheck(
            Scope scope, TrainedDictionary current, @Nullable LoggedDictionary writerDictionary, List<byte[]> samples) {
        scope.urgentCheck = UrgentCheck.RUNNING;
        urgentExecutor.execute(() -> {
            TrainedDictionary chosen = TrainedDictionary.chooseInterimDictionary(current, samples);
            boolean offered = chosen != null
                    && (!chosen.content().equals(current.content())
                            || (writerDictionary != null && chosen.isBetterThan(writerDictionary.content(), samples)));
            context.loop().execute(() -> {
                scope.urgentCheck = UrgentCheck.NONE;
                if (offered) {
                    finishCheck(scope, chosen, true);
                }
            });
        });
    }

    private void finishCheck(Scope scope, @Nullable TrainedDictionary chosen, boolean offered) {
        if (offered) {
            scope.dictionaryTimeMicros = Math.max(context.loop().getWallTimeMicros(), scope.dictionaryTimeMicros + 1);
        }
        scope.dictionary = chosen;
        if (scope.urgentCheck == UrgentCheck.SAMPLING && chosen == null) {
            scope.urgentCheck = UrgentCheck.NONE;
        }
        scope.checkIntervalNanos = chosen != null
                ? MIN_CHECK_INTERVAL_NANOS
                : Math.min(2 * scope.checkIntervalNanos, MAX_CHECK_INTERVAL_NANOS);
        scope.nextCheckNanos = context.loop().getNanos() + scope.checkIntervalNanos;
        scope.bytesSinceCheck = 0;
    }
}
