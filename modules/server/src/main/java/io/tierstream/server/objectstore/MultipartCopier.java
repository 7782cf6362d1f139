package io.tierstream.server.objectstore;

import static io.tierstream.server.objectstore.S3ObjectStore.requireField;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.client.cluster.Futures;
import io.tierstream.protocol.codec.Checksums;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocolserver.runtime.ObjectRange;
import java.net.HttpURLConnection;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.CopyPartResult;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Joins ranges of a bucket's objects inside the service, as the parts of a multipart upload. Amazon S3 reports the CRC32C of
 * each copied part. With a service that does not, such as MinIO, the new object is read back instead. Thread-safe.
 */
final class MultipartCopier {
    /** The least size of every part of a multipart upload but the last. */
    static final int MIN_PART_BYTES = 5 << 20;

    /** The most that one read request or one socket write transfers. */
    private static final int PIECE_BYTES = 4 << 20;

    /** A refusal of part checksums can have a passing cause, so they are requested again after this many copies. */
    private static final int COPIES_PER_REFUSAL = 100;

    private final S3ObjectStore store;
    private final String bucket;
    private final Encryption encryption;
    private final AtomicInteger remainingReadBackCount = new AtomicInteger();

    private record Upload(String key, String id, boolean partChecksums) {}

    MultipartCopier(S3ObjectStore store, String bucket, Encryption encryption) {
        this.encryption = encryption;
        this.store = store;
        this.bucket = bucket;
    }

    /** Every element of {@code ranges} has at least {@link #MIN_PART_BYTES}. */
    CompletableFuture<Void> composeObject(String key, List<ObjectRange> ranges, byte[] suffix) {
        if (remainingReadBackCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
            return copyParts(key, ranges, suffix, false).thenCompose(_ -> verifyObject(key, ranges, suffix));
        }
        long sizeBytes = ranges.stream().mapToLong(ObjectRange::length).sum() + suffix.length;
        // The caller drops the sources, which are the only other copy.
        return copyParts(key, ranges, suffix, true)
                .thenCompose(_ -> store.verifySize(key, sizeBytes))
                .exceptionallyCompose(failure -> {
                    if (!isChecksumRefusal(Completions.unwrapFailure(failure))) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    remainingReadBackCount.set(COPIES_PER_REFUSAL);
                    return composeObject(key, ranges, suffix);
                });
    }

    /** Aborts the incomplete uploads whose keys pass {@code keyFilter}. MinIO lists none for a prefix, so it lists all. */
    CompletableFuture<Void> abortUploads(Predicate<String> keyFilter) {
        return abortUploadsAfter(keyFilter, null, null);
    }

    private CompletableFuture<Void> abortUploadsAfter(
            Predicate<String> keyFilter, @Nullable String keyMarker, @Nullable String uploadIdMarker) {
        return store.submitRequest(
                        "ListMultipartUploads",
                        "",
                        client -> client.listMultipartUploads(request ->
                                request.bucket(bucket).keyMarker(keyMarker).uploadIdMarker(uploadIdMarker)))
                .thenCompose(page -> Futures.collectResults(page.uploads().stream()
                                .filter(upload -> keyFilter.test(upload.key()))
                                .map(upload -> abortUpload(upload.key(), upload.uploadId()))
                                .toList())
                        .thenCompose(_ -> requireField("IsTruncated", page.isTruncated())
                                ? abortUploadsAfter(keyFilter, page.nextKeyMarker(), page.nextUploadIdMarker())
                                : CompletableFuture.completedFuture(null)));
    }

    private CompletableFuture<Void> copyParts(
            String key, List<ObjectRange> ranges, byte[] suffix, boolean partChecksums) {
        return store.submitRequest(
                        "CreateMultipartUpload",
                        key,
                        client -> client.createMultipartUpload(request -> request.bucket(bucket)
                                .key(key)
                                .serverSideEncryption(encryption.algorithm())
                                .ssekmsKeyId(encryption.kmsKeyId())
                                .checksumAlgorithm(partChecksums ? ChecksumAlgorithm.CRC32_C : null)))
                .thenApply(response -> new Upload(key, requireField("UploadId", response.uploadId()), partChecksums))
                .thenCompose(upload -> Futures.collectResults(ObjectRange.startRequests(
                                ranges.size() + 1,
                                index -> index < ranges.size()
                                        ? copyPart(upload, index + 1, ranges.get(index))
                                        : uploadPart(upload, index + 1, suffix)))
                        .thenCompose(parts -> completeUpload(upload, parts))
                        .exceptionallyCompose(failure -> abortUpload(key, upload.id)
                                .exceptionally(_ -> null)
                                .thenCompose(_ -> CompletableFuture.failedFuture(failure))));
    }

