package io.tierstream.client.latest;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.client.Event;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.reader.EventFilter;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.message.ControllerMessage.GetCurrentLayout;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.LatestMessage;
import io.tierstream.protocol.message.LatestMessage.FindLatestEvents;
import io.tierstream.protocol.message.LatestMessage.LatestEvent;
import io.tierstream.protocol.message.LatestMessage.LatestEvents;
import io.tierstream.protocol.message.LatestMessage.LoadLatestEvents;
import io.tierstream.protocol.message.LatestMessage.LoadedEvents;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Yields the latest event of each key of a range, in key order, by merging the pages of the stream's containers. It needs no
 * ancestors of a segment, since each container answers for all segments that it has held. A failed call can be repeated unless
 * the cursor has been closed.
 * Confined to its cluster client's loop, with one call at a time.
 */
final class LatestCursor {
    private static final int MIN_PAGE_BYTES = 16 << 10;

    private final ClusterClient cluster;
    private final Layout layout;
    private final KeyRange keys;
    private final KeyRange routingRange;
    private final int pageBytes;
    private final LongConsumer memoryMeter;
    private final Map<Integer, Source> sources = new TreeMap<>();
    private final Set<Long> knownSegmentIds = new HashSet<>();

    /** The one segment that can take events of the only key, or null if there can be several. */
    private @Nullable SegmentInfo keySegment;

    private boolean allContainersAdded;

    /** The latest start time that the controller has reported. */
    private long startMicros;

    /** Up to this, the start time may have moved since, according to the pages that have arrived meanwhile. */
    private long maxStartMicros = Long.MIN_VALUE;

    /** The same bound for a retention limit, which passes no untiered event. */
    private long maxLimitMicros = Long.MIN_VALUE;

    private CompletableFuture<List<Event>> result = new CompletableFuture<>();
    private long meteredBytes;
    private boolean closed;

    /** What one container has answered. */
    private final class Source {
        final int containerId;
        final Deque<LatestEvent> events = new ArrayDeque<>();

        /** The segments of which the next request must find out whether they are sealed. */
        final List<Long> uncheckedIds = new ArrayList<>();

        @Nullable
        Bytes nextKey = keys.start();

        /** Any partition can have the only key, and a recent event in one spares the others their key index. */
        boolean recentOnly = keys.isSingleKey() && getStream().config().isPartitioned();

        long maxOmittedMicros;
        long minUntieredMicros = Long.MAX_VALUE;

        Source(int containerId) {
            this.containerId = containerId;
        }

        boolean needsPage() {
            return !uncheckedIds.isEmpty() || (events.isEmpty() && nextKey != null);
        }
    }

    /**
     * {@code layout} may be stale. The pages of all containers together have about {@code bufferBytes}, and each can exceed its
     * part by one event. {@code memoryMeter} receives the changes of their size, and closes the cursor by throwing for an increase.
     */
    LatestCursor(ClusterClient cluster, Layout layout, EventFilter filter, long bufferBytes, LongConsumer memoryMeter) {
        this.cluster = cluster.createCallScope(this::isClosed);
        this.memoryMeter = memoryMeter;
        this.layout = layout;
        this.startMicros = layout.startTimeMicros();
        this.keys = filter.getKeyRange();
        this.routingRange = filter.getRoutingRange();
        this.pageBytes = (int) Math.max(
                Math.min(bufferBytes / (layout.containerIds().size() + 1), LatestMessage.MAX_PAGE_BYTES),
                Math.min(bufferBytes, MIN_PAGE_BYTES));
        addSegments(layout.segments());
    }

    StreamInfo getStream() {
        return layout.stream();
    }

    /** Returns the next events, which are none only at the end. */
    CompletableFuture<List<Event>> fetchEvents() {
        result = new CompletableFuture<>();
        advance();
        return result;
    }

    boolean isClosed() {
        return closed;
    }

    /** Frees the pages, and repeats no request. */
    void close() {
        closed = true;
        updateMemory();
    }

    private void updateMemory() {
        if (closed) {
            sources.values().forEach(source -> source.events.clear());
        }
        long byteCount = sources.values().stream()
                .flatMap(source -> source.events.stream())
                .mapToLong(event -> LatestReader.EVENT_OVERHEAD_BYTES + event.getByteCount())
                .sum();
        try {
            memoryMeter.accept(byteCount - meteredBytes);
            meteredBytes = byteCount;
        } catch (TierstreamException refusal) {
            close();
            result.completeExceptionally(refusal);
        }
    }

