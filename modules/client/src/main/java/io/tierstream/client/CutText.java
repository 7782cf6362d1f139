package io.tierstream.client;

import io.netty.buffer.Unpooled;
import io.tierstream.client.GroupStart.Cut;
import io.tierstream.protocol.codec.RecordCodec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The stored text of a cut: {@code cut2-} and the URL-safe Base64 of the gzipped {@link RecordCodec} value, so that it has
 * gzip's checksum. Format versions 1 and 2 wrote {@code cut1-} and the Base64 of the value itself.
 */
final class CutText {
    private static final String PLAIN_PREFIX = "cut1-";
    private static final String GZIP_PREFIX = "cut2-";

    /** No larger cut fits a frame. */
    private static final int MAX_VALUE_BYTES = 48 << 20;

    /** Bounds the heap that a short text can expand to. It is ten times the limit of a stream's segments. */
    private static final int MAX_POSITION_COUNT = 1_000_000;

    private CutText() {}

    static boolean hasPrefix(String text) {
        return text.startsWith(GZIP_PREFIX) || text.startsWith(PLAIN_PREFIX);
    }

    static String encodeCut(Cut cut) {
        var output = new ByteArrayOutputStream();
        try (var gzip = new GZIPOutputStream(output)) {
            gzip.write(RecordCodec.encodeToArray(Cut.class, cut));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return GZIP_PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(output.toByteArray());
    }

    static Cut decodeCut(String text) {
        if (!hasPrefix(text)) {
            throw OptionChecks.createError("a cut must start with '%s' or '%s'".formatted(GZIP_PREFIX, PLAIN_PREFIX));
        }
        byte[] bytes;
        try {
            bytes = Base64.getUrlDecoder().decode(text.substring(GZIP_PREFIX.length()));
        } catch (IllegalArgumentException exception) {
            throw OptionChecks.createError("the cut is not Base64: " + exception.getMessage());
        }
        if (text.startsWith(GZIP_PREFIX)) {
            return decodeValue(decompressValue(bytes));
        }
        // The nonce 0 matches only the streams that existed when this text was written.
        Cut cut = decodeValue(bytes);
        return new Cut(cut.streamId(), cut.positions(), cut.fromMicros(), 0L);
    }

    private static Cut decodeValue(byte[] value) {
        return RecordCodec.decode(Cut.class, Unpooled.wrappedBuffer(value), MAX_POSITION_COUNT);
    }

    private static byte[] decompressValue(byte[] bytes) {
        try (var gzip = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
            byte[] value = gzip.readNBytes(MAX_VALUE_BYTES);
            if (gzip.read() >= 0) {
                throw OptionChecks.createError("the cut exceeds the limit of %d bytes".formatted(MAX_VALUE_BYTES));
            }
            return value;
        } catch (IOException exception) {
            throw OptionChecks.createError("the cut is incomplete or altered: " + exception);
        }
    }
}
