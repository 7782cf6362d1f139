package io.tierstream.protocol.template;

import java.util.Arrays;

/**
 * The edges that leave one state of {@link Templates}, in the order in which an encoder tries them. Probes of a few input bytes exclude
 * most of them without a branch, which would be mispredicted. Immutable.
 */
final class State {
    private static final int PROBE_COUNT = 3;

    /** Probes delay the step until their loads complete, whereas the processor predicts that the first of few edges matches. */
    private static final int MAX_UNPROBED_EDGE_COUNT = 2;

    /** A probe uses only the low bits of its byte, which distinguish the letters from each other, and the digits too. */
    private static final int VALUE_COUNT = 32;

    final Edge[] edges;

    /** The offset of each probe from the start of the constants, in one byte each. */
    private final int probeOffsets;

    /** For each probe and value, a bit for each edge whose constant allows that value. Empty without probes. */
    private final int[] edgeMasks;

    State(Edge[] edges) {
        this.edges = edges;
        int probeCount = edges.length <= MAX_UNPROBED_EDGE_COUNT ? 0 : PROBE_COUNT;
        edgeMasks = new int[probeCount * VALUE_COUNT];
        // For each edge, the earlier ones that an input with its constant would still try.
        int[] failingMasks = new int[edges.length];
        Arrays.setAll(failingMasks, selector -> (1 << selector) - 1);
        int offsets = 0;
        for (int probe = 0; probe < probeCount; probe++) {
            int offset = chooseOffset(failingMasks);
            offsets |= offset << (Byte.SIZE * probe);
            System.arraycopy(computeEdgeMasks(offset), 0, edgeMasks, probe * VALUE_COUNT, VALUE_COUNT);
            failingMasks = applyProbe(failingMasks, offset);
        }
        probeOffsets = offsets;
    }

    /** Returns a bit for each edge that may match at {@code index}. The longest constant must fit into the array there. */
    int findCandidates(byte[] input, int index) {
        if (edges.length <= MAX_UNPROBED_EDGE_COUNT) {
            return (1 << edges.length) - 1;
        }
        return readProbe(0, input, index) & readProbe(1, input, index) & readProbe(2, input, index);
    }

    private int readProbe(int probe, byte[] input, int index) {
        int offset = (probeOffsets >>> (Byte.SIZE * probe)) & 0xff;
        return edgeMasks[probe * VALUE_COUNT + (input[index + offset] & (VALUE_COUNT - 1))];
    }

    /** Returns the offset of the probe that leaves the fewest failing attempts. */
    private int chooseOffset(int[] failingMasks) {
        int maxLength = 0;
        for (Edge edge : edges) {
            maxLength = Math.max(maxLength, edge.length);
        }
        int bestOffset = 0;
        int bestCount = Integer.MAX_VALUE;
        for (int offset = 0; offset < maxLength && bestCount > 0; offset++) {
            int count = 0;
            for (int mask : applyProbe(failingMasks, offset)) {
                count += Integer.bitCount(mask);
            }
            if (count < bestCount) {
                bestOffset = offset;
                bestCount = count;
            }
        }
        return bestOffset;
    }

    private int[] applyProbe(int[] failingMasks, int offset) {
        int[] masksByValue = computeEdgeMasks(offset);
        int[] remainingMasks = failingMasks.clone();
        for (int selector = 0; selector < edges.length; selector++) {
            if (offset < edges[selector].length) {
                remainingMasks[selector] &= masksByValue[edges[selector].paddedConstant[offset] & (VALUE_COUNT - 1)];
            }
        }
        return remainingMasks;
    }

    private int[] computeEdgeMasks(int offset) {
        int[] masksByValue = new int[VALUE_COUNT];
        int shortEdgesMask = 0;
        for (int selector = 0; selector < edges.length; selector++) {
            if (offset < edges[selector].length) {
                masksByValue[edges[selector].paddedConstant[offset] & (VALUE_COUNT - 1)] |= 1 << selector;
            } else {
                shortEdgesMask |= 1 << selector;
            }
        }
        for (int value = 0; value < VALUE_COUNT; value++) {
            masksByValue[value] |= shortEdgesMask;
        }
        return masksByValue;
    }
}