    private CompletableFuture<CompletedPart> copyPart(Upload upload, int partNumber, ObjectRange range) {
        return store.submitRequest(
                        "UploadPartCopy",
                        range.key(),
                        client -> client.uploadPartCopy(request -> request.sourceBucket(bucket)
                                .sourceKey(range.key())
                                .copySourceRange(
                                        "bytes=%d-%d".formatted(range.offset(), range.offset() + range.length() - 1))
                                .destinationBucket(bucket)
                                .destinationKey(upload.key)
                                .uploadId(upload.id)
                                .partNumber(partNumber)))
                .thenApply(response -> {
                    CopyPartResult result = requireField("CopyPartResult", response.copyPartResult());
                    String entityTag = requireField("ETag", result.eTag());
                    String checksum = upload.partChecksums ? result.checksumCRC32C() : null;
                    if (checksum != null) {
                        range.verifyChecksum(ByteBuffer.wrap(Base64.getDecoder().decode(checksum))
                                .getInt());
                    } else if (upload.partChecksums) {
                        throw new TierstreamException(
                                ErrorCode.UNAVAILABLE,
                                "the response to UploadPartCopy has no ChecksumCRC32C",
                                new UnsupportedOperationException());
                    }
                    return describePart(partNumber, entityTag, checksum);
                });
    }

    /**
     * The SDK's own request bodies publish read-only buffers. The first of those makes Netty load a second class of slices,
     * for which the JVM discards the compiled code of the whole append path.
     */
    private CompletableFuture<CompletedPart> uploadPart(Upload upload, int partNumber, byte[] content) {
        String checksum = upload.partChecksums ? UploadBody.formatChecksum(Checksums.computeChecksum(content)) : null;
        return store.submitRequest(
                        "UploadPart",
                        upload.key,
                        client -> client.uploadPart(
                                request -> request.bucket(bucket)
                                        .key(upload.key)
                                        .uploadId(upload.id)
                                        .partNumber(partNumber)
                                        .checksumCRC32C(checksum),
                                new UploadBody(Unpooled.wrappedBuffer(content), PIECE_BYTES)))
                .thenApply(response -> describePart(partNumber, requireField("ETag", response.eTag()), checksum));
    }

    /** S3 sends status 200 before it assembles the object, so only the body confirms it. */
    private CompletableFuture<Void> completeUpload(Upload upload, List<CompletedPart> parts) {
        return store.submitRequest(
                "CompleteMultipartUpload",
                upload.key,
                client -> client.completeMultipartUpload(request -> request.bucket(bucket)
                                .key(upload.key)
                                .uploadId(upload.id)
                                .multipartUpload(completed -> completed.parts(parts)))
                        .thenAccept(response -> requireField("ETag", response.eTag())));
    }

    private CompletableFuture<Void> abortUpload(String key, String uploadId) {
        return store.submitRequest(
                "AbortMultipartUpload",
                key,
                client -> client.abortMultipartUpload(
                                request -> request.bucket(bucket).key(key).uploadId(uploadId))
                        .thenAccept(_ -> {}));
    }

    /** Reads the object one piece at a time, and compares its checksum with that of its parts. */
    private CompletableFuture<Void> verifyObject(String key, List<ObjectRange> ranges, byte[] suffix) {
        int checksum = 0;
        int sizeBytes = suffix.length;
        for (ObjectRange range : ranges) {
            checksum = Checksums.combineChecksums(checksum, range.checksum(), range.length());
            sizeBytes = Math.addExact(sizeBytes, range.length());
        }
        var expected = new ObjectRange(
                key,
                0,
                sizeBytes,
                Checksums.combineChecksums(checksum, Checksums.computeChecksum(suffix), suffix.length));
        CompletableFuture<Integer> actual = CompletableFuture.completedFuture(0);
        for (long offset = 0; offset < sizeBytes; offset += PIECE_BYTES) {
            long pieceOffset = offset;
            int length = (int) Math.min(PIECE_BYTES, sizeBytes - offset);
            actual = actual.thenCompose(prefixChecksum ->
                    store.getRange(key, pieceOffset, length).thenApply(piece -> extendChecksum(prefixChecksum, piece)));
        }
        return actual.thenAccept(expected::verifyChecksum);
    }

    /** Releases {@code piece}. */
    private static int extendChecksum(int prefixChecksum, ByteBuf piece) {
        try {
            return Checksums.combineChecksums(prefixChecksum, Checksums.computeChecksum(piece), piece.readableBytes());
        } finally {
            piece.release();
        }
    }

    private static CompletedPart describePart(int partNumber, String entityTag, @Nullable String checksum) {
        return CompletedPart.builder()
                .partNumber(partNumber)
                .eTag(entityTag)
                .checksumCRC32C(checksum)
                .build();
    }

    private static boolean isChecksumRefusal(Throwable failure) {
        return failure.getCause() instanceof UnsupportedOperationException
                || (failure.getCause() instanceof S3Exception cause
                        && (cause.statusCode() == HttpURLConnection.HTTP_BAD_REQUEST
                                || cause.statusCode() == HttpURLConnection.HTTP_NOT_IMPLEMENTED));
    }
}
