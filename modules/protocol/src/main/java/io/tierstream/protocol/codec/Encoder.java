package io.tierstream.protocol.codec;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** Writes the primitives of one {@link RecordCodec} value. */
final class Encoder {
    private final ByteBuf output;
    private final boolean skipsArrays;
    private final int version;
    private final int peerVersion;
    private int requiredVersion;
    private @Nullable ByteBuf payload;
    private boolean versionWritten;

    /** The total length of the arrays that were left out. */
    private int skippedBytes;

    /**
     * @param skipsArrays whether the output lacks the content of strings and byte arrays, and serves only to measure
     * @param version the version of the output
     * @param peerVersion the latest version that the receiver decodes
     */
    Encoder(ByteBuf output, boolean skipsArrays, int version, int peerVersion) {
        this.version = version;
        this.peerVersion = peerVersion;
        this.requiredVersion = version;
        this.output = output;
        this.skipsArrays = skipsArrays;
    }

    int getVersion() {
        return version;
    }

    int getPeerVersion() {
        return peerVersion;
    }

    /** Records that the value contains something that {@code addedVersion} has added. */
    void requireVersion(int addedVersion) {
        requiredVersion = Math.max(requiredVersion, addedVersion);
    }

    /** The output is complete only if the result is {@link #getVersion}. */
    int getRequiredVersion() {
        return requiredVersion;
    }

    /** Writes the format version, unless the value already has it. */
    void writeVersion() {
        if (!versionWritten) {
            versionWritten = true;
            output.writeShort(RecordCodec.VERSION_MARKER).writeByte(version);
        }
    }

    void writeLong(long value) {
        Varints.writeSigned(value, output);
    }

    void writeBoolean(boolean value) {
        output.writeBoolean(value);
    }

    void writeArray(byte[] array) {
        writeLong(array.length);
        if (skipsArrays) {
            skippedBytes += array.length;
        } else {
            output.writeBytes(array);
        }
    }

    void writePayload(ByteBuf buffer) {
        if (payload != null) {
            throw new IllegalStateException("a value may contain only one ByteBuf");
        }
        payload = buffer;
        writeLong(buffer.readableBytes());
    }

    int getSkippedBytes() {
        return skippedBytes;
    }

    @Nullable
    ByteBuf getPayload() {
        return payload;
    }
}
