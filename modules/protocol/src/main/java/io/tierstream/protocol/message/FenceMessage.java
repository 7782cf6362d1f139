package io.tierstream.protocol.message;

import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.schema.TypeId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the stores tell each other, through the voters, about their fence chains in the buckets. */
public sealed interface FenceMessage extends Message {
    /** How far a new owner has come with the first bucket. The phase of a cluster is the least of its containers. */
    enum Phase {
        @TypeId(0)
        UNCHECKED,
        /**
         * The bucket has shown no later history than the log. A cluster serves from this phase on, and also enters it if the
         * comparisons that remain have timed out.
         */
        @TypeId(3)
        COMPARED,
        /** The log contains every record and manifest of the container, and the bucket has those that the log names. */
        @TypeId(1)
        CHECKED,
        /** The owner has also appended a record, so no other copy of its log can continue. */
        @TypeId(2)
        EXTENDED
    }

    record ContainerPhase(int containerId, long epoch, Phase phase) {}

    /**
     * A fence record or manifest that a container has confirmed. A bucket with neither it nor its successors is an old copy.
     *
     * @param startMicros precedes its upload, and follows the end of every witness that its writer then knew
     * @param endMicros follows its upload
     */
    record Witness(int bucketIndex, String objectKey, long startMicros, long endMicros) {
        /** Newest first. It is total, so that all nodes choose the same witnesses. */
        private static final Comparator<Witness> ORDER = Comparator.comparingInt(Witness::bucketIndex)
                .thenComparing(Comparator.comparingLong(Witness::endMicros).reversed())
                .thenComparing(Witness::objectKey);

        /** Returns the objects of each bucket that may have been stored last. A copy with them has every one that ended before. */
        public static List<Witness> selectNewest(Stream<Witness> witnesses) {
            List<Witness> all = witnesses.distinct().toList();
            Map<Integer, Long> lastStarts = new HashMap<>();
            all.forEach(witness -> lastStarts.merge(witness.bucketIndex, witness.startMicros, Math::max));
            return all.stream()
                    .filter(witness ->
                            witness.endMicros >= lastStarts.getOrDefault(witness.bucketIndex, Long.MIN_VALUE))
                    .sorted(ORDER)
                    .toList();
        }
    }

    /**
     * The part of a store's heartbeat.
     *
     * @param clusterPhase what the process has learned of the cluster
     * @param bucketUnreachable whether all comparisons of the process have timed out
     * @param memberDigest see {@link #computeMemberDigest}
     * @param containers empty once the cluster has reached {@link Phase#EXTENDED}
     * @param witnesses see {@link Witness#selectNewest}
     */
    record FenceReport(
            Phase clusterPhase,
            boolean bucketUnreachable,
            long memberDigest,
            List<ContainerPhase> containers,
            List<Witness> witnesses) {
        public static final FenceReport EMPTY = new FenceReport(Phase.UNCHECKED, false, 0, List.of(), List.of());

        /** Incarnations are random, so the digest proves that its sender ran after the start of every member of {@code view}. */
        public static long computeMemberDigest(@Nullable ClusterView view) {
            return view == null
                    ? 0
                    : view.members().stream()
                            .mapToLong(member -> member.node().incarnation())
                            .reduce(1, (digest, incarnation) -> 31 * digest + incarnation);
        }
    }

    /**
     * A voter's reply to a heartbeat whose {@link FenceReport} lacks something.
     *
     * @param awaitedContainerIds the first few containers that keep the cluster in {@code phase}
     */
    @TypeId(840)
    record FenceState(Phase phase, List<Integer> awaitedContainerIds, List<Witness> witnesses)
            implements FenceMessage {}

    /**
     * Makes any container extend its chain, and then require {@code objectKey}. After the result {@code Success}, the object is in
     * the current bucket, and the container detects every copy that lacks it.
     */
    @TypeId(841)
    record ConfirmObject(String objectKey) implements FenceMessage {}
}
