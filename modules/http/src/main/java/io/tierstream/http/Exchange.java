package io.tierstream.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.tierstream.client.cluster.Failures;
import io.tierstream.client.cluster.Futures;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Right;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.TokenInfo;
import io.tierstream.protocol.rpc.ChangeGuard;
import io.tierstream.protocolserver.netty.EdgeChangeGuard;
import io.tierstream.protocolserver.security.EdgeSession;
import io.tierstream.protocolserver.security.IdleConnectionLimiter;
import io.tierstream.text.JsonText;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One request and its response, as its handler sees them. Nothing is sent or called once it has finished. */
final class Exchange {
    private static final Logger LOGGER = LoggerFactory.getLogger(Exchange.class);
    private static final String CONTENT_SECURITY_POLICY =
            "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

    private final HttpLoop loop;
    private final HttpConnection connection;
    private final Channel channel;
    private final HttpRequest request;
    private final long readNanos;
    private final HttpResponse response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    private @Nullable EdgeSession session;
    private IdleConnectionLimiter.@Nullable Scope retainedConnections;
    private @Nullable RequestHandler handler;
    private @Nullable ChannelFuture lastWrite;
    private boolean keepAlive;
    private boolean bodyPending;
    private boolean continueExpected;
    private boolean inputPaused;
    private boolean streaming;
    private boolean finished;

    /** Whether the client would take an orderly close for the end of the response, as in HTTP/1.0. */
    private boolean resetOnClose;

    Exchange(HttpLoop loop, HttpConnection connection, Channel channel, HttpRequest request, long readNanos) {
        this.loop = loop;
        this.connection = connection;
        this.channel = channel;
        this.request = request;
        this.readNanos = readNanos;
        if (request.decoderResult().isSuccess()) {
            keepAlive = HttpUtil.isKeepAlive(request);
            bodyPending = HttpUtil.isTransferEncodingChunked(request) || HttpUtil.getContentLength(request, 0L) > 0;
            continueExpected = HttpUtil.is100ContinueExpected(request);
        }
    }

    HttpLoop getLoop() {
        return loop;
    }

    HttpHeaders getRequestHeaders() {
        return request.headers();
    }

    HttpHeaders getResponseHeaders() {
        return response.headers();
    }

    void setSession(EdgeSession newSession) {
        session = newSession;
    }

    void setHandler(RequestHandler newHandler) {
        handler = newHandler;
    }

    TokenClients getClients() {
        TokenClients clients = loop.getClients(requireNonNull(session));
        if (retainedConnections == null && !finished) {
            retainedConnections = clients.getConnections();
            retainedConnections.addUser();
        }
        return clients;
    }

    /**
     * Refuses a request whose token lacks {@code right}. A streamed request calls this for its status code, since the
     * service's own refusal could arrive after the status was sent. The empty name stands for all streams.
     */
    void checkRight(Right right, String streamName) {
        TokenInfo token = requireNonNull(session).getTokenInfo();
        if (!token.allows(right, streamName)) {
            throw new TierstreamException(
                    ErrorCode.PERMISSION_DENIED,
                    "principal='%s' has no %s right on stream='%s'"
                            .formatted(
                                    token.principal(),
                                    JsonText.formatConstant(right),
                                    streamName.isEmpty() ? "*" : streamName));
        }
    }

    /** Returns the guard of an operation that starts at this call. */
    ChangeGuard createGuard() {
        return new EdgeChangeGuard(channel, loop.getPauses(), readNanos);
    }

    void checkRevocation() {
        if (session != null && session.isRevoked()) {
            throw new TierstreamException(
                    ErrorCode.UNAUTHENTICATED, "tokenId=%d was revoked".formatted(session.getTokenId()));
        }
    }

    boolean isFinished() {
        return finished;
    }

    boolean isClosingConnection() {
        return finished && !keepAlive;
    }

    boolean isInputPaused() {
        return inputPaused && !finished;
    }

    boolean isWritable() {
        return channel.isWritable();
    }

    boolean isStreaming() {
        return streaming;
    }

    void pauseInput() {
        inputPaused = true;
    }

