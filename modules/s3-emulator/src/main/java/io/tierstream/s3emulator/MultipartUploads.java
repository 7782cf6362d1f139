package io.tierstream.s3emulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The operations of multipart uploads. A part is a range of a temporary file, which for a copied part is a hard link to its
 * source, so bytes are copied only when the upload completes. Incomplete uploads do not outlive the process. Thread-safe.
 */
final class MultipartUploads {
    private static final int MIN_PART_BYTES = 5 << 20;
    private static final int MAX_PART_NUMBER = 10_000;
    private static final String COPY_SOURCE_HEADER = "x-amz-copy-source";

    private final ObjectDirectory objects;
    private final TransferCounter counter;
    private final LongAdder copiedByteCount = new LongAdder();
    private final Map<String, Upload> uploadsById = new ConcurrentHashMap<>();

    private record Upload(String bucket, String key, boolean partChecksums, Map<Long, Part> partsByNumber) {}

    private record Part(Path file, ByteRange range) {
        String getEntityTag() {
            return "\"" + file.getFileName() + "\"";
        }
    }

    /** {@code counter} counts each request that S3 bills as a write, and the bytes of request bodies. */
    MultipartUploads(ObjectDirectory objects, TransferCounter counter) {
        this.objects = objects;
        this.counter = counter;
    }

    /** Returns null unless {@code request} is about multipart uploads. */
    @Nullable
    Operation findOperation(S3Request request) throws IOException {
        if (request.parameters().containsKey("uploads")) {
            return switch (request.method()) {
                case "POST" -> () -> createUpload(request);
                case "GET" -> () -> listUploads(request.bucket());
                default -> null;
            };
        }
        if (!request.parameters().containsKey("uploadId")) {
            return null;
        }
        return switch (request.method()) {
            case "PUT" ->
                request.headers().contains(COPY_SOURCE_HEADER)
                        ? () -> copyPart(request)
                        : new PutObjectOperation(objects, request, counter, file -> storePart(request, file));
            case "POST" -> new XmlOperation(List.of("PartNumber", "ETag"), fields -> completeUpload(request, fields));
            case "DELETE" -> () -> abortUpload(request);
            default -> null;
        };
    }

    long getCopiedByteCount() {
        return copiedByteCount.sum();
    }

    private Response createUpload(S3Request request) {
        objects.resolveObject(request.bucket(), request.key());
        String uploadId = UUID.randomUUID().toString();
        boolean partChecksums = request.headers().contains("x-amz-checksum-algorithm", "CRC32C", true);
        uploadsById.put(
                uploadId, new Upload(request.bucket(), request.key(), partChecksums, new ConcurrentHashMap<>()));
        counter.recordTransfer(0);
        return new XmlWriter("InitiateMultipartUploadResult")
                .addElement("UploadId", uploadId)
                .toResponse(HttpResponseStatus.OK);
    }

    private Response listUploads(String bucket) {
        var xml = new XmlWriter("ListMultipartUploadsResult").addElement("IsTruncated", false);
        uploadsById.forEach((uploadId, upload) -> {
            if (upload.bucket.equals(bucket)) {
                xml.startElement("Upload")
                        .addElement("Key", upload.key)
                        .addElement("UploadId", uploadId)
                        .endElement();
            }
        });
        return xml.toResponse(HttpResponseStatus.OK);
    }

    private String storePart(S3Request request, Path file) throws IOException {
        return addPart(request, file, new ByteRange(0, Files.size(file))).getEntityTag();
    }

    private Response copyPart(S3Request request) throws IOException {
        String source = URLDecoder.decode(request.headers().get(COPY_SOURCE_HEADER), UTF_8);
        String[] bucketAndKey = source.replaceFirst("^/", "").split("/", 2);
        Path file = objects.resolveObject(bucketAndKey[0], bucketAndKey.length == 2 ? bucketAndKey[1] : "");
        Part part;
        try {
            long sizeBytes = Files.size(file);
            ByteRange range = ByteRange.parseHeader(request.headers().get(COPY_SOURCE_HEADER + "-range", ""), sizeBytes)
                    .orElse(new ByteRange(0, sizeBytes));
            part = addPart(request, file, range);
        } catch (NoSuchFileException e) {
            throw new S3Exception(S3Error.NO_SUCH_KEY, "%s=%s does not exist".formatted(COPY_SOURCE_HEADER, source));
        }
        var xml = new XmlWriter("CopyPartResult").addElement("ETag", part.getEntityTag());
        if (getUpload(request).partChecksums) {
            var checksum = new CRC32C();
            readPart(part, checksum::update);
            xml.addElement("ChecksumCRC32C", PutObjectOperation.formatChecksum(checksum));
        }
        counter.recordTransfer(0);
        copiedByteCount.add(part.range.getLength());
        return xml.toResponse(HttpResponseStatus.OK);
    }

