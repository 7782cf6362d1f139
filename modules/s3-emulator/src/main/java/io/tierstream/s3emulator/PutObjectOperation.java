package io.tierstream.s3emulator;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** PutObject and UploadPart. Streams the body to a temporary file, verifies its length and checksum, syncs it and commits it. */
final class PutObjectOperation implements Operation {
    private static final Logger LOG = LoggerFactory.getLogger(PutObjectOperation.class);
    private static final String DECODED_LENGTH_HEADER = "x-amz-decoded-content-length";

    /** One sync of a whole object would delay the syncs of a journal on the same disk by tens of milliseconds. */
    static final int MAX_UNSYNCED_BYTES = 2 << 20;

    private final S3Request request;
    private final TransferCounter counter;
    private final Committer committer;
    private final Map<String, Checksum> checksumsByHeader = new LinkedHashMap<>();
    private final HttpHeaders trailers = new DefaultHttpHeaders();
    private final @Nullable AwsChunkedDecoder chunkedDecoder;
    private final Path uploadFile;
    private final FileChannel channel;
    private long unsyncedBytes;

    interface Committer {
        /** Stores the verified and synced {@code uploadFile}, whose path the caller then deletes. Returns the entity tag. */
        String commitFile(Path uploadFile) throws IOException;
    }

    PutObjectOperation(ObjectDirectory objects, S3Request request, TransferCounter counter, Committer committer)
            throws IOException {
        this.committer = committer;
        this.request = request;
        this.counter = counter;
        objects.resolveObject(request.bucket(), request.key());
        HttpHeaders headers = request.headers();
        if (headers.contains("x-amz-copy-source")
                || headers.contains(HttpHeaderNames.IF_MATCH)
                || !headers.get(HttpHeaderNames.IF_NONE_MATCH, "*").equals("*")) {
            throw new S3Exception(
                    S3Error.NOT_IMPLEMENTED,
                    "PUT does not support x-amz-copy-source, If-Match, or an If-None-Match other than *");
        }
        addChecksumIfDeclared("x-amz-checksum-crc32", new CRC32());
        addChecksumIfDeclared("x-amz-checksum-crc32c", new CRC32C());
        boolean chunked = headers.get("x-amz-content-sha256", "").startsWith("STREAMING-")
                || headers.containsValue(HttpHeaderNames.CONTENT_ENCODING, "aws-chunked", true);
        chunkedDecoder = chunked ? new AwsChunkedDecoder(this::writeData, trailers) : null;
        uploadFile = objects.createUploadPath();
        channel = FileChannel.open(uploadFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    }

    private void addChecksumIfDeclared(String header, Checksum checksum) {
        if (request.headers().contains(header) || request.headers().containsValue("x-amz-trailer", header, true)) {
            checksumsByHeader.put(header, checksum);
        }
    }

    @Override
    public void appendBody(ByteBuf content) throws IOException {
        if (chunkedDecoder == null) {
            writeData(content);
        } else {
            chunkedDecoder.decodeContent(content);
        }
    }

    private void writeData(ByteBuf data) throws IOException {
        ByteBuffer buffer = data.nioBuffer();
        for (Checksum checksum : checksumsByHeader.values()) {
            checksum.update(buffer.duplicate());
        }
        while (buffer.hasRemaining()) {
            unsyncedBytes += channel.write(buffer);
        }
        if (unsyncedBytes >= MAX_UNSYNCED_BYTES) {
            unsyncedBytes = 0;
            channel.force(false);
        }
    }

    @Override
    public Response execute() throws IOException {
        try {
            long sizeBytes = channel.size();
            verifyLength(sizeBytes);
            Response response = Response.createEmpty(HttpResponseStatus.OK);
            checksumsByHeader.forEach(
                    (header, checksum) -> response.setHeader(header, verifyChecksum(header, checksum)));
            channel.force(false);
            response.setHeader(HttpHeaderNames.ETAG, committer.commitFile(uploadFile));
            counter.recordTransfer(sizeBytes);
            return response;
        } finally {
            deleteUploadFile();
        }
    }

    private void verifyLength(long sizeBytes) {
        if (chunkedDecoder != null && !chunkedDecoder.isComplete()) {
            throw new S3Exception(S3Error.INCOMPLETE_BODY, "the aws-chunked body ends before its final chunk");
        }
        String declaredLength = request.headers().get(DECODED_LENGTH_HEADER);
        if (declaredLength != null && S3Request.parseCount(DECODED_LENGTH_HEADER, declaredLength) != sizeBytes) {
            throw new S3Exception(
                    S3Error.INCOMPLETE_BODY,
                    "%s=%s, but the body has %d bytes".formatted(DECODED_LENGTH_HEADER, declaredLength, sizeBytes));
        }
    }

    /** Returns {@code checksum} in the form of a header value. */
    static String formatChecksum(Checksum checksum) {
        return Base64.getEncoder()
                .encodeToString(ByteBuffer.allocate(Integer.BYTES)
                        .putInt((int) checksum.getValue())
                        .array());
    }

    private String verifyChecksum(String header, Checksum checksum) {
        String actual = formatChecksum(checksum);
        String expected = request.headers().get(header, trailers.get(header, ""));
        if (!actual.equals(expected)) {
            throw new S3Exception(
                    S3Error.BAD_DIGEST, "%s=%s, but the body has checksum %s".formatted(header, expected, actual));
        }
        return actual;
    }

    @Override
    public void abort() {
        deleteUploadFile();
    }

    private void deleteUploadFile() {
        try (channel) {
            Files.deleteIfExists(uploadFile);
        } catch (IOException e) {
            LOG.warn("cannot delete uploadFile={}", uploadFile, e);
        }
    }
}
