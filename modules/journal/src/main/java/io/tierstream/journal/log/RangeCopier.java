package io.tierstream.journal.log;

import io.tierstream.protocol.message.JournalMessage.IndexRange;
import io.tierstream.protocol.message.JournalMessage.WriteEntries;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.model.Extent;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies entries of an extent to one node, a batch at a time, and skips what is truncated meanwhile. It stops at the first
 * failure. Confined to the container's event loop.
 */
final class RangeCopier {
    /** How a copy ended. */
    enum Outcome {
        COMPLETE,
        SOURCE_FAILED,
        TARGET_FAILED
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(RangeCopier.class);
    private static final long LOG_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final LogContext context;
    private final ExtentRegister register;
    private final EntryFetcher fetcher;
    private final boolean recovery;
    private long lastLogNanos;

    /** Copies for {@code recovery} are not paced, and may use the target's reserve. */
    RangeCopier(LogContext context, ExtentRegister register, EntryFetcher fetcher, boolean recovery) {
        this.context = context;
        this.register = register;
        this.fetcher = fetcher;
        this.recovery = recovery;
        this.lastLogNanos = context.loop.getNanos() - LOG_INTERVAL_NANOS;
    }

    /**
     * Unless the log closes first, {@code callback} runs once; inside this call if there is nothing to copy. It also receives the
     * index below which {@code ranges} are copied.
     *
     * @param surplus see {@link WriteEntries}
     */
    void copyRanges(
            Extent extent,
            List<IndexRange> ranges,
            int targetNodeId,
            boolean surplus,
            ObjLongConsumer<Outcome> callback) {
        new Copy(extent, ranges, targetNodeId, surplus, callback).fetchBatch();
    }

    private void logFailure(int targetNodeId, Message result) {
        if (context.loop.getNanos() - lastLogNanos >= LOG_INTERVAL_NANOS) {
            lastLogNanos = context.loop.getNanos();
            LOGGER.warn(
                    "containerId={} cannot copy entries to nodeId={}: {}", context.containerId, targetNodeId, result);
        }
    }

    private final class Copy {
        private final Extent extent;
        private final Deque<IndexRange> ranges;
        private final int targetNodeId;
        private final boolean surplus;
        private final ObjLongConsumer<Outcome> callback;
        private long nextIndex;

        Copy(
                Extent extent,
                List<IndexRange> ranges,
                int targetNodeId,
                boolean surplus,
                ObjLongConsumer<Outcome> callback) {
            this.surplus = surplus;
            this.extent = extent;
            this.ranges = new ArrayDeque<>(ranges);
            this.targetNodeId = targetNodeId;
            this.callback = callback;
        }

        void fetchBatch() {
            nextIndex = Math.max(nextIndex, register.getStartIndex());
            ranges.removeIf(range -> range.endIndex() <= nextIndex);
            if (ranges.isEmpty()) {
                callback.accept(Outcome.COMPLETE, extent.endIndex());
                return;
            }
            var range = new IndexRange(
                    Math.max(nextIndex, ranges.element().firstIndex()),
                    ranges.element().endIndex());
            fetcher.fetchEntries(extent, range, context.config.batchBytes(), entries -> {
                if (entries != null) {
                    nextIndex = range.firstIndex() + entries.infos().size();
                    writeBatch(new WriteEntries(context.createOrigin(targetNodeId), recovery, entries, surplus));
                } else if (range.firstIndex() < register.getStartIndex()) {
                    fetchBatch();
                } else {
                    callback.accept(Outcome.SOURCE_FAILED, range.firstIndex());
                }
            });
        }

        private void writeBatch(WriteEntries request) {
            long firstIndex = request.entries().firstIndex();
            long delayNanos = recovery
                    ? 0
                    : TimeUnit.SECONDS.toNanos(request.entries().content().readableBytes())
                            / context.config.repairBytesPerSecond();
            context.sendRequest(targetNodeId, request, result -> {
                result.release();
                if (result instanceof Success) {
                    context.schedule(delayNanos, this::fetchBatch);
                } else {
                    logFailure(targetNodeId, result);
                    callback.accept(Outcome.TARGET_FAILED, firstIndex);
                }
            });
        }
    }
}
