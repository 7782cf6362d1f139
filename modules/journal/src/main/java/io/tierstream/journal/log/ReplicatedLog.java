package io.tierstream.journal.log;

import io.netty.buffer.ByteBuf;
import io.tierstream.journal.JournalConfig;
import io.tierstream.journal.log.ReplicaStream.Listener;
import io.tierstream.protocol.message.JournalMessage.Entries;
import io.tierstream.protocol.message.JournalMessage.EntryInfo;
import io.tierstream.protocol.message.JournalMessage.IndexRange;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.Extent;
import io.tierstream.protocol.rpc.Backoff;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.ServiceRegistry;
import io.tierstream.protocolserver.log.ContainerLog;
import io.tierstream.protocolserver.log.ContainerLog.Space;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link ContainerLog} of one owner epoch. It runs {@link Recovery}, then appends through the {@link QuorumWriter} to
 * the replicas that the {@link ExtentRoller} chooses, while the {@link Repairer} looks after sealed extents.
 */
final class ReplicatedLog implements ContainerLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicatedLog.class);

    private final ServiceRegistry registry;
    private final Listener listener;
    private final LogContext context;
    private final ExtentRegister register;
    private final QuorumWriter writer;
    private final ExtentRoller roller;
    private final EntryFetcher fetcher;
    private final Set<Read> failingReads = new LinkedHashSet<>();
    private final long startNanos;
    private long fencedNanos;
    private int sharingLogCount;
    private @Nullable Recovery recovery;
    private @Nullable TruncationService truncationService;

    ReplicatedLog(
            EventLoop loop,
            JournalConfig config,
            ServiceRegistry registry,
            JournalLoadTable loadTable,
            int localNodeId,
            int containerId,
            long ownerEpoch,
            ClusterView view,
            Listener listener) {
        this.registry = registry;
        this.listener = listener;
        this.startNanos = loop.getNanos();
        this.context =
                new LogContext(loop, config, loadTable, localNodeId, containerId, ownerEpoch, view, this::handleFenced);
        this.register = new ExtentRegister(context);
        this.writer = new QuorumWriter(context);
        this.roller = new ExtentRoller(context, register, writer, this::handleFirstExtent, this::handleCommit);
        this.fetcher = new EntryFetcher(context, register::advanceStart);
        this.recovery = new Recovery(context, register, fetcher, this::handleRecoveredEnd);
        this.sharingLogCount = Placement.countLogsPerNode(view, config.replicationFactor());
        recovery.start();
        roller.start();
    }

    @Override
    public long append(ByteBuf entry) {
        int entryBytes = entry.readableBytes();
        if (truncationService == null || context.isClosed()) {
            entry.release();
            throw new IllegalStateException(
                    "the log of containerId=%d is recovering or closed".formatted(context.containerId));
        }
        if (entryBytes > MAX_ENTRY_BYTES) {
            entry.release();
            throw new IllegalArgumentException(
                    "an entry of %d bytes exceeds the limit of %d".formatted(entryBytes, MAX_ENTRY_BYTES));
        }
        return writer.append(entry);
    }

    @Override
    public void read(long firstIndex, long endIndex, int maxBytes, Consumer<List<ByteBuf>> consumer) {
        if (firstIndex >= Math.min(endIndex, writer.getCommitIndex())) {
            throw new IllegalArgumentException("firstIndex=%d must be below endIndex=%d and commitIndex=%d"
                    .formatted(firstIndex, endIndex, writer.getCommitIndex()));
        }
        var read = new Read(firstIndex, Math.min(endIndex, writer.getCommitIndex()), maxBytes, consumer);
        context.schedule(0, read::fetchEntries);
    }

    @Override
    public void truncate(long index) {
        if (index <= register.getStartIndex() || context.isClosed()) {
            return;
        }
        if (index >= writer.getCommitIndex()) {
            throw new IllegalArgumentException(
                    "truncation index=%d must be below commitIndex=%d".formatted(index, writer.getCommitIndex()));
        }
        register.advanceStart(index);
        writer.getStreams().forEach(stream -> stream.sendStart(register.getStart()));
    }

    @Override
    public void confirmOwnership(Runnable task) {
        writer.confirmOwnership(task);
    }

    @Override
    public Space getSpace() {
        return writer.getSpace();
    }

    @Override
    public void reserveSpace(long byteCount) {
        writer.reserveSpace(byteCount);
    }

    @Override
    public Sync getCommittingSync() {
        return writer.getLatestSync();
    }

    @Override
    public int getSharingLogCount() {
        return sharingLogCount;
    }

    @Override
    public void avoidNodes(List<Integer> nodeIds) {
        roller.avoidNodes(nodeIds);
    }

    @Override
    public List<Integer> listLaggingNodeIds() {
        return roller.listLaggingNodeIds();
    }

    @Override
    public String getAwaitedCondition() {
        String condition = recovery != null ? recovery.getAwaitedCondition() : roller.getAwaitedCondition();
        if (condition.isEmpty() && !failingReads.isEmpty()) {
            long index = failingReads.iterator().next().firstIndex;
            condition = "a journal node with an intact copy of index=%d; start nodes %s"
                    .formatted(index, register.findExtent(index).getNodeIds());
        }
        return condition.isEmpty() ? "" : "waiting for " + condition;
    }

    @Override
    public void onViewChanged(ClusterView view) {
        if (context.isClosed()) {
            return;
        }
        ClusterView previousView = context.getView();
        context.setView(view);
        sharingLogCount = Placement.countLogsPerNode(view, context.config.replicationFactor());
        register.onViewChanged();
        if (context.containerId < view.containers().size()
                && view.containers().get(context.containerId).epoch() > context.ownerEpoch) {
            context.schedule(0, this::handleFenced);
            return;
        }
        roller.onViewChanged(previousView);
        if (recovery != null) {
            recovery.onViewChanged();
        }
    }

    @Override
    public void close() {
        context.close();
        register.close();
        roller.close();
        writer.close();
        if (truncationService != null) {
            truncationService.close();
        }
    }

    private void handleRecoveredEnd(long endIndex) {
        recovery = null;
        fencedNanos = context.loop.getNanos();
        writer.startAt(endIndex);
        roller.onRecovered();
        context.schedule(0, () -> listener.onReadable(endIndex));
    }

    private void handleFirstExtent() {
        LOGGER.debug(
                "containerId={} recovered its log: fenceMillis={} registrationMillis={}",
                context.containerId,
                TimeUnit.NANOSECONDS.toMillis(fencedNanos - startNanos),
                TimeUnit.NANOSECONDS.toMillis(context.loop.getNanos() - fencedNanos));
        truncationService = new TruncationService(context, registry, register, writer, listener::onTruncationRequested);
        truncationService.scheduleHigherFactorTruncation();
        new Repairer(context, register, fetcher).scheduleRound();
        listener.onRecovered(writer.getCommitIndex());
    }

    private void handleCommit() {
        listener.onCommitted(writer.getCommitIndex());
    }

    private void handleFenced() {
        if (!context.isClosed()) {
            close();
            listener.onFenced();
        }
    }

    private final class Read {
        private final long firstIndex;
        private final long endIndex;
        private final int maxBytes;
        private final Consumer<List<ByteBuf>> consumer;
        private final Backoff backoff = context.createBackoff();

        Read(long firstIndex, long endIndex, int maxBytes, Consumer<List<ByteBuf>> consumer) {
            this.firstIndex = firstIndex;
            this.endIndex = endIndex;
            this.maxBytes = maxBytes;
            this.consumer = consumer;
        }

        void fetchEntries() {
            if (firstIndex < register.getStartIndex()) {
                complete(List.of());
                return;
            }
            Extent extent = register.findExtent(firstIndex);
            var range =
                    new IndexRange(firstIndex, extent.isSealed() ? Math.min(endIndex, extent.endIndex()) : endIndex);
            fetcher.fetchEntries(extent, range, maxBytes, this::handleEntries);
        }

        private void handleEntries(@Nullable Entries entries) {
            if (entries == null) {
                failingReads.add(this);
                context.scheduleRetry(backoff, this::fetchEntries);
                return;
            }
            List<ByteBuf> buffers = new ArrayList<>();
            for (EntryInfo info : entries.infos()) {
                buffers.add(entries.content().readRetainedSlice(info.length()));
            }
            entries.release();
            complete(buffers);
        }

        private void complete(List<ByteBuf> buffers) {
            failingReads.remove(this);
            consumer.accept(buffers);
        }
    }
}
