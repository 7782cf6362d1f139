package io.tierstream.s3emulator;

import io.netty.buffer.ByteBuf;
import java.io.IOException;

/**
 * The work for one HTTP request. It receives the body in parts on the event loop, and then exactly one call of either
 * {@link #execute} or {@link #abort}, which releases its resources.
 */
@FunctionalInterface
interface Operation {
    /** Consumes the next part of the request body. The caller keeps ownership of {@code content}. */
    default void appendBody(ByteBuf content) throws IOException {}

    /** Performs the request. Runs outside the event loop, so it may block. */
    Response execute() throws IOException;

    /** Discards a request that will not be executed. */
    default void abort() {}
}
