package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.log.ContainerLog;
import io.tierstream.protocolserver.log.ContainerLog.Listener;
import io.tierstream.protocolserver.log.ContainerLog.Space;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The log of one container, in memory, with commits and free space under the control of a test. */
final class InMemoryJournal implements ContainerLog.Factory {
    static final long CAPACITY_BYTES = 1L << 30;

    private final List<byte[]> entries = new ArrayList<>();
    private Log current;
    private int committedIndex;
    private boolean commitsHeld;
    long truncationIndex;
    long capacityBytes = CAPACITY_BYTES;
    long freeBytes = CAPACITY_BYTES;
    long readBytes;
    long ownReservedBytes;
    long otherReservedBytes;

    @Override
    public ContainerLog openLog(
            EventLoop loop, int containerId, long ownerEpoch, ClusterView view, ContainerLog.Listener listener) {
        commitsHeld = false;
        committedIndex = entries.size();
        long endIndex = committedIndex;
        var log = new Log(loop, listener);
        current = log;
        log.runLater(() -> listener.onReadable(endIndex));
        log.runLater(() -> listener.onRecovered(endIndex));
        return log;
    }

    ContainerLog.Listener getListener() {
        return current.listener;
    }

    void holdCommits() {
        commitsHeld = true;
    }

    void releaseCommits() {
        commitsHeld = false;
        current.scheduleCommit();
    }

    /** Loses every uncommitted entry except the first {@code keptCount}, as a recovery may. */
    void discardUncommittedEntries(int keptCount) {
        entries.subList(committedIndex + keptCount, entries.size()).clear();
    }

    void discardAllEntries() {
        entries.clear();
        truncationIndex = 0;
    }

    int getUncommittedCount() {
        return entries.size() - committedIndex;
    }

    long getWrittenBytes() {
        return entries.stream().mapToLong(entry -> entry.length).sum();
    }

    byte[] getLastEntry() {
        return entries.getLast();
    }

    int getEndIndex() {
        return entries.size();
    }

    void requestTruncation(long index) {
        current.runLater(() -> current.listener.onTruncationRequested(index));
    }

    void fenceOwner() {
        current.runLater(current.listener::onFenced);
    }

    private final class Log implements ContainerLog {
        final EventLoop loop;
        final Listener listener;
        boolean closed;

        Log(EventLoop loop, Listener listener) {
            this.loop = loop;
            this.listener = listener;
        }

        void runLater(Runnable task) {
            loop.schedule(100_000, () -> {
                if (!closed) {
                    task.run();
                }
            });
        }

        void scheduleCommit() {
            int endIndex = entries.size();
            runLater(() -> {
                if (!commitsHeld && endIndex > committedIndex) {
                    committedIndex = endIndex;
                    listener.onCommitted(endIndex);
                }
            });
        }

        @Override
        public long append(ByteBuf entry) {
            assertThat(closed).isFalse();
            entries.add(ByteBufUtil.getBytes(entry));
            entry.release();
            scheduleCommit();
            return entries.size() - 1L;
        }

        @Override
        public void read(long firstIndex, long endIndex, int maxBytes, Consumer<List<ByteBuf>> consumer) {
            assertThat(firstIndex).isLessThan(endIndex);
            assertThat(endIndex).isLessThanOrEqualTo(committedIndex);
            runLater(() -> {
                List<ByteBuf> result = new ArrayList<>();
                long limit = readBytes + maxBytes;
                for (long index = firstIndex;
                        firstIndex >= truncationIndex && index < endIndex && readBytes < limit;
                        index++) {
                    byte[] entry = entries.get((int) index);
                    readBytes += entry.length;
                    result.add(loop.getAllocator()
                            .buffer()
                            .writeByte(0)
                            .writeBytes(entry)
                            .skipBytes(1));
                }
                consumer.accept(result);
            });
        }

        @Override
        public void truncate(long index) {
            assertThat(index).isLessThan(committedIndex);
            truncationIndex = Math.max(truncationIndex, index);
        }

        @Override
        public void confirmOwnership(Runnable task) {
            runLater(commitsHeld ? () -> confirmOwnership(task) : task);
        }

        @Override
        public Space getSpace() {
            return new Space(capacityBytes, freeBytes, ownReservedBytes + otherReservedBytes);
        }

        @Override
        public void reserveSpace(long byteCount) {
            ownReservedBytes = byteCount;
        }

        @Override
        public int getSharingLogCount() {
            return 3;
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
    }
}
