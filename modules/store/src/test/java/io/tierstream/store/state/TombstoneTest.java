package io.tierstream.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TombstoneTest {
    private final RetentionState state = new RetentionState();

    @Test
    void checkpointKeepsTheLatestTombstones() {
        LongStream.rangeClosed(1, RetentionState.MAX_TOMBSTONE_COUNT)
                .forEach(streamId -> state.applyRecord(new RetentionRecord.TombstoneAdded(streamId + 1)));
        var recovered = new RetentionState();
        recovered.restoreSnapshot(state.createSnapshot());

        recovered.applyRecord(new RetentionRecord.TombstoneAdded(1));

        assertThat(recovered.getTombstoneStreamIds())
                .hasSize(RetentionState.MAX_TOMBSTONE_COUNT)
                .startsWith(3L)
                .endsWith(1L);
    }

    /** Otherwise a later salvage would delete a stream that the restore has kept. */
    @Test
    void restoreRemovesTheTombstonesOfTheManifest() {
        state.applyRecord(new RetentionRecord.TombstoneAdded(1));

        state.setRestorePoint(1, 0L);

        assertThat(state.getTombstoneStreamIds()).isEmpty();
    }
}
