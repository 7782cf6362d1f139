package io.tierstream.s3emulator;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the requests of one connection, one at a time, and applies the injected faults.
 *
 * <p>Reading is paused while the bandwidth limit applies, and from the end of a request to the end of its response;
 * the preceding {@code FlowControlHandler} holds what was already decoded. Memory per connection is therefore bounded,
 * and responses are in request order. All fields are confined to the event loop.
 */
final class RequestHandler extends SimpleChannelInboundHandler<HttpObject> {
    private static final Logger LOG = LoggerFactory.getLogger(RequestHandler.class);

    private final S3Operations operations;
    private final AdminOperations admin;
    private final FaultInjector faults;
    private final Executor fileExecutor;

    /** The request that is not yet executing, if any. */
    private @Nullable Operation operation;

    private Duration latency = Duration.ZERO;

    RequestHandler(S3Operations operations, AdminOperations admin, FaultInjector faults, Executor fileExecutor) {
        this.operations = operations;
        this.admin = admin;
        this.faults = faults;
        this.fileExecutor = fileExecutor;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (message.decoderResult().isFailure()) {
            String reason = "malformed HTTP request: " + message.decoderResult().cause();
            rejectAndClose(context, new S3Exception(S3Error.INVALID_REQUEST, reason));
        } else if (message instanceof HttpRequest request) {
            beginRequest(context, request);
        } else if (message instanceof HttpContent content) {
            receiveContent(context, content);
        }
    }

    private void beginRequest(ChannelHandlerContext context, HttpRequest httpRequest) {
        boolean continueExpected = HttpUtil.is100ContinueExpected(httpRequest);
        latency = Duration.ZERO;
        try {
            S3Request request = S3Request.parse(httpRequest);
            if (request.bucket().equals(AdminOperations.PATH_SEGMENT)) {
                operation = admin.createOperation(request);
            } else {
                FaultSettings settings = faults.getSettings();
                latency = request.isRead() ? settings.getLatency() : settings.putLatency();
                faults.injectError();
                operation = operations.createOperation(request);
            }
        } catch (IOException | RuntimeException e) {
            if (continueExpected) {
                // The client may or may not send the body, so the start of the next request is unknown.
                rejectAndClose(context, toS3Exception(e));
            } else {
                operation = toS3Exception(e)::toResponse;
            }
            return;
        }
        if (continueExpected) {
            context.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    private void receiveContent(ChannelHandlerContext context, HttpContent content) {
        if (operation == null) {
            return;
        }
        int byteCount = content.content().readableBytes();
        try {
            operation.appendBody(content.content());
        } catch (IOException | RuntimeException e) {
            abortOperation();
            operation = toS3Exception(e)::toResponse;
        }
        long reservation = byteCount == 0 ? 0 : faults.getWriteLimiter().reserveBytes(byteCount);
        if (content instanceof LastHttpContent) {
            context.channel().config().setAutoRead(false);
            runAfterReservation(
                    context,
                    reservation,
                    () -> context.executor().schedule(() -> executeOperation(context), latency.toNanos(), NANOSECONDS));
        } else if (faults.getWriteLimiter().getDelayNanos(reservation) > 0) {
            context.channel().config().setAutoRead(false);
            runAfterReservation(context, reservation, () -> resumeReading(context));
        }
    }

    private void runAfterReservation(ChannelHandlerContext context, long reservation, Runnable action) {
        long delayNanos = faults.getWriteLimiter().getDelayNanos(reservation);
        if (delayNanos == 0) {
            action.run();
        } else if (context.channel().isActive()) {
            context.executor()
                    .schedule(() -> runAfterReservation(context, reservation, action), delayNanos, NANOSECONDS);
        }
    }

    private void executeOperation(ChannelHandlerContext context) {
        Operation receivedOperation = operation;
        if (receivedOperation == null) {
            return;
        }
        operation = null;
        fileExecutor.execute(() -> {
            Response response = getResponse(receivedOperation);
            try {
                context.executor().execute(() -> response.send(context).addListener(_ -> resumeReading(context)));
            } catch (RejectedExecutionException e) {
                response.body().release(); // The server is closing.
            }
        });
    }

    /** Resumes in a separate task, because resuming delivers the held messages to this handler synchronously. */
    private static void resumeReading(ChannelHandlerContext context) {
        context.executor().execute(() -> context.channel().config().setAutoRead(true));
    }

    private static Response getResponse(Operation operation) {
        try {
            return operation.execute();
        } catch (IOException | RuntimeException e) {
            return toS3Exception(e).toResponse();
        }
    }

    private static S3Exception toS3Exception(Exception exception) {
        if (exception instanceof S3Exception s3Exception) {
            return s3Exception;
        }
        LOG.warn("request failed", exception);
        return new S3Exception(S3Error.INTERNAL_ERROR, exception.toString());
    }

    private void rejectAndClose(ChannelHandlerContext context, S3Exception error) {
        abortOperation();
        error.toResponse()
                .setHeader(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
                .send(context);
    }

    private void abortOperation() {
        if (operation != null) {
            operation.abort();
            operation = null;
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        abortOperation();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("closing the connection from {}", context.channel().remoteAddress(), cause);
        context.close();
    }
}
