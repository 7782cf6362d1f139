package io.tierstream.s3emulator;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;

/**
 * Incrementally decodes the {@code aws-chunked} content encoding without copying the data. Signatures are ignored.
 *
 * <pre>
 * (hex-size [;chunk-signature=...] CRLF data CRLF)*  0 [;chunk-signature=...] CRLF  (name:value CRLF)*  CRLF
 * </pre>
 */
final class AwsChunkedDecoder {
    /** Receives the decoded data. The buffer is valid only during the call. */
    interface DataSink {
        void writeData(ByteBuf data) throws IOException;
    }

    private enum State {
        SIZE,
        DATA,
        DATA_END,
        TRAILER
    }

    private static final int MAX_LINE_LENGTH = 1024;
    private static final int MAX_TRAILER_COUNT = 16;

    private final DataSink sink;
    private final HttpHeaders trailers;
    private final StringBuilder partialLine = new StringBuilder();
    private State state = State.SIZE;
    private long remainingChunkBytes;

    /** Creates a decoder that adds the trailing headers to {@code trailers}. */
    AwsChunkedDecoder(DataSink sink, HttpHeaders trailers) {
        this.sink = sink;
        this.trailers = trailers;
    }

    void decodeContent(ByteBuf content) throws IOException {
        while (content.isReadable()) {
            if (state == State.DATA) {
                int length = (int) Math.min(remainingChunkBytes, content.readableBytes());
                sink.writeData(content.readSlice(length));
                remainingChunkBytes -= length;
                if (remainingChunkBytes == 0) {
                    state = State.DATA_END;
                }
            } else {
                decodeLineCharacter((char) content.readUnsignedByte());
            }
        }
    }

    /** Returns whether the final, empty chunk has been decoded. */
    boolean isComplete() {
        return state == State.TRAILER;
    }

    private void decodeLineCharacter(char character) {
        if (character == '\n') {
            decodeLine(partialLine.toString().strip());
            partialLine.setLength(0);
        } else if (partialLine.append(character).length() > MAX_LINE_LENGTH) {
            throw createError("a line is longer than %d bytes".formatted(MAX_LINE_LENGTH));
        }
    }

    private void decodeLine(String line) {
        if (state == State.SIZE) {
            String size = line.split(";", 2)[0];
            if (!size.matches("\\p{XDigit}{1,15}")) {
                throw createError("chunk size=%s is not hexadecimal".formatted(size));
            }
            remainingChunkBytes = Long.parseLong(size, 16);
            state = remainingChunkBytes == 0 ? State.TRAILER : State.DATA;
        } else if (state == State.DATA_END) {
            if (!line.isEmpty()) {
                throw createError("a chunk is longer than its declared size");
            }
            state = State.SIZE;
        } else if (!line.isEmpty()) {
            if (!line.matches("[\\w-]+:\\p{Print}*") || trailers.size() == MAX_TRAILER_COUNT) {
                throw createError(
                        "trailer=%s is not one of at most %d name:value lines".formatted(line, MAX_TRAILER_COUNT));
            }
            String[] nameAndValue = line.split(":", 2);
            trailers.add(nameAndValue[0], nameAndValue[1].strip());
        }
    }

    private static S3Exception createError(String reason) {
        return new S3Exception(S3Error.INVALID_REQUEST, "malformed aws-chunked body: " + reason);
    }
}
