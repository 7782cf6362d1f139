package io.tierstream.client.topic;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tierstream.client.cluster.Futures;
import io.tierstream.client.cluster.StreamStarts;
import io.tierstream.client.topic.TimeRank.Member;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.SegmentMessage.GetJournalSegments;
import io.tierstream.protocol.message.SegmentMessage.JournalSegments;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.PrefixTopic;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.SegmentPosition;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.Topic;
import io.tierstream.protocol.model.Topic.Numbering;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds positions in one partition of an ordered or hashed stream. An object serves one request, since it keeps the tails that it has
 * seen. Confined to its cluster client's loop.
 */
public final class RangePartition {
    /** A reader skips this many events faster than another step of a search narrows them down. */
    private static final long MAX_SKIPPED_EVENT_COUNT = 2000;

    /** Within this time, following the lineage costs less than looking up a mark. */
    private static final long MAX_WALKED_MICROS = TimeUnit.MINUTES.toMicros(1);

    private final TopicClient client;
    private final Layout latest;
    private final int index;

    /** Differs from {@link #index} in a prefix topic. */
    private final int streamIndex;

    private final LineageCounter counter;
    private Topic topic;
    private @Nullable CompletableFuture<Layout> startLayout;
    private @Nullable CompletableFuture<Layout> start;
    private @Nullable CompletableFuture<TimeRank> tails;
    private @Nullable CompletableFuture<TimeRank> endRank;

    /** {@code latest} may be stale. */
    public RangePartition(TopicClient client, Layout latest, int index) {
        this.client = client;
        this.latest = latest;
        this.index = index;
        this.topic = latest.stream().getTopic();
        this.streamIndex =
                index + topic.findPartition(latest.stream().getTopicKeys().start());
        this.counter = new LineageCounter(client, latest.stream(), streamIndex);
    }

    /** Returns another object for the same partition, which has seen no tail. */
    public RangePartition reopen() {
        return new RangePartition(client, latest, index);
    }

    TopicClient getClient() {
        return client;
    }

    public StreamInfo getStream() {
        return latest.stream();
    }

    public int getIndex() {
        return index;
    }

    int getStreamIndex() {
        return streamIndex;
    }

    /** Returns the keys whose segments have offsets here. A prefix topic delivers only some of them. */
    public KeyRange getRange() {
        return topic.getRange(streamIndex);
    }

    /** Returns the offset after as many events as are committed. All earlier offsets exist, but their order may not be final yet. */
    public CompletableFuture<Long> countEvents() {
        return findTails().thenApply(TimeRank::getMinOffset);
    }

    /** Returns a position after every event that was acknowledged before this call, and before every one that is appended after it. */
    public CompletableFuture<RankCut> findEnd() {
        return findEndRank().thenCompose(this::readCut);
    }

    /** Returns whether the first offset is 0, so that {@link #findStart} is not needed for it. */
    public boolean isStartingAtZero() {
        return latest.startTimeMicros() == Long.MIN_VALUE
                && topic.getLastNumbering().originOffset() == 0;
    }

    /** Returns the position at which new readers begin. */
    public CompletableFuture<RankCut> findStart() {
        return findTime(Long.MIN_VALUE);
    }

    /** Returns the position of the first event from {@code timeMicros} on that new readers get, or else the end. */
    public CompletableFuture<RankCut> findTime(long timeMicros) {
        return fetchStart().thenCompose(first -> findRetainedTime(Math.max(timeMicros, first.startTimeMicros())));
    }

    /** Like {@link #findTime}, for a reader that may still read the events before the start time until they expire. */
    CompletableFuture<RankCut> findRetainedTime(long timeMicros) {
        return fetchStart()
                .thenCompose(first -> findTails().thenCompose(end -> {
                    long fromMicros = Math.max(timeMicros, first.expiryTimeMicros());
                    return fromMicros >= getEndMicros(end)
                            ? findEnd()
                            : findRank(topic.findNumberingAt(fromMicros), fromMicros, null)
                                    .thenCompose(this::readCut);
                }));
    }

