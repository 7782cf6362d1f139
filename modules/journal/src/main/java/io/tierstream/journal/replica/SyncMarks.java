package io.tierstream.journal.replica;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.Checksums;
import io.tierstream.protocolserver.runtime.Disk;
import io.tierstream.protocolserver.runtime.Disk.FileInfo;
import io.tierstream.protocolserver.runtime.Disk.Span;
import io.tierstream.protocolserver.runtime.Disk.Write;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Records how far each data file is synced, after each batch and before its acknowledgement. The bytes of an invalid last
 * batch cannot tell a torn write from corruption; its mark can. The file has one block for each file index, and a mark fits
 * in one sector, so it is never torn.
 *
 * <pre>
 *  0  long generation of the data file
 *  8  int  length of its synced batches
 * 12  int  CRC32C of bytes 0-11, then zeros up to a block boundary
 * </pre>
 */
final class SyncMarks {
    private static final String FILE_NAME = "sync-marks";
    private static final int CHECKED_BYTES = Long.BYTES + Integer.BYTES;
    private static final int PREALLOCATED_BLOCK_BYTES = 4096;

    private SyncMarks() {}

    /** Returns the file that holds the marks of {@code dataFileCount} data files. */
    static FileInfo describeFile(long dataFileCount) {
        return new FileInfo(FILE_NAME, dataFileCount * PREALLOCATED_BLOCK_BYTES);
    }

    /** Returns the write that must follow the sync of the first {@code syncedBytes} of {@code file}. */
    static Write createMark(Disk disk, DataFile file, int syncedBytes) {
        ByteBuf mark = disk.allocateBuffer(disk.getBlockBytes())
                .writeLong(file.generation)
                .writeInt(syncedBytes);
        mark.writeInt(Checksums.computeChecksum(mark)).writeZero(disk.getBlockBytes() - mark.writerIndex());
        return new Write(FILE_NAME, getPosition(disk, file), mark);
    }

    /** Passes the marked length of {@code file}, or 0 if its mark is absent, corrupt or of an earlier generation. */
    static void readMark(Disk disk, DataFile file, IntConsumer consumer) {
        disk.read(List.of(new Span(FILE_NAME, getPosition(disk, file), CHECKED_BYTES + Integer.BYTES)), mark -> {
            boolean valid = mark.getLong(0) == file.generation
                    && mark.getInt(CHECKED_BYTES) == Checksums.computeChecksum(mark, 0, CHECKED_BYTES);
            int syncedBytes = valid ? mark.getInt(Long.BYTES) : 0;
            mark.release();
            consumer.accept(syncedBytes);
        });
    }

    private static long getPosition(Disk disk, DataFile file) {
        return (long) file.fileIndex * disk.getBlockBytes();
    }
}
