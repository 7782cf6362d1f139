package io.tierstream.protocolserver.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;

/** The last bytes of an object of {@code sizeBytes}. {@code content} is on the heap, and needs no release. */
public record ObjectTail(long sizeBytes, ByteBuf content) {
    /** Releases {@code content}. */
    public static ObjectTail copyAndRelease(long sizeBytes, ByteBuf content) {
        try {
            return new ObjectTail(sizeBytes, Unpooled.wrappedBuffer(ByteBufUtil.getBytes(content)));
        } finally {
            content.release();
        }
    }
}
