package io.tierstream.protocol.model;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * Maps the keys of one stream to routing bytes.
 *
 * <p>In a partitioned stream the hash of a key is only the writer's default choice: a Kafka producer may put any key in
 * any partition. A store therefore gives every event of a segment that segment's start as its routing bytes.
 */
public final class KeyRouter {
    private static final KeyRouter ORDERED = new KeyRouter(Routing.ORDERED, 0, null);
    private static final KeyRouter HASHED = new KeyRouter(Routing.HASHED, 0, null);

    private final Routing routing;
    private final int partitionCount;
    private final @Nullable Bytes partitionStart;

    private KeyRouter(Routing routing, int partitionCount, @Nullable Bytes partitionStart) {
        this.routing = routing;
        this.partitionCount = partitionCount;
        this.partitionStart = partitionStart;
    }

    /** Returns the router with which a writer chooses segments. */
    public static KeyRouter of(StreamConfig config) {
        return switch (config.routing()) {
            case ORDERED -> ORDERED;
            case HASHED -> HASHED;
            case PARTITIONED -> new KeyRouter(Routing.PARTITIONED, config.partitionCount(), null);
        };
    }

    /** Returns the router for the events that are sent to {@code segment}. */
    public static KeyRouter ofSegment(StreamConfig config, SegmentInfo segment) {
        return config.isPartitioned()
                ? new KeyRouter(
                        Routing.PARTITIONED,
                        config.partitionCount(),
                        segment.range().start())
                : of(config);
    }

    /** Writes the routing bytes of the key at {@code keyIndex} to {@code destination}, and returns their length. */
    public int copyRoutingBytes(ByteBuf source, int keyIndex, int keyLength, byte[] destination) {
        if (partitionCount == 0) {
            return routing.copyRoutingBytes(source, keyIndex, keyLength, destination);
        }
        if (partitionStart == null) {
            source.getBytes(keyIndex, destination, 0, keyLength);
        }
        return copyRoutingBytes(destination, 0, keyLength, destination);
    }

    /** Like {@link #copyRoutingBytes(ByteBuf, int, int, byte[])}, for a key in an array. */
    public int copyRoutingBytes(byte[] source, int keyIndex, int keyLength, byte[] destination) {
        if (partitionCount == 0) {
            return routing.copyRoutingBytes(source, keyIndex, keyLength, destination);
        }
        if (partitionStart != null) {
            System.arraycopy(partitionStart.getArray(), 0, destination, 0, partitionStart.getLength());
            return partitionStart.getLength();
        }
        int partition = Partitions.choosePartition(source, keyIndex, keyLength, partitionCount);
        destination[0] = (byte) (partition >>> 8);
        destination[1] = (byte) partition;
        return Partitions.ROUTING_BYTES;
    }
}
