package io.tierstream.store.offline;

import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocolserver.log.TieringResult;
import io.tierstream.protocolserver.log.TieringResult.Outcome;
import io.tierstream.store.catalog.LogSnapshot;
import io.tierstream.store.catalog.ObjectKeys;
import io.tierstream.store.catalog.OfflineManifests;
import io.tierstream.store.log.MergedLog;
import io.tierstream.store.log.OfflineLog;
import io.tierstream.store.state.ContainerState;
import io.tierstream.store.state.Segment;
import io.tierstream.store.state.Window;
import io.tierstream.store.state.WindowSplitter;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The offline tiering of one container. It starts from the later of the replayed log and the newest manifest, if one contains
 * the other, and tiers the windows of that state up to the first missing entry. Confined to the loop of its environment.
 */
final class ContainerTiering {
    private final JournalTiering.Environment environment;
    private final int containerId;
    private final OfflineManifests manifests;
    private final @Nullable LogSnapshot manifest;
    private final MergedLog merged;

    /** Whether a fence record names a later position than the end of the log. */
    private boolean bucketAhead;

    /** Nothing from this index on proves a time, since it may follow the lost events of a missing owner. */
    private long doubtfulIndex = Long.MAX_VALUE;

    private long tieredEventCount;
    private long exportedEventCount;

    /** The state to tier, whose untiered entries below {@code endIndex} are intact. */
    private record Source(LogSnapshot snapshot, long endIndex, long clockMicros) {}

    /** {@code manifest} is the newest of {@code manifests}. */
    ContainerTiering(
            JournalTiering.Environment environment,
            int containerId,
            OfflineManifests manifests,
            @Nullable LogSnapshot manifest,
            MergedLog merged) {
        this.environment = environment;
        this.containerId = containerId;
        this.manifests = manifests;
        this.manifest = manifest;
        this.merged = merged;
    }

    /** {@code ownerCheck} returns why the log with a state must not change the bucket, or an empty string. */
    CompletableFuture<TieringResult> tierLog(Function<LogSnapshot, CompletableFuture<String>> ownerCheck) {
        return merged.findReplayableEnd().thenCompose(endIndex -> {
            if (endIndex == 0) {
                return rejectLog(
                        getManifestState(),
                        manifest == null ? 0 : manifest.getTieredEndIndex(),
                        "the journals have no complete checkpoint");
            }
            return replayLog(endIndex)
                    .thenCompose(replayed -> replayed.map(log -> ownerCheck
                                    .apply(log)
                                    .thenCompose(
                                            refusal -> refusal.isEmpty() ? compareLog(log) : rejectLog(log, refusal)))
                            .orElseGet(() -> new ContainerTiering(
                                            environment, containerId, manifests, manifest, merged.withoutInferredEnds())
                                    .tierLog(ownerCheck)));
        });
    }

    /** Returns nothing if the replay, a checkpoint or the manifest refutes the inferred end of an epoch. */
    private CompletableFuture<Optional<LogSnapshot>> replayLog(long endIndex) {
        return OfflineLog.replayLog(environment.loop(), merged, endIndex)
                .thenApply(state -> Optional.of(LogSnapshot.ofLog(state, endIndex, merged.getWriterEpoch(endIndex)))
                        .filter(log -> Stream.concat(Stream.of(log), Stream.ofNullable(manifest))
                                .flatMap(snapshot -> snapshot.listIncarnationsSharedWith(log).stream())
                                .noneMatch(merged::isContradictedBy)))
                .exceptionallyCompose(
                        failure -> merged.hasInferredEnds() && Completions.hasCode(failure, ErrorCode.DATA_CORRUPT)
                                ? CompletableFuture.completedFuture(Optional.empty())
                                : CompletableFuture.failedFuture(failure));
    }

