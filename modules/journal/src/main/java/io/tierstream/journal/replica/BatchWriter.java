package io.tierstream.journal.replica;

import static io.tierstream.journal.replica.BatchFormat.HEADER_BYTES;

import io.netty.buffer.ByteBuf;
import io.tierstream.journal.JournalConfig;
import io.tierstream.protocol.codec.Checksums;
import io.tierstream.protocol.runtime.BatchPolicy;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.runtime.Disk;
import io.tierstream.protocolserver.runtime.Disk.Write;
import io.tierstream.protocolserver.runtime.RateMeter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Group commit: copies the entries of all containers into aligned batches, and writes the batches in order. A full batch is
 * submitted at once, and a partial one when the disk is idle. Only batches of one file are submitted together, which the
 * disk writes one at a time, so only the last batch of the journal can be torn. A batch is complete once {@link SyncMarks}
 * has recorded it. Confined to the replica's event loop.
 */
final class BatchWriter {
    private static final int MAX_QUEUED_BATCH_COUNT = 16;

    /** An entry to write. The writer copies {@code content} and does not take ownership of it. */
    record Entry(int containerId, long writerEpoch, long index, long commitIndex, int checksum, ByteBuf content) {}

    private static final class Batch {
        final DataFile file;
        final ByteBuf buffer;
        final List<Fragment> fragments = new ArrayList<>();
        final List<Runnable> callbacks = new ArrayList<>();
        final int position;

        Batch(DataFile file, ByteBuf buffer) {
            this.file = file;
            this.buffer = buffer.clear().writerIndex(HEADER_BYTES);
            this.position = file.assignedBytes;
        }
    }

    private final EventLoop loop;
    private final JournalConfig config;
    private final Disk disk;
    private final BatchFormat format;
    private final FilePool pool;
    private final EntryIndex entryIndex;
    private final Runnable onSynced;
    private final RateMeter byteRate;
    private final Deque<Batch> finishedBatches = new ArrayDeque<>();
    private final Deque<Batch> submittedBatches = new ArrayDeque<>();
    private final Deque<ByteBuf> spareBuffers = new ArrayDeque<>();
    private @Nullable DataFile activeFile;
    private @Nullable Batch openBatch;
    private long writeStartNanos;
    private long nextWriteNanos;
    private boolean writeScheduled;
    private boolean closed;

    /** {@code onSynced} runs after the callbacks of each batch, and after each footer. */
    BatchWriter(
            EventLoop loop, JournalConfig config, Disk disk, FilePool pool, EntryIndex entryIndex, Runnable onSynced) {
        this.loop = loop;
        this.config = config;
        this.disk = disk;
        this.format = new BatchFormat(disk.getBlockBytes());
        this.pool = pool;
        this.entryIndex = entryIndex;
        this.onSynced = onSynced;
        this.nextWriteNanos = loop.getNanos();
        this.byteRate = new RateMeter(loop.getNanos());
    }

    /** Continues the file that was active before a restart, so that repeated restarts use no space. */
    void resumeFile(DataFile file) {
        activeFile = file;
    }

    /** Ends the writes to {@code file}, and closes it once its batches and its footer are synced. */
    void finishFile(DataFile file) {
        file.full = true;
        writeFooterIfReady(file);
    }

    boolean isQueueFull() {
        return finishedBatches.size() + submittedBatches.size() >= MAX_QUEUED_BATCH_COUNT;
    }

    /** Returns the space that is left in the active file. */
    int getFreeBytes() {
        if (activeFile == null) {
            return 0;
        }
        int openBytes = openBatch == null ? 0 : openBatch.buffer.writerIndex();
        return Math.max(0, getBytesBeforeFooter(activeFile) - openBytes);
    }

    /** Queues {@code entry}. {@code callback} runs when it is durable and indexed, in the order of these calls. */
    void writeEntry(Entry entry, Runnable callback) {
        int entryLength = entry.content.readableBytes();
        int offset = 0;
        Batch batch;
        do {
            batch = prepareBatch(entryLength - offset);
            int length = Math.min(entryLength - offset, getPayloadCapacity(batch));
            addFragment(batch, entry, offset, length);
            offset += length;
        } while (offset < entryLength);
        batch.callbacks.add(callback);
        scheduleWrite();
    }

    /** Submits the full batches now, and the partial one after the present input and {@link #nextWriteNanos}. */
    private void scheduleWrite() {
        submitFinishedBatches();
        if (openBatch == null || !submittedBatches.isEmpty() || writeScheduled) {
            return;
        }
        writeScheduled = true;
        Runnable task = () -> {
            writeScheduled = false;
            startWrite();
        };
        long delayNanos = nextWriteNanos - loop.getNanos();
        if (delayNanos > 0) {
            loop.schedule(delayNanos, task);
        } else {
            loop.execute(task);
        }
    }

    /** Submits what may be written now. */
    void startWrite() {
        if (submittedBatches.isEmpty() && finishedBatches.isEmpty() && openBatch != null && openBatch.file.registered) {
            finishOpenBatch();
        }
        submitFinishedBatches();
    }

    void close() {
        closed = true;
        finishOpenBatch();
        finishedBatches.addAll(submittedBatches);
        submittedBatches.clear();
        finishedBatches.forEach(batch -> batch.buffer.release());
        finishedBatches.clear();
        spareBuffers.forEach(ByteBuf::release);
        spareBuffers.clear();
    }

