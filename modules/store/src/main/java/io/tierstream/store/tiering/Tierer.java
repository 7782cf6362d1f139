package io.tierstream.store.tiering;

import io.tierstream.protocol.runtime.Timer;
import io.tierstream.store.catalog.TieringCatalog;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.state.StoreRecord.WindowClosed;
import io.tierstream.store.state.Window;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Moves a container's log to object storage, one window at a time. A window is closed by size, by age, by a flush or by
 * journal pressure. Several upload in parallel, and their chunks commit in log order.
 */
public final class Tierer {
    private static final int MAX_UPLOADS = 32;
    private static final int MIN_FIRST_LIMIT_PERCENT = 10;
    private static final int MIN_LIMIT_PERCENT = 75;

    /** Twice the greatest configurable size. A larger window holds more memory and journal for little gain in compression. */
    private static final long MAX_WINDOW_BYTES = 512 << 20;

    /** An upload is repeated when later ones of this multiple of its size have completed. */
    private static final int OVERTAKING_FACTOR = 3;

    /** Reading a recovered backlog back would compete with the writers' resends, and with the recovery of other containers. */
    private static final long BACKLOG_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int MIN_UNINDEXED_LIMIT = 1 << 15;

    /** So many entries that await a flush of the index take about a thirtieth of the heap. */
    private static final long MAX_UNINDEXED_LIMIT = Runtime.getRuntime().maxMemory() / (12 << 10);

    private final ContainerContext context;
    private final TieringTarget target;
    private final TieringCatalog catalog;
    private final CompletableFuture<Void> firstManifest;
    private final TieringMonitor monitor;

    /** Closed windows whose closing record has committed, and which wait for memory. */
    private final Deque<Window> queuedWindows = new ArrayDeque<>();

    private final Deque<WindowUpload> uploads = new ArrayDeque<>();
    private final List<Waiter> waiters = new ArrayList<>();

    /**
     * The part of the size and age limits that applies to the open window. It is random, since containers with equal load
     * would otherwise all encode and upload at the same time.
     */
    private int limitPercent;

    /**
     * After the recovery of a backlog, it starts at 0, and grows with each completed upload and at doubling intervals. Reading
     * many windows back at once would delay appends, by disk reads and page faults.
     */
    private int uploadLimit = MAX_UPLOADS;

    /** The recent entries at the last failed flush. They do not count, so that a damaged index does not stop tiering. */
    private int unflushableEntryCount;

    private boolean flushingIndex;
    private int uploadingRunCount;
    private boolean compressible;
    private @Nullable Timer ageTimer;
    private @Nullable Timer backlogTimer;

    private record Waiter(Object owner, long endIndex, Runnable task) {}

    /** Uploads wait for the first manifest, which follows the check that the bucket is of this history. */
    public Tierer(ContainerContext context, TieringTarget target, TieringCatalog catalog) {
        this.catalog = catalog;
        this.firstManifest = catalog.awaitOpened();
        this.context = context;
        this.target = target;
        this.limitPercent = context.loop().getRandom().nextInt(MIN_FIRST_LIMIT_PERCENT, 101);
        context.state().getWindows().stream().filter(Window::isClosed).forEach(queuedWindows::addLast);
        this.monitor = new TieringMonitor(context.loop(), target.keys().getContainerId(), this::describeOldestStage);
        queuedWindows.forEach(_ -> monitor.onWindowClosed());
        if (!queuedWindows.isEmpty()) {
            uploadLimit = 0;
            scheduleLimitIncrease(BACKLOG_DELAY_NANOS);
        }
        var _ = firstManifest.thenRun(this::startUploads);
    }

    /** Closes the open window if it is full, and starts uploads. Called after recovery and after each commit. */
    public void advanceTiering() {
        Window window = context.state().findOpenWindow();
        if (window != null && ageTimer == null) {
            long ageNanos = scaleLimit(context.config().windowAgeNanos());
            ageTimer = context.loop().schedule(ageNanos, () -> closeWindowBelow(Long.MAX_VALUE));
        }
        if (window != null && window.getBlockBytes() >= scaleLimit(getWindowBytes())) {
            closeWindowBelow(Long.MAX_VALUE);
        }
        startUploads();
    }

    /** Closes the open window if it has events before {@code hourMicros}, so that its chunks lie in one partition of a table. */
    public void startHour(long hourMicros) {
        Window window = context.state().findOpenWindow();
        if (window != null && window.getMinAppendTimeMicros() < hourMicros) {
            closeWindowBelow(Long.MAX_VALUE);
        }
    }

    /** Closes the open window if it starts below {@code endIndex}. */
    public void closeWindowBelow(long endIndex) {
        Window window = context.state().findOpenWindow();
        if (window != null && window.getFirstIndex() < endIndex) {
            cancelAgeTimer();
            limitPercent = context.loop().getRandom().nextInt(MIN_LIMIT_PERCENT, 101);
            context.writer().appendRecord(new WindowClosed());
            monitor.onWindowClosed();
            context.writer().runAfterCommit(() -> queuedWindows.addLast(window));
        }
    }

    /**
     * Runs {@code task} when the state has no untiered event below {@code endIndex}, unless {@code owner} is removed first.
     * The record that makes it so may still be uncommitted.
     */
    public void runWhenTiered(Object owner, long endIndex, Runnable task) {
        waiters.add(new Waiter(owner, endIndex, task));
        runSatisfiedWaiters();
    }

