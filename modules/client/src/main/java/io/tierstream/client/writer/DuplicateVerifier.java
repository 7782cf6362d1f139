package io.tierstream.client.writer;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.protocol.event.EventFingerprinter;
import io.tierstream.protocol.message.FingerprintMessage;
import io.tierstream.protocol.message.FingerprintMessage.FindFingerprints;
import io.tierstream.protocol.message.FingerprintMessage.FoundFingerprints;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.TierstreamException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Looks up the fingerprints of the events of one queue, after its segment has refused some as used by an earlier session. The
 * events that a container has stored are acknowledged as duplicates. If no container has the first refused one, its sequence is
 * reused, and the writer fails. Sequences from before format 4 have no fingerprints, and go to a {@link ContentSearch}. Confined to
 * its event loop.
 */
final class DuplicateVerifier {
    /** Bounds the time for which fingerprinting stops the loop. */
    private static final int MAX_QUERY_RECORD_BYTES = 8 << 20;

    /** A long resend usually continues within this many windows of its last match. */
    private static final int NEARBY_WINDOW_COUNT = 32;

    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final ClusterClient cluster;
    private final long streamId;
    private final SegmentQueue queue;
    private int lastMatchContainerId;

    /** The window of the last match, or 0. */
    private long lastMatchWindowNumber;

    /** The append time from which the next content search reads first. */
    private long searchStartMicros;

    DuplicateVerifier(ClusterClient cluster, long streamId, SegmentQueue queue) {
        this.cluster = cluster;
        this.streamId = streamId;
        this.queue = queue;
        this.lastMatchContainerId = queue.getSegment().containerId();
        this.searchStartMicros = cluster.getLoop().getWallTimeMicros();
    }

    /** {@code refusedSequences} are of events in the queue, in order. The queue sends nothing until it gets the result. */
    void verifyEvents(List<Long> refusedSequences, boolean fingerprinted) {
        List<PendingEvent> events = selectEvents(refusedSequences);
        if (fingerprinted) {
            new Search(events).start();
            return;
        }
        // Any other event is new, even if the stream has its key and value.
        events.removeIf(event -> Collections.binarySearch(refusedSequences, event.sequence) < 0);
        searchContents(events);
    }

    /** Reading counts as no progress of the queue, so the delivery timeout bounds the search. */
    private void searchContents(List<PendingEvent> events) {
        if (queue.isSuperseded()) {
            return;
        }
        ContentSearch search = queue.getWriter().getContentSearch();
        if (search == null) {
            acknowledgeDuplicates(events);
            return;
        }
        queue.onLookupFailed(new Failure(
                ErrorCode.DUPLICATE_UNVERIFIED, describeContentSearch(events.get(0), "the read has not finished")));
        List<ContentSearch.Content> contents = events.stream()
                .map(event -> ContentSearch.Content.ofRecord(event.copyPlainRecord()))
                .toList();
        Futures.handleOutcome(
                cluster.getLoop(),
                search.findContents(contents, searchStartMicros),
                result -> handleContentResult(events, result),
                error -> handleContentError(events, error));
    }

    private void handleContentResult(List<PendingEvent> events, ContentSearch.Result result) {
        if (queue.isSuperseded()) {
            return;
        }
        if (result.missingIndex() < 0) {
            searchStartMicros = result.earliestMatchMicros();
            acknowledgeDuplicates(events);
        } else {
            String message = describeContentSearch(events.get(result.missingIndex()), "no retained event has them");
            queue.getWriter().abort(new TierstreamException(ErrorCode.SEQUENCE_REUSED, message));
        }
    }

    private void handleContentError(List<PendingEvent> events, TierstreamException error) {
        if (queue.isSuperseded()) {
            return;
        }
        if (error.isRetryable()) {
            cluster.getLoop().schedule(RETRY_DELAY_NANOS, () -> searchContents(events));
        } else {
            String message = describeContentSearch(events.get(0), "the read failed: " + error.getMessage());
            queue.getWriter().abort(new TierstreamException(error.getCode(), message, error));
        }
    }

    private void acknowledgeDuplicates(List<PendingEvent> events) {
        events.forEach(event -> event.verifiedDuplicate = true);
        queue.onDuplicatesVerified(events.get(0));
    }

    private String describeContentSearch(PendingEvent event, String outcome) {
        return ("writerId=%s has already passed sequence=%d before the upgrade to format 4, so a resend needs a read of the"
                        + " stream to find its key and value, and %s; continue after the id's last sequence, or use a new"
                        + " writer id for new input")
                .formatted(queue.getWriter().getSession().writerId(), event.sequence, outcome);
    }

    /** Later events are likely duplicates too. One in doubt is left out unless refused, since this session may have stored it. */
    private List<PendingEvent> selectEvents(List<Long> refusedSequences) {
        List<PendingEvent> events = new ArrayList<>();
        long byteCount = 0;
        for (PendingEvent event = queue.getOldestEvent();
                event != null
                        && events.size() < FingerprintMessage.MAX_QUERY_FINGERPRINTS
                        && byteCount < MAX_QUERY_RECORD_BYTES;
                event = event.next) {
            if (Collections.binarySearch(refusedSequences, event.sequence) >= 0
                    || (!events.isEmpty() && !event.inDoubt)) {
                events.add(event);
                byteCount += event.getBatchBytes();
            }
        }
        return events;
    }

