package io.tierstream.protocol.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledUnsafeDirectByteBuf;
import io.netty.util.internal.CleanableDirectBuffer;
import io.netty.util.internal.PlatformDependent;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Direct memory behind a final class, whose accessors the compiler can inline. On a slice or a pooled buffer, reading one field is
 * a chain of about six virtual calls, and an append reads some 90 fields of each event. {@link Fields} takes the short path.
 */
public final class FlatBuffer extends UnpooledUnsafeDirectByteBuf {
    private final @Nullable IntFunction<CleanableDirectBuffer> memorySource;

    /** Creates an empty buffer that gets its memory from {@code memorySource}. Requires {@link PlatformDependent#hasUnsafe}. */
    public FlatBuffer(ByteBufAllocator allocator, int maxCapacity, IntFunction<CleanableDirectBuffer> memorySource) {
        super(allocator, 0, maxCapacity);
        this.memorySource = memorySource;
    }

    private FlatBuffer(ByteBuf source) {
        super(source.alloc(), source.nioBuffer(0, source.writerIndex()), source.writerIndex());
        this.memorySource = null;
        readerIndex(source.readerIndex());
    }

    /**
     * Returns a buffer with the same memory and indexes, which may be {@code source} itself. It is valid while {@code source} is,
     * and must be neither retained nor released.
     */
    public static ByteBuf borrowView(ByteBuf source) {
        boolean viewable = PlatformDependent.hasUnsafe() && source.isDirect() && source.nioBufferCount() == 1;
        return viewable && source.writerIndex() > 0 && !(source instanceof FlatBuffer)
                ? new FlatBuffer(source)
                : source;
    }

    @Override
    protected CleanableDirectBuffer allocateDirectBuffer(int capacity) {
        return memorySource == null ? super.allocateDirectBuffer(capacity) : memorySource.apply(capacity);
    }
}
