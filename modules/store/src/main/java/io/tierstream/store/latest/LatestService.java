package io.tierstream.store.latest;

import io.tierstream.protocol.message.LatestMessage;
import io.tierstream.protocol.message.LatestMessage.FindLatestEvents;
import io.tierstream.protocol.message.LatestMessage.LatestEvent;
import io.tierstream.protocol.message.LatestMessage.LatestEvents;
import io.tierstream.protocol.message.LatestMessage.LoadLatestEvents;
import io.tierstream.protocol.message.LatestMessage.LoadedEvents;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.store.catalog.Catalog;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.state.RetentionState;
import io.tierstream.store.state.Segment;
import io.tierstream.store.state.StoredStream;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers a container's {@link LatestMessage}s by combining the {@link LogFollower}'s recent events with the {@link KeyIndex}'s
 * tiered ones. Confined to the container's loop.
 */
public final class LatestService {
    /** After this, a lookup fails with the index's progress. The caller repeats it. */
    private static final long INDEX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The limit on the events of lookups that wait for the index or for the confirmation of the ownership. */
    private static final long MAX_HELD_BYTES = 32 << 20;

    private final ContainerContext context;
    private final Catalog catalog;
    private final LogFollower follower;
    private final TieredEventLoader loader;
    private long heldBytes;

    private record Found(KeyTable.Page page, long maxOmittedMicros) {}

    /** The memory of one request. */
    private final class Reservation {
        private long byteCount;

        /** Throws {@code THROTTLED} if other requests hold the limit. */
        void addBytes(long addedBytes) {
            if (heldBytes - byteCount >= MAX_HELD_BYTES) {
                throw new TierstreamException(
                        ErrorCode.THROTTLED, "other lookups hold the limit of %d bytes".formatted(MAX_HELD_BYTES));
            }
            byteCount += addedBytes;
            heldBytes += addedBytes;
        }

        List<LatestEvent> addEvents(List<LatestEvent> events) {
            addBytes(events.stream().mapToLong(LatestEvent::getByteCount).sum());
            return events;
        }
    }

    /** {@code executor} scans log entries. Lookups wait for it, so it must not be one that encodes chunks. */
    public LatestService(ContainerContext context, Catalog catalog, Executor executor) {
        this.context = context;
        this.catalog = catalog;
        this.follower = new LogFollower(context, catalog, executor);
        this.loader = new TieredEventLoader(context, catalog);
    }

    /** A result has only committed events. It completes once no later owner is known to have started before this call. */
    public CompletableFuture<Message> executeRequest(LatestMessage request) {
        var reservation = new Reservation();
        var confirmed = new CompletableFuture<Void>();
        context.log().confirmOwnership(() -> confirmed.complete(null));
        return CompletableFuture.completedFuture(request)
                .<Message>thenCompose(body -> switch (body) {
                    case FindLatestEvents find -> findEvents(find, reservation).thenApply(page -> page);
                    case LoadLatestEvents load ->
                        loadEvents(load).thenApply(reservation::addEvents).thenApply(LoadedEvents::new);
                    case LatestEvents _, LoadedEvents _ ->
                        throw new TierstreamException(
                                ErrorCode.INVALID_ARGUMENT,
                                "a container does not serve " + body.getClass().getSimpleName());
                })
                .thenCombine(confirmed, (result, _) -> result)
                .whenComplete((_, _) -> heldBytes -= reservation.byteCount);
    }

    private CompletableFuture<List<LatestEvent>> loadEvents(LoadLatestEvents request) {
        Limits.checkRange("maxBytes", request.maxBytes(), 1, LatestMessage.MAX_PAGE_BYTES);
        Limits.checkRange("event count", request.events().size(), 1, LatestMessage.MAX_PAGE_EVENTS);
        getStream(request.streamId());
        return loader.loadEvents(request.streamId(), request.events(), request.maxBytes())
                .whenComplete((_, _) -> getStream(request.streamId()));
    }

    private CompletableFuture<LatestEvents> findEvents(FindLatestEvents request, Reservation reservation) {
        Limits.checkRange("maxBytes", request.maxBytes(), 1, LatestMessage.MAX_PAGE_BYTES);
        // Its first segments here may not exist yet, or it has been deleted.
        if (context.state().findStream(request.streamId()) == null) {
            request.segmentIds().forEach(segmentId -> checkExistence(segmentId, null));
            return CompletableFuture.completedFuture(
                    new LatestEvents(List.of(), null, List.of(), Long.MAX_VALUE, 0, 0, Long.MAX_VALUE));
        }
        getStream(request.streamId());
        if (!request.keys().isSingleKey()) {
            reservation.addBytes(request.maxBytes()); // For the entries of the index.
        }
        return follower.findEvents(request.streamId(), request.keys(), request.maxBytes())
                .thenCompose(recent -> {
                    reservation.addEvents(recent.page().events());
                    if (isComplete(request, recent)) {
                        return CompletableFuture.completedFuture(new Found(recent.page(), 0));
                    }
                    return request.recentOnly()
                            ? CompletableFuture.completedFuture(new Found(recent.page(), recent.maxEarlierMicros()))
                            : addTieredEvents(request, recent).thenApply(page -> new Found(page, 0));
                })
                .thenCombine(findSuccessors(request), (found, successors) -> createPage(request, found, successors));
    }