    public void removeWaiters(Object owner) {
        waiters.removeIf(waiter -> waiter.owner.equals(owner));
    }

    public void close() {
        cancelAgeTimer();
        if (backlogTimer != null) {
            backlogTimer.cancel();
        }
        uploads.forEach(WindowUpload::cancel);
        monitor.close();
    }

    private String describeOldestStage() {
        if (!uploads.isEmpty()) {
            return uploads.getFirst().describeStage();
        } else if (queuedWindows.isEmpty()) {
            return "the commit of its end in the journal";
        } else if (!firstManifest.isDone()) {
            return "the first check of the bucket";
        }
        return "a flush of the index to the bucket";
    }

    private long getWindowBytes() {
        return Math.min(
                MAX_WINDOW_BYTES,
                compressible
                        ? context.budget().getCompressibleWindowBytes()
                        : context.budget().getWindowBytes());
    }

    private long scaleLimit(long limit) {
        return limit / 100 * limitPercent;
    }

    private void scheduleLimitIncrease(long delayNanos) {
        backlogTimer = context.loop().schedule(delayNanos, () -> {
            increaseUploadLimit();
            if (uploadLimit < MAX_UPLOADS) {
                scheduleLimitIncrease(2 * delayNanos);
            }
        });
    }

    private void increaseUploadLimit() {
        uploadLimit = Math.min(uploadLimit + 1, MAX_UPLOADS);
        startUploads();
    }

    private void startUploads() {
        while (firstManifest.isDone() && !queuedWindows.isEmpty() && uploads.size() < uploadLimit) {
            long byteCount = queuedWindows.getFirst().getBlockBytes();
            long uploadingBytes =
                    uploads.stream().mapToLong(WindowUpload::getMemoryBytes).sum();
            if (uploadingBytes > 0
                    && uploadingBytes + byteCount > context.budget().getMemoryBytes()) {
                return;
            }
            if (uploadingRunCount >= getUnindexedLimit() || flushIndexIfBehind()) {
                return;
            }
            uploadingRunCount += queuedWindows.getFirst().getRunCount();
            var upload = new WindowUpload(
                    context,
                    target,
                    catalog.getUploadFence(),
                    queuedWindows.removeFirst(),
                    this::startUploads,
                    this::commitUploads);
            uploads.addLast(upload);
            upload.loadEntries();
        }
    }

    /** Returns whether uploads must wait for a flush. They do not if only tiering can free the journal space that it needs. */
    private boolean flushIndexIfBehind() {
        unflushableEntryCount = Math.min(unflushableEntryCount, getRecentEntryCount());
        if (getRecentEntryCount() - unflushableEntryCount < getUnindexedLimit() || !catalog.canFlushIndex()) {
            return false;
        }
        if (!flushingIndex) {
            flushingIndex = true;
            var _ = catalog.flushIndex()
                    .thenAccept(flushed -> context.loop().schedule(0, () -> {
                        flushingIndex = false;
                        unflushableEntryCount = flushed ? 0 : getRecentEntryCount();
                        startUploads();
                    }));
        }
        return true;
    }

    /**
     * Returns the limit on the runs of the uploads, and on the entries that await a flush of the index. Each takes over ten times
     * the heap of a packed run, so a backlog must not be tiered faster than it is indexed. A flush rewrites a page for each
     * segment, so with many segments it covers more entries, as far as the heap allows.
     */
    private long getUnindexedLimit() {
        return Math.max(
                MIN_UNINDEXED_LIMIT,
                Math.min((long) MAX_UPLOADS * context.state().getSegmentCount(), MAX_UNINDEXED_LIMIT));
    }

    private int getRecentEntryCount() {
        return context.state().getCatalog().getRecentEntries().size();
    }

    /** A complete upload holds no memory, so one slow request does not stop the windows behind it from uploading. */
    private void commitUploads(WindowUpload completed) {
        compressible = completed.getStoredBytes() < completed.getWindowBytes() / 2;
        while (!uploads.isEmpty() && uploads.getFirst().isComplete()) {
            WindowUpload upload = uploads.removeFirst();
            uploadingRunCount -= upload.getRunCount();
            catalog.getUploadFence().logConfirmations();
            context.writer().appendRecord(upload.createRecord());
            monitor.onWindowTiered();
        }
        repeatOvertakenUpload();
        runSatisfiedWaiters();
        increaseUploadLimit();
    }

    /** A stalled request would otherwise hold back every later commit, and so the journal, until its timeout. */
    private void repeatOvertakenUpload() {
        long overtakingBytes = uploads.stream()
                .filter(WindowUpload::isComplete)
                .mapToLong(WindowUpload::getStoredBytes)
                .sum();
        if (!uploads.isEmpty()
                && overtakingBytes > OVERTAKING_FACTOR * uploads.getFirst().getStoredBytes()) {
            uploads.getFirst().repeatRequests();
        }
    }

    private void runSatisfiedWaiters() {
        long firstUntieredIndex = context.state().getFirstUntieredIndex();
        for (Iterator<Waiter> iterator = waiters.iterator(); iterator.hasNext(); ) {
            Waiter waiter = iterator.next();
            if (waiter.endIndex <= firstUntieredIndex) {
                iterator.remove();
                waiter.task.run();
            }
        }
    }

    private void cancelAgeTimer() {
        if (ageTimer != null) {
            ageTimer.cancel();
            ageTimer = null;
        }
    }
}
