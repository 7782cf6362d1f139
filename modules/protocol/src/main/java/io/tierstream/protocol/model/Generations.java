package io.tierstream.protocol.model;

/**
 * The generation of a cluster is 0, or the number under which it took over a bucket for a restore. It is the high part of
 * the cluster's owner epochs, stream ids and segment ids, so that these exceed all those of earlier owners of the bucket.
 */
public final class Generations {
    /** A declared loss of a controller log skips this many owner epochs, view versions and segment ids, which that log may have used. */
    public static final long LOST_ID_COUNT = 1L << 24;

    private static final int LOW_BITS = 40;

    private Generations() {}

    public static long getGeneration(long idOrEpoch) {
        return idOrEpoch >> LOW_BITS;
    }

    public static long getFirstId(long generation) {
        return generation << LOW_BITS;
    }

    /** Returns whether the generation of {@code epoch} has skipped epochs since {@code earlierEpoch}. */
    public static boolean followsDeclaredLoss(long epoch, long earlierEpoch) {
        return epoch / LOST_ID_COUNT > Math.max(earlierEpoch, getFirstId(getGeneration(epoch))) / LOST_ID_COUNT;
    }
}
