package io.tierstream.protocol.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;

/**
 * Holds the first input of an accepted socket until its read has ended, and discards it if the peer has closed by then. After a pause,
 * most of a node's backlog is handshakes that their callers have abandoned, and each would cost a signature.
 */
final class AbandonedHandshakeFilter extends ByteToMessageDecoder {
    private boolean removalScheduled;

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (removalScheduled) {
            return;
        }
        removalScheduled = true;
        context.executor().execute(() -> {
            if (context.channel().isActive()) {
                context.pipeline().remove(this); // Passes the held input on.
            }
        });
    }
}
