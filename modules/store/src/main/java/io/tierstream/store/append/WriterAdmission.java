package io.tierstream.store.append;

import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.ProblemRegistry;
import io.tierstream.protocol.runtime.Timer;
import io.tierstream.store.log.ContainerBudget;
import io.tierstream.store.state.Segment;
import io.tierstream.store.state.WriterRegistry;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Bounds a container's writer state: removes expired entries, and refuses new writers while the node has too many. */
final class WriterAdmission {
    private static final long EXPIRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long EXPIRY_STEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final int SLOTS_PER_EXPIRY_STEP = 2048;

    /** A problem outlasts its last refusal by this time, so that it does not flap between a writer's retries. */
    private static final long PROBLEM_DURATION_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final EventLoop loop;
    private final WriterRegistry registry;
    private final WriterMemory memory;
    private final ContainerBudget budget;
    private final ProblemRegistry.Reporter reporter;
    private long chargedBytes;
    private long lastRefusalNanos;
    private Timer expiryTimer;

    WriterAdmission(EventLoop loop, WriterRegistry registry, WriterMemory memory, ContainerBudget budget) {
        this.budget = budget;
        this.loop = loop;
        this.registry = registry;
        this.memory = memory;
        this.reporter = loop.getProblemRegistry().createReporter(ProblemCode.TOO_MANY_WRITERS);
        this.expiryTimer = loop.schedule(EXPIRY_INTERVAL_NANOS, this::expireEntries);
        updateUsedBytes();
    }

    /** Returns the refusal of a writer id that {@code segment} does not know, or null if it is admitted. */
    @Nullable
    Failure checkNewWriter(Segment segment) {
        String message;
        if (!segment.hasSpaceForWriter()) {
            message = "segmentId=%d has reached the limit of %d writer ids; reuse writers and their ids"
                    .formatted(segment.getId(), Limits.MAX_WRITERS_PER_SEGMENT);
        } else if (updateUsedBytes() >= memory.getLimitBytes()) {
            message =
                    ("the node's deduplication state has reached its limit of %d bytes, an eighth of memory.budget or a"
                                    + " quarter of the heap; reuse writers and their ids, add nodes, or raise both")
                            .formatted(memory.getLimitBytes());
        } else {
            String excess = budget.describeCheckpointOverflow(registry.getByteCount());
            if (excess.isEmpty()) {
                return null;
            }
            message = "a new writer id " + excess;
        }
        lastRefusalNanos = loop.getNanos();
        reporter.raiseProblem(message);
        return new Failure(ErrorCode.THROTTLED, message);
    }

    long getInheritableBytes() {
        return Math.max(0, getInheritanceLimitBytes() - updateUsedBytes());
    }

    /** Splits may exceed the limit by a quarter, since they can move writers away from a node that has reached it. */
    long getInheritanceLimitBytes() {
        return memory.getLimitBytes() + memory.getLimitBytes() / 4;
    }

    void close() {
        expiryTimer.cancel();
        reporter.clearProblem();
        memory.addBytes(-chargedBytes);
    }

    private void expireEntries() {
        boolean moreDue = registry.expireEntries(loop.getNanos(), SLOTS_PER_EXPIRY_STEP);
        updateUsedBytes();
        if (loop.getNanos() - lastRefusalNanos > PROBLEM_DURATION_NANOS) {
            reporter.clearProblem();
        }
        expiryTimer = loop.schedule(moreDue ? EXPIRY_STEP_DELAY_NANOS : EXPIRY_INTERVAL_NANOS, this::expireEntries);
    }

    /** Returns the node's total. */
    private long updateUsedBytes() {
        long byteCountChange = registry.getByteCount() - chargedBytes;
        chargedBytes += byteCountChange;
        return memory.addBytes(byteCountChange);
    }
}
