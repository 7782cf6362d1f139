package io.tierstream.bench.load;

import io.tierstream.client.EventWriter;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * The writers of one generator process.
 *
 * @param writerIndexes for each key index, the index of its writer in {@code sinks}, or {@link #NO_WRITER}
 */
public record WriterSet(List<EventSink> sinks, IntUnaryOperator writerIndexes) {
    /** The key is written by another shard. */
    public static final int NO_WRITER = -1;

    /** Assigns the keys to the writers of all shards round-robin, so that each has keys in all regions. */
    public static WriterSet assignRoundRobin(List<EventSink> sinks, int totalWriterCount, Shard shard) {
        return new WriterSet(sinks, keyIndex -> {
            int writerIndex = keyIndex % totalWriterCount;
            return writerIndex % shard.count() == shard.index() ? writerIndex / shard.count() : NO_WRITER;
        });
    }

    /** Assigns all keys to {@code writers} round-robin. */
    public static WriterSet assignRoundRobin(List<EventWriter> writers) {
        return assignRoundRobin(writers.stream().map(EventSink::wrapWriter).toList(), writers.size(), Shard.WHOLE);
    }
}