    /**
     * Returns a position shortly before {@code offset}, or nothing if that is out of range. For an offset that a restore or a change of
     * the partitions has replaced, it returns the first position that its consumer may not have read, which has a greater offset.
     * So it does for an expired offset of a prefix topic from which on only other keys' events have expired.
     *
     * @param checkStart whether an expired offset must be detected here, which can need the object store. Otherwise its reader fails.
     */
    public CompletableFuture<Optional<RankCut>> findOffset(long offset, boolean checkStart) {
        if (offset < 0) {
            return completedFuture(Optional.empty());
        }
        if (checkStart || !topic.getLastNumbering().equals(topic.findNumberingOf(offset))) {
            return searchOffset(offset);
        }
        RankCut recent = client.getRecentCuts().findCut(getStream().streamId(), streamIndex, offset);
        if (recent != null) {
            return completedFuture(Optional.of(recent));
        }
        return findTails().thenCompose(end -> {
            RankCut direct = findInOnlySegment(end, offset);
            return direct == null ? searchOffset(offset) : completedFuture(Optional.of(direct));
        });
    }

    /** Returns the start offset of {@code deletion} in the numbering that a restore has given to its last record. */
    public CompletableFuture<Long> translateDeletion(Topic.Deletion deletion) {
        long timeMicros = deletion.minAppendTimeMicros();
        Numbering earlier = getStream().getTopic().findNumberingOf(deletion.startOffset());
        return fetchStart().thenCompose(first -> {
            if (timeMicros < first.expiryTimeMicros()) {
                return completedFuture(deletion.startOffset());
            }
            Numbering present = topic.findNumberingAt(timeMicros);
            return findOffsetAt(present, timeMicros)
                    .thenCompose(lowOffset -> earlier == null
                            ? completedFuture(lowOffset)
                            : findOffsetAt(present, timeMicros + 1)
                                    .thenCombine(findOffsetAt(earlier, timeMicros), (highOffset, earlierLowOffset) -> {
                                        // Of the events with that append time, as many stay deleted, unless earlier
                                        // ones are lost.
                                        long offset = lowOffset + deletion.startOffset() - earlierLowOffset;
                                        return offset >= lowOffset && offset <= highOffset ? offset : lowOffset;
                                    }));
        });
    }

    /** Returns the latest append time of the events before {@link #findEnd}. */
    public CompletableFuture<Long> findLastAppendTime() {
        return findEndRank().thenApply(end -> end.timeMicros() - 1);
    }

    private CompletableFuture<Long> findOffsetAt(Numbering numbering, long timeMicros) {
        return findRank(numbering, timeMicros, null).thenCompose(this::readCut).thenApply(RankCut::offset);
    }

    /** Returns the segments from which every retained event is reached. Afterwards {@link #topic} has no expired numbering. */
    CompletableFuture<Layout> fetchStart() {
        if (start == null) {
            start = fetchStartLayout()
                    .thenCompose(first -> topic.numberings().size() == 1
                            ? completedFuture(first)
                            : counter.findLatestOrigin(first.segments()).thenApply(originOffset -> {
                                topic = topic.withoutExpiredNumberings(originOffset, first.expiryTimeMicros());
                                return first;
                            }));
        }
        return start;
    }

    /** Like {@link #fetchStart} for the last numbering, without the tails of the first segments, which can need the object store. */
    private CompletableFuture<Layout> fetchStartLayout() {
        if (startLayout == null) {
            startLayout = client.getCluster().fetchLayout(getStream(), true);
        }
        return startLayout;
    }

    /** Returns the partition's active segments with their tails. */
    CompletableFuture<TimeRank> findTails() {
        if (tails == null) {
            tails = counter.findRank(topic.getLastNumbering(), Long.MAX_VALUE, latest.segments());
        }
        return tails;
    }

