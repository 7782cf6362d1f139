package io.tierstream.http;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.netty.SendProbe;
import io.tierstream.protocol.runtime.Timer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One socket. It serves one request at a time, and stops reading while a handler is paused or a pipelined request waits.
 * Confined to its loop.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);

    /** A cut of several thousand segments fits. */
    private static final int MAX_REQUEST_LINE_BYTES = 128 << 10;

    private static final int MAX_HEADER_BYTES = 16 << 10;
    private static final int MAX_CONTENT_PART_BYTES = 256 << 10;
    private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(128 << 10, 256 << 10);
    private static final int CHECK_INTERVAL_SECONDS = 2;
    private static final int FIRST_REQUEST_TIMEOUT_SECONDS = 10;
    private static final int STALL_TIMEOUT_SECONDS = 60;

    /** Closing a socket with unread input resets it, and its client could lose the response. */
    private static final int DISCARD_TIMEOUT_SECONDS = 10;

    private final HttpLoop loop;
    private final Channel channel;
    private final Router router;
    private final RequestHeadMeter headMeter;
    private final Deque<HttpObject> input = new ArrayDeque<>();
    private final SendProbe sendProbe = new SendProbe();
    private @Nullable Exchange exchange;
    private @Nullable Timer checkTimer;
    private boolean inputComplete;
    private boolean processing;

    /** When the oldest of {@link #input} was read at the earliest. */
    private long readNanos;

    /** How much longer the client may take to send what is expected of it. */
    private int inputSecondsLeft = FIRST_REQUEST_TIMEOUT_SECONDS;

    private int outputSecondsLeft = STALL_TIMEOUT_SECONDS;
    private long lastUnwrittenBytes;
    private long lastProgressCount;

    HttpConnection(HttpLoop loop, Channel channel, Router router) {
        this.loop = loop;
        this.channel = channel;
        this.router = router;
        this.headMeter = new RequestHeadMeter(loop.getHeadBudget());
    }

    void install(@Nullable SslContext tlsContext) {
        channel.config().setWriteBufferWaterMark(WATER_MARK).setOption(ChannelOption.SO_KEEPALIVE, true);
        if (tlsContext != null) {
            channel.pipeline().addLast(tlsContext.newHandler(channel.alloc()));
        }
        var limits = new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setMaxChunkSize(MAX_CONTENT_PART_BYTES);
        channel.pipeline().addLast(headMeter, new HttpServerCodec(limits), this);
        scheduleCheck();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof HttpObject object && channel.isActive()) {
            if (input.isEmpty()) {
                readNanos = loop.getEventLoop().getNanos();
            }
            input.add(object);
            headMeter.recordDecoded(object);
            processInput();
        } else {
            ReferenceCountUtil.release(message);
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        outputSecondsLeft = STALL_TIMEOUT_SECONDS;
        if (channel.isWritable()) {
            // This event can fire inside a handler's own write.
            loop.getEventLoop().execute(() -> {
                if (exchange != null) {
                    exchange.callHandler(RequestHandler::onWritable);
                }
                processInput();
            });
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        requireNonNull(checkTimer).cancel();
        input.forEach(ReferenceCountUtil::release);
        input.clear();
        if (exchange != null) {
            exchange.finish();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOGGER.debug("Closing the HTTP connection of {}", channel.remoteAddress(), cause);
        closeChannel();
    }

    private void closeChannel() {
        if (exchange == null) {
            channel.close();
        } else {
            exchange.closeChannel();
        }
    }

    /** Called when the current exchange has finished or no longer pauses its input. */
    void resumeInput() {
        inputSecondsLeft =
                exchange != null && exchange.isClosingConnection() ? DISCARD_TIMEOUT_SECONDS : STALL_TIMEOUT_SECONDS;
        if (!processing) {
            loop.getEventLoop().execute(this::processInput);
        }
    }

    private void processInput() {
        processing = true;
        while (channel.isActive()) {
            if (exchange != null && exchange.isFinished() && inputComplete) {
                if (exchange.isClosingConnection()) {
                    exchange.closeAfterResponse();
                    break;
                }
                exchange = null;
            }
            boolean blocked = exchange == null ? !channel.isWritable() : inputComplete || exchange.isInputPaused();
            if (blocked || input.isEmpty()) {
                break;
            }
            HttpObject object = input.remove();
            try {
                processObject(object);
            } finally {
                ReferenceCountUtil.release(object);
            }
        }
        processing = false;
        channel.config().setAutoRead(input.isEmpty());
    }

    private void processObject(HttpObject object) {
        if (object instanceof HttpRequest request) {
            exchange = new Exchange(loop, this, channel, request, readNanos);
            inputComplete = false;
        }
        Exchange current = requireNonNull(exchange);
        if (!current.isFinished()) {
            inputSecondsLeft = STALL_TIMEOUT_SECONDS;
        }
        if (object.decoderResult().isFailure()) {
            current.refuseMalformedInput(object.decoderResult().cause());
        } else if (object instanceof HttpRequest request) {
            current.runStep(() -> router.dispatchRequest(request, current));
        } else if (object instanceof HttpContent content) {
            inputComplete = content instanceof LastHttpContent;
            current.receiveContent(content.content(), inputComplete);
        }
    }

    private void scheduleCheck() {
        checkTimer =
                loop.getEventLoop().schedule(TimeUnit.SECONDS.toNanos(CHECK_INTERVAL_SECONDS), this::checkProgress);
    }

    private void updateOutputTimeout() {
        long progressCount = sendProbe.pollProgressCount(channel);
        long unwrittenBytes = SendProbe.getUnwrittenBytes(channel);
        boolean stalled =
                lastUnwrittenBytes > 0 && unwrittenBytes >= lastUnwrittenBytes && progressCount == lastProgressCount;
        outputSecondsLeft = stalled ? outputSecondsLeft - CHECK_INTERVAL_SECONDS : STALL_TIMEOUT_SECONDS;
        lastUnwrittenBytes = unwrittenBytes;
        lastProgressCount = progressCount;
    }

    private void checkProgress() {
        scheduleCheck();
        updateOutputTimeout();
        Exchange current = exchange;
        boolean awaitsClient = current == null || current.isFinished() || (!inputComplete && !current.isInputPaused());
        // A close would discard the unwritten end of a finished response.
        inputSecondsLeft -= awaitsClient && lastUnwrittenBytes == 0 ? CHECK_INTERVAL_SECONDS : 0;
        if (outputSecondsLeft < 0 || (inputSecondsLeft < 0 && (current == null || current.isFinished()))) {
            closeChannel();
        } else if (current != null && inputSecondsLeft < 0) {
            current.sendError(
                    HttpResponseStatus.REQUEST_TIMEOUT,
                    new TierstreamException(
                            ErrorCode.TIMEOUT,
                            "no part of the body arrived for %d s".formatted(STALL_TIMEOUT_SECONDS)));
        } else if (current != null) {
            current.runStep(current::checkRevocation);
            current.callHandler(RequestHandler::checkProgress);
        }
    }
}
