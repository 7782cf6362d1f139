package io.tierstream.store.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.message.JournalMessage.IndexRange;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocolserver.log.StoredLog;
import io.tierstream.protocolserver.log.StoredLog.Epoch;
import io.tierstream.store.state.Incarnations.Incarnation;
import io.tierstream.store.state.StoreRecord;
import io.tierstream.store.state.StoreRecord.IncarnationStarted;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Epoch 1 has written the entries 0 to 5, and has proven those below 2 committed. Epoch 2 has continued the log at 3. */
class MergedLogTest {
    private static final Epoch FIRST_EPOCH = new Epoch(1, List.of(new IndexRange(0, 6)), 2);
    private static final long SECOND_EPOCH_START_INDEX = 3;

    /** An entry that starts an incarnation. */
    private record Start(long index, long previousOwnerEpoch) {}

    /** The only block of each entry has its epoch as the segment id. */
    private record FakeLog(List<Epoch> listEpochs, Map<Long, Start> startsByEpoch) implements StoredLog {
        @Override
        public int getContainerId() {
            return 0;
        }

        @Override
        public CompletableFuture<List<ByteBuf>> readEntries(
                long writerEpoch, long firstIndex, long endIndex, int maxBytes) {
            var builder = new EntryBuilder(UnpooledByteBufAllocator.DEFAULT, 256);
            EventBlock.writeHeader(builder.reserveBytes(EventBlock.HEADER_BYTES), 0, 0, writerEpoch, 0, 0, 0, 0);
            Start start = startsByEpoch.get(writerEpoch);
            if (start != null && start.index == firstIndex) {
                var record = new IncarnationStarted(
                        new Incarnation(writerEpoch, writerEpoch, firstIndex, 0), start.previousOwnerEpoch);
                builder.addFragment(new LogEntry.Fragment(
                        true, true, Bytes.wrap(RecordCodec.encodeToArray(StoreRecord.class, record))));
            }
            ByteBuf entry = builder.finishEntry(LogEntry.NO_CHECKPOINT);
            builder.close();
            return CompletableFuture.completedFuture(List.of(entry));
        }
    }

    @Test
    void endsAnEpochAtTheFirstEntryOfTheNext() {
        MergedLog log = mergeEpochs(SECOND_EPOCH_START_INDEX, true);

        assertThat(listEntryEpochs(log)).containsExactly(1L, 1L, 1L, 2L, 2L, 2L, 2L);
        assertThat(log.findReplayableEnd().join()).isEqualTo(7);
    }

    /** The entries 3 and 4 of epoch 1 would close the gap, but never committed. */
    @Test
    void omitsTheUnprovenEntriesOfAnEpochIfTheFirstEntryOfTheNextIsMissing() {
        MergedLog log = mergeEpochs(5, true);

        assertThat(listEntryEpochs(log)).containsExactly(1L, 1L, 2L, 2L);
        assertThat(log.findReplayableEnd().join()).isEqualTo(2);
    }

    @Test
    void startsAnEpochOfFormatVersion1AtItsFirstStoredEntry() {
        assertThat(listEntryEpochs(mergeEpochs(SECOND_EPOCH_START_INDEX, false)))
                .containsExactly(1L, 1L, 1L, 2L, 2L, 2L, 2L);
    }

    @Test
    void endsAnEpochAtAFirstEntryOfFormatVersion3() {
        assertThat(listEntryEpochs(mergeEpochs(2, new Start(SECOND_EPOCH_START_INDEX, 0))))
                .containsExactly(1L, 1L, 1L, 2L, 2L, 2L, 2L);
    }

    /** Epoch 2 has written the entries 3 and 4, and the replicas have neither. */
    @Test
    void omitsTheUnprovenEntriesOfAnEpochIfTheNextIsMissing() {
        MergedLog log = mergeEpochs(3, new Start(5, 2));

        assertThat(listEntryEpochs(log)).containsExactly(1L, 1L, 3L, 3L);
        assertThat(log.findReplayableEnd().join()).isEqualTo(2);
        assertThat(listEntryEpochs(log.withUnprovenEntries())).containsExactly(1L, 1L, 1L, 1L, 1L, 3L, 3L);
    }

    /** A checkpoint or manifest can list the incarnation of epoch 2, which the first entry of epoch 3 does not name. */
    @Test
    void omitsTheUnprovenEntriesOfFormatVersion3IfAnIncarnationContradictsThem() {
        MergedLog log = mergeEpochs(3, new Start(5, 0));
        assertThat(listEntryEpochs(log)).containsExactly(1L, 1L, 1L, 1L, 1L, 3L, 3L);
        assertThat(log.isContradictedBy(new Incarnation(3, 3, 5, 0))).isFalse();

        var missed = new Incarnation(2, 2, SECOND_EPOCH_START_INDEX, 0);

        assertThat(log.isContradictedBy(missed)).isTrue();
        assertThat(listEntryEpochs(log.withoutInferredEnds())).containsExactly(1L, 1L, 3L, 3L);
        assertThat(log.withoutInferredEnds().isContradictedBy(missed)).isFalse();
    }

    @Test
    void doubtsTheUnprovenEntriesOfFormatVersion3OnlyIfAnOwnerMayBeMissing() {
        MergedLog log = mergeEpochs(3, new Start(5, 0));

        assertThat(log.findDoubtfulIndex(0)).isEqualTo(FIRST_EPOCH.commitIndex());
        assertThat(log.findDoubtfulIndex(4)).isEqualTo(4);
        assertThat(log.findDoubtfulIndex(5)).isEqualTo(Long.MAX_VALUE);
        assertThat(mergeEpochs(2, new Start(5, 0)).findDoubtfulIndex(0)).isEqualTo(Long.MAX_VALUE);
        assertThat(mergeEpochs(3, new Start(5, 1)).findDoubtfulIndex(0)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void takesNoLaterIncarnationOfAnOwnerForItsFirstEntry() {
        assertThat(listEntryEpochs(mergeEpochs(2, new Start(5, 2)))).containsExactly(1L, 1L, 2L, 2L);
    }

    private static MergedLog mergeEpochs(long firstStoredIndex, boolean incarnationsLogged) {
        return mergeEpochs(
                2,
                firstStoredIndex,
                incarnationsLogged
                        ? Map.of(1L, new Start(0, 0), 2L, new Start(SECOND_EPOCH_START_INDEX, 1))
                        : Map.of());
    }

    private static MergedLog mergeEpochs(long lastEpoch, Start firstStoredEntry) {
        return mergeEpochs(lastEpoch, firstStoredEntry.index, Map.of(1L, new Start(0, 0), lastEpoch, firstStoredEntry));
    }

    private static MergedLog mergeEpochs(long lastEpoch, long firstStoredIndex, Map<Long, Start> startsByEpoch) {
        var epoch = new Epoch(lastEpoch, List.of(new IndexRange(firstStoredIndex, 7)), 6);
        return MergedLog.mergeEpochs(new FakeLog(List.of(FIRST_EPOCH, epoch), startsByEpoch), Long.MAX_VALUE)
                .join();
    }

    private static List<Long> listEntryEpochs(MergedLog log) {
        List<Long> epochs = new ArrayList<>();
        log.scanRemainingBlocks(0, block -> epochs.add(EventBlock.getSegmentId(block, 0)))
                .join();
        return epochs;
    }
}
