package io.tierstream.kafka.group;

import io.tierstream.client.kafka.CommittedOffset;
import io.tierstream.protocol.model.StreamInfo;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * After a change of a topic's partitions, the unread events of a group can be in a partition for which it has no commit, and
 * {@code auto.offset.reset} would skip them. So a commit from before the change stands for every such partition, whose consumer then
 * begins at its start.
 */
final class ImpliedOffsets {
    private ImpliedOffsets() {}

    /** Returns whether offsets of {@code stream} can be from before a change of its partitions. */
    static boolean isRenumbered(StreamInfo stream) {
        return !stream.config().isPartitioned() && stream.getTopic().findNumberingOf(0) == null;
    }

    /** Returns the offsets that a group's {@code stored} ones imply for the other partitions of {@code stream}. */
    static List<CommittedOffset> findOffsets(StreamInfo stream, List<CommittedOffset> stored) {
        if (!isRenumbered(stream)) {
            return List.of();
        }
        List<CommittedOffset> own = stored.stream()
                .filter(commit ->
                        commit.streamId() == stream.streamId() && commit.topic().equals(stream.name()))
                .toList();
        Set<Integer> committedPartitions =
                own.stream().map(CommittedOffset::partition).collect(Collectors.toSet());
        return own.stream()
                .filter(commit -> commit.offset() >= 0 && stream.getTopic().findNumberingOf(commit.offset()) == null)
                .limit(1)
                .flatMap(earlier -> IntStream.range(0, stream.countPartitions())
                        .filter(partition -> !committedPartitions.contains(partition))
                        .mapToObj(partition -> new CommittedOffset(
                                stream.name(),
                                partition,
                                stream.streamId(),
                                earlier.generation(),
                                earlier.offset(),
                                "")))
                .toList();
    }
}
