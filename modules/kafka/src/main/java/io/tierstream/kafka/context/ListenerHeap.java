package io.tierstream.kafka.context;

/**
 * The listener's shares of the heap. Each kind of state has its own, so that it cannot take the memory of the others.
 *
 * @param produceBytes for the records of unanswered produce requests, which {@link ProduceMemory} counts
 */
public record ListenerHeap(
        long produceBytes,
        HeapLimit requests,
        HeapLimit cursors,
        HeapLimit producers,
        HeapLimit groups,
        HeapLimit gaps,
        HeapLimit closedConnections,
        HeapLimit deferredRequests,
        HeapLimit groupResponses) {
    public static ListenerHeap divideHeap(long maxHeapBytes) {
        return new ListenerHeap(
                maxHeapBytes / 8,
                new HeapLimit("unanswered requests", maxHeapBytes / 32),
                new HeapLimit("the positions of consumers", maxHeapBytes / 16),
                new HeapLimit("the producers of ordered and hashed streams", maxHeapBytes / 16),
                new HeapLimit("consumer groups", maxHeapBytes / 32),
                new HeapLimit("the gaps in producers' sequences", maxHeapBytes / 64),
                new HeapLimit("the waiting requests of closed connections", maxHeapBytes / 16),
                new HeapLimit("deferred requests with acks=0", maxHeapBytes / 16),
                new HeapLimit("the responses of group requests", maxHeapBytes / 32));
    }
}
