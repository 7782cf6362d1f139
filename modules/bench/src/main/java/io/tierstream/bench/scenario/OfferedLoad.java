package io.tierstream.bench.scenario;

import io.tierstream.bench.KeySpace;
import io.tierstream.bench.load.Flow;
import io.tierstream.protocol.message.SegmentMessage.SegmentLoad;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRange;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The expected load on any key range of an ordered stream, from the generator's schedule and not from the servers. It is in
 * the unit of a segment target: the bytes of keys and values, plus a fixed cost per event. Immutable.
 */
final class OfferedLoad {
    private final List<Flow> flows;
    private final Bytes[] sortedKeys;

    /** For each flow and sort rank, the cost of the keys below that rank, per event of the flow. */
    private final double[][] cumulativeCosts;

    OfferedLoad(KeySpace keySpace, List<Flow> flows, int valueBytes) {
        this.flows = flows;
        int keyCount = keySpace.getKeyCount();
        sortedKeys = new Bytes[keyCount];
        Arrays.setAll(sortedKeys, keyIndex -> Bytes.wrap(keySpace.getKeyBytes(keyIndex)));
        Arrays.sort(sortedKeys);
        cumulativeCosts = new double[flows.size()][keyCount + 1];
        for (int flowIndex = 0; flowIndex < flows.size(); flowIndex++) {
            var weights = new double[keyCount];
            Arrays.setAll(weights, flows.get(flowIndex).keyWeights());
            double totalWeight = Arrays.stream(weights).sum();
            for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
                long eventCost =
                        (long) valueBytes + keySpace.getKeyBytes(keyIndex).length + SegmentLoad.EVENT_COST_BYTES;
                cumulativeCosts[flowIndex][keySpace.getSortRank(keyIndex) + 1] =
                        weights[keyIndex] / totalWeight * eventCost;
            }
            Arrays.parallelPrefix(cumulativeCosts[flowIndex], Double::sum);
        }
    }

    int countKeys(KeyRange range) {
        return findRank(range.end()) - findRank(range.start());
    }

    /** Returns the cost bytes per second that are offered to {@code range} at {@code second} of the run. */
    double computeLoad(KeyRange range, double second) {
        int startRank = findRank(range.start());
        int endRank = findRank(range.end());
        double load = 0;
        for (int flowIndex = 0; flowIndex < flows.size(); flowIndex++) {
            load += flows.get(flowIndex).rateAtSecond().applyAsDouble(second)
                    * (cumulativeCosts[flowIndex][endRank] - cumulativeCosts[flowIndex][startRank]);
        }
        return load;
    }

    /** Returns the number of keys below {@code boundary}, which is null for the end of the key space. */
    private int findRank(@Nullable Bytes boundary) {
        int index = boundary == null ? sortedKeys.length : Arrays.binarySearch(sortedKeys, boundary);
        return index >= 0 ? index : -index - 1;
    }
}
