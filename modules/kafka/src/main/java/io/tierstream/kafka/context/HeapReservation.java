package io.tierstream.kafka.context;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.protocol.Errors;

/** The estimated heap of one group request's response. Confined to its event loop. */
public final class HeapReservation {
    /** An estimate for the objects of one offset or member of a response, without its strings. */
    private static final int ENTRY_BYTES = 384;

    private final HeapLimit heap;
    private long reservedBytes;

    private HeapReservation(HeapLimit heap) {
        this.heap = heap;
    }

    /** Releases the reservation in a task that follows the completion of the response, as its encoding does. */
    public static <T> CompletableFuture<T> buildResponse(
            KafkaLoop loop, Function<HeapReservation, CompletableFuture<T>> builder) {
        var reservation = new HeapReservation(loop.getHeap().groupResponses());
        CompletableFuture<T> response = builder.apply(reservation);
        var _ = response.whenCompleteAsync(
                (_, _) -> reservation.heap.addBytes(-reservation.reservedBytes), loop.getEventLoop());
        return response;
    }

    public void addEntry(int characterCount) {
        addBytes(ENTRY_BYTES + (long) Character.BYTES * characterCount);
    }

    /** Throws a retryable error if the other requests exceed the limit. A single response can have any size. */
    public void addBytes(long byteCount) {
        if (!heap.hasCapacity(-reservedBytes)) {
            throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception(heap.describeUsage());
        }
        heap.addBytes(byteCount);
        reservedBytes += byteCount;
    }
}