    /**
     * A container learns of a limit's start time only after the grace period. A limit passes only tiered events, and one of other
     * settings than the caller's is unknown. Half of an age limit is the margin for the error of the clocks.
     */
    private LatestEvents createPage(FindLatestEvents request, Found found, List<SegmentInfo> successors) {
        StoredStream stream = getStream(request.streamId());
        StreamConfig config = stream.getInfo().config();
        long limitMicros = Long.MIN_VALUE;
        long minUntieredMicros = Long.MAX_VALUE;
        if (config.retentionBytes() > 0 || stream.getInfo().configVersion() != request.configVersion()) {
            minUntieredMicros = stream.findMinUntieredMicros();
            limitMicros = minUntieredMicros;
        } else if (config.retentionMillis() > 0) {
            limitMicros =
                    context.clock().getTimeMicros() - TimeUnit.MILLISECONDS.toMicros(config.retentionMillis()) / 2;
        }
        List<LatestEvent> retained = found.page.events().stream()
                .filter(event -> event.appendTimeMicros() >= stream.getStartMicros())
                .toList();
        return new LatestEvents(
                retained,
                found.page.nextKey(),
                successors,
                Math.max(stream.getStartMicros(), stream.getInfo().truncationMicros()),
                found.maxOmittedMicros,
                limitMicros,
                minUntieredMicros);
    }

    private CompletableFuture<List<SegmentInfo>> findSuccessors(FindLatestEvents request) {
        Set<SegmentInfo> successors = new LinkedHashSet<>();
        return Tasks.mapInParallel(
                        request.segmentIds(),
                        segmentId -> catalog.loadSegment(segmentId).thenAccept(found -> {
                            checkExistence(segmentId, found.orElse(null));
                            found.filter(segment -> segment.getStream().streamId() == request.streamId())
                                    .ifPresent(segment -> successors.addAll(segment.getSuccessors()));
                        }))
                .thenApply(_ -> List.copyOf(successors));
    }

    /** Returns whether the key index can add nothing to {@code recent}. */
    private boolean isComplete(FindLatestEvents request, LogFollower.Result recent) {
        StoredStream stream = getStream(request.streamId());
        List<LatestEvent> events = recent.page().events();
        // The log has the events of a key in append order, unless the key is in several partitions.
        boolean found = request.keys().isSingleKey()
                && !events.isEmpty()
                && (!stream.getInfo().config().isPartitioned()
                        || events.getFirst().appendTimeMicros() > recent.maxEarlierMicros());
        return found || stream.getSliceTotals().storedBytes() == 0;
    }

    private CompletableFuture<KeyTable.Page> addTieredEvents(FindLatestEvents request, LogFollower.Result recent) {
        KeyTable.Page page = recent.page();
        KeyRange keys = page.nextKey() == null
                ? request.keys()
                : new KeyRange(request.keys().start(), page.nextKey());
        return awaitIndex(request.streamId(), recent.indexUpdater().get())
                .thenCompose(_ ->
                        catalog.getKeyIndex().findEvents(request.streamId(), keys, LatestMessage.MAX_PAGE_EVENTS + 1))
                .thenApply(tiered -> mergeEvents(request, page, tiered));
    }

    /** {@code tiered} has all keys before those of {@code recent}'s next page, or more than fit in a page. */
    private KeyTable.Page mergeEvents(FindLatestEvents request, KeyTable.Page recent, List<LatestEvent> tiered) {
        Map<Bytes, LatestEvent> eventsByKey = new TreeMap<>();
        Stream.concat(recent.events().stream(), tiered.stream())
                .forEach(event -> eventsByKey.merge(event.key(), event, LatestEvent::selectLater));
        List<LatestEvent> events = new ArrayList<>();
        long byteCount = 0;
        for (LatestEvent event : eventsByKey.values()) {
            if (events.size() == LatestMessage.MAX_PAGE_EVENTS || byteCount >= request.maxBytes()) {
                return new KeyTable.Page(events, event.key());
            }
            events.add(loader.addCachedRecord(request.streamId(), event));
            byteCount += events.getLast().getByteCount();
        }
        return new KeyTable.Page(events, recent.nextKey());
    }

    private CompletableFuture<Void> awaitIndex(long streamId, CompletableFuture<Void> update) {
        if (update.isDone()) {
            return update;
        }
        CompletableFuture<Void> result = update.copy();
        context.loop()
                .schedule(
                        INDEX_WAIT_NANOS,
                        () -> result.completeExceptionally(new TierstreamException(
                                ErrorCode.UNAVAILABLE,
                                "the index of the tiered keys is being built: "
                                        + catalog.getKeyIndex().describeProgress(streamId))));
        return result;
    }

    private void checkExistence(long segmentId, @Nullable Segment segment) {
        if (context.state().isRemoved(segmentId, segment)) {
            throw RetentionState.createRemovedException(segmentId);
        }
    }

    private StoredStream getStream(long streamId) {
        StoredStream stream = context.state().findLiveStream(streamId);
        if (stream == null) {
            throw new TierstreamException(ErrorCode.DATA_EXPIRED, "streamId=%d has been deleted".formatted(streamId));
        }
        return stream;
    }
}
