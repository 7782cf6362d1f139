package io.tierstream.protocol.model;

/** The partitions of a {@link Routing#PARTITIONED} stream. Their routing bytes are the big-endian partition number. */
public final class Partitions {
    public static final int MAX_COUNT = 10_000;

    static final int ROUTING_BYTES = Short.BYTES;

    private static final int MURMUR_SEED = 0x9747b28c;
    private static final int MURMUR_MULTIPLIER = 0x5bd1e995;

    private Partitions() {}

    /** Returns the start of the range of every segment of {@code partition}. */
    public static Bytes getStart(int partition) {
        return partition == 0 ? Bytes.EMPTY : Bytes.wrap(new byte[] {(byte) (partition >>> 8), (byte) partition});
    }

    /** Returns the partition that {@code segment} belongs to. */
    public static int getPartition(SegmentInfo segment) {
        byte[] start = segment.range().start().getArray();
        return start.length == 0 ? 0 : (start[0] & 0xff) << 8 | (start[1] & 0xff);
    }

    /** Returns the partition that Kafka's Java producer chooses for a key: its MurmurHash2 modulo the count. */
    static int choosePartition(byte[] array, int keyIndex, int keyLength, int partitionCount) {
        int hash = MURMUR_SEED ^ keyLength;
        int tailLength = keyLength % Integer.BYTES;
        int tailIndex = keyIndex + keyLength - tailLength;
        for (int index = keyIndex; index < tailIndex; index += Integer.BYTES) {
            int word = readLittleEndian(array, index, Integer.BYTES) * MURMUR_MULTIPLIER;
            hash = (hash * MURMUR_MULTIPLIER) ^ ((word ^ (word >>> 24)) * MURMUR_MULTIPLIER);
        }
        if (tailLength > 0) {
            hash = (hash ^ readLittleEndian(array, tailIndex, tailLength)) * MURMUR_MULTIPLIER;
        }
        hash = (hash ^ (hash >>> 13)) * MURMUR_MULTIPLIER;
        return ((hash ^ (hash >>> 15)) & Integer.MAX_VALUE) % partitionCount;
    }

    private static int readLittleEndian(byte[] array, int index, int length) {
        int value = 0;
        for (int byteIndex = 0; byteIndex < length; byteIndex++) {
            value |= (array[index + byteIndex] & 0xff) << (8 * byteIndex);
        }
        return value;
    }
}
