package io.tierstream.server.objectstore;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.timeout.TimeoutException;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.netty.NettyRuntime;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocolserver.runtime.ObjectRange;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.protocolserver.runtime.ObjectTail;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.async.AsyncResponseTransformer;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;
import software.amazon.awssdk.services.s3.S3AsyncClient;
import software.amazon.awssdk.services.s3.model.DeletedObject;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * An existing bucket of an S3-compatible service. Construction starts no thread and makes no request.
 *
 * <p>Each call makes one attempt and fails only with a {@link TierstreamException}: {@code OBJECT_NOT_FOUND},
 * {@code DATA_CORRUPT} for a range that ends after the object, {@code TIMEOUT}, {@code CLOSED}, and otherwise
 * {@code UNAVAILABLE}. Checksums and signatures are computed on this store's threads, never on the caller's.
 *
 * <p>The SDK reports success for a response with status 200 whose body is empty, or chunked and cut off. So a response counts
 * only if it has a field that proves its result.
 */
public final class S3ObjectStore implements ObjectStore, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(S3ObjectStore.class);
    private static final int PRECONDITION_FAILED = 412;
    private static final int RANGE_NOT_SATISFIABLE = 416;
    private static final int FIRST_SERVER_ERROR = 500;

    /** No object has it, so that no cache holds an old response. */
    private static final String TIME_PROBE_KEY = "server-time";

    /** Large writes cost less CPU. Under a tight bandwidth cap they would reach the idle timeout on every attempt. */
    private static final int FAST_PART_BYTES = 1 << 20;

    private static final int SLOW_PART_BYTES = 64 << 10;

    /** The delays before the repeats of a small read that the service has throttled. */
    private static final List<Duration> THROTTLE_DELAYS = Stream.of(10, 30, 60, 100, 200, 400, 800, 1600)
            .map(Duration::ofMillis)
            .toList();

    private static final int SLOW_DOWN = 503;

    private final String bucket;
    private final Encryption encryption;
    private final long fastUploadNanos;
    private volatile int partBytes = FAST_PART_BYTES;
    private final ByteBufAllocator allocator;
    private final ExecutorService workers;
    private final S3Transport transport;
    private final MultipartCopier copier;

    /** For each pending request, the action that fails it. */
    private final Set<Runnable> abortActions = ConcurrentHashMap.newKeySet();

    public S3ObjectStore(S3Settings settings) {
        this(settings, NettyRuntime.getAllocator());
    }

    S3ObjectStore(S3Settings settings, ByteBufAllocator allocator) {
        int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
        this.bucket = settings.bucket();
        this.encryption = settings.encryption();
        this.fastUploadNanos = settings.idleTimeout().toNanos() / 4;
        this.allocator = allocator;
        workers = Executors.newFixedThreadPool(
                threadCount, BackgroundThreads.wrapFactory(new DefaultThreadFactory("object-store-worker", true)));
        transport = new S3Transport(settings, allocator, threadCount, this::runCompletion);
        copier = new MultipartCopier(this, bucket, encryption);
    }

    @Override
    public CompletableFuture<Void> putObject(String key, ByteBuf content) {
        return uploadObject(key, content, null);
    }

    @Override
    public CompletableFuture<Boolean> createObject(String key, ByteBuf content) {
        return uploadObject(key, content, "*").handle((_, failure) -> {
            if (failure == null) {
                return true;
            }
            if (failure.getCause() instanceof S3Exception cause && cause.statusCode() == PRECONDITION_FAILED) {
                return false;
            }
            throw new CompletionException(failure); // This includes a conflict, status 409, which the caller retries.
        });
    }

    private CompletableFuture<Void> uploadObject(String key, ByteBuf content, @Nullable String ifNoneMatch) {
        var body = new UploadBody(content, partBytes);
        long startNanos = System.nanoTime();
        return submitRequest(
                "PUT",
                key,
                client -> client.putObject(
                                request -> request.bucket(bucket)
                                        .key(key)
                                        .ifNoneMatch(ifNoneMatch)
                                        .serverSideEncryption(encryption.algorithm())
                                        .ssekmsKeyId(encryption.kmsKeyId())
                                        .checksumCRC32C(body.computeChecksum()),
                                body)
                        .thenAccept(response -> requireField("ETag", response.eTag())),
                succeeded -> {
                    if (System.nanoTime() - startNanos > fastUploadNanos) {
                        partBytes = SLOW_PART_BYTES;
                    } else if (succeeded && content.readableBytes() >= FAST_PART_BYTES) {
                        partBytes = FAST_PART_BYTES;
                    }
                    if (succeeded) {
                        content.release();
                    } else {
                        // The SDK can report a failure while a connection is still writing from the buffer.
                        body.stopPublishing();
                        transport.runAfterPendingWrites(content::release);
                    }
                });
    }

    @Override
    public CompletableFuture<Void> composeObject(String key, List<ObjectRange> ranges, byte[] suffix) {
        return ranges.stream().allMatch(range -> range.length() >= getMinCopyBytes())
                ? copier.composeObject(key, ranges, suffix)
                : ObjectStore.super.composeObject(key, ranges, suffix);
    }

    @Override
    public int getMinCopyBytes() {
        return MultipartCopier.MIN_PART_BYTES;
    }

    @Override
    public CompletableFuture<Void> abortUploads(Predicate<String> keyFilter) {
        return copier.abortUploads(keyFilter);
    }

    @Override
    public CompletableFuture<ByteBuf> getObject(String key) {
        return repeatIfThrottled(() -> getObjectOnce(key));
    }

    /**
     * Such reads confirm uploads, and a failed confirmation repeats a whole chunk. To the caller, a repeat is like a slow response,
     * whereas a later confirmation might reach another copy of the bucket than the chunk did.
     */
    private static <T> CompletableFuture<T> repeatIfThrottled(Supplier<CompletableFuture<T>> request) {
        var result = new CompletableFuture<T>();
        sendAttempt(request, 0, result);
        return result;
    }

    private static <T> void sendAttempt(
            Supplier<CompletableFuture<T>> request, int repeatCount, CompletableFuture<T> result) {
        var _ = request.get().whenComplete((value, failure) -> {
            if (failure == null) {
                result.complete(value);
            } else if (repeatCount < THROTTLE_DELAYS.size()
                    && failure.getCause() instanceof S3Exception cause
                    && cause.statusCode() == SLOW_DOWN) {
                CompletableFuture.delayedExecutor(
                                THROTTLE_DELAYS.get(repeatCount).toNanos(), TimeUnit.NANOSECONDS, Runnable::run)
                        .execute(() -> sendAttempt(request, repeatCount + 1, result));
            } else {
                result.completeExceptionally(failure);
            }
        });
    }

    private CompletableFuture<ByteBuf> getObjectOnce(String key) {
        return submitRequest(
                "GET",
                key,
                client -> client.getObject(
                                request -> request.bucket(bucket).key(key), AsyncResponseTransformer.toBytes())
                        .thenCompose(response -> {
                            byte[] content = response.asByteArrayUnsafe();
                            // The SDK compares the content with Content-Length, if the response has one.
                            return (content.length > 0 && response.response().contentLength() != null
                                            ? CompletableFuture.completedFuture(null)
                                            : verifySize(key, content.length))
                                    .thenApply(_ -> Unpooled.wrappedBuffer(content));
                        }));
    }

    /** Fails unless the object exists and has {@code expectedBytes}. */
    CompletableFuture<Void> verifySize(String key, long expectedBytes) {
        return getObjectSize(key).thenAccept(sizeBytes -> {
            if (sizeBytes != expectedBytes) {
                throw new TierstreamException(
                        ErrorCode.UNAVAILABLE,
                        "%s has %d bytes, but %d were transferred".formatted(getUrl(key), sizeBytes, expectedBytes));
            }
        });
    }

    /** Returns {@code value}, the field {@code name} of a response, or fails if the response lacks it. */
    static <T> T requireField(String name, @Nullable T value) {
        if (value == null || value.equals("")) {
            throw new TierstreamException(ErrorCode.UNAVAILABLE, "the response is incomplete: it has no " + name);
        }
        return value;
    }

    @Override
    public CompletableFuture<Long> getObjectSize(String key) {
        return repeatIfThrottled(() -> getObjectSizeOnce(key));
    }

    private CompletableFuture<Long> getObjectSizeOnce(String key) {
        return submitRequest(
                "HEAD",
                key,
                client -> client.headObject(request -> request.bucket(bucket).key(key))
                        .thenApply(response -> {
                            requireField("ETag", response.eTag());
                            return requireField("Content-Length", response.contentLength());
                        })
                        .exceptionallyCompose(failure -> getErrorCode(failure) == ErrorCode.OBJECT_NOT_FOUND
                                ? confirmAbsence(key)
                                : CompletableFuture.failedFuture(failure)));
    }

    /** Always fails. A response to HEAD has no error code, so its status 404 may also be of a missing bucket or a gateway. */
    private CompletableFuture<Long> confirmAbsence(String key) {
        return getRange(key, 0, 1).thenApply(content -> {
            content.release();
            throw new TierstreamException(ErrorCode.UNAVAILABLE, "the status is 404, but GET finds the object");
        });
    }

    @Override
    public CompletableFuture<ObjectTail> getTail(String key, int maxLength) {
        var download = RangeDownload.ofSuffix(allocator, maxLength);
        return downloadRange(key, download)
                .thenApply(content -> ObjectTail.copyAndRelease(download.getObjectBytes(), content))
                // HTTP allows a service to ignore a range without a start.
                .exceptionallyCompose(failure -> Completions.hasCode(failure, ErrorCode.DATA_CORRUPT)
                        ? ObjectStore.super.getTail(key, maxLength)
                        : CompletableFuture.failedFuture(failure));
    }

    @Override
    public CompletableFuture<ByteBuf> getRange(String key, long offset, int length) {
        if (offset < 0 || length < 1) {
            return CompletableFuture.failedFuture(new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "offset=%d must be at least 0, and length=%d at least 1".formatted(offset, length)));
        }
        return downloadRange(key, new RangeDownload(allocator, offset, length));
    }

    private CompletableFuture<ByteBuf> downloadRange(String key, RangeDownload download) {
        return submitRequest(
                "GET",
                key,
                client -> client.getObject(
                        request -> request.bucket(bucket).key(key).range(download.getRangeHeader()), download),
                succeeded -> {
                    if (!succeeded) {
                        download.discardContent();
                    }
                });
    }

    @Override
    public CompletableFuture<List<String>> deleteObjects(List<String> keys) {
        if (keys.size() > MAX_DELETE_KEYS) {
            return CompletableFuture.failedFuture(new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "keyCount=%d exceeds the limit of %d".formatted(keys.size(), MAX_DELETE_KEYS)));
        }
        if (keys.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        List<String> sentKeys = List.copyOf(keys);
        return submitRequest("DELETE", keys.getFirst(), client -> deleteBatch(client, sentKeys));
    }

    /** S3 reports failures for each key inside a response with status 200. Only a confirmed key counts as deleted. */
    private CompletableFuture<List<String>> deleteBatch(S3AsyncClient client, List<String> keys) {
        List<ObjectIdentifier> objects = keys.stream()
                .map(key -> ObjectIdentifier.builder().key(key).build())
                .toList();
        return client.deleteObjects(request -> request.bucket(bucket).delete(delete -> delete.objects(objects)))
                .thenApply(response -> {
                    if (!response.errors().isEmpty()) {
                        S3Error error = response.errors().getFirst();
                        LOGGER.warn(
                                "Cannot delete {} of {} objects, among them {}: {}: {}",
                                response.errors().size(),
                                keys.size(),
                                getUrl(error.key()),
                                error.code(),
                                error.message());
                    }
                    Set<String> deletedKeys =
                            response.deleted().stream().map(DeletedObject::key).collect(Collectors.toSet());
                    return keys.stream()
                            .filter(key -> !deletedKeys.contains(key))
                            .toList();
                });
    }

    @Override
    public CompletableFuture<List<String>> listKeys(String prefix, String startAfter) {
        return submitRequest("LIST", prefix, client -> listPage(client, prefix, startAfter, ""));
    }

    /** S3 may return an empty page before the end, which the caller would take for the end. */
    private CompletableFuture<List<String>> listPage(
            S3AsyncClient client, String prefix, String startAfter, String continuationToken) {
        return client.listObjectsV2(request -> request.bucket(bucket)
                        .prefix(prefix)
                        .startAfter(startAfter.isEmpty() ? null : startAfter)
                        .continuationToken(continuationToken.isEmpty() ? null : continuationToken))
                .thenCompose(page -> {
                    if (!page.contents().isEmpty() || !requireField("IsTruncated", page.isTruncated())) {
                        return CompletableFuture.completedFuture(
                                page.contents().stream().map(S3Object::key).toList());
                    }
                    String nextToken = page.nextContinuationToken();
                    if (nextToken == null || nextToken.isEmpty() || nextToken.equals(continuationToken)) {
                        throw new TierstreamException(
                                ErrorCode.UNAVAILABLE,
                                "a page with IsTruncated=true has no key and no new continuation token");
                    }
                    return listPage(client, prefix, startAfter, nextToken);
                });
    }

    /** Reads the header {@code Date}. A refusal has it too, such as that of a request that a wrong clock has signed. */
    @Override
    public CompletableFuture<Instant> fetchServerTime() {
        return submitRequest(
                "HEAD",
                TIME_PROBE_KEY,
                client -> client.headObject(request -> request.bucket(bucket).key(TIME_PROBE_KEY))
                        .thenApply(response -> response.sdkHttpResponse())
                        .exceptionallyCompose(failure -> Completions.unwrapFailure(failure) instanceof S3Exception cause
                                        && cause.statusCode() < FIRST_SERVER_ERROR
                                ? CompletableFuture.completedFuture(
                                        cause.awsErrorDetails().sdkHttpResponse())
                                : CompletableFuture.failedFuture(failure))
                        .thenApply(response -> DateTimeFormatter.RFC_1123_DATE_TIME.parse(
                                requireField(
                                        "Date",
                                        response.firstMatchingHeader("Date").orElse(null)),
                                Instant::from)));
    }

    @Override
    public String getUrl(String key) {
        return "s3://" + bucket + "/" + key;
    }

    /** Starts {@code request}, which holds no buffer, on a worker. */
    <T> CompletableFuture<T> submitRequest(
            String method, String key, Function<S3AsyncClient, CompletableFuture<T>> request) {
        return submitRequest(method, key, request, _ -> {});
    }

    /**
     * Starts {@code request} on a worker. {@code cleanup} is called exactly once, before the returned future completes,
     * with whether the request succeeded. Cancelling the returned future does not affect the request.
     */
    private <T> CompletableFuture<T> submitRequest(
            String method,
            String key,
            Function<S3AsyncClient, CompletableFuture<T>> request,
            Consumer<Boolean> cleanup) {
        var outcome = new CompletableFuture<T>();
        var result = new CompletableFuture<T>();
        Runnable abortAction = () -> outcome.completeExceptionally(
                new TierstreamException(ErrorCode.CLOSED, "the object store client is closed"));
        outcome.whenComplete((value, failure) -> {
            abortActions.remove(abortAction);
            cleanup.accept(failure == null);
            if (failure != null) {
                if (Completions.unwrapFailure(failure) instanceof S3Exception cause
                        && cause.awsErrorDetails() != null
                        && "ExpiredToken".equals(cause.awsErrorDetails().errorCode())) {
                    transport.renewCredentials();
                }
                result.completeExceptionally(translateFailure(method + " " + getUrl(key), failure));
            } else if (!result.complete(value)) {
                ReferenceCountUtil.release(value);
            }
        });
        abortActions.add(abortAction);
        try {
            var _ = transport
                    .awaitCredentials()
                    .thenRunAsync(() -> startRequest(request, outcome), workers)
                    .exceptionally(_ -> {
                        abortAction.run(); // The workers have been shut down.
                        return null;
                    });
        } catch (RejectedExecutionException e) {
            abortAction.run();
        }
        return result;
    }

    private <T> void startRequest(Function<S3AsyncClient, CompletableFuture<T>> request, CompletableFuture<T> outcome) {
        // thenCompose turns anything that the SDK throws into a failed future.
        CompletableFuture.completedFuture(transport)
                .thenCompose(_ -> request.apply(transport.getClient()))
                .whenComplete((value, failure) -> {
                    if (failure == null) {
                        outcome.complete(value);
                    } else {
                        outcome.completeExceptionally(failure);
                    }
                });
    }

    /** Keeps the callbacks of callers off the I/O threads, except while this store closes. */
    private void runCompletion(Runnable completion) {
        try {
            workers.execute(completion);
        } catch (RejectedExecutionException e) {
            completion.run();
        }
    }

    private TierstreamException translateFailure(String description, Throwable failure) {
        Throwable cause = Completions.unwrapFailure(failure);
        ErrorCode code = workers.isShutdown() ? ErrorCode.CLOSED : getErrorCode(cause);
        return new TierstreamException(code, description + " failed: " + describeCause(cause), cause);
    }

    /** The message of a failed TLS handshake does not say what is wrong with the certificate. */
    private static String describeCause(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof CertificateException) {
                return "the certificate of the endpoint is refused: " + cause.getMessage();
            }
        }
        return String.valueOf(failure.getMessage());
    }

    private static ErrorCode getErrorCode(Throwable failure) {
        return switch (failure) {
            case TierstreamException e -> e.getCode();
            case NoSuchKeyException _ -> ErrorCode.OBJECT_NOT_FOUND;
            case S3Exception e when e.statusCode() == RANGE_NOT_SATISFIABLE -> ErrorCode.DATA_CORRUPT;
            case ApiCallTimeoutException _, TimeoutException _ -> ErrorCode.TIMEOUT;
            // The SDK has no exception type for the timeout of a stalled request body.
            case IOException e
            when String.valueOf(e.getMessage()).startsWith("No data was written") -> ErrorCode.TIMEOUT;
            default -> failure.getCause() == null ? ErrorCode.UNAVAILABLE : getErrorCode(failure.getCause());
        };
    }

    /** Fails the pending requests and releases their buffers. Must not be called from the callback of a request. */
    @Override
    public void close() {
        workers.close();
        transport.close();
        abortActions.forEach(Runnable::run);
    }
}
