package io.tierstream.store.log;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.log.ContainerLog;
import io.tierstream.protocolserver.log.ContainerLog.Space;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.state.ContainerState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The log of a container that has no owner. It reads the entries of a {@link MergedLog} below an index, and commits appended
 * entries at once without storing them, so their records change only the state in memory. Confined to its event loop.
 */
public final class OfflineLog implements ContainerLog {
    private static final long CAPACITY_BYTES = 1L << 50;

    private final EventLoop loop;
    private final MergedLog merged;
    private final long readableEndIndex;
    private final Consumer<TierstreamException> onFailure;
    private LongConsumer commitListener = _ -> {};
    private long nextIndex;
    private boolean closed;

    /**
     * Creates a log whose next entry has {@code readableEndIndex}.
     *
     * @param onFailure is called if an entry that is read is missing, although the caller has found it intact
     */
    public OfflineLog(
            EventLoop loop, MergedLog merged, long readableEndIndex, Consumer<TierstreamException> onFailure) {
        this.loop = loop;
        this.merged = merged;
        this.readableEndIndex = readableEndIndex;
        this.onFailure = onFailure;
        this.nextIndex = readableEndIndex;
    }

    /** Rebuilds the state at {@code endIndex}, which is a result of {@link MergedLog#findReplayableEnd}. */
    public static CompletableFuture<ContainerState> replayLog(EventLoop loop, MergedLog merged, long endIndex) {
        var result = new CompletableFuture<ContainerState>();
        var log = new OfflineLog(loop, merged, endIndex, result::completeExceptionally);
        var state = new ContainerState();
        var cache = new EntryCache();
        var recovery = new LogRecovery(loop, log, state, cache, endIndex, _ -> {
            cache.evictEntries(Long.MAX_VALUE, 0);
            result.complete(state);
        });
        recovery.setFailureHandler(failure -> {
            log.close();
            recovery.close();
            cache.evictEntries(Long.MAX_VALUE, 0);
            result.completeExceptionally(new TierstreamException(
                    ErrorCode.DATA_CORRUPT,
                    "the entries below endIndex=%d contradict each other: %s".formatted(endIndex, failure),
                    failure));
        });
        recovery.start();
        return result;
    }

    /** {@code listener} does what {@link ContainerLog.Listener#onCommitted} does. */
    public void setCommitListener(LongConsumer listener) {
        commitListener = listener;
    }

    @Override
    public long append(ByteBuf entry) {
        entry.release();
        long endIndex = ++nextIndex;
        executeWhileOpen(() -> commitListener.accept(endIndex));
        return endIndex - 1;
    }

    /** The entries from {@code readableEndIndex} on read as truncated. */
    @Override
    public void read(long firstIndex, long endIndex, int maxBytes, Consumer<List<ByteBuf>> consumer) {
        executeWhileOpen(() -> Tasks.handleOutcome(
                loop,
                merged.readEntries(firstIndex, Math.min(endIndex, readableEndIndex), maxBytes),
                entries -> {
                    if (closed) {
                        entries.forEach(ByteBuf::release);
                    } else if (entries.isEmpty() && firstIndex < readableEndIndex) {
                        onFailure.accept(new TierstreamException(
                                ErrorCode.DATA_CORRUPT,
                                "the entry at index=%d failed its checksum when it was read again"
                                        .formatted(firstIndex)));
                    } else {
                        consumer.accept(entries);
                    }
                },
                onFailure));
    }

    @Override
    public void truncate(long index) {}

    @Override
    public void confirmOwnership(Runnable task) {
        executeWhileOpen(task);
    }

    @Override
    public Space getSpace() {
        return new Space(CAPACITY_BYTES, CAPACITY_BYTES, 0);
    }

    @Override
    public void reserveSpace(long byteCount) {}

    @Override
    public int getSharingLogCount() {
        return 1;
    }

    @Override
    public String getAwaitedCondition() {
        return "";
    }

    @Override
    public void onViewChanged(ClusterView view) {}

    @Override
    public void close() {
        closed = true;
    }

    private void executeWhileOpen(Runnable task) {
        loop.execute(() -> {
            if (!closed) {
                task.run();
            }
        });
    }
}
