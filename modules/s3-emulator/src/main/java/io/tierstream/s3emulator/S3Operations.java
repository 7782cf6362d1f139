package io.tierstream.s3emulator;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.LongSummaryStatistics;

/** Selects the {@link Operation} for an S3 request, and counts the transfers. Thread-safe. */
final class S3Operations {
    private final ObjectDirectory objects;
    private final MultipartUploads multipartUploads;
    private final TransferCounter uploads = new TransferCounter();
    private final TransferCounter downloads = new TransferCounter();

    S3Operations(ObjectDirectory objects) {
        this.objects = objects;
        this.multipartUploads = new MultipartUploads(objects, uploads);
    }

    Operation createOperation(S3Request request) throws IOException {
        Operation multipartOperation = multipartUploads.findOperation(request);
        if (multipartOperation != null) {
            return multipartOperation;
        }
        return request.key().isEmpty() ? createBucketOperation(request) : createObjectOperation(request);
    }

    private Operation createBucketOperation(S3Request request) {
        if (request.method().equals("GET") && request.getParameter("list-type").equals("2")) {
            return new ListObjectsOperation(objects.getBucketDirectory(request.bucket()), request);
        }
        if (request.method().equals("POST") && request.parameters().containsKey("delete")) {
            return DeleteObjectsOperation.create(objects, request.bucket());
        }
        refuseSubresource(request);
        return switch (request.method()) {
            case "PUT" ->
                () -> {
                    objects.createBucket(request.bucket());
                    return Response.createEmpty(HttpResponseStatus.OK);
                };
            case "HEAD" ->
                () -> {
                    objects.getBucketDirectory(request.bucket());
                    return Response.createEmpty(HttpResponseStatus.OK);
                };
            default -> throw createNotImplementedError(request);
        };
    }

    private Operation createObjectOperation(S3Request request) throws IOException {
        refuseSubresource(request);
        return switch (request.method()) {
            case "PUT" -> new PutObjectOperation(objects, request, uploads, file -> commitObject(request, file));
            case "GET", "HEAD" -> new GetObjectOperation(objects, request, downloads);
            case "DELETE" ->
                () -> {
                    objects.deleteObject(request.bucket(), request.key());
                    return Response.createEmpty(HttpResponseStatus.NO_CONTENT);
                };
            default -> throw createNotImplementedError(request);
        };
    }

    private String commitObject(S3Request request, Path uploadFile) throws IOException {
        var object =
                StoredObject.fromAttributes(request.key(), Files.readAttributes(uploadFile, BasicFileAttributes.class));
        boolean onlyIfAbsent = request.headers().contains(HttpHeaderNames.IF_NONE_MATCH);
        objects.commitUpload(uploadFile, request.bucket(), request.key(), onlyIfAbsent);
        return object.getEntityTag();
    }

    /** A query parameter such as {@code tagging} selects another operation on the same path. */
    private static void refuseSubresource(S3Request request) {
        if (!request.parameters().keySet().stream().allMatch(name -> name.regionMatches(true, 0, "x-", 0, 2))) {
            throw createNotImplementedError(request);
        }
    }

    private static S3Exception createNotImplementedError(S3Request request) {
        return new S3Exception(
                S3Error.NOT_IMPLEMENTED,
                "%s /%s/%s with parameters=%s is not implemented"
                        .formatted(
                                request.method(),
                                request.bucket(),
                                request.key(),
                                request.parameters().keySet()));
    }

    /** Scans the buckets, so the stored totals include files that were added or deleted by other processes. */
    EmulatorCounters getCounters(long injectedErrorCount) throws IOException {
        var sizes = new LongSummaryStatistics();
        var scanner = new ObjectScanner("", "", object -> {
            sizes.accept(object.sizeBytes());
            return true;
        });
        for (Path bucketDirectory : objects.listBucketDirectories()) {
            scanner.scanBucket(bucketDirectory);
        }
        return new EmulatorCounters(
                uploads.getTransferCount(),
                uploads.getByteCount(),
                downloads.getTransferCount(),
                downloads.getByteCount(),
                injectedErrorCount,
                sizes.getCount(),
                sizes.getSum(),
                multipartUploads.getCopiedByteCount());
    }
}
