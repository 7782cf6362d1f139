package io.tierstream.store.catalog;

import io.tierstream.store.state.ContainerState;
import io.tierstream.store.state.Incarnations.Incarnation;
import io.tierstream.store.state.StoreRecord.IncarnationStarted;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A container's state and the position in its log that it is of, from a manifest or from stopped journals. Offline tiering
 * changes the state, and keeps the position.
 *
 * @param incarnationId null in a manifest of format version 1
 * @param completeBeforeMicros as in a {@link CatalogManifest}
 */
public record LogSnapshot(
        ContainerState state, @Nullable Long incarnationId, long logEndIndex, long completeBeforeMicros) {
    /** Stands for the whole of a log of format version 1, which has no incarnations. */
    private static final long VERSION_1_INCARNATION_ID = 0;

    /** Returns the snapshot of a replayed log, whose last entry is of {@code writerEpoch}. */
    public static LogSnapshot ofLog(ContainerState state, long logEndIndex, long writerEpoch) {
        List<Incarnation> incarnations = state.getCatalog().getIncarnations().getAll();
        if (incarnations.isEmpty()) {
            // Manifests of format version 1 precede the epoch of the first incarnation.
            state.applyRecord(
                    new IncarnationStarted(new Incarnation(VERSION_1_INCARNATION_ID, writerEpoch + 1, 0, 0), 0), 0, 0);
        }
        return new LogSnapshot(state, incarnations.getLast().id(), logEndIndex, Long.MIN_VALUE);
    }

    public long getGeneration() {
        return state.getRetention().getRestorePoint().generation();
    }

    /** Returns the index below which every event is tiered. */
    public long getTieredEndIndex() {
        return Math.min(state.getFirstUntieredIndex(), logEndIndex);
    }

    /** Returns the least epoch that is known to have logged an incarnation, or {@link Long#MAX_VALUE}. */
    public long getFirstIncarnationEpoch() {
        return getIncarnations().isEmpty() || getIncarnations().getFirst().id() == VERSION_1_INCARNATION_ID
                ? Long.MAX_VALUE
                : getIncarnations().getFirst().ownerEpoch();
    }

    /** Returns the index below which the logs of both snapshots are equal, or -1 if they share no incarnation. */
    public long findCommonEndIndex(LogSnapshot other) {
        if (getGeneration() == other.getGeneration()) {
            for (Incarnation incarnation : getIncarnations().reversed()) {
                long endIndex = Math.min(findEndIndex(incarnation.id()), other.findEndIndex(incarnation.id()));
                if (endIndex >= 0) {
                    return endIndex;
                }
            }
        }
        return -1;
    }

    /** Returns the logged incarnations up to the last one that {@code other} has too. */
    public List<Incarnation> listIncarnationsSharedWith(LogSnapshot other) {
        return getIncarnations().reversed().stream()
                .dropWhile(incarnation -> other.findEndIndex(incarnation.id()) < 0)
                .filter(incarnation -> incarnation.id() != VERSION_1_INCARNATION_ID)
                .toList();
    }

    /** Returns the incarnations of offline tierings. They follow the last one of the log. */
    public List<Incarnation> listOfflineIncarnations() {
        return listIncarnationsAfter(getIncarnations(), incarnationId);
    }

    static List<Incarnation> listIncarnationsAfter(List<Incarnation> incarnations, @Nullable Long id) {
        return incarnations.stream()
                .dropWhile(incarnation -> !Objects.equals(incarnation.id(), id))
                .skip(1)
                .toList();
    }

    /** Adds an incarnation that is not in the log, so that a restored cluster collects its orphans. */
    public void addOfflineIncarnation(long id) {
        Incarnation last = getIncarnations().getLast();
        state.applyRecord(
                new IncarnationStarted(
                        new Incarnation(id, last.ownerEpoch(), logEndIndex, last.startMillis()), last.ownerEpoch()),
                0,
                0);
    }

    public LogSnapshot withState(ContainerState newState) {
        return new LogSnapshot(newState, incarnationId, logEndIndex, completeBeforeMicros);
    }

    public LogSnapshot withCompleteTime(long timeMicros) {
        return new LogSnapshot(state, incarnationId, logEndIndex, timeMicros);
    }

    private List<Incarnation> getIncarnations() {
        return state.getCatalog().getIncarnations().getAll();
    }

    /** Returns where the incarnation {@code id} ends in this log, or -1 if the log lacks it. */
    long findEndIndex(long id) {
        List<Incarnation> incarnations = getIncarnations();
        for (int index = 0; index < incarnations.size(); index++) {
            boolean last = Objects.equals(incarnations.get(index).id(), incarnationId);
            if (incarnations.get(index).id() == id) {
                return last ? logEndIndex : incarnations.get(index + 1).previousEndIndex();
            } else if (last) {
                break;
            }
        }
        return -1;
    }
}
