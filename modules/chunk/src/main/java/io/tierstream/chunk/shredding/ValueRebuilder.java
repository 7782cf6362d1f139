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
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Returns the rows of a {@link ValueShredder}'s section in order. Malformed bytes cause an unchecked exception. Not thread-safe. */
public final class ValueRebuilder {
    /** The length of a row that kept its value. */
    public static final int NOT_REBUILT = -1;

    private static final int PADDING_BYTES = 32;

    private final byte[] value = new byte[PackedValue.MAX_PLAIN_BYTES + PADDING_BYTES];
    private final IntegerDecoder rebuiltFlags;

    /** Has no constant and no field, and leads to the first state. */
    private final Step start = new Step(new byte[0], null);

    /** An edge, with the choices of its target state. */
    private static final class Step {
        static final int HEAD_BYTES = 3 * Long.BYTES;

        final int length;
        final byte[] constant;
        final long firstWord;
        final long secondWord;
        final long thirdWord;
        final @Nullable FieldDecoder field;

        /** The only step that follows this one in the slice, if there is one. */
        @Nullable
        Step next;

        /** Null at the end of a value. */
        @Nullable
        IntegerDecoder choices;

        Step[] successors = {};

        Step(byte[] constant, @Nullable FieldDecoder field) {
            this.length = constant.length;
            this.constant = Arrays.copyOf(constant, Math.max(length, HEAD_BYTES));
            this.field = field;
            firstWord = Words.getWord(this.constant, 0);
            secondWord = Words.getWord(this.constant, Long.BYTES);
            thirdWord = Words.getWord(this.constant, 2 * Long.BYTES);
        }

        void linkSuccessors(IntegerDecoder stateChoices, Step[] stateSteps) {
            choices = stateChoices;
            successors = stateSteps;
            int choice = Math.toIntExact(stateChoices.getConstant(-1));
            next = choice < 0 ? null : stateSteps[choice];
        }

        Step findNext(IntegerDecoder stateChoices, int keyNumber) {
            return next != null ? next : successors[(int) stateChoices.readEntry(keyNumber)];
        }

        /** Returns the end of the constant and the field. */
        int printText(int keyNumber, byte[] output, int index) {
            Words.setWord(output, index, firstWord);
            Words.setWord(output, index + Long.BYTES, secondWord);
            Words.setWord(output, index + 2 * Long.BYTES, thirdWord);
            if (length > HEAD_BYTES) {
                System.arraycopy(constant, 0, output, index, length);
            }
            return field == null ? index + length : field.printField(keyNumber, output, index + length);
        }
    }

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
            var steps = new Step[templates.getEdgeCount()];
            Arrays.setAll(
                    steps,
                    index -> new Step(
                            templates.getEdge(index).getConstant(),
                            layout.getFieldIndex(index) == TemplateLayout.NO_FIELD
                                    ? null
                                    : fields.get(layout.getFieldIndex(index))));
            ObjIntConsumer<Step> linker = (step, state) -> step.linkSuccessors(
                    choices.get(state),
                    Arrays.copyOfRange(steps, layout.getFirstEdgeIndex(state), layout.getFirstEdgeIndex(state + 1)));
            linker.accept(start, 0);
            for (int index = 0; index < steps.length; index++) {
                if (templates.getEdge(index).getKind() != Edge.Kind.END) {
                    linker.accept(steps[index], templates.getEdge(index).getTargetState());
                }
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
        int index = 0;
        for (Step step = start; step.choices != null; ) {
            step = step.findNext(step.choices, keyNumber);
            index = step.printText(keyNumber, value, index);
        }
        return index;
    }

    /** Passes the next row in about half of the time. */
    public void skipRow(int keyNumber) {
        if (rebuiltFlags.readEntry(keyNumber) == 0) {
            return;
        }
        int length = 0;
        for (Step step = start; step.choices != null; ) {
            step = step.findNext(step.choices, keyNumber);
            // Malformed choices could otherwise follow a cycle forever.
            length = Objects.checkIndex(length + step.length, value.length);
            if (step.field != null) {
                step.field.skipField(keyNumber);
            }
        }
    }
}
