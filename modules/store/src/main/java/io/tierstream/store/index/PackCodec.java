package io.tierstream.store.index;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.model.TierstreamException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** The stored form of a pack: the frames of its pages, and then the same bytes again, from which damage is repaired. */
public final class PackCodec {
    private PackCodec() {}

    public static byte[] encodePack(byte[] frames) {
        return ByteBuffer.allocate(2 * frames.length).put(frames).put(frames).array();
    }

    /** Returns the last key of each page. */
    public static List<IndexKey> readLastKeys(String packKey, ByteBuf pack) {
        List<IndexKey> keys = new ArrayList<>();
        for (int offset = 0; offset < pack.readableBytes() / 2; ) {
            offset += decodeEitherCopy(pack, offset, frames -> {
                keys.add(FrameCodec.decodeFrame(IndexPage.class, frames, "a page of objectKey=" + packKey)
                        .getLastKey());
                return frames.readerIndex();
            });
        }
        return keys;
    }

    /** Applies {@code decoder} to the bytes from {@code offset} on, in the second half if that fails in the first. */
    static <T> T decodeEitherCopy(ByteBuf pack, long offset, Function<ByteBuf, T> decoder) {
        int halfLength = pack.readableBytes() / 2;
        int startIndex = (int) Math.min(offset, halfLength);
        try {
            return decoder.apply(pack.slice(startIndex, halfLength - startIndex));
        } catch (TierstreamException _) {
            return decoder.apply(pack.slice(halfLength + startIndex, halfLength - startIndex));
        }
    }
}
