package io.tierstream.protocolserver.security;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.TierstreamException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Binds a slice to its stream. The history service has no metadata, and one chunk can hold slices of many streams, so a
 * client must prove that a container named the slice. It sees the object key as {@code KEY|STREAM|START|END|MAC}. Thread-safe.
 */
final class SliceSigner {
    private static final String ALGORITHM = "HmacSHA256";
    private static final String SEPARATOR = "|"; // In no object key or stream name.

    private final ThreadLocal<Mac> macs;

    /** A slice as stored, and the stream that it belongs to. */
    record StreamSlice(String streamName, Slice slice) {}

    @SuppressWarnings("ThreadLocalUsage") // Each instance has its own key.
    SliceSigner(Bytes key) {
        this.macs = ThreadLocal.withInitial(() -> createMac(key));
    }

    Slice signSlice(String streamName, Slice slice) {
        String claim = String.join(
                SEPARATOR,
                slice.objectKey(),
                streamName,
                Long.toString(slice.byteOffset()),
                Long.toString(slice.byteOffset() + slice.byteLength()));
        return slice.withObjectKey(claim + SEPARATOR + computeMac(claim));
    }

    /** Reverses {@link #signSlice} for a slice or a part of its bytes, or throws {@code PERMISSION_DENIED}. */
    StreamSlice verifySlice(Slice signed) {
        String text = signed.objectKey();
        int macIndex = text.lastIndexOf(SEPARATOR);
        String claim = text.substring(0, Math.max(macIndex, 0));
        if (MessageDigest.isEqual(
                computeMac(claim).getBytes(StandardCharsets.UTF_8),
                text.substring(macIndex + 1).getBytes(StandardCharsets.UTF_8))) {
            String[] fields = claim.split("\\" + SEPARATOR);
            if (signed.byteOffset() >= Long.parseLong(fields[2])
                    && signed.byteOffset() <= Long.parseLong(fields[3]) - Math.max(signed.byteLength(), 0)) {
                return new StreamSlice(fields[1], signed.withObjectKey(fields[0]));
            }
        }
        throw new TierstreamException(ErrorCode.PERMISSION_DENIED, "the slice has no valid signature of a container");
    }

    private String computeMac(String claim) {
        return Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString(macs.get().doFinal(claim.getBytes(StandardCharsets.UTF_8)));
    }

    private static Mac createMac(Bytes key) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(key.getArray(), ALGORITHM));
            return mac;
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException(exception);
        }
    }
}