    /** Returns a batch with space for all of {@code payloadBytes}, or an empty one with space for some. */
    private Batch prepareBatch(int payloadBytes) {
        if (openBatch != null && getPayloadCapacity(openBatch) >= payloadBytes) {
            return openBatch;
        }
        finishOpenBatch();
        if (activeFile == null || getBytesBeforeFooter(activeFile) < format.computeLength(1, 1)) {
            if (activeFile != null) {
                finishFile(activeFile);
            }
            activeFile = pool.takeFile();
        }
        ByteBuf buffer = spareBuffers.isEmpty() ? disk.allocateBuffer(config.batchBytes()) : spareBuffers.pop();
        openBatch = new Batch(activeFile, buffer);
        return openBatch;
    }

    /** Returns the unassigned bytes of {@code file}, less a footer that lists one more fragment. */
    private int getBytesBeforeFooter(DataFile file) {
        return config.fileBytes() - file.assignedBytes - format.computeLength(0, file.fragments.size() + 1);
    }

    private int getPayloadCapacity(Batch batch) {
        int maxLength = Math.min(config.batchBytes(), getBytesBeforeFooter(batch.file)) & -format.getBlockBytes();
        return maxLength - batch.buffer.writerIndex() - (batch.fragments.size() + 1) * Fragment.ENCODED_BYTES;
    }

    private void addFragment(Batch batch, Entry entry, int offset, int length) {
        ByteBuf content = entry.content;
        int contentIndex = content.readerIndex() + offset;
        var fragment = new Fragment(
                entry.containerId,
                entry.writerEpoch,
                entry.index,
                entry.commitIndex,
                content.readableBytes(),
                entry.checksum,
                offset,
                batch.position + batch.buffer.writerIndex(),
                length,
                length == content.readableBytes()
                        ? entry.checksum
                        : Checksums.computeChecksum(content, contentIndex, length));
        batch.buffer.writeBytes(content, contentIndex, length);
        batch.fragments.add(fragment);
        batch.file.fragments.add(fragment);
    }

    private void finishOpenBatch() {
        if (openBatch != null) {
            DataFile file = openBatch.file;
            format.finishBatch(
                    openBatch.buffer,
                    BatchFormat.BATCH_MAGIC,
                    file.generation,
                    openBatch.position,
                    openBatch.fragments);
            file.assignedBytes += openBatch.buffer.readableBytes();
            finishedBatches.add(openBatch);
            openBatch = null;
        }
    }

    private void submitFinishedBatches() {
        while (!finishedBatches.isEmpty()) {
            Batch batch = finishedBatches.element();
            if (!batch.file.registered
                    || (!submittedBatches.isEmpty()
                            && submittedBatches.getLast().file.fileIndex != batch.file.fileIndex)) {
                return;
            }
            submittedBatches.add(finishedBatches.remove());
            submitBatch(batch);
        }
    }

    /**
     * On an idle disk, the mark follows its batch without a pass through the loop. Under a backlog, it overlaps the next batch.
     * Either way it is written after its batch and after all earlier marks.
     */
    private void submitBatch(Batch batch) {
        var data = new Write(batch.file.name, batch.position, batch.buffer.retainedSlice());
        if (submittedBatches.size() == 1) {
            writeStartNanos = loop.getNanos();
            disk.writeInOrder(List.of(data, createMark(batch)), () -> completeWrite(batch));
            return;
        }
        disk.writeInOrder(List.of(data), () -> {
            if (!closed) {
                disk.writeInOrder(List.of(createMark(batch)), () -> completeWrite(batch));
            }
        });
    }

    private Write createMark(Batch batch) {
        return SyncMarks.createMark(disk, batch.file, batch.position + batch.buffer.readableBytes());
    }

    private void completeWrite(Batch batch) {
        if (closed) {
            return;
        }
        submittedBatches.remove();
        long nowNanos = loop.getNanos();
        byteRate.recordCount(batch.buffer.readableBytes(), nowNanos);
        long delayNanos = BatchPolicy.computeWriteDelayNanos(byteRate.getCountPerSecond(), nowNanos - writeStartNanos);
        nextWriteNanos = nowNanos + delayNanos;
        if (delayNanos > 0) {
            scheduleWrite();
        } else {
            startWrite();
        }
        batch.file.syncedBytes = batch.position + batch.buffer.readableBytes();
        if (spareBuffers.size() < MAX_QUEUED_BATCH_COUNT) {
            spareBuffers.push(batch.buffer);
        } else {
            batch.buffer.release();
        }
        batch.fragments.forEach(fragment -> entryIndex.addFragment(batch.file, fragment));
        batch.callbacks.forEach(Runnable::run);
        writeFooterIfReady(batch.file);
        onSynced.run();
    }

    private void writeFooterIfReady(DataFile file) {
        if (!file.full || file.syncedBytes < file.assignedBytes) {
            return;
        }
        int footerBytes = format.computeLength(0, file.fragments.size());
        ByteBuf footer = disk.allocateBuffer(footerBytes).writerIndex(HEADER_BYTES);
        format.finishBatch(footer, BatchFormat.FOOTER_MAGIC, file.generation, file.syncedBytes, file.fragments);
        disk.write(file.name, file.syncedBytes, footer, () -> {
            if (!closed) {
                file.footerBytes = footerBytes;
                pool.closeFile(file);
                onSynced.run();
            }
        });
    }
}