    private void advance() {
        if (closed) {
            return;
        }
        List<CompletableFuture<Void>> requests = new ArrayList<>();
        if (sources.values().stream().noneMatch(Source::needsPage)
                && !allContainersAdded
                && !isAnsweredByKeySegment()) {
            addAllContainers();
        }
        if (sources.values().stream().noneMatch(Source::needsPage)) {
            requestOmittedEvents();
        }
        for (Source source : List.copyOf(sources.values())) {
            if (source.needsPage()) {
                requests.add(fetchPage(source));
            }
        }
        if (requests.isEmpty()) {
            List<Event> events = new ArrayList<>();
            Source blocked = mergeEvents(events);
            updateMemory();
            if (!events.isEmpty()
                    || (blocked == null && sources.values().stream().noneMatch(Source::needsPage))) {
                result.complete(events);
                return;
            } else if (blocked != null) {
                requests.add(needsStartTime(blocked) ? fetchStartTime() : loadRecords(blocked));
            }
        }
        Futures.handleOutcome(
                cluster.getLoop(),
                Futures.collectResults(requests),
                ignored -> advance(),
                result::completeExceptionally);
    }

    /** Any event in the key's active segment follows those in other containers, which then need not be asked. */
    private boolean isAnsweredByKeySegment() {
        SegmentInfo segment = keySegment;
        if (segment == null) {
            return false;
        }
        LatestEvent event = getSource(segment.containerId()).events.peekFirst();
        allContainersAdded = event != null && event.segmentId() == segment.segmentId();
        return allContainersAdded;
    }

    /** Repeats the request of each source whose omitted events can be later than those that have been found. */
    private void requestOmittedEvents() {
        for (Source source : sources.values()) {
            if (source.maxOmittedMicros != 0
                    && sources.values().stream()
                            .flatMap(other -> other.events.stream())
                            .noneMatch(event -> event.appendTimeMicros() > source.maxOmittedMicros)) {
                source.recentOnly = false;
                source.events.clear();
                source.nextKey = keys.start();
            }
            source.maxOmittedMicros = 0;
        }
    }

    private void addAllContainers() {
        allContainersAdded = true;
        layout.containerIds().forEach(this::getSource);
    }

    private Source getSource(int containerId) {
        return sources.computeIfAbsent(containerId, Source::new);
    }

    private void addSegments(List<SegmentInfo> segments) {
        boolean singleRoute = routingRange.isSingleKey();
        for (SegmentInfo segment : segments) {
            if (segment.range().overlaps(routingRange) && knownSegmentIds.add(segment.segmentId())) {
                getSource(segment.containerId()).uncheckedIds.add(segment.segmentId());
                keySegment = singleRoute ? segment : null;
            }
        }
    }

    /** A request that checks segments precedes every merge, so it can replace the container's first page. */
    private CompletableFuture<Void> fetchPage(Source source) {
        List<Long> segmentIds = List.copyOf(source.uncheckedIds);
        Bytes firstKey = segmentIds.isEmpty() ? Objects.requireNonNull(source.nextKey) : keys.start();
        var request = new FindLatestEvents(
                getStream().streamId(),
                new KeyRange(firstKey, keys.end()),
                segmentIds,
                pageBytes,
                getStream().configVersion(),
                source.recentOnly);
        return cluster.callContainer(source.containerId, request, LatestEvents.class)
                .thenAccept(page -> {
                    source.uncheckedIds.subList(0, segmentIds.size()).clear();
                    source.events.clear();
                    source.events.addAll(page.events());
                    maxStartMicros = Math.max(maxStartMicros, page.maxStartTimeMicros());
                    maxLimitMicros = Math.max(maxLimitMicros, page.maxLimitTimeMicros());
                    source.minUntieredMicros = page.minUntieredTimeMicros();
                    source.nextKey = page.nextKey();
                    source.maxOmittedMicros = page.maxOmittedTimeMicros();
                    addSegments(page.successors());
                    updateMemory();
                });
    }

    /** Returns whether the start time may have passed the first event of {@code source}. */
    private boolean needsStartTime(Source source) {
        long timeMicros = source.events.element().appendTimeMicros();
        return timeMicros < maxStartMicros || timeMicros < Math.min(maxLimitMicros, source.minUntieredMicros);
    }

