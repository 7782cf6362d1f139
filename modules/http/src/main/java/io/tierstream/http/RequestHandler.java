package io.tierstream.http;

import io.netty.buffer.ByteBuf;
import java.util.Map;

/** Serves one request. Called on its loop. An exception from any method fails the request. */
interface RequestHandler {
    /** Receives a part of the body, which the caller releases. */
    default void onContent(ByteBuf content, boolean last) {}

    /** The connection can take output again. */
    default void onWritable() {}

    /** Called every few seconds. */
    default void checkProgress() {}

    /** Adds to the fields of an error response. */
    default void describeProgress(Map<String, Object> fields) {}

    /** The response is complete or the connection is closed. Called once, and last. */
    void onClosed();
}
