package io.tierstream.s3emulator;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LongSummaryStatistics;

/** Selects the {@link Operation} for an S3 request, and counts the transfers. Thread-safe. */
final class S3Operations {
    private final ObjectDirectory objects;
    private final TransferCounter uploads = new TransferCounter();
    private final TransferCounter downloads = new TransferCounter();

    S3Operations(ObjectDirectory objects) {
        this.objects = objects;
    }

    Operation createOperation(S3Request request) throws IOException {
        return request.key().isEmpty() ? createBucketOperation(request) : createObjectOperation(request);
    }

    private Operation createBucketOperation(S3Request request) {
        if (request.method().equals("GET") && request.getParameter("list-type").equals("2")) {
            return new ListObjectsOperation(objects.getBucketDirectory(request.bucket()), request);
        }
        if (request.method().equals("POST") && request.parameters().containsKey("delete")) {
            return new DeleteObjectsOperation(objects, request.bucket());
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
            case "PUT" -> new PutObjectOperation(objects, request, uploads);
            case "GET", "HEAD" -> new GetObjectOperation(objects, request, downloads);
            case "DELETE" ->
                () -> {
                    objects.deleteObject(request.bucket(), request.key());
                    return Response.createEmpty(HttpResponseStatus.NO_CONTENT);
                };
            default -> throw createNotImplementedError(request);
        };
    }

    /** A query parameter such as {@code uploadId} or {@code tagging} selects another operation on the same path. */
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
                sizes.getSum());
    }
}
