package io.tierstream.client.reader;

import io.netty.buffer.ByteBuf;
import io.tierstream.client.Event;
import io.tierstream.client.ReaderOptions;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.TierstreamException;
import java.util.List;

/** Decodes event blocks that come from no subscription. */
public final class BlockDecoder {
    private static final EventFilter ALL_EVENTS = new EventFilter(ReaderOptions.DEFAULT, Routing.ORDERED);

    private BlockDecoder() {}

    /**
     * Returns the events of {@code blocks}, which it borrows, and which have no packed value.
     *
     * @throws TierstreamException when a block is malformed
     */
    public static List<Event> decodeEvents(ByteBuf blocks) {
        var decoded = new DecodedBlocks(blocks.retain(), false, new Bytes[0], ALL_EVENTS, false);
        TierstreamException failure = decoded.getFailure();
        if (failure != null) {
            throw failure;
        }
        return decoded.getEvents();
    }
}