    private synchronized Part addPart(S3Request request, Path file, ByteRange range) throws IOException {
        long partNumber = S3Request.parseCount("partNumber", request.getParameter("partNumber"));
        if (partNumber < 1 || partNumber > MAX_PART_NUMBER) {
            throw new S3Exception(
                    S3Error.INVALID_ARGUMENT,
                    "partNumber=%d is outside the range [1, %d]".formatted(partNumber, MAX_PART_NUMBER));
        }
        Upload upload = getUpload(request);
        var part = new Part(Files.createLink(objects.createUploadPath(), file), range);
        Part replaced = upload.partsByNumber.put(partNumber, part);
        if (replaced != null) {
            Files.delete(replaced.file);
        }
        return part;
    }

    private Response completeUpload(S3Request request, Map<String, List<String>> fields) throws IOException {
        List<Part> parts = selectParts(
                getUpload(request),
                fields.getOrDefault("PartNumber", List.of()),
                fields.getOrDefault("ETag", List.of()));
        Path file = objects.createUploadPath();
        StoredObject object;
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            for (Part part : parts) {
                readPart(part, buffer -> {
                    while (buffer.hasRemaining()) {
                        channel.write(buffer);
                    }
                    channel.force(false);
                });
            }
            object = StoredObject.fromAttributes(request.key(), Files.readAttributes(file, BasicFileAttributes.class));
            objects.commitUpload(file, request.bucket(), request.key(), false);
        } finally {
            Files.deleteIfExists(file);
        }
        removeUpload(request);
        counter.recordTransfer(0);
        return new XmlWriter("CompleteMultipartUploadResult")
                .addElement("Key", request.key())
                .addElement("ETag", object.getEntityTag())
                .toResponse(HttpResponseStatus.OK);
    }

    private static List<Part> selectParts(Upload upload, List<String> numbers, List<String> entityTags) {
        if (numbers.isEmpty() || numbers.size() != entityTags.size()) {
            throw new S3Exception(S3Error.MALFORMED_XML, "expected at least one Part, each with PartNumber and ETag");
        }
        List<Part> parts = new ArrayList<>();
        long previousNumber = 0;
        for (int index = 0; index < numbers.size(); index++) {
            long number = S3Request.parseCount("PartNumber", numbers.get(index));
            Part part = upload.partsByNumber.get(number);
            if (number <= previousNumber || part == null || !part.getEntityTag().equals(entityTags.get(index))) {
                throw new S3Exception(
                        S3Error.INVALID_PART,
                        "PartNumber=%d with ETag=%s is unknown or out of order"
                                .formatted(number, entityTags.get(index)));
            }
            if (index < numbers.size() - 1 && part.range.getLength() < MIN_PART_BYTES) {
                throw new S3Exception(
                        S3Error.ENTITY_TOO_SMALL,
                        "PartNumber=%d has %d bytes, expected at least %d"
                                .formatted(number, part.range.getLength(), MIN_PART_BYTES));
            }
            parts.add(part);
            previousNumber = number;
        }
        return parts;
    }

    private Response abortUpload(S3Request request) throws IOException {
        removeUpload(request);
        return Response.createEmpty(HttpResponseStatus.NO_CONTENT);
    }

    private synchronized void removeUpload(S3Request request) throws IOException {
        Upload upload = getUpload(request);
        uploadsById.remove(request.getParameter("uploadId"));
        for (Part part : upload.partsByNumber.values()) {
            Files.delete(part.file);
        }
    }

    private Upload getUpload(S3Request request) {
        Upload upload = uploadsById.get(request.getParameter("uploadId"));
        if (upload == null || !upload.bucket.equals(request.bucket()) || !upload.key.equals(request.key())) {
            throw new S3Exception(
                    S3Error.NO_SUCH_UPLOAD,
                    "uploadId=%s of key=%s does not exist".formatted(request.getParameter("uploadId"), request.key()));
        }
        return upload;
    }

    private static void readPart(Part part, BufferConsumer consumer) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(PutObjectOperation.MAX_UNSYNCED_BYTES);
        try (FileChannel channel = FileChannel.open(part.file)) {
            channel.position(part.range.start());
            while (channel.position() < part.range.end()) {
                buffer.clear().limit((int) Math.min(buffer.capacity(), part.range.end() - channel.position()));
                if (channel.read(buffer) < 0) {
                    throw new IOException("file=%s ends before %s".formatted(part.file, part.range));
                }
                consumer.consumeBuffer(buffer.flip());
            }
        }
    }

    private interface BufferConsumer {
        void consumeBuffer(ByteBuffer buffer) throws IOException;
    }
}
