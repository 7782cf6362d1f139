package io.tierstream.store.state;

/** About the bytes that the positions of reader groups take in a checkpoint and in the heap. */
public record GroupSize(long checkpointBytes, long heapBytes) {
    public static final GroupSize ZERO = new GroupSize(0, 0);

    public GroupSize add(GroupSize other) {
        return new GroupSize(checkpointBytes + other.checkpointBytes, heapBytes + other.heapBytes);
    }

    public GroupSize subtract(GroupSize other) {
        return new GroupSize(checkpointBytes - other.checkpointBytes, heapBytes - other.heapBytes);
    }
}