    /** Fails with {@code DATA_EXPIRED} if the stream's name has a new stream. */
    private CompletableFuture<Void> fetchStartTime() {
        return cluster.callController(new GetCurrentLayout(getStream().name(), false, true), Layout.class)
                .thenAccept(current -> {
                    if (current.stream().streamId() != getStream().streamId()) {
                        throw new TierstreamException(
                                ErrorCode.DATA_EXPIRED,
                                "streamId=%d has been deleted"
                                        .formatted(getStream().streamId()));
                    }
                    startMicros = current.startTimeMicros();
                    maxStartMicros = Long.MIN_VALUE;
                    maxLimitMicros = Long.MIN_VALUE;
                });
    }

    /**
     * Moves events to {@code output} until a source needs a page. Returns the source whose first event needs the current start
     * time or its record, if any.
     */
    private @Nullable Source mergeEvents(List<Event> output) {
        while (sources.values().stream().noneMatch(Source::needsPage)) {
            Source latest = null;
            for (Source source : sources.values()) {
                if (!source.events.isEmpty()
                        && (latest == null || replaces(source.events.element(), latest.events.element()))) {
                    latest = source;
                }
            }
            if (latest == null) {
                return null;
            }
            LatestEvent event = latest.events.element();
            if (event.appendTimeMicros() >= startMicros) {
                if (needsStartTime(latest) || event.record() == null) {
                    return latest;
                }
                output.add(decodeEvent(event));
            }
            for (Source source : sources.values()) {
                if (!source.events.isEmpty() && source.events.element().key().equals(event.key())) {
                    source.events.remove();
                }
            }
        }
        return null;
    }

    /** Returns whether {@code event} has a smaller key than {@code other}, or is a later one of that key. */
    private static boolean replaces(LatestEvent event, LatestEvent other) {
        int keyOrder = event.key().compareTo(other.key());
        return keyOrder == 0 ? !other.selectLater(event).equals(other) : keyOrder < 0;
    }

    /** Loads the source's first record, and the following ones that no other source is known to supersede. */
    private CompletableFuture<Void> loadRecords(Source source) {
        Map<Bytes, LatestEvent> latestByKey = new HashMap<>();
        sources.values()
                .forEach(other ->
                        other.events.forEach(event -> latestByKey.merge(event.key(), event, LatestEvent::selectLater)));
        List<LatestEvent> unloaded = source.events.stream()
                .filter(event -> event.record() == null
                        && event.appendTimeMicros() >= startMicros
                        && event.equals(latestByKey.get(event.key())))
                .toList();
        var request = new LoadLatestEvents(getStream().streamId(), unloaded, pageBytes);
        return cluster.callContainer(source.containerId, request, LoadedEvents.class)
                .thenAccept(answer -> {
                    Map<Bytes, LatestEvent> loadedByKey = new HashMap<>();
                    answer.events().forEach(event -> loadedByKey.put(event.key(), event));
                    for (Source other : sources.values()) {
                        for (int count = other.events.size(); count > 0; count--) {
                            LatestEvent event = other.events.remove();
                            LatestEvent loaded = loadedByKey.get(event.key());
                            if (loaded == null) {
                                other.events.add(event);
                            } else if (other.equals(source) && loaded.record() != null) {
                                other.events.add(loaded); // If it has expired, so have the key's earlier events.
                            }
                        }
                    }
                    updateMemory();
                });
    }

    private static Event decodeEvent(LatestEvent event) {
        ByteBuf record =
                Unpooled.wrappedBuffer(Objects.requireNonNull(event.record()).getArray());
        return new Event(
                EventRecord.isKeyNull(record, 0) ? null : event.key().getArray(),
                EventRecord.isValueNull(record, 0)
                        ? null
                        : ByteBufUtil.getBytes(
                                record, EventRecord.getValueIndex(record, 0), EventRecord.getValueLength(record, 0)),
                EventRecord.decodeHeaders(
                        record, EventRecord.getHeadersIndex(record, 0), EventRecord.getHeadersLength(record, 0)),
                EventRecord.getEventTimeMicros(record, 0),
                event.appendTimeMicros(),
                event.segmentId(),
                event.offset());
    }
}
