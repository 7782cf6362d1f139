package io.tierstream.kafka.context;

/** The positions and the read-ahead of one consumer's connection, which its loop frees when memory is short. */
public interface CursorOwner {
    /** Frees the events that were read ahead, unless a request is about to take them. They are read again later. */
    void dropBufferedCursors();

    /** Gives the memory of a stalled or slow consumer to the readers that wait. Its next fetch queues behind them. */
    void dropCursorsIfStalled();

    /** Drops the positions that no recent fetch has named. */
    void dropUnusedCursors();

    void dropIdleCursors();
}