    /** Returns the end of every search of this object. Its members' tails can be later than those of {@link #findTails}. */
    CompletableFuture<TimeRank> findEndRank() {
        if (endRank == null) {
            endRank = findTails()
                    .thenCompose(
                            end -> counter.findRank(topic.getLastNumbering(), getEndMicros(end), getSegments(end)));
        }
        return endRank;
    }

    /** A successor's last append time starts at its parents', so the active segments bound all events. */
    private static long getEndMicros(TimeRank tails) {
        return tails.members().stream()
                        .mapToLong(member -> member.link().tail().lastAppendTimeMicros())
                        .max()
                        .orElseThrow()
                + 1;
    }

    private static List<SegmentInfo> getSegments(TimeRank rank) {
        return rank.members().stream().map(member -> member.link().segment()).toList();
    }

    /** It needs the object store only if events from {@code offset} on are tiered. */
    private CompletableFuture<Optional<RankCut>> searchOffset(long offset) {
        if (!topic.getLastNumbering().equals(topic.findNumberingOf(offset))) {
            return searchHistory(offset);
        }
        return fetchStartLayout()
                .thenCombine(
                        findEndRank(),
                        (first, end) -> offset > end.getMaxOffset()
                                ? completedFuture(Optional.<RankCut>empty())
                                : searchJournal(first, offset, end)
                                        .thenCompose(found ->
                                                found.isPresent() ? completedFuture(found) : searchHistory(offset)))
                .thenCompose(search -> search);
    }

    /**
     * Searches the untiered events of the active segments. If one of those has no tiered event, its ancestors can have untiered ones, so
     * it then searches all events after the stream's last tiered one. Returns nothing if {@code offset} precedes them.
     */
    private CompletableFuture<Optional<RankCut>> searchJournal(Layout first, long offset, TimeRank end) {
        long minMicros = Math.max(end.numbering().fromMicros(), first.expiryTimeMicros());
        SegmentTail latestTail = end.members().stream()
                .map(member -> member.link().tail())
                .max(Comparator.comparingLong(RangePartition::getLastUnsearchedMicros))
                .orElseThrow();
        long activeMicros = Math.max(getLastUnsearchedMicros(latestTail) + 1, minMicros);
        return searchAfter(activeMicros, offset, end).thenCompose(found -> {
            if (found.isPresent()
                    || activeMicros == minMicros
                    || latestTail.usage().tieredEventCount() > 0) {
                return completedFuture(found);
            }
            return findLastTieredTime()
                    .thenCompose(tieredMicros -> tieredMicros + 1 < activeMicros
                            ? searchAfter(Math.max(tieredMicros + 1, minMicros), offset, end)
                            : completedFuture(found));
        });
    }

    /** Returns an append time after which the segment has no tiered event, and its ancestors have no event. */
    private static long getLastUnsearchedMicros(SegmentTail tail) {
        if (tail.usage().tieredEventCount() > 0) {
            return tail.usage().lastTieredTimeMicros();
        }
        return tail.endOffset() == 0
                ? tail.lastAppendTimeMicros()
                : tail.usage().firstAppendTimeMicros();
    }

    private CompletableFuture<Long> findLastTieredTime() {
        var request = new GetJournalSegments(getStream().streamId(), Long.MAX_VALUE);
        return Futures.collectResults(latest.containerIds().stream()
                        .map(containerId ->
                                client.getCluster().callContainer(containerId, request, JournalSegments.class))
                        .toList())
                .thenApply(answers -> answers.stream()
                        .mapToLong(JournalSegments::lastTieredMicros)
                        .max()
                        .orElseThrow());
    }

    /** Returns a position from {@code fromMicros} on and shortly before {@code offset}, or nothing if that offset is earlier. */
    private CompletableFuture<Optional<RankCut>> searchAfter(long fromMicros, long offset, TimeRank high) {
        return (offset >= high.getMaxOffset() || fromMicros >= high.timeMicros()
                        ? completedFuture(high)
                        : findRank(high.numbering(), fromMicros, null))
                .thenCompose(low -> offset < low.getMinOffset()
                        ? completedFuture(Optional.empty())
                        : narrowRank(offset, low, high, true)
                                .thenCompose(rank -> readCutBefore(offset, rank))
                                .thenApply(cut -> Optional.of(cut).filter(found -> found.offset() <= offset)));
    }

