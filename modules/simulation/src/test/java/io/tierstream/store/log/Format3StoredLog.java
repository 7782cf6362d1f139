package io.tierstream.store.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocolserver.log.StoredLog;
import io.tierstream.store.state.StoreRecord;
import io.tierstream.store.state.StoreRecord.IncarnationStarted;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A view of {@code log} whose incarnation records name no previous epoch, as in format versions 2 and 3. */
public record Format3StoredLog(StoredLog log) implements StoredLog {
    @Override
    public int getContainerId() {
        return log.getContainerId();
    }

    @Override
    public List<Epoch> listEpochs() {
        return log.listEpochs();
    }

    @Override
    public CompletableFuture<List<ByteBuf>> readEntries(
            long writerEpoch, long firstIndex, long endIndex, int maxBytes) {
        return log.readEntries(writerEpoch, firstIndex, endIndex, maxBytes)
                .thenApply(entries -> entries.stream()
                        .map(Format3StoredLog::clearPreviousEpoch)
                        .toList());
    }

    /** Takes ownership of {@code entry}. */
    private static ByteBuf clearPreviousEpoch(ByteBuf entry) {
        ByteBuf copy = entry.copy();
        entry.release();
        for (LogEntry.Fragment fragment : LogEntry.decodeTrailer(copy).fragments()) {
            byte[] stored = fragment.bytes().getArray();
            if (fragment.first()
                    && fragment.last()
                    && RecordCodec.decode(StoreRecord.class, stored) instanceof IncarnationStarted started) {
                byte[] cleared =
                        RecordCodec.encodeToArray(StoreRecord.class, new IncarnationStarted(started.incarnation(), 0));
                assertThat(cleared).hasSameSizeAs(stored);
                copy.setBytes(ByteBufUtil.indexOf(Unpooled.wrappedBuffer(stored), copy), cleared);
            }
        }
        return copy;
    }
}
