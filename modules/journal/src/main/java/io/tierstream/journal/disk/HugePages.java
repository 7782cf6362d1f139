package io.tierstream.journal.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;

/**
 * Asks Linux to back buffers with transparent huge pages. A direct write from such a buffer is one contiguous transfer for the
 * device, instead of one for each 4 KiB. The measurements are in {@code journal/journal-disk-io.md}. Thread-safe.
 */
@SuppressWarnings("restricted") // The launcher enables native access.
final class HugePages {
    static final int PAGE_BYTES = 2 << 20;

    private static final int MADV_DONTNEED = 4;
    private static final int MADV_HUGEPAGE = 14;

    private final MethodHandle madvise = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("madvise"),
                    FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

    /**
     * Discards the pages of {@code buffer}, so that its next use maps huge ones. A kernel that has none maps small ones.
     *
     * @param buffer direct, and aligned to {@link #PAGE_BYTES} in address and length
     */
    void remapBuffer(ByteBuffer buffer) {
        MemorySegment memory = MemorySegment.ofBuffer(buffer);
        try {
            if ((int) madvise.invokeExact(memory, memory.byteSize(), MADV_HUGEPAGE) == 0) {
                int _ = (int) madvise.invokeExact(memory, memory.byteSize(), MADV_DONTNEED);
            }
        } catch (Throwable error) {
            throw new IllegalStateException("cannot call madvise", error);
        }
    }
}
