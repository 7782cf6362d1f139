package io.tierstream.protocolserver.runtime;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.List;
import java.util.function.Consumer;

/**
 * One directory of files with asynchronous, durable writes. Confined to the event loop given to {@link #open}, on which
 * its callbacks run. A write starts only when the earlier writes to its file are synced; other operations complete
 * in any order.
 *
 * <p>The first I/O error takes the disk out of service: it is reported once, nothing is retried, and no other callback
 * runs until the next {@link #open}.
 */
public interface Disk {
    /** A file and its length. */
    record FileInfo(String name, long length) {}

    /** The readable bytes of {@code buffer}, for {@code position} of a file. */
    record Write(String fileName, long position, ByteBuf buffer) {}

    /** A byte range of a file, with no alignment requirement. */
    record Span(String fileName, long position, int length) {
        /** Reading a gap of this size costs about as much as another system call. */
        private static final int MAX_GAP_BYTES = 64 << 10;

        /** Returns whether this span follows {@code previous} closely enough that one system call reads both. */
        public boolean isCloseAfter(Span previous) {
            long gapBytes = position - previous.position - previous.length;
            return fileName.equals(previous.fileName) && gapBytes >= 0 && gapBytes <= MAX_GAP_BYTES;
        }
    }

    /**
     * Makes the writes of earlier processes durable, except failed ones, and lists the files in name order. Called first, and
     * again after a failure. No operation or callback of an earlier call follows {@code onOpened}.
     *
     * @param onFailure receives the description of the first I/O error
     */
    void open(EventLoop loop, Consumer<List<FileInfo>> onOpened, Consumer<String> onFailure);

    /** Returns the power of two to which the positions and lengths of writes are aligned. */
    int getBlockBytes();

    /** Returns an empty buffer, which the caller owns, whose index 0 has the memory alignment that writes need. */
    ByteBuf allocateBuffer(int capacity);

    /**
     * Writes and syncs the readable bytes of {@code buffer}, creating the file if it is absent. Takes ownership of one
     * reference. If the process or the machine stops before {@code onSynced} runs, each sector is either old or new.
     */
    default void write(String fileName, long position, ByteBuf buffer, Runnable onSynced) {
        writeInOrder(List.of(new Write(fileName, position, buffer)), onSynced);
    }

    /**
     * Does each of {@code writes} as {@link #write} does, once the previous one is synced and without waiting for the event loop.
     * For their order among other writes, all count as writes to the file of the first.
     */
    void writeInOrder(List<Write> writes, Runnable onSynced);

    /** Reads the concatenation of {@code spans} into a buffer that the consumer owns. Absent bytes read as zeros. */
    void read(List<Span> spans, Consumer<ByteBuf> consumer);

    /** Shortens a file that has no write in progress to at most {@code length}. A power loss can undo this. */
    void truncate(String fileName, long length, Runnable onTruncated);

    /** Deletes a file that has no operation in progress. The file can reappear after a power loss. */
    void delete(String fileName, Runnable onDeleted);
}
