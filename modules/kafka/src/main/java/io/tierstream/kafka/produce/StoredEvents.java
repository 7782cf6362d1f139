package io.tierstream.kafka.produce;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.protocol.message.FingerprintMessage;
import io.tierstream.protocol.message.FingerprintMessage.ListFingerprints;
import io.tierstream.protocol.message.FingerprintMessage.ListedFingerprints;
import io.tierstream.protocol.runtime.Timer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * The events that the containers have of a producer in a range of sequences. It asks all containers, newest window first, until it is
 * closed. A sequence that it lacks may still be stored later. Confined to its event loop.
 */
final class StoredEvents {
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final ClusterClient cluster;
    private final ProducerProgress progress;
    private final long startSequence;
    private final long endSequence;

    /** Indexed from {@code startSequence}. */
    private final BitSet storedSequences = new BitSet();

    private long[] fingerprints = {};
    private final BitSet unfinishedContainerIds = new BitSet();
    private final BitSet untieredContainerIds = new BitSet();
    private Runnable changeListener = () -> {};
    private boolean closed;

    /** The relation of a batch to the stored events with its sequences. */
    enum Match {
        STORED,
        /** One of its sequences names another event. */
        CONFLICT,
        INCOMPLETE
    }

    /** Starts the search. It covers at most {@link FingerprintMessage#MAX_LISTED_SEQUENCES} sequences. */
    StoredEvents(ClusterClient cluster, ProducerProgress progress, long startSequence, long endSequence) {
        this.cluster = cluster;
        this.progress = progress;
        this.startSequence = startSequence;
        this.endSequence = Math.min(endSequence, startSequence + FingerprintMessage.MAX_LISTED_SEQUENCES);
        int containerCount = cluster.getViewTracker().getView().containers().size();
        unfinishedContainerIds.set(0, containerCount);
        untieredContainerIds.set(0, containerCount);
        for (int containerId = 0; containerId < containerCount; containerId++) {
            listEvents(containerId, Long.MAX_VALUE);
        }
    }

    boolean hasSearchedJournals() {
        return untieredContainerIds.isEmpty();
    }

    boolean isFinished() {
        return unfinishedContainerIds.isEmpty();
    }

    /** Returns whether every sequence in [{@code firstSequence}, {@code lastEndSequence}) is known to be stored. */
    boolean containsRange(long firstSequence, long lastEndSequence) {
        return firstSequence >= startSequence
                && lastEndSequence <= endSequence
                && storedSequences.nextClearBit((int) (firstSequence - startSequence))
                        >= lastEndSequence - startSequence;
    }

    Match matchBatch(ProducedBatch batch, long firstSequence) {
        if (firstSequence < startSequence || firstSequence - startSequence >= storedSequences.length()) {
            return Match.INCOMPLETE;
        }
        int firstIndex = (int) (firstSequence - startSequence);
        long[] expectedFingerprints = batch.computeFingerprints(firstSequence);
        for (int index = 0; index < expectedFingerprints.length; index++) {
            if (storedSequences.get(firstIndex + index)
                    && fingerprints[firstIndex + index] != expectedFingerprints[index]) {
                return Match.CONFLICT;
            }
        }
        return containsRange(firstSequence, firstSequence + batch.getEventCount()) ? Match.STORED : Match.INCOMPLETE;
    }

    /** Returns a future with the value of {@code condition}, once that is true or {@code timeout} has passed. One may be pending. */
    CompletableFuture<Boolean> awaitCondition(BooleanSupplier condition, Duration timeout) {
        var result = new CompletableFuture<Boolean>();
        Timer timer = cluster.getLoop().schedule(timeout.toNanos(), () -> result.complete(false));
        changeListener = () -> {
            if (!result.isDone() && condition.getAsBoolean()) {
                timer.cancel();
                result.complete(true);
            }
        };
        changeListener.run();
        return result;
    }

    void close() {
        closed = true;
    }

    private void listEvents(int containerId, long maxWindowNumber) {
        if (closed) {
            return;
        }
        var request = new ListFingerprints(
                progress.getStreamId(), progress.formatWriterId(), startSequence, endSequence - 1, maxWindowNumber);
        Futures.handleOutcome(
                cluster.getLoop(),
                cluster.callContainer(containerId, request, ListedFingerprints.class, () -> closed),
                result -> addEvents(containerId, result),
                _ -> cluster.getLoop().schedule(RETRY_DELAY_NANOS, () -> listEvents(containerId, maxWindowNumber)));
    }

    private void addEvents(int containerId, ListedFingerprints result) {
        for (ByteBuffer events = ByteBuffer.wrap(result.events().getArray()); events.hasRemaining(); ) {
            int index = Math.toIntExact(events.getLong() - startSequence);
            if (index >= fingerprints.length) {
                fingerprints = Arrays.copyOf(fingerprints, 2 * index + 1);
            }
            storedSequences.set(index);
            fingerprints[index] = events.getLong();
        }
        untieredContainerIds.set(containerId, result.untieredWindowsRemain());
        unfinishedContainerIds.set(containerId, result.nextWindowNumber() > 0);
        changeListener.run();
        if (result.nextWindowNumber() > 0) {
            listEvents(containerId, result.nextWindowNumber());
        }
    }
}