    private CompletableFuture<RankCut> readCutBefore(long offset, TimeRank rank) {
        RankCut direct = offset < rank.getMaxOffset() ? null : findInOnlySegment(rank, offset);
        return direct == null ? readCut(rank) : completedFuture(direct);
    }

    private CompletableFuture<Optional<RankCut>> searchHistory(long offset) {
        return fetchStart().thenCompose(first -> {
            Numbering numbering = topic.findNumberingOf(offset);
            if (numbering == null) {
                Numbering expired = getStream().getTopic().findNumberingOf(offset);
                return expired == null ? findStart().thenApply(Optional::of) : searchExpired(first, expired, offset);
            }
            long endMicros = topic.getEndMicros(numbering);
            if (endMicros == Long.MAX_VALUE) {
                return findEndRank().thenCompose(end -> searchFromStart(first, numbering, offset, end));
            }
            if (endMicros == numbering.fromMicros()) {
                return findRetainedTime(endMicros).thenApply(Optional::of);
            }
            return findRank(numbering, endMicros, null)
                    .thenCompose(end -> readCut(end)
                            .thenCompose(cut -> offset >= cut.offset()
                                    ? findRetainedTime(endMicros).thenApply(Optional::of)
                                    : searchFromStart(first, numbering, offset, end)));
        });
    }

    private CompletableFuture<Optional<RankCut>> searchFromStart(
            Layout first, Numbering numbering, long offset, TimeRank high) {
        long fromMicros = Math.max(numbering.fromMicros(), first.expiryTimeMicros());
        return searchAfter(fromMicros, offset, high)
                .thenCompose(found -> found.isEmpty() && hasOnlyOtherKeysExpired(first, offset)
                        ? findRetainedTime(fromMicros).thenApply(Optional::of)
                        : completedFuture(found));
    }

    /**
     * Returns the first retained position for an {@code offset} of a {@code numbering} that has expired entirely, unless more events
     * precede that position than the offset. A restore's numbering omits the ancestors of the restored segments, so its count is a
     * lower bound.
     */
    private CompletableFuture<Optional<RankCut>> searchExpired(Layout first, Numbering numbering, long offset) {
        return findRetainedTime(Long.MIN_VALUE).thenApply(cut -> {
            long minExpiredCount = cut.offset() - cut.numbering().originOffset();
            return offset - numbering.originOffset() >= minExpiredCount || hasOnlyOtherKeysExpired(first, offset)
                    ? Optional.of(cut)
                    : Optional.empty();
        });
    }

    private boolean hasOnlyOtherKeysExpired(Layout first, long offset) {
        PrefixTopic prefixTopic = getStream().findOwnPrefixTopic();
        return prefixTopic != null
                && first.stream().getTopic().hasOnlyOtherKeysExpired(prefixTopic, streamIndex, offset);
    }

    /** Searches over time for a rank shortly before {@code offset}. Interpolation and bisection alternate, since loads are uneven. */
    private CompletableFuture<TimeRank> narrowRank(long offset, TimeRank low, TimeRank high, boolean interpolate) {
        long lowMicros = Math.min(low.estimateNextMicros(), high.timeMicros() - 1);
        long uncertainty = Math.max(low.getMaxOffset() - low.getMinOffset(), high.getMaxOffset() - high.getMinOffset());
        if (offset - low.getMaxOffset() <= uncertainty + MAX_SKIPPED_EVENT_COUNT
                || high.timeMicros() - low.timeMicros() <= 1
                || findInOnlySegment(low, offset) != null) {
            return completedFuture(low);
        }
        double fraction = interpolate
                ? (double) (offset - low.getMaxOffset() - (uncertainty + MAX_SKIPPED_EVENT_COUNT) / 2)
                        / (high.getMaxOffset() - low.getMaxOffset())
                : 0.5;
        long timeMicros =
                Math.max(lowMicros + (long) (fraction * (high.timeMicros() - lowMicros)), low.timeMicros() + 1);
        return findRank(low.numbering(), timeMicros, low)
                .thenCompose(rank -> rank.getMaxOffset() <= offset
                        ? narrowRank(offset, rank, high, !interpolate)
                        : narrowRank(offset, low, rank, !interpolate));
    }

