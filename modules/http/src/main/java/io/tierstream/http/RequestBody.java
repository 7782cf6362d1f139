package io.tierstream.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayOutputStream;
import java.util.List;

/** Collects a body that is one JSON object, and counts it as its loop's input until {@link #release}. */
final class RequestBody {
    private static final int MAX_BYTES = 1 << 20;

    /** Holds the cut of a stream with the largest layout. */
    private static final int MAX_BYTES_WITH_CUT = 16 << 20;

    private final Exchange exchange;
    private final int maxBytes;
    private ByteArrayOutputStream bytes = new ByteArrayOutputStream();

    RequestBody(Exchange exchange, Route route) {
        this.exchange = exchange;
        this.maxBytes = route == Route.RESET_GROUP || route == Route.READ_FROM_CUT ? MAX_BYTES_WITH_CUT : MAX_BYTES;
    }

    /** Returns whether the body is complete. Refuses the request if the body exceeds its limit. */
    boolean addContent(ByteBuf content, boolean last) {
        if (bytes.size() + content.readableBytes() > maxBytes) {
            exchange.refuse(
                    HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
                    "the body exceeds the limit of %d bytes".formatted(maxBytes));
            return false;
        }
        MemoryBudget budget = exchange.getLoop().getInputBudget();
        budget.addBytes(content.readableBytes());
        bytes.writeBytes(ByteBufUtil.getBytes(content));
        if (!last) {
            budget.checkLimit();
        }
        return last;
    }

    JsonBody parseJson(List<String> fieldNames) {
        return new JsonBody(bytes.toByteArray(), fieldNames);
    }

    /** Discards the content. It may be called again. */
    void release() {
        exchange.getLoop().getInputBudget().addBytes(-bytes.size());
        bytes = new ByteArrayOutputStream();
    }
}
