package io.tierstream.journal.replica;

import io.netty.buffer.ByteBuf;
import io.tierstream.journal.EntryChecks;
import io.tierstream.journal.JournalConfig;
import io.tierstream.protocol.message.JournalMessage.Entries;
import io.tierstream.protocol.message.JournalMessage.EntryInfo;
import io.tierstream.protocol.message.JournalMessage.LogStart;
import io.tierstream.protocol.message.JournalMessage.ReadEntries;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.ProblemRegistry;
import io.tierstream.protocolserver.log.ContainerLog.Space;
import io.tierstream.protocolserver.runtime.Disk;
import io.tierstream.protocolserver.runtime.Disk.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The durable state of a replica: entries, fences, log starts and incarnations. Confined to the replica's event loop. */
final class EntryStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(EntryStore.class);
    private static final int MAX_INCARNATION_COUNT = 1024;

    /** About the time that an owner needs to tier its open window, during which the other logs continue to fill the journal. */
    private static final long TRUNCATION_LEAD_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** An index that is less full does not affect the free space, since no priority is paced at that level. */
    private static final double MIN_REPORTED_INDEX_FRACTION = 0.25;

    /** The level at which owners pace appends of normal priority. */
    private static final int INDEX_PROBLEM_FREE_PERCENT = 35;

    /** The level at which owners refuse appends of normal priority. The space below it is for those of high priority. */
    private static final int HIGH_PRIORITY_FREE_PERCENT = 20;

    /** The reason for a write, which decides how much free space it must leave. */
    enum Purpose {
        APPEND,
        RECOVERY,
        REPAIR,

        /** A repair of entries whose missing copy still exists on a node that may return. */
        SURPLUS_REPAIR
    }

    private final EventLoop loop;
    private final JournalConfig config;
    private final Disk disk;
    private final Runnable onProgress;
    private final EntryIndex entryIndex = new EntryIndex();
    private final ManifestWriter manifestWriter;
    private final FilePool pool;
    private final BatchWriter batchWriter;
    private final List<Long> incarnations = new ArrayList<>();
    private final ProblemRegistry.Reporter indexReporter;
    private boolean indexProblemRaised;
    private String clusterId = "";
    private boolean manifestOutdated;
    private boolean closed;
    private long reservedBytes;
    private long writtenBytes;

    /** The greatest free space, with the reserve, since the start. */
    private long maxFreeBytes;

    /** {@code onProgress} runs after each sync, and whenever space may have become free. */
    EntryStore(EventLoop loop, JournalConfig config, Disk disk, Runnable onProgress) {
        this.config = config;
        this.disk = disk;
        this.onProgress = onProgress;
        this.manifestWriter = new ManifestWriter(disk, this::createManifest);
        this.loop = loop;
        this.indexReporter = loop.getProblemRegistry().createReporter(ProblemCode.APPENDS_THROTTLED);
        this.pool = new FilePool(loop, config, disk, manifestWriter, this::resumeWrites);
        this.batchWriter = new BatchWriter(loop, config, disk, pool, entryIndex, this::handleProgress);
    }

    EntryIndex getEntryIndex() {
        return entryIndex;
    }

    /** Adopts what start-up found. {@code onReady} runs when the disk durably records {@code incarnation}. */
    void start(StoreLoader.Result loaded, String newClusterId, long incarnation, Runnable onReady) {
        clusterId = newClusterId;
        if (!loaded.damaged()) {
            List<Long> earlier = loaded.manifest().incarnations();
            incarnations.addAll(
                    earlier.subList(Math.max(0, earlier.size() + 1 - MAX_INCARNATION_COUNT), earlier.size()));
        }
        incarnations.add(incarnation);
        loaded.files().forEach(pool::addLoadedFile);
        loaded.lengthsByName().forEach(pool::addExistingFile);
        manifestWriter.resumeFrom(loaded.manifestCopyIndex(), loaded.manifest().version());
        // The loss must be on record before a footer hides it.
        manifestWriter.writeManifest(() -> {
            loaded.files().forEach(this::resumeFile);
            maxFreeBytes = getFreeBytesWithReserve();
            pool.prepareStandby();
            updateIndexProblem();
            onReady.run();
        });
    }

    String getClusterId() {
        return clusterId;
    }

    boolean knowsIncarnation(long incarnation) {
        return incarnations.contains(incarnation);
    }

    long getRecycledFileCount() {
        return pool.getRecycledFileCount();
    }

    /** Returns the capacity without the reserve. */
    long getCapacityBytes() {
        return config.capacityBytes() - config.reserveBytes();
    }

    /**
     * Returns the free space without the reserve. Small entries fill the index before the disk, so it is at most the part of the
     * capacity that is free in the index. Owners then throttle appends, while {@link #hasSpace} admits what frees the journal.
     */
    long getFreeBytes() {
        return Math.max(0, Math.min(getFreeBytesWithReserve() - config.reserveBytes(), computeIndexFreeBytes()));
    }

    /** Returns the part of the free space that owners need in order to truncate their logs. */
    long getReservedBytes() {
        return reservedBytes;
    }

    void addReservedBytes(long deltaBytes) {
        reservedBytes += deltaBytes;
    }

    /** A repair adds nothing to the backlog, so it may fill the journal further than the appends that it copies. */
    boolean hasSpace(Purpose purpose, int byteCount) {
        long writableBytes = getFreeBytesWithReserve() + computeOverdraftBytes();
        return switch (purpose) {
            case APPEND -> !batchWriter.isQueueFull() && writableBytes - config.reserveBytes() > byteCount;
            case RECOVERY -> writableBytes > byteCount;
            case REPAIR -> hasRepairSpace(Space.FINAL_RESERVE_PERCENT, byteCount);
            case SURPLUS_REPAIR -> hasRepairSpace(HIGH_PRIORITY_FREE_PERCENT, byteCount);
        };
    }

    private boolean hasRepairSpace(int levelPercent, int byteCount) {
        return !batchWriter.isQueueFull()
                && getFreeBytes() - reservedBytes > byteCount
                && new Space(getCapacityBytes(), getFreeBytes(), reservedBytes).computeBytesAboveLevel(levelPercent)
                        > byteCount;
    }

    /**
     * Returns, by container id, the truncation indexes that would leave no old file, and half of the capacity free after the
     * appends that are expected until the owners have truncated, even if {@code silentContainerIds} truncate nothing.
     */
    Map<Integer, Long> findTruncationIndexes(Set<Integer> silentContainerIds) {
        long expectedBytes = Math.min(pool.countBytesClosedWithin(TRUNCATION_LEAD_NANOS), getCapacityBytes() / 4);
        long targetFreeBytes = getCapacityBytes() / 2 + expectedBytes + config.reserveBytes();
        return pool.findTruncationIndexes(targetFreeBytes - getFreeBytesWithReserve(), silentContainerIds);
    }

    List<DataFile> getFiles() {
        return pool.getFiles();
    }

    /** Runs {@code onDurable}, possibly inside this call, once the container's current fence is on disk. */
    void syncFence(ContainerEntries container, Runnable onDurable) {
        long fenceEpoch = container.fenceEpoch;
        if (container.durableFenceEpoch >= fenceEpoch) {
            onDurable.run();
            return;
        }
        if (container.requestedFenceEpoch < fenceEpoch) {
            container.requestedFenceEpoch = fenceEpoch;
            manifestWriter.writeManifest(
                    () -> container.durableFenceEpoch = Math.max(container.durableFenceEpoch, fenceEpoch));
        }
        // A new owner opens a session and fences at nearly the same time, and one write serves both.
        manifestWriter.runAfterRequestedWrites(onDurable);
    }

    /** Records log starts, footers and synced lengths. These only shorten start-up and sharpen its damage detection. */
    void refreshManifest() {
        if (manifestOutdated) {
            manifestWriter.writeManifest(() -> {});
        }
    }

    void writeEntry(BatchWriter.Entry entry, Runnable onDurable) {
        writtenBytes += entry.content().readableBytes();
        batchWriter.writeEntry(entry, onDurable);
    }

    /** Returns the total length of the entries that were passed to {@link #writeEntry}. */
    long getWrittenBytes() {
        return writtenBytes;
    }

    EventLoop getLoop() {
        return loop;
    }

    void advanceStart(int containerId, LogStart start) {
        ContainerEntries container = entryIndex.getContainer(containerId);
        if (container.advanceStart(start)) {
            pool.releasePins(containerId, container.getStart());
            handleProgress();
        }
    }

    /** Passes the result of {@code request} to {@code consumer}, which owns it, possibly inside this call. Returns the bytes to read. */
    int readEntries(ContainerEntries container, ReadEntries request, Consumer<Message> consumer) {
        long firstIndex = request.range().firstIndex();
        EpochEntries epoch = container.findEpoch(request.writerEpoch());
        List<Span> spans = new ArrayList<>();
        List<StoredEntry> entries =
                epoch == null ? List.of() : epoch.selectEntries(request.range(), request.maxBytes(), spans);
        if (epoch == null || entries.isEmpty()) {
            consumer.accept(explainAbsence(container, request));
            return 0;
        }
        List<EntryInfo> infos = entries.stream().map(StoredEntry::getInfo).toList();
        disk.read(spans, content -> {
            // The file of a discarded entry may have been recycled during the read.
            boolean discarded = container.getStart().discards(request.writerEpoch(), firstIndex);
            int intactCount = discarded ? 0 : EntryChecks.countIntactEntries(infos, content);
            if (!discarded && intactCount < entries.size()) {
                LOGGER.warn(
                        "index={} of containerId={} in journal file={} failed its checksum",
                        firstIndex + intactCount,
                        container.containerId,
                        entries.get(intactCount).fileName());
                epoch.markDamaged(firstIndex + intactCount, entries.get(intactCount));
            }
            if (intactCount == 0) {
                content.release();
                consumer.accept(explainAbsence(container, request));
            } else {
                consumer.accept(createEntries(request, infos.subList(0, intactCount), content));
            }
        });
        return infos.stream().mapToInt(EntryInfo::length).sum();
    }

    void close() {
        closed = true;
        updateIndexProblem();
        manifestWriter.close();
        batchWriter.close();
    }

    private static Entries createEntries(ReadEntries request, List<EntryInfo> infos, ByteBuf content) {
        content.writerIndex(infos.stream().mapToInt(EntryInfo::length).sum());
        return new Entries(request.writerEpoch(), request.range().firstIndex(), infos, content);
    }

    private static Message explainAbsence(ContainerEntries container, ReadEntries request) {
        long index = request.range().firstIndex();
        return container.getStart().discards(request.writerEpoch(), index)
                ? container.getStart()
                : new Failure(
                        ErrorCode.UNAVAILABLE,
                        "the replica has no intact copy of index=%d of containerId=%d"
                                .formatted(index, container.containerId));
    }

    private long computeIndexFreeBytes() {
        double usedFraction = (double) entryIndex.getHeapBytes() / (double) config.maxIndexBytes();
        return usedFraction < MIN_REPORTED_INDEX_FRACTION
                ? Long.MAX_VALUE
                : (long) ((1 - usedFraction) * (double) getCapacityBytes());
    }

    /** Owners report only a lack of space, which the use of the disk would not explain. */
    private void updateIndexProblem() {
        boolean limiting = !closed
                && computeIndexFreeBytes()
                        < Math.min(
                                getFreeBytesWithReserve() - config.reserveBytes(),
                                getCapacityBytes() / 100 * INDEX_PROBLEM_FREE_PERCENT);
        if (limiting && !indexProblemRaised) {
            indexReporter.raiseProblem(
                    ("appends are delayed or refused until tiering frees the heap: the journal's index"
                                    + " of entries is near its limitBytes=%d, and reduces the free space that the journal"
                                    + " reports; for a longer backlog, add nodes or raise the heap")
                            .formatted(config.maxIndexBytes()));
        } else if (!limiting && indexProblemRaised) {
            indexReporter.clearProblem();
        }
        indexProblemRaised = limiting;
    }

    private long getFreeBytesWithReserve() {
        return pool.getFreeBytes() + batchWriter.getFreeBytes();
    }

    /**
     * Returns how far writes may exceed the capacity. Freeing space takes space, so a journal that starts too full, as after its
     * capacity was lowered, gets its reserves beyond the least that it has held since. They are not reported as free, so
     * owners use them only for the records that let them truncate.
     */
    private long computeOverdraftBytes() {
        long minUsedBytes = config.capacityBytes() - maxFreeBytes;
        long finalReserveBytes = Math.max(getCapacityBytes(), minUsedBytes) / 100 * Space.FINAL_RESERVE_PERCENT;
        return Math.max(
                0, config.reserveBytes() + finalReserveBytes + Math.min(reservedBytes, minUsedBytes) - maxFreeBytes);
    }

    private void resumeFile(DataFile file) {
        if (file.footerBytes > 0) {
            pool.closeFile(file);
        } else if (file.full) {
            batchWriter.finishFile(file);
        } else {
            batchWriter.resumeFile(file);
        }
    }

    private void resumeWrites() {
        batchWriter.startWrite();
    }

    private void handleProgress() {
        manifestOutdated = true;
        maxFreeBytes = Math.max(maxFreeBytes, getFreeBytesWithReserve());
        pool.prepareStandby();
        updateIndexProblem();
        onProgress.run();
    }

    private Manifest createManifest(long version) {
        manifestOutdated = false;
        return new Manifest(
                version,
                clusterId,
                List.copyOf(incarnations),
                entryIndex.getContainerStates(),
                pool.getFiles().stream().map(DataFile::getState).toList());
    }
}
