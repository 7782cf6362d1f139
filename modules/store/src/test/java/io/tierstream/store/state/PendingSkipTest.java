package io.tierstream.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.message.GroupMessage.GroupKey;
import io.tierstream.protocol.message.GroupMessage.Progress;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.SegmentPosition;
import io.tierstream.store.state.GroupRecord.ExcludedEventsSkipped;
import io.tierstream.store.state.GroupRecord.GroupStarted;
import io.tierstream.store.state.GroupRecord.ProgressSaved;
import java.util.List;
import org.junit.jupiter.api.Test;

class PendingSkipTest {
    private static final GroupKey KEY = new GroupKey(1, "group");
    private static final SegmentInfo SEGMENT = new SegmentInfo(1, KeyRange.ALL, 0);

    @Test
    void skipSurvivesACheckpointAndTakesEffectAtTheRequiredPosition() {
        var original = new GroupCatalog();
        original.applyRecord(KEY, new GroupStarted(false, List.of(new SegmentPosition(SEGMENT, 0)), null, null, null));
        original.applyRecord(KEY, new ExcludedEventsSkipped(100, List.of(new SegmentPosition(SEGMENT, 5))));
        var catalog = new GroupCatalog();
        catalog.restoreSnapshot(RecordCodec.decode(
                GroupCatalog.Snapshot.class,
                RecordCodec.encodeToArray(GroupCatalog.Snapshot.class, original.createSnapshot())));
        assertThat(catalog.getTotalSize()).isEqualTo(original.getTotalSize());

        catalog.applyRecord(KEY, new ProgressSaved(List.of(new Progress(1, 0, 4, false, List.of()))));
        assertThat(catalog.getGroup(KEY).getSkipBeforeMicros()).isNull();

        catalog.applyRecord(KEY, new ProgressSaved(List.of(new Progress(1, 0, 5, false, List.of()))));
        assertThat(catalog.getGroup(KEY).getSkipBeforeMicros()).isEqualTo(100);
        assertThat(catalog.getGroup(KEY).findPendingSkip()).isNull();
    }
}
