package io.tierstream.protocol.template;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The structure that a stream's values share, as a graph of states and {@link Edge}s. A value is a path from state 0 to an edge
 * of kind {@code END}, and {@link TemplateEncoder} stores only the choices and the fields along it. Immutable.
 *
 * <pre>
 * 4 bytes  "TMPL"
 * u16      constantCount; for each constant, a u8 length of at least 1 and the bytes
 * u16      stateCount; for each state, a u8 edgeCount of at least 1, and for each edge:
 *          u16 constantIndex * 8 + kind, u16 targetState
 * </pre>
 */
public final class Templates {
    /** Bounds the comparisons that a byte of a value can cost. {@link State} has a bit of an int for each. */
    public static final int MAX_EDGES_PER_STATE = 32;

    public static final int MAX_CONSTANT_BYTES = 255;

    private static final byte[] MAGIC = {'T', 'M', 'P', 'L'};
    private static final int KIND_BITS = 3;
    private static final List<Edge.Kind> KINDS = List.of(Edge.Kind.values());

    private final List<Edge> edges = new ArrayList<>();
    final State[] states;

    private Templates(List<List<Transition>> transitionsByState) {
        states = new State[transitionsByState.size()];
        for (int state = 0; state < states.length; state++) {
            int firstIndex = edges.size();
            for (Transition transition : transitionsByState.get(state)) {
                edges.add(new Edge(edges.size(), state, transition));
            }
            states[state] = new State(edges.subList(firstIndex, edges.size()).toArray(Edge[]::new));
        }
        edges.forEach(edge -> edge.setTarget(states[edge.getTargetState()]));
    }

    /** Returns whether {@code dictionary} claims to be templates, which a zstd dictionary never does. */
    public static boolean isTemplates(Bytes dictionary) {
        return dictionary.getLength() >= MAGIC.length
                && Arrays.equals(dictionary.getArray(), 0, MAGIC.length, MAGIC, 0, MAGIC.length);
    }

    /**
     * Reads untrusted templates, in time and memory proportional to their length.
     *
     * @throws TierstreamException when they are malformed
     */
    public static Templates parse(Bytes dictionary) {
        if (!isTemplates(dictionary)) {
            throw createError("do not start with TMPL");
        }
        ByteBuf input = Unpooled.wrappedBuffer(dictionary.getArray()).skipBytes(MAGIC.length);
        try {
            List<List<Transition>> states = readStates(input, readConstants(input));
            checkRange("trailing bytes", input.readableBytes(), 0, 0);
            return new Templates(states);
        } catch (IndexOutOfBoundsException exception) {
            throw createError("are incomplete at length=" + dictionary.getLength());
        }
    }

    private static List<Bytes> readConstants(ByteBuf input) {
        List<Bytes> constants = new ArrayList<>();
        for (int count = input.readUnsignedShort(); count > 0; count--) {
            int length = checkRange("constant length", input.readUnsignedByte(), 1, MAX_CONSTANT_BYTES);
            constants.add(Bytes.wrap(ByteBufUtil.getBytes(input.readSlice(length))));
        }
        return constants;
    }

    private static List<List<Transition>> readStates(ByteBuf input, List<Bytes> constants) {
        int stateCount = checkRange("stateCount", input.readUnsignedShort(), 1, 0xffff);
        List<List<Transition>> states = new ArrayList<>();
        while (states.size() < stateCount) {
            int edgeCount = checkRange("edgeCount", input.readUnsignedByte(), 1, MAX_EDGES_PER_STATE);
            List<Transition> transitions = new ArrayList<>();
            while (transitions.size() < edgeCount) {
                int header = input.readUnsignedShort();
                int constantIndex = checkRange("constantIndex", header >>> KIND_BITS, 0, constants.size() - 1);
                int kind = checkRange("kind", header & ((1 << KIND_BITS) - 1), 0, KINDS.size() - 1);
                int targetState = checkRange("targetState", input.readUnsignedShort(), 0, stateCount - 1);
                transitions.add(new Transition(constants.get(constantIndex), KINDS.get(kind), targetState));
            }
            states.add(transitions);
        }
        return states;
    }

    /** Returns the stored form of the templates in which {@code states} has the transitions that leave each state. */
    public static Bytes serialize(List<List<Transition>> states) {
        Map<Bytes, Integer> constantIndexes = new LinkedHashMap<>();
        ByteBuf graph = Unpooled.buffer();
        graph.writeShort(states.size());
        for (List<Transition> transitions : states) {
            graph.writeByte(transitions.size());
            for (Transition transition : transitions) {
                int constantIndex =
                        constantIndexes.computeIfAbsent(transition.constant(), constant -> constantIndexes.size());
                graph.writeShort(constantIndex << KIND_BITS | KINDS.indexOf(transition.kind()));
                graph.writeShort(transition.targetState());
            }
        }
        ByteBuf output = Unpooled.buffer().writeBytes(MAGIC);
        output.writeShort(constantIndexes.size());
        for (Bytes constant : constantIndexes.keySet()) {
            output.writeByte(constant.getLength());
            output.writeBytes(constant.getArray());
        }
        return Bytes.wrap(ByteBufUtil.getBytes(output.writeBytes(graph)));
    }

    public int getEdgeCount() {
        return edges.size();
    }

    public Edge getEdge(int edgeIndex) {
        return edges.get(edgeIndex);
    }

    private static int checkRange(String name, int value, int min, int max) {
        if (value < min || value > max) {
            throw createError("have %s=%d, outside the range [%d, %d]".formatted(name, value, min, max));
        }
        return value;
    }

    private static TierstreamException createError(String problem) {
        return new TierstreamException(ErrorCode.INVALID_ARGUMENT, "the dictionary's templates " + problem);
    }
}
