package io.tierstream.chunk.shredding;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.template.Edge;
import io.tierstream.protocol.template.Templates;
import io.tierstream.protocol.template.Trace;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Splits the values of one slice after another into the columns of one set of templates. Every field and every choice of an edge
 * becomes a column of integers, which are predicted from the key's previous row. Not thread-safe.
 *
 * <p>A slice's section is a {@link StreamOutput} of: the templates; a column that is 1 for each rebuilt row; a column of choices for
 * each state; and a {@link FieldEncoder} for each field of the {@link TemplateLayout}.
 */
public final class ValueShredder {
    private final Bytes dictionary;
    private final Templates templates;
    private final TemplateLayout layout;
    private final StreamOutput output;
    private final IntegerEncoder.Workspace workspace = new IntegerEncoder.Workspace();
    private final IntegerEncoder rebuiltFlags = new IntegerEncoder();
    private final IntegerEncoder[] choices;
    private final FieldEncoder[] fields;

    /** {@code compressor} returns a zstd frame of a heap buffer, which is valid until its next call. */
    public ValueShredder(Bytes dictionary, UnaryOperator<ByteBuf> compressor) {
        this.dictionary = dictionary;
        templates = Templates.parse(dictionary);
        layout = new TemplateLayout(templates);
        output = new StreamOutput(compressor);
        choices = Stream.generate(IntegerEncoder::new)
                .limit(layout.getStateCount())
                .toArray(IntegerEncoder[]::new);
        fields = layout.getFieldKinds().stream().map(FieldEncoder::new).toArray(FieldEncoder[]::new);
    }

    public Bytes getDictionary() {
        return dictionary;
    }

    public Templates getTemplates() {
        return templates;
    }

    /** Adds a row that keeps its value. {@code keyNumber} starts at 0, and grows with each change of the key. */
    public void skipRow(int keyNumber) {
        rebuiltFlags.addEntry(0, keyNumber);
    }

    /** Adds a row whose {@code value} has 8 bytes of padding, and has taken the path {@code trace} through these templates. */
    public void addRow(byte[] value, Trace trace, int keyNumber) {
        rebuiltFlags.addEntry(1, keyNumber);
        int index = 0;
        for (int step = 0; step < trace.getStepCount(); step++) {
            Edge edge = templates.getEdge(trace.getEdgeIndex(step));
            int state = edge.getSourceState();
            if (layout.getEdgeCount(state) > 1) {
                choices[state].addEntry(edge.getIndex() - layout.getFirstEdgeIndex(state), keyNumber);
            }
            int fieldIndex = layout.getFieldIndex(edge.getIndex());
            if (fieldIndex != TemplateLayout.NO_FIELD) {
                fields[fieldIndex].addField(
                        value, index + edge.getConstantLength(), trace.getEndOffset(step), keyNumber);
            }
            index = trace.getEndOffset(step);
        }
    }

    /** Returns the number of integers that are buffered for the slice, each in 9 to 18 bytes. */
    public int countBufferedEntries() {
        int count = 0;
        for (IntegerEncoder column : choices) {
            count += column.getBufferedCount();
        }
        for (FieldEncoder field : fields) {
            count += field.countBufferedEntries();
        }
        return count;
    }

    /** Appends the section of the rows so far, and starts another slice. */
    public void drainTo(ByteBuf section) {
        output.writeStream(Unpooled.wrappedBuffer(dictionary.getArray()));
        rebuiltFlags.drainTo(output, workspace);
        for (IntegerEncoder column : choices) {
            column.drainTo(output, workspace);
        }
        for (FieldEncoder field : fields) {
            field.drainTo(output, workspace);
        }
        output.drainTo(section);
    }
}