    /** Lets the body arrive, and invites a client that waits for {@code 100 Continue}. */
    void resumeInput() {
        if (continueExpected) {
            continueExpected = false;
            channel.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
        if (inputPaused) {
            inputPaused = false;
            connection.resumeInput();
        }
    }

    void receiveContent(ByteBuf content, boolean last) {
        bodyPending &= !last;
        callHandler(current -> current.onContent(content, last));
    }

    void callHandler(Consumer<RequestHandler> call) {
        RequestHandler current = handler;
        if (current != null) {
            runStep(() -> call.accept(current));
        }
    }

    /** Runs a step of this request. An exception fails the request, instead of the loop and with it the node. */
    void runStep(Runnable step) {
        if (finished) {
            return;
        }
        try {
            step.run();
        } catch (RuntimeException exception) {
            sendError(
                    exception instanceof IllegalArgumentException
                            ? HttpErrors.createInvalid(String.valueOf(exception.getMessage()))
                            : Failures.unwrapError(exception));
        }
    }

    /** Continues on this request's loop with the result of {@code future}, or sends its error. */
    <T> void awaitResult(CompletableFuture<T> future, Consumer<T> onResult) {
        Futures.handleOutcome(
                loop.getEventLoop(), future, result -> runStep(() -> onResult.accept(result)), this::sendError);
    }

    void sendJson(HttpResponseStatus status, Map<String, ? extends @Nullable Object> fields) {
        sendBytes(status, "application/json", encodeLine(fields));
    }

    /** Throws {@code THROTTLED} for a large successful response while the node's {@link ResponseMemory} is full. */
    void sendBytes(HttpResponseStatus status, String contentType, byte[] body) {
        if (!finished) {
            ResponseMemory.Share memory = loop.getResponseMemory().openShare();
            if (status.equals(HttpResponseStatus.OK)) {
                memory.addBytes(body.length);
            }
            HttpUtil.setContentLength(response, body.length);
            writeHead(status, contentType);
            channel.write(new DefaultHttpContent(Unpooled.wrappedBuffer(body))).addListener(_ -> memory.close());
            endResponse();
        }
    }

    /** Starts a successful response of unknown length. */
    void startStreaming(String contentType) {
        streaming = true;
        boolean chunked = request.protocolVersion().equals(HttpVersion.HTTP_1_1);
        HttpUtil.setTransferEncodingChunked(response, chunked);
        if (!chunked) {
            keepAlive = false;
            setResetOnClose(true);
        }
        writeHead(HttpResponseStatus.OK, contentType);
        channel.flush();
    }

    /** Sends a part of a streamed response, and takes ownership of it. */
    void sendPart(ByteBuf part) {
        lastWrite = channel.writeAndFlush(new DefaultHttpContent(part));
    }

    /** {@code onReleased} runs when the part has been written, or discarded with the connection. */
    void sendPart(ByteBuf part, Runnable onReleased) {
        sendPart(part);
        requireNonNull(lastWrite).addListener(_ -> onReleased.run());
    }

    /** Closes the socket at once, and discards its output. */
    void abortChannel() {
        setResetOnClose(true);
        closeChannel();
    }

    void sendJsonPart(Map<String, Object> fields) {
        sendPart(Unpooled.wrappedBuffer(encodeLine(fields)));
    }

    void endResponse() {
        lastWrite = channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT);
        if (resetOnClose) {
            lastWrite.addListener(_ -> setResetOnClose(false));
        }
        finish();
    }

    void refuse(HttpResponseStatus status, String message) {
        sendError(status, HttpErrors.createInvalid(message));
    }

    /** The decoder discards everything that follows, so the connection cannot continue. */
    void refuseMalformedInput(Throwable cause) {
        keepAlive = false;
        refuse(HttpResponseStatus.BAD_REQUEST, "the request is not valid HTTP: " + cause.getMessage());
        Objects.requireNonNull(lastWrite)
                .addListener(_ -> loop.getEventLoop().schedule(TimeUnit.SECONDS.toNanos(1), channel::close));
    }

    void sendError(TierstreamException error) {
        sendError(HttpErrors.getStatus(error.getCode()), error);
    }

    /** A streamed response ends without its last chunk, so that no client takes it for complete. */
    void sendError(HttpResponseStatus status, TierstreamException error) {
        if (finished) {
            return;
        }
        if (error.getCode() == ErrorCode.INTERNAL) {
            LOGGER.warn("An HTTP request failed", error);
        }
        Map<String, Object> fields = request.uri().startsWith(IcebergCatalog.PATH_PREFIX)
                ? IcebergCatalog.describeError(status, error)
                : HttpErrors.describeError(error);
        if (handler != null) {
            handler.describeProgress(fields);
        }
        if (streaming) {
            keepAlive = false;
            if (response.headers().contains(HttpHeaderNames.CONTENT_TYPE, ReadHandler.JSON_LINES_TYPE, true)) {
                sendJsonPart(fields);
            }
            finish();
            return;
        }
        if (error.getCode() == ErrorCode.UNAUTHENTICATED) {
            response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        } else if (error.isRetryable()) {
            response.headers().set(HttpHeaderNames.RETRY_AFTER, "1");
        }
        sendJson(status, fields);
    }

    void closeAfterResponse() {
        requireNonNullElse(lastWrite, channel.newSucceededFuture()).addListener(_ -> closeChannel());
    }

    /** A reset bypasses the TLS handler, which would send {@code close_notify}. */
    void closeChannel() {
        if (resetOnClose && channel.isOpen()) {
            channel.pipeline().firstContext().close();
        } else {
            channel.close();
        }
    }

    /** The socket option also applies if this process is killed. */
    private void setResetOnClose(boolean enabled) {
        resetOnClose = enabled;
        if (channel.isOpen()) {
            channel.config().setOption(ChannelOption.SO_LINGER, enabled ? 0 : -1);
        }
    }

    void finish() {
        if (!finished) {
            finished = true;
            if (handler != null) {
                handler.onClosed();
                handler = null; // The connection can outlive it, and its buffers are no longer counted.
            }
            if (retainedConnections != null) {
                retainedConnections.removeUser();
            }
            connection.resumeInput();
        }
    }

    private void writeHead(HttpResponseStatus status, String contentType) {
        keepAlive &= !bodyPending;
        response.setStatus(status)
                .headers()
                .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
                .set(HttpHeaderNames.CONNECTION, keepAlive ? HttpHeaderValues.KEEP_ALIVE : HttpHeaderValues.CLOSE)
                .set("cross-origin-resource-policy", "same-origin")
                .set("x-content-type-options", "nosniff");
        lastWrite = channel.write(response);
    }

    private static byte[] encodeLine(Map<String, ? extends @Nullable Object> fields) {
        try {
            return (JsonText.formatObject(fields) + "\n").getBytes(UTF_8);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
