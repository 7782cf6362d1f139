package io.tierstream.kafka.produce;

import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * The batches that one connection sends between two failures. A client has at most five batches of a partition in flight in
 * one pipeline, but any number in its later ones. Confined to its event loop.
 */
public final class ProducePipeline {
    private final RandomGenerator random;
    private long id;
    private boolean closed;
    private boolean expired;
    private boolean overMemoryLimit;
    private final BooleanSupplier expiredCondition = this::isExpired;
    private final BooleanSupplier closedCondition = this::isClosed;

    public ProducePipeline(RandomGenerator random) {
        this.random = random;
        startNextPipeline();
    }

    /** Returns a random id that is not 0. */
    long getId() {
        return id;
    }

    /** Returns this connection's only instance of the condition that it has closed, so that the client waits for no answer. */
    BooleanSupplier getClosedCondition() {
        return closedCondition;
    }

    private boolean isClosed() {
        return closed;
    }

    public void close() {
        closed = true;
    }

    /** Returns the only instance of the condition {@link #isExpired}. */
    BooleanSupplier getExpiredCondition() {
        return expiredCondition;
    }

    /** Returns whether no further batch without idempotence may start, because its producer has timed out or is about to. */
    boolean isExpired() {
        return expired || closed;
    }

    public void expire() {
        expired = true;
    }

    boolean isOverMemoryLimit() {
        return overMemoryLimit;
    }

    /** Lets a request with {@code acks=0} that has not been admitted time out. */
    public void markOverMemoryLimit() {
        overMemoryLimit = true;
    }

    /** The client may send a failed batch through another node, and continue here before that one answers. */
    void startNextPipeline() {
        id = random.nextLong() | 1;
    }
}