    /**
     * Exports the events from {@code firstIndex} that the manifest is not proven to have tiered, and returns their count. A log
     * that cannot be replayed proves nothing, and names no stream.
     */
    CompletableFuture<Long> exportLog(long firstIndex) {
        return merged.findReplayableEnd()
                .thenCompose(endIndex -> endIndex == 0
                        ? CompletableFuture.completedFuture(Optional.ofNullable(manifest))
                        : OfflineLog.replayLog(environment.loop(), merged, endIndex)
                                .thenApply(state -> Optional.of(
                                        LogSnapshot.ofLog(state, endIndex, merged.getWriterEpoch(endIndex)))))
                .exceptionallyCompose(failure -> Completions.hasCode(failure, ErrorCode.DATA_CORRUPT)
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure))
                .thenCompose(snapshot -> exportEvents(
                        snapshot.map(LogSnapshot::state).orElseGet(ContainerState::new),
                        Math.max(firstIndex, snapshot.map(this::findExportIndex).orElse(0L))))
                .thenApply(_ -> exportedEventCount);
    }

    private CompletableFuture<TieringResult> compareLog(LogSnapshot log) {
        return manifests.findLaterRecord(log).thenCompose(laterRecord -> {
            bucketAhead = laterRecord.isPresent();
            doubtfulIndex = merged.findDoubtfulIndex(log.getTieredEndIndex());
            if (manifest != null && manifest.findCommonEndIndex(log) == log.logEndIndex()) {
                return scanWindows(manifest, log.logEndIndex()).thenCompose(source -> tierSource(source, log));
            }
            return manifests.isNewestInLog(log).thenCompose(contained -> {
                if (!contained) {
                    return rejectDivergedLog(log, Objects.requireNonNull(manifest));
                }
                // A later index of the log's last incarnation only shows that the journals lag.
                return laterRecord
                                .filter(record -> !Objects.equals(record.incarnationId(), log.incarnationId()))
                                .isPresent()
                        ? rejectLog(log, "the log does not contain the last fence record, which is of another owner")
                        : tierContainingLog(log);
            });
        });
    }

    private CompletableFuture<TieringResult> tierContainingLog(LogSnapshot log) {
        return manifests
                .findMissingObject(log.state(), getManifestState())
                .thenCompose(missingKey -> missingKey.isPresent()
                        ? rejectLog(log, "the bucket lacks key='%s', as an old copy does".formatted(missingKey.get()))
                        : chooseSource(log).thenCompose(source -> tierSource(source, log)));
    }

    /** An earlier run with other journals may have tiered beyond a gap of these. */
    private CompletableFuture<Source> chooseSource(LogSnapshot log) {
        return scanWindows(log, log.logEndIndex())
                .thenCompose(source -> manifest != null
                                && manifest.getGeneration() == log.getGeneration()
                                && source.endIndex < manifest.getTieredEndIndex()
                        ? scanWindows(manifest, log.logEndIndex())
                        : CompletableFuture.completedFuture(source));
    }

    /** An uncommitted entry proves no time: its owner may have been replaced, and its successor may have stored earlier events. */
    private CompletableFuture<Source> scanWindows(LogSnapshot snapshot, long logEndIndex) {
        var clock = new ClockReading();
        long firstIndex = snapshot.getTieredEndIndex();
        long lastEndIndex = Math.min(snapshot.logEndIndex(), logEndIndex);
        long committedEndIndex = Math.max(firstIndex, Math.min(merged.getCommitIndex(), doubtfulIndex));
        return merged.scanBlocks(firstIndex, Math.min(lastEndIndex, committedEndIndex), clock::addBlock)
                .thenCompose(nextIndex -> merged.scanBlocks(nextIndex, lastEndIndex, _ -> {}))
                .thenApply(endIndex -> new Source(snapshot, Math.max(firstIndex, endIndex), clock.getTimeMicros()));
    }

    private CompletableFuture<TieringResult> tierSource(Source source, LogSnapshot log) {
        long writerEpoch = merged.getWriterEpoch(log.logEndIndex());
        boolean manifestKept = source.snapshot.equals(manifest);
        if (!manifestKept && manifest != null && manifest.getGeneration() == log.getGeneration()) {
            manifest.listOfflineIncarnations().forEach(earlier -> log.addOfflineIncarnation(earlier.id()));
        }
        CompletableFuture<LogSnapshot> tiering;
        if (source.snapshot.state().getFirstUntieredIndex() < source.endIndex) {
            tiering = uploadWindows(source, writerEpoch).thenCompose(tiered -> writeManifest(tiered, writerEpoch));
        } else if (manifestKept) {
            tiering = CompletableFuture.completedFuture(source.snapshot);
        } else {
            log.addOfflineIncarnation(
                    environment.loop().getRandom().nextLong()); // Shows a later run who wrote the manifest.
            tiering = writeManifest(updateCompleteTime(log, Long.MIN_VALUE), writerEpoch);
        }
        return tiering.thenCompose(tiered -> {
            long gapIndex = tiered.getTieredEndIndex();
            boolean complete = !bucketAhead
                    && tiered.state().getWindows().isEmpty()
                    && tiered.logEndIndex() == merged.getEndIndex()
                    && tiered.logEndIndex() == log.logEndIndex();
            String cause = complete
                    ? ""
                    : "the journals lack an intact entry at index=%d"
                            .formatted(Math.min(source.endIndex, log.logEndIndex()));
            return exportEvents(log.state(), gapIndex)
                    .thenApply(_ -> createResult(complete ? Outcome.COMPLETE : Outcome.GAP, tiered, cause));
        });
    }

    /** A manifest names the incarnation before its first upload, so that the objects of an interrupted run are collected. */
    private CompletableFuture<LogSnapshot> uploadWindows(Source source, long writerEpoch) {
        long incarnationId = environment.loop().getRandom().nextLong();
        source.snapshot.addOfflineIncarnation(incarnationId);
        LogSnapshot opening = updateCompleteTime(source.snapshot, Long.MIN_VALUE);
        if (manifest != null
                && !source.snapshot.equals(manifest)
                && !manifest.listOfflineIncarnations().isEmpty()) {
            manifest.addOfflineIncarnation(incarnationId);
            opening = manifest; // It has more events than the log has tiered.
        }
        return writeManifest(opening, writerEpoch)
                .thenCompose(_ -> splitWindow(source))
                .thenCompose(state -> {
                    tieredEventCount = countEvents(state, source.endIndex);
                    var keys = new ObjectKeys(containerId, writerEpoch, incarnationId);
                    return BacklogUpload.tierWindows(environment, merged, state, source.endIndex, keys)
                            .thenApply(_ -> updateCompleteTime(source.snapshot.withState(state), source.clockMicros));
                });
    }

    /** Returns the source's state, in which a window ends at or before its end index. */
    private CompletableFuture<ContainerState> splitWindow(Source source) {
        ContainerState state = source.snapshot.state();
        for (Window window : state.getWindows()) {
            if (window.getFirstIndex() < source.endIndex && source.endIndex < window.getEndIndex()) {
                var splitter = new WindowSplitter(state, window, source.endIndex);
                return merged.scanBlocks(window.getFirstIndex(), source.endIndex, splitter::addBlock)
                        .thenApply(_ -> splitter.createSplitState(
                                source.clockMicros, environment.loop().getNanos()));
            }
        }
        return CompletableFuture.completedFuture(state);
    }

    /** Later entries may have been on other journals, so the time does not pass the last proven reading of the owner's clock. */
    private LogSnapshot updateCompleteTime(LogSnapshot snapshot, long clockMicros) {
        long manifestMicros = manifest == null ? 0 : manifest.completeBeforeMicros();
        long loggedMicros = doubtfulIndex == Long.MAX_VALUE ? snapshot.state().getMinAppendTimeMicros() : 0;
        long timeMicros = Math.max(Math.max(clockMicros, manifestMicros), loggedMicros);
        return snapshot.withCompleteTime(snapshot.state().getWindows().stream()
                .mapToLong(Window::getMinAppendTimeMicros)
                .reduce(timeMicros, Math::min));
    }

    private CompletableFuture<LogSnapshot> writeManifest(LogSnapshot snapshot, long writerEpoch) {
        return manifests
                .writeManifest(snapshot, writerEpoch, environment.loop().getNanos())
                .thenApply(_ -> snapshot);
    }

    /** The events that both histories share are exported too, unless the manifest has tiered them. */
    private long findExportIndex(LogSnapshot log) {
        if (manifest == null) {
            return 0;
        }
        long commonEndIndex = manifest.findCommonEndIndex(log);
        return commonEndIndex < 0 ? log.getTieredEndIndex() : Math.min(commonEndIndex, manifest.getTieredEndIndex());
    }

    private CompletableFuture<TieringResult> rejectDivergedLog(LogSnapshot log, LogSnapshot newest) {
        return rejectLog(
                log.state(),
                findExportIndex(log),
                "the log does not contain the manifest key='%s', which %s"
                        .formatted(
                                manifests.getNewestKey(),
                                newest.listOfflineIncarnations().isEmpty()
                                        ? "is of another history"
                                        : "an earlier run wrote from other journals"));
    }

    private CompletableFuture<TieringResult> rejectLog(LogSnapshot log, String cause) {
        return rejectLog(log.state(), log.getTieredEndIndex(), cause);
    }

    private CompletableFuture<TieringResult> rejectLog(ContainerState state, long firstIndex, String cause) {
        return exportEvents(state, firstIndex).thenApply(_ -> createResult(Outcome.UNUSED, null, cause));
    }

    /** Omits the events that {@code state} shows to be expired or deleted. */
    private CompletableFuture<Void> exportEvents(ContainerState state, long firstIndex) {
        return merged.withUnprovenEntries().scanRemainingBlocks(firstIndex, block -> {
            Segment segment = state.findSegment(EventBlock.getSegmentId(block, 0));
            if (segment == null
                    || (state.findLiveStream(segment.getStream().streamId()) != null
                            && EventBlock.getAppendTimeMicros(block, 0) >= segment.getStartMicros())) {
                exportedEventCount += EventBlock.getEventCount(block, 0);
                environment
                        .exporter()
                        .exportBlock(
                                segment == null ? null : segment.getStream().name(), block);
            }
        });
    }

    private ContainerState getManifestState() {
        return manifest == null ? new ContainerState() : manifest.state();
    }

    private TieringResult createResult(Outcome outcome, @Nullable LogSnapshot newest, String cause) {
        return new TieringResult(
                containerId,
                outcome,
                tieredEventCount,
                exportedEventCount,
                newest == null ? null : newest.completeBeforeMicros(),
                cause);
    }

    private static long countEvents(ContainerState state, long endIndex) {
        return state.getWindows().stream()
                .filter(window -> window.getFirstIndex() < endIndex)
                .flatMap(window -> window.getRuns().stream())
                .mapToLong(run -> run.getEndOffset() - run.getFirstOffset())
                .sum();
    }
}
