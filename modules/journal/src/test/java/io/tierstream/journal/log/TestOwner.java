package io.tierstream.journal.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.log.ContainerLog;
import io.tierstream.testkit.SimulatedProcess;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** One owner of a container. It reports everything that it commits or reads to the container's {@link LogHistory}. */
final class TestOwner implements ContainerLog.Listener {
    final SimulatedProcess process;
    final EventLoop loop;
    final ContainerLog log;
    final LogHistory history;
    final List<Long> requestedIndexes = new ArrayList<>();
    boolean recovered;
    boolean fenced;
    boolean closed;
    boolean obeysTruncationRequests = true;
    long recoveredIndex;
    long commitIndex;
    long verifiedIndex;

    private final long epoch;
    private final Deque<byte[]> pendingEntries = new ArrayDeque<>();
    private final long initialViewVersion;
    private long truncationTarget;

    TestOwner(
            SimulatedProcess process,
            ContainerLog.Factory factory,
            int containerId,
            long epoch,
            ClusterView view,
            LogHistory history) {
        this.process = process;
        this.loop = process.createEventLoop();
        this.epoch = epoch;
        this.history = history;
        this.initialViewVersion = view.version();
        this.log = factory.openLog(loop, containerId, epoch, view, this);
    }

    boolean isUsable() {
        return recovered && !closed && process.isRunning();
    }

    void changeView(ClusterView view) {
        if (view.version() > initialViewVersion) {
            log.onViewChanged(view);
        }
    }

    int getPendingCount() {
        return pendingEntries.size();
    }

    long getFreePercent() {
        return 100 * log.getSpace().freeBytes() / log.getSpace().capacityBytes();
    }

    void appendEntry(int length) {
        byte[] content = new byte[length];
        loop.getRandom().nextBytes(content);
        long index = log.append(
                loop.getAllocator().buffer().writeByte(0).writeBytes(content).skipBytes(1));
        assertThat(index).isEqualTo(commitIndex + pendingEntries.size());
        pendingEntries.add(content);
    }

    void truncate(long index) {
        history.startIndex = Math.max(history.startIndex, index);
        log.truncate(index);
    }

    /** Reads all untruncated entries that are committed now, and then sets {@code verifiedIndex}. */
    void verifyLog() {
        verifyRange(history.startIndex, commitIndex);
    }

    void close() {
        closed = true;
        log.close();
    }

    @Override
    public void onReadable(long endIndex) {}

    @Override
    public void onRecovered(long endIndex) {
        assertThat(recovered || closed).isFalse();
        history.recordRecovery(epoch, endIndex);
        recovered = true;
        recoveredIndex = endIndex;
        commitIndex = endIndex;
    }

    @Override
    public void onCommitted(long endIndex) {
        assertThat(closed).isFalse();
        history.recordCommit(epoch, endIndex);
        while (commitIndex < endIndex) {
            history.recordEntry(commitIndex++, pendingEntries.remove());
        }
        if (truncationTarget > 0 && truncationTarget < commitIndex) {
            truncate(truncationTarget);
        }
    }

    /** Acts as a store does: appends a checkpoint if the last entry is in the way, and truncates. */
    @Override
    public void onTruncationRequested(long index) {
        assertThat(index).isLessThanOrEqualTo(commitIndex);
        requestedIndexes.add(index);
        if (obeysTruncationRequests && index < commitIndex) {
            truncate(index);
        } else if (obeysTruncationRequests) {
            truncationTarget = index;
            if (pendingEntries.isEmpty()) {
                appendEntry(16);
            }
        }
    }

    @Override
    public void onFenced() {
        assertThat(closed).isFalse();
        fenced = true;
        closed = true;
    }

    private void verifyRange(long firstIndex, long endIndex) {
        if (firstIndex >= endIndex) {
            verifiedIndex = Math.max(verifiedIndex, endIndex);
            return;
        }
        log.read(firstIndex, endIndex, 1 + loop.getRandom().nextInt(16_384), entries -> {
            assertThat(closed).isFalse();
            assertThat(entries.isEmpty() ? history.startIndex > firstIndex : firstIndex + entries.size() <= endIndex)
                    .as("a read from index=%d returned %d entries", firstIndex, entries.size())
                    .isTrue();
            long index = firstIndex;
            for (ByteBuf entry : entries) {
                history.recordEntry(index++, ByteBufUtil.getBytes(entry));
                entry.release();
            }
            verifyRange(Math.max(index, history.startIndex), endIndex);
        });
    }
}
