package io.tierstream.protocol.model;

/**
 * The generation of a cluster is 0, or the number under which it took over a bucket for a restore. It is the high part of
 * the cluster's owner epochs, stream ids and segment ids, so that these exceed all those of earlier owners of the bucket.
 */
public final class Generations {
    private static final int LOW_BITS = 40;

    private Generations() {}

    public static long getGeneration(long idOrEpoch) {
        return idOrEpoch >> LOW_BITS;
    }

    public static long getFirstId(long generation) {
        return generation << LOW_BITS;
    }
}
