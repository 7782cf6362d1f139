package io.tierstream.server.objectstore;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.reactivestreams.Publisher;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.http.async.AsyncExecuteRequest;
import software.amazon.awssdk.http.async.SdkAsyncHttpClient;
import software.amazon.awssdk.http.async.SdkAsyncHttpResponseHandler;
import software.amazon.awssdk.utils.CompletableFutureUtils;
import software.amazon.awssdk.utils.async.DelegatingSubscriber;

/**
 * Passes no cancellation to {@code client} once the response has been received whole. The SDK cancels the request of every failed
 * call, also after a status such as 404. If that precedes the end of the I/O thread's task, the client closes a connection that it
 * has returned to its pool, and that the next request may have. Thread-safe.
 */
record LateCancellationFilter(SdkAsyncHttpClient client) implements SdkAsyncHttpClient {
    @Override
    public CompletableFuture<Void> execute(AsyncExecuteRequest request) {
        var result = new CompletableFuture<Void>();
        CompletableFuture<Void> execution = client.execute(AsyncExecuteRequest.builder()
                .request(request.request())
                .requestContentPublisher(request.requestContentPublisher())
                .responseHandler(new CompletingHandler(request.responseHandler(), result))
                .metricCollector(request.metricCollector().orElse(null))
                .fullDuplex(request.fullDuplex())
                .httpExecutionAttributes(request.httpExecutionAttributes())
                .build());
        var _ = CompletableFutureUtils.forwardResultTo(execution, result);
        return CompletableFutureUtils.forwardExceptionTo(result, execution);
    }

    @Override
    public String clientName() {
        return client.clientName();
    }

    @Override
    public void close() {
        client.close();
    }

    /** Completes {@code result} before {@code handler} learns of the end of the body. */
    private record CompletingHandler(SdkAsyncHttpResponseHandler handler, CompletableFuture<Void> result)
            implements SdkAsyncHttpResponseHandler {
        @Override
        public void onHeaders(SdkHttpResponse headers) {
            handler.onHeaders(headers);
        }

        @Override
        public void onStream(Publisher<ByteBuffer> body) {
            handler.onStream(receiver -> body.subscribe(new DelegatingSubscriber<ByteBuffer, ByteBuffer>(receiver) {
                @Override
                public void onNext(ByteBuffer part) {
                    subscriber.onNext(part);
                }

                @Override
                public void onComplete() {
                    result.complete(null);
                    super.onComplete();
                }
            }));
        }

        @Override
        public void onError(Throwable failure) {
            handler.onError(failure);
        }
    }
}
