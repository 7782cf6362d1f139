package io.tierstream.client.fake;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import io.tierstream.protocol.message.SegmentMessage.SegmentUsage;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.FutureEventTimes;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.WriterEntry;
import io.tierstream.protocol.model.WriterSession;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The durable state of a segment in a {@link FakeCluster}, with the store's rules for ordering and deduplication. */
public final class FakeSegment {
    public final SegmentInfo info;
    public final List<StoredEvent> events = new ArrayList<>();
    public final List<Slice> slices = new ArrayList<>();
    /** Every batch that arrived, stored or not. */
    public final List<Batch> batches = new ArrayList<>();

    public boolean pending;
    public List<SegmentInfo> successors = List.of();
    /** The code with which every batch is refused, or null. */
    public ErrorCode refusalCode;

    /** The delay that each accepted batch is answered with, or 0. */
    public int pacingDelayMicros;
    /** An offset that subscriptions wrongly skip, or -1. */
    public long omittedOffset = -1;

    private final List<WriterEntry> inheritedEntries = new ArrayList<>();
    private final Map<WriterSession, WriterEntry> ownEntries = new LinkedHashMap<>();
    private final Map<WriterSession, Batch> lastAcceptedBatches = new HashMap<>();

    public record StoredEvent(byte[] record, long appendTimeMicros) {}

    public record Batch(int attempt, int counter, int ageSeconds, List<Long> sequences) {}

    FakeSegment(SegmentInfo info) {
        this.info = info;
    }

    public long getTieredOffset() {
        return slices.isEmpty() ? 0 : slices.get(slices.size() - 1).getEndOffset();
    }

    void inheritEntries(FakeSegment parent) {
        Stream.concat(parent.inheritedEntries.stream(), parent.ownEntries.values().stream())
                .filter(entry -> entry.range().overlaps(info.range()))
                .map(entry -> new WriterEntry(
                        entry.session(), entry.range().intersect(info.range()), entry.lastSequence(), 0))
                .forEach(inheritedEntries::add);
    }

    /** Returns the reason to refuse {@code batch}, or null after accepting it as the session's latest. */
    ErrorCode admitBatch(WriterSession session, Batch batch) {
        batches.add(batch);
        if (!successors.isEmpty()) {
            return ErrorCode.SEGMENT_SEALED;
        }
        if (pending || refusalCode != null) {
            return pending ? ErrorCode.SEGMENT_NOT_READY : refusalCode;
        }
        Batch last = lastAcceptedBatches.get(session);
        boolean inOrder = (last == null || batch.attempt > last.attempt)
                ? batch.counter == 0
                : batch.attempt == last.attempt && batch.counter == last.counter + 1;
        if (!inOrder) {
            return ErrorCode.OUT_OF_ORDER;
        }
        lastAcceptedBatches.put(session, batch);
        return null;
    }

    /** Stores an event unless it is a duplicate, and returns whether an earlier session had stored it. */
    boolean storeEvent(WriterSession session, long sequence, Bytes routingBytes, StoredEvent event) {
        assertThat(info.range().contains(routingBytes)).isTrue();
        List<WriterEntry> covering = Stream.concat(inheritedEntries.stream(), ownEntries.values().stream())
                .filter(entry -> entry.session().equals(session)
                        || (session.callerSequences()
                                && entry.session().writerId().equals(session.writerId())))
                .filter(entry ->
                        entry.lastSequence() >= sequence && entry.range().contains(routingBytes))
                .toList();
        if (covering.isEmpty()) {
            events.add(event);
            ownEntries.merge(
                    session, new WriterEntry(session, KeyRange.ofKey(routingBytes), sequence, 0), (old, added) -> {
                        Bytes start = Collections.min(
                                List.of(old.range().start(), added.range().start()));
                        Bytes end = Collections.max(
                                List.of(old.range().end(), added.range().end()));
                        return new WriterEntry(session, new KeyRange(start, end), sequence, 0);
                    });
        }
        return covering.stream().anyMatch(entry -> !entry.session().equals(session));
    }

    /** Encodes the event at {@code offset} as a block. */
    void writeBlock(ByteBuf output, long offset) {
        StoredEvent event = events.get((int) offset);
        EventBlock.writeHeader(output, event.record.length, 1, info.segmentId(), offset, event.appendTimeMicros, 0, 0);
        output.writeBytes(event.record);
    }

    SegmentTail getTail() {
        long lastTimeMicros = events.isEmpty() ? 0 : events.get(events.size() - 1).appendTimeMicros;
        return new SegmentTail(
                info.segmentId(),
                events.size(),
                lastTimeMicros,
                successors,
                0,
                FutureEventTimes.NONE,
                new SegmentUsage(0, getTieredOffset(), 0, 0, 0),
                null);
    }
}
