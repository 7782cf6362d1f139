package io.tierstream.s3emulator;

import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultFileRegion;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.ReferenceCounted;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Optional;

/** GetObject and HeadObject. The body is sent from the file with {@code sendfile}. */
record GetObjectOperation(ObjectDirectory objects, S3Request request, TransferCounter counter) implements Operation {
    private static final DateTimeFormatter HTTP_DATE = DateTimeFormatter.ofPattern(
                    "EEE, dd MMM yyyy HH:mm:ss 'GMT'", Locale.US)
            .withZone(ZoneOffset.UTC);

    @Override
    public Response execute() throws IOException {
        Path file = objects.resolveObject(request.bucket(), request.key());
        if (!Files.isRegularFile(file)) {
            throw createMissingKeyError();
        }
        try {
            Instant lastModified = Files.getLastModifiedTime(file).toInstant();
            FileChannel channel = FileChannel.open(file);
            try {
                // The size is that of the open file, which a concurrent PUT or DELETE does not change.
                return createResponse(new StoredObject(request.key(), channel.size(), lastModified), channel);
            } catch (IOException | RuntimeException e) {
                channel.close();
                throw e;
            }
        } catch (NoSuchFileException e) {
            throw createMissingKeyError();
        }
    }

    /** Takes ownership of {@code channel} unless it throws. */
    private Response createResponse(StoredObject object, FileChannel channel) throws IOException {
        Optional<ByteRange> requestedRange =
                ByteRange.parseHeader(request.headers().get(HttpHeaderNames.RANGE, ""), object.sizeBytes());
        ByteRange range = requestedRange.orElse(new ByteRange(0, object.sizeBytes()));
        ReferenceCounted body;
        if (request.method().equals("HEAD")) {
            channel.close();
            body = Unpooled.EMPTY_BUFFER;
        } else {
            counter.recordTransfer(range.getLength());
            body = new DefaultFileRegion(channel, range.start(), range.getLength());
        }
        Response response = Response.create(HttpResponseStatus.OK, range.getLength(), body)
                .setHeader(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_OCTET_STREAM)
                .setHeader(HttpHeaderNames.ACCEPT_RANGES, HttpHeaderValues.BYTES)
                .setHeader(HttpHeaderNames.ETAG, object.getEntityTag())
                .setHeader(HttpHeaderNames.LAST_MODIFIED, HTTP_DATE.format(object.lastModified()));
        if (requestedRange.isPresent()) {
            response.head().setStatus(HttpResponseStatus.PARTIAL_CONTENT);
            response.setHeader(
                    HttpHeaderNames.CONTENT_RANGE,
                    "bytes " + range.start() + "-" + (range.end() - 1) + "/" + object.sizeBytes());
        }
        return response;
    }

    private S3Exception createMissingKeyError() {
        return new S3Exception(
                S3Error.NO_SUCH_KEY, "key=%s does not exist in bucket=%s".formatted(request.key(), request.bucket()));
    }
}
