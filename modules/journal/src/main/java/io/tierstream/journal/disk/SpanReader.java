package io.tierstream.journal.disk;

import static io.tierstream.journal.disk.FileDisk.BLOCK_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tierstream.protocolserver.runtime.Disk.Span;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads unaligned spans with aligned system calls, one for each group of nearby spans. Blocks. Thread-safe. */
final class SpanReader {
    private static final int WINDOW_BYTES = 1 << 20;

    private static final ThreadLocal<ByteBuffer> WINDOW = ThreadLocal.withInitial(
            () -> ByteBuffer.allocateDirect(WINDOW_BYTES + BLOCK_BYTES).alignedSlice(BLOCK_BYTES));

    private final Function<String, @Nullable FileChannel> channelFinder;

    /** {@code channelFinder} returns null for the name of an absent file. */
    SpanReader(Function<String, @Nullable FileChannel> channelFinder) {
        this.channelFinder = channelFinder;
    }

    /** Returns the concatenation of {@code spans}, in a buffer that the caller owns. */
    ByteBuf readSpans(List<Span> spans, ByteBufAllocator allocator) throws IOException {
        ByteBuf result =
                allocator.directBuffer(spans.stream().mapToInt(Span::length).sum());
        try {
            int groupStart = 0;
            for (int index = 1; index <= spans.size(); index++) {
                if (index == spans.size() || !spans.get(index).isCloseAfter(spans.get(index - 1))) {
                    readGroup(spans.subList(groupStart, index), result);
                    groupStart = index;
                }
            }
            return result.retain();
        } finally {
            result.release();
        }
    }

    private void readGroup(List<Span> group, ByteBuf result) throws IOException {
        FileChannel channel = channelFinder.apply(group.getFirst().fileName());
        long groupEnd = group.getLast().position() + group.getLast().length();
        long alignedGroupEnd = (groupEnd + BLOCK_BYTES - 1) & -BLOCK_BYTES;
        ByteBuffer window = WINDOW.get();
        long windowStart = 0;
        long windowEnd = 0;
        for (Span span : group) {
            long position = span.position();
            long spanEnd = position + span.length();
            while (position < spanEnd) {
                if (position >= windowEnd) {
                    windowStart = position & -BLOCK_BYTES;
                    window.clear().limit((int) Math.min(WINDOW_BYTES, alignedGroupEnd - windowStart));
                    windowEnd = windowStart + (channel == null ? 0 : Math.max(0, channel.read(window, windowStart)));
                }
                if (position >= windowEnd) {
                    result.writeZero((int) (spanEnd - position));
                    break;
                }
                int length = (int) (Math.min(spanEnd, windowEnd) - position);
                result.writeBytes(window.slice((int) (position - windowStart), length));
                position += length;
            }
        }
    }
}
