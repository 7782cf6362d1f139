package io.tierstream.chunk.shredding;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.template.Edge;
import io.tierstream.protocol.template.Templates;
import io.tierstream.protocol.template.Words;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Returns the rows of a {@link ValueShredder}'s section in order. Malformed bytes cause an unchecked exception. Not thread-safe. */
public final class ValueRebuilder {
    /** The length of a row that kept its value. */
    public static final int NOT_REBUILT = -1;

    private static final int PADDING_BYTES = 32;

    private final byte[] value = new byte[PackedValue.MAX_PLAIN_BYTES + PADDING_BYTES];
    private final IntegerDecoder rebuiltFlags;
    private final State[] states;

    private record State(IntegerDecoder choices, Step[] steps) {}

    /** {@code constant} is padded to whole words, and {@code targetState} is negative at the end of a value. */
    private record Step(
            byte[] constant, int constantLength, @Nullable FieldDecoder field, int targetState) {}

    /** Consumes a section from {@code input}, and keeps no reference to it. */
    public ValueRebuilder(ByteBuf input) {
        try (var streams = new StreamInput(input)) {
            streams.readDirectory();
            Templates templates = Templates.parse(Bytes.wrap(streams.readStream()));
            var layout = new TemplateLayout(templates);
            rebuiltFlags = new IntegerDecoder(streams);
            List<IntegerDecoder> choices = Stream.generate(() -> new IntegerDecoder(streams))
                    .limit(layout.getStateCount())
                    .toList();
            List<FieldDecoder> fields = new ArrayList<>();
            layout.getFieldKinds().forEach(kind -> fields.add(new FieldDecoder(kind, streams)));
            states = new State[layout.getStateCount()];
            for (int state = 0; state < states.length; state++) {
                int firstIndex = layout.getFirstEdgeIndex(state);
                var steps = new Step[layout.getEdgeCount(state)];
                Arrays.setAll(steps, choice -> createStep(templates.getEdge(firstIndex + choice), layout, fields));
                states[state] = new State(choices.get(state), steps);
            }
        }
    }

    /** Returns the array that {@link #rebuildRow} overwrites. */
    public byte[] getValue() {
        return value;
    }

    /** Rebuilds the next row, and returns its length or {@link #NOT_REBUILT}. {@code keyNumber} is as it was for the shredder. */
    public int rebuildRow(int keyNumber) {
        if (rebuiltFlags.readEntry(keyNumber) == 0) {
            return NOT_REBUILT;
        }
        byte[] output = value;
        int index = 0;
        for (int stateIndex = 0; stateIndex >= 0; ) {
            State state = states[stateIndex];
            Step step = state.steps[(int) state.choices.readEntry(keyNumber)];
            for (int offset = 0; offset < step.constantLength; offset += 2 * Long.BYTES) {
                Words.setWord(output, index + offset, Words.getWord(step.constant, offset));
                Words.setWord(output, index + offset + Long.BYTES, Words.getWord(step.constant, offset + Long.BYTES));
            }
            index += step.constantLength;
            if (step.field != null) {
                index = step.field.printField(keyNumber, output, index);
            }
            stateIndex = step.targetState;
        }
        return index;
    }

    private static Step createStep(Edge edge, TemplateLayout layout, List<FieldDecoder> fields) {
        int fieldIndex = layout.getFieldIndex(edge.getIndex());
        return new Step(
                Arrays.copyOf(edge.getConstant(), edge.getConstantLength() + 2 * Long.BYTES),
                edge.getConstantLength(),
                fieldIndex == TemplateLayout.NO_FIELD ? null : fields.get(fieldIndex),
                edge.getKind() == Edge.Kind.END ? -1 : edge.getTargetState());
    }
}