    /** While a partition has one segment, its order is that of the segment. */
    private static @Nullable RankCut findInOnlySegment(TimeRank rank, long offset) {
        Member member = rank.members().get(0);
        long segmentOffset = offset - rank.baseOffset();
        return rank.members().size() == 1
                        && segmentOffset >= 0
                        && segmentOffset <= member.link().tail().endOffset()
                ? new RankCut(
                        rank.numbering(),
                        offset,
                        List.of(new SegmentPosition(member.link().segment(), segmentOffset)))
                : null;
    }

    /** {@code earlier}, if it is not null, is the rank of an earlier time. */
    private CompletableFuture<TimeRank> findRank(Numbering numbering, long timeMicros, @Nullable TimeRank earlier) {
        long boundedMicros = Math.max(timeMicros, 1); // An unused segment has the append time 0.
        return (earlier != null && boundedMicros - earlier.timeMicros() < MAX_WALKED_MICROS
                        ? completedFuture(getSegments(earlier))
                        : findSegments(numbering, boundedMicros))
                .thenCompose(segments -> counter.findRank(numbering, boundedMicros, segments));
    }

    /** Returns segments from which the events from {@code timeMicros} on are reached. */
    private CompletableFuture<List<SegmentInfo>> findSegments(Numbering numbering, long timeMicros) {
        return findTails()
                .thenCompose(end -> (topic.getEndMicros(numbering) == Long.MAX_VALUE
                                ? fetchStartLayout()
                                : fetchStart())
                        .thenCompose(first -> {
                            CompletableFuture<List<SegmentInfo>> candidates = end.members().stream()
                                            .allMatch(member -> hasStartedBefore(
                                                    member.link().tail(), timeMicros))
                                    ? completedFuture(getSegments(end))
                                    : StreamStarts.seekTime(
                                                    client.getCluster(),
                                                    first,
                                                    timeMicros == 1 ? Long.MIN_VALUE : timeMicros)
                                            .thenApply(Layout::segments);
                            return candidates.thenCompose(segments -> counter.findLatestOrigin(segments)
                                    .thenApply(originOffset ->
                                            originOffset > numbering.originOffset() ? first.segments() : segments));
                        }));
    }

    /** Returns true only if all events of the segment's ancestors precede {@code timeMicros}. */
    private static boolean hasStartedBefore(SegmentTail tail, long timeMicros) {
        long firstMicros = tail.usage().firstAppendTimeMicros();
        return tail.lastAppendTimeMicros() < timeMicros
                || (tail.endOffset() > 0 && firstMicros > 0 && firstMicros < timeMicros);
    }

    /** Reads one event of each segment whose position the metadata does not show. */
    private CompletableFuture<RankCut> readCut(TimeRank rank) {
        List<SegmentPosition> inexact = rank.members().stream()
                .filter(member -> !member.isExact())
                .map(Member::getMinPosition)
                .toList();
        return client.readTimeOffsets(inexact, rank.timeMicros()).thenApply(offsets -> {
            List<SegmentPosition> positions = rank.members().stream()
                    .map(Member::getMinPosition)
                    .map(position -> new SegmentPosition(
                            position.segment(), offsets.getOrDefault(position.getSegmentId(), position.offset())))
                    .toList();
            var cut = new RankCut(
                    rank.numbering(),
                    rank.baseOffset()
                            + positions.stream()
                                    .mapToLong(SegmentPosition::offset)
                                    .sum(),
                    positions);
            client.getRecentCuts().addCut(getStream().streamId(), streamIndex, cut);
            return cut;
        });
    }
}
