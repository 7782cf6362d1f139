package io.tierstream.protocol.model;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.schema.TypeId;

/**
 * Maps an event key to the routing bytes whose ranges segments cover. A null key routes as the empty key. The mapping is
 * part of the stored format.
 */
public enum Routing {
    /** The key itself, so that a key prefix is a range of segments. */
    @TypeId(0)
    ORDERED(0),

    /** A 32-bit hash of the key, then the key. Spreads keys that only ever grow. */
    @TypeId(1)
    HASHED(Integer.BYTES),
    /** A fixed number of partitions, each a chain of segments that moves but never splits. See {@link KeyRouter}. */
    @TypeId(2)
    PARTITIONED(0);

    /** The size of an array that holds any routing bytes. */
    public static final int MAX_ROUTING_BYTES = Limits.MAX_KEY_BYTES + Integer.BYTES;

    private final int prefixLength;

    Routing(int prefixLength) {
        this.prefixLength = prefixLength;
    }

    public Bytes getRoutingBytes(byte[] key) {
        byte[] routingBytes = new byte[prefixLength + key.length];
        copyRoutingBytes(key, 0, key.length, routingBytes);
        return Bytes.wrap(routingBytes);
    }

    /** Writes the routing bytes of the key at {@code keyIndex} to {@code destination}, and returns their length. */
    public int copyRoutingBytes(ByteBuf source, int keyIndex, int keyLength, byte[] destination) {
        source.getBytes(keyIndex, destination, prefixLength, keyLength);
        return writePrefix(destination, keyLength);
    }

    /** Like {@link #copyRoutingBytes(ByteBuf, int, int, byte[])}, for a key in an array. */
    @SuppressWarnings("UnsafeFinalization") // Enum declares a finalizer, but it is empty.
    public int copyRoutingBytes(byte[] source, int keyIndex, int keyLength, byte[] destination) {
        System.arraycopy(source, keyIndex, destination, prefixLength, keyLength);
        return writePrefix(destination, keyLength);
    }

    private int writePrefix(byte[] destination, int keyLength) {
        if (this == PARTITIONED) {
            throw new IllegalStateException("routing=PARTITIONED needs the partition count of a KeyRouter");
        }
        if (this == HASHED) {
            int hash = computeHash(destination, prefixLength, prefixLength + keyLength);
            for (int index = 0; index < prefixLength; index++) {
                destination[index] = (byte) (hash >>> (24 - 8 * index));
            }
        }
        return prefixLength + keyLength;
    }

    /** Returns the smallest range of routing bytes that holds every key with {@code keyPrefix}. */
    public KeyRange getPrefixRange(Bytes keyPrefix) {
        return this == ORDERED ? KeyRange.ofPrefix(keyPrefix) : KeyRange.ALL;
    }

    /** FNV-1a over 64 bits, then a multiplicative mix so that the last key byte affects the high bits. */
    private static int computeHash(byte[] array, int startIndex, int endIndex) {
        long hash = 0xcbf29ce484222325L;
        for (int index = startIndex; index < endIndex; index++) {
            hash = (hash ^ (array[index] & 0xff)) * 0x100000001b3L;
        }
        return (int) (((hash ^ (hash >>> 32)) * 0x9e3779b97f4a7c15L) >>> 32);
    }
}