    /** Asks the likely container once, and then all, since any may hold an ancestor. It ends when the first event is found. */
    private final class Search {
        private final List<PendingEvent> events;
        private final FindFingerprints query;
        private final BitSet foundIndexes = new BitSet();
        private int remainingContainerCount;

        Search(List<PendingEvent> events) {
            this.events = events;
            var fingerprinter = new EventFingerprinter();
            ByteBuffer fingerprints = ByteBuffer.allocate(events.size() * Long.BYTES);
            for (PendingEvent event : events) {
                fingerprints.putLong(
                        fingerprinter.computeFingerprint(event.sequence, ByteBuffer.wrap(event.copyPlainRecord()), 0));
            }
            this.query = new FindFingerprints(
                    streamId,
                    queue.getWriter().getSession().writerId(),
                    queue.getSegment().range(),
                    events.get(0).sequence,
                    events.get(events.size() - 1).sequence,
                    Bytes.wrap(fingerprints.array()),
                    1,
                    Long.MAX_VALUE);
        }

        void start() {
            FindFingerprints firstQuery = lastMatchWindowNumber == 0
                    ? query
                    : query.withWindows(lastMatchWindowNumber, lastMatchWindowNumber + NEARBY_WINDOW_COUNT - 1);
            sendQuery(lastMatchContainerId, firstQuery, result -> searchAllContainers());
        }

        private void searchAllContainers() {
            int containerCount = cluster.getViewTracker().getView().containers().size();
            remainingContainerCount = containerCount;
            for (int containerId = 0; containerId < containerCount; containerId++) {
                searchContainer(containerId, Long.MAX_VALUE);
            }
        }

        private void searchContainer(int containerId, long maxWindowNumber) {
            sendQuery(containerId, query.withWindows(1, maxWindowNumber), result -> {
                if (result != null && result.nextWindowNumber() > 0) {
                    queue.onLookupAdvanced();
                    searchContainer(containerId, result.nextWindowNumber());
                } else if (result == null) {
                    cluster.getLoop().schedule(RETRY_DELAY_NANOS, () -> searchContainer(containerId, maxWindowNumber));
                } else if (--remainingContainerCount == 0) {
                    queue.getWriter().abort(createReuseException());
                }
            });
        }

        /** Unless the search has ended, {@code callback} gets the result, or null if the answer is unknown. */
        private void sendQuery(int containerId, FindFingerprints request, ResultCallback callback) {
            Futures.handleOutcome(
                    cluster.getLoop(),
                    cluster.callContainer(containerId, request, FoundFingerprints.class, this::hasEnded),
                    result -> {
                        if (!hasEnded() && !addMatches(containerId, result)) {
                            callback.handleResult(result);
                        }
                    },
                    error -> {
                        if (!hasEnded() && handleError(error)) {
                            callback.handleResult(null);
                        }
                    });
        }

        /** Returns whether the first event has been found. */
        private boolean addMatches(int containerId, FoundFingerprints result) {
            foundIndexes.or(BitSet.valueOf(result.foundIndexes().getArray()));
            if (!foundIndexes.get(0)) {
                return false;
            }
            lastMatchContainerId = containerId;
            lastMatchWindowNumber = result.lastFoundWindowNumber();
            markDuplicates();
            queue.onDuplicatesVerified(events.get(0));
            return true;
        }

        /** A found event behind another of its key stays in the queue for a later search, so that their callbacks run in order. */
        private void markDuplicates() {
            Set<Bytes> remainingKeys = new HashSet<>();
            int index = 0;
            int endIndex = foundIndexes.length();
            for (PendingEvent event = events.get(0); event != null && index < endIndex; event = event.next) {
                boolean found = event.sequence == events.get(index).sequence && foundIndexes.get(index++);
                if (found && (remainingKeys.isEmpty() || !remainingKeys.contains(event.copyKey()))) {
                    event.verifiedDuplicate = true;
                } else {
                    remainingKeys.add(event.copyKey());
                }
            }
        }

        /** Returns whether the search continues. An object can be missing from a bucket that is an old copy for a while. */
        private boolean handleError(TierstreamException error) {
            if (!error.isRetryable() && error.getCode() != ErrorCode.OBJECT_NOT_FOUND) {
                queue.getWriter().abort(error);
                return false;
            }
            queue.onLookupFailed(new Failure(
                    ErrorCode.DUPLICATE_UNVERIFIED,
                    "the lookup of sequence=%d failed: %s".formatted(query.minSequence(), error.getMessage())));
            return true;
        }

        private boolean hasEnded() {
            return foundIndexes.get(0) || queue.isSuperseded();
        }

        private TierstreamException createReuseException() {
            return new TierstreamException(
                    ErrorCode.SEQUENCE_REUSED,
                    ("writerId=%s has already passed sequence=%d, and has stored no event with this sequence, key and value"
                                    + " in the last %d days; use a new writer id for sequences that start again")
                            .formatted(query.writerId(), query.minSequence(), Limits.DEDUPLICATION_WINDOW.toDays()));
        }
    }

    private interface ResultCallback {
        void handleResult(@Nullable FoundFingerprints result);
    }
}
