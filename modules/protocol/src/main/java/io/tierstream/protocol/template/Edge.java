package io.tierstream.protocol.template;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One step of {@link Templates}: a constant, and then at most one field. Immutable once its templates are constructed. */
public final class Edge {
    /** The bytes of the constant that are compared and copied without a loop. */
    public static final int HEAD_BYTES = 4 * Long.BYTES;

    /** What follows the constant. The ordinals are stored. */
    public enum Kind {
        /** No field. */
        NONE,
        /** The longest run of the 16 characters from {@code -} to {@code <}, which is not empty. It includes the digits. */
        DECIMAL,
        /** The longest run of lowercase hexadecimal digits, which is not empty. */
        HEX,
        /** The bytes up to the next quote that is not escaped. */
        TEXT,
        /** The end of the value. */
        END
    }

    final int index;
    final Kind kind;
    final int length;

    /** The constant, followed by zeros to a whole number of words. */
    final byte[] paddedConstant;

    final long firstWord;
    final long secondWord;
    final long thirdWord;
    final long fourthWord;
    final long firstMask;
    final long secondMask;
    final long thirdMask;
    final long fourthMask;

    private final int sourceState;
    private final int targetState;

    /** The edges of {@link #target}, without the load of that. */
    Edge[] successors = {};

    @SuppressWarnings("NullAway.Init") // The graph has cycles.
    State target;

    /** The only successor, if that is a {@code DECIMAL} edge with a constant of at most {@link #HEAD_BYTES}. */
    @Nullable
    Edge nextNumber;

    Edge(int index, int sourceState, Transition transition) {
        this.index = index;
        this.sourceState = sourceState;
        targetState = transition.targetState();
        kind = transition.kind();
        length = transition.constant().getLength();
        paddedConstant = Arrays.copyOf(transition.constant().getArray(), Math.max(HEAD_BYTES, (length + 7) & ~7));
        firstWord = Words.getWord(paddedConstant, 0);
        secondWord = Words.getWord(paddedConstant, Long.BYTES);
        thirdWord = Words.getWord(paddedConstant, 2 * Long.BYTES);
        fourthWord = Words.getWord(paddedConstant, 3 * Long.BYTES);
        firstMask = Words.createMask(length);
        secondMask = Words.createMask(length - Long.BYTES);
        thirdMask = Words.createMask(length - 2 * Long.BYTES);
        fourthMask = Words.createMask(length - 3 * Long.BYTES);
    }

    void setTarget(State state) {
        target = state;
        successors = state.edges;
        Edge first = state.edges[0];
        nextNumber = state.edges.length == 1 && first.kind == Kind.DECIMAL && first.length <= HEAD_BYTES ? first : null;
    }

    /** Returns the index for {@link Templates#getEdge}. */
    public int getIndex() {
        return index;
    }

    public Kind getKind() {
        return kind;
    }

    /** Returns a copy of the constant. */
    public byte[] getConstant() {
        return Arrays.copyOf(paddedConstant, length);
    }

    public int getConstantLength() {
        return length;
    }

    public int getSourceState() {
        return sourceState;
    }

    /** Returns the state after the field. In trained templates, all edges that end at one JSON path and type share it. */
    public int getTargetState() {
        return targetState;
    }
}
