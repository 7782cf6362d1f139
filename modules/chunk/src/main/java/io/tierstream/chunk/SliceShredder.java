package io.tierstream.chunk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.chunk.shredding.ValueRebuilder;
import io.tierstream.chunk.shredding.ValueShredder;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.template.TemplateDecoder;
import io.tierstream.protocol.template.TemplateEncoder;
import io.tierstream.protocol.template.Trace;
import io.tierstream.protocolserver.dictionary.TemplateTrainer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the values of a chunk's slices field by field, with their writers' templates or else with templates that it trains, and
 * verifies the result. Not thread-safe.
 */
final class SliceShredder {
    /** Templates and column headers take about 3 KB, which fewer rows do not repay. */
    private static final int MIN_ROW_COUNT = 64;

    private static final int SAMPLE_COUNT = 512;

    /** Templates are trained once for a chunk, in place of any that match less than this part of a slice. */
    private static final double MIN_MATCHED_FRACTION = 0.98;

    /** Unlike a writer's dictionary, these templates are not copied into every log entry. */
    private static final int MAX_TEMPLATES_BYTES = 8 << 10;

    /** A section of at most this part of the size that the first page predicts for rows is taken to be smaller. */
    private static final double MAX_CLEAR_FRACTION = 0.7;

    /** Bounds the heap, since two bytes of an array can become three integers. The rows that follow keep their values. */
    private static final int MAX_ENTRY_COUNT = 4 << 20;

    /** The entries are counted after this many rows. */
    private static final int ROWS_PER_COUNT = 32;

    private static final int MAX_VALUE_BYTES = PackedValue.MAX_PLAIN_BYTES;

    private final EventValues values;
    private final PageCompressor compressor;
    private final ByteBuf section = Unpooled.buffer();
    private final ByteBuf page = Unpooled.buffer();
    private final BitSet rebuiltRows = new BitSet();
    private final byte[] value = new byte[MAX_VALUE_BYTES + EventValues.PADDING_BYTES];
    private final byte[] frame = new byte[MAX_VALUE_BYTES + TemplateDecoder.PADDING_BYTES];
    private final TemplateEncoder encoder = new TemplateEncoder(MAX_VALUE_BYTES);
    private final TemplateDecoder decoder = new TemplateDecoder(MAX_VALUE_BYTES);
    private @Nullable ValueShredder shredder;
    private boolean trained;

    /** The rows of the last section that precede {@link #MAX_ENTRY_COUNT}. */
    private int examinedRowCount;

    SliceShredder(EventValues values, PageCompressor compressor) {
        this.values = values;
        this.compressor = compressor;
    }

    /**
     * Encodes the current slice of {@code values}, and drops from them each that the section rebuilds, if that saves space.
     *
     * @param keyIds of each row, in key order
     * @return the section, which is valid until the next call, or null if no value was dropped
     */
    @Nullable
    ByteBuf shredValues(int[] keyIds) {
        if (values.getRowCount() < MIN_ROW_COUNT) {
            return null;
        }
        int middleIndex = values.getRowCount() / 2;
        if (!trained && isShreddable(middleIndex) && values.copyValue(middleIndex, value, 0) != null) {
            selectTemplates(values.getDictionary(middleIndex));
        }
        int matchedCount = encodeSection(keyIds);
        if (matchedCount < examinedRowCount * MIN_MATCHED_FRACTION && !trained) {
            trained = true;
            Bytes ownTemplates = TemplateTrainer.trainTemplates(copySamples(), MAX_TEMPLATES_BYTES);
            if (ownTemplates != null) {
                selectTemplates(ownTemplates);
                matchedCount = encodeSection(keyIds);
            }
        }
        return matchedCount > 0 && verifySection(keyIds) && dropValuesIfSmaller() ? section : null;
    }

    private void selectTemplates(Bytes dictionary) {
        if (shredder == null || !shredder.getDictionary().equals(dictionary)) {
            shredder = new ValueShredder(dictionary, compressor::compressSymbols);
        }
    }

    /** Returns the number of rows that match the templates. */
    private int encodeSection(int[] keyIds) {
        ValueShredder current = shredder;
        examinedRowCount = values.getRowCount();
        if (current == null) {
            return 0;
        }
        int matchedCount = 0;
        for (int rowIndex = 0; rowIndex < values.getRowCount(); rowIndex++) {
            if (rowIndex % ROWS_PER_COUNT == 0
                    && rowIndex < examinedRowCount
                    && current.countBufferedEntries() >= MAX_ENTRY_COUNT) {
                examinedRowCount = rowIndex;
            }
            Trace trace = rowIndex < examinedRowCount && isShreddable(rowIndex) ? traceValue(rowIndex, current) : null;
            if (trace == null) {
                current.skipRow(keyIds[rowIndex]);
            } else {
                current.addRow(value, trace, keyIds[rowIndex]);
                matchedCount++;
            }
        }
        current.drainTo(section.clear());
        return matchedCount;
    }

    /** Copies a row to {@link #value}, and returns its path through the templates of {@code current}, if it has one. */
    private @Nullable Trace traceValue(int rowIndex, ValueShredder current) {
        Trace trace = values.copyValue(rowIndex, value, 0);
        if (trace != null && values.getDictionary(rowIndex).equals(current.getDictionary())) {
            return trace;
        }
        int length = values.getLength(rowIndex);
        int frameLength =
                encoder.encodeValue(current.getTemplates(), Arrays.copyOf(value, length), frame, 0, MAX_VALUE_BYTES);
        return frameLength >= 0 && decoder.decodeValue(current.getTemplates(), frame, 0, frameLength, value, 0, length)
                ? decoder.getTrace()
                : null;
    }

    /** Decodes the section as a reader does. Returns whether every rebuilt row has its exact bytes. */
    private boolean verifySection(int[] keyIds) {
        rebuiltRows.clear();
        var rebuilder = new ValueRebuilder(section.slice());
        for (int rowIndex = 0; rowIndex < values.getRowCount(); rowIndex++) {
            int length = rebuilder.rebuildRow(keyIds[rowIndex]);
            if (length != ValueRebuilder.NOT_REBUILT) {
                values.copyValue(rowIndex, value, 0);
                if (!Arrays.equals(value, 0, values.getLength(rowIndex), rebuilder.getValue(), 0, length)) {
                    return false;
                }
                rebuiltRows.set(rowIndex);
            }
        }
        return true;
    }

    /** Compares with one page of rows, and with all pages unless that comparison is clear. */
    private boolean dropValuesIfSmaller() {
        double estimatedRowsBytes = estimateStoredBytes(1);
        values.toggleDropped(rebuiltRows);
        double columnsBytes = section.writerIndex() + estimateStoredBytes(Integer.MAX_VALUE);
        if (columnsBytes <= estimatedRowsBytes * MAX_CLEAR_FRACTION) {
            return true;
        }
        values.toggleDropped(rebuiltRows);
        boolean smaller = columnsBytes < estimateStoredBytes(Integer.MAX_VALUE);
        if (smaller) {
            values.toggleDropped(rebuiltRows);
        }
        return smaller;
    }

    /** Compresses up to {@code maxPageCount} pages of values, and assumes their ratio for the rest. */
    private double estimateStoredBytes(int maxPageCount) {
        long storedBytes = 0;
        long measuredBytes = 0;
        long plainBytes = 0;
        for (int startIndex = 0, pageCount = 0; startIndex < values.getRowCount(); pageCount++) {
            PagePayload payload = PagePayload.selectRows(values, startIndex);
            if (pageCount < maxPageCount) {
                ByteBuf compressed = compressor.tryCompressRows(page.clear(), payload);
                storedBytes += compressed == null ? payload.length() : compressed.writerIndex();
                measuredBytes += payload.length();
            }
            plainBytes += payload.length();
            startIndex = payload.endIndex();
        }
        return measuredBytes == 0 ? 0 : (double) storedBytes / measuredBytes * plainBytes;
    }

    /** Takes evenly spaced rows, and so many keys. */
    private List<byte[]> copySamples() {
        List<byte[]> samples = new ArrayList<>();
        int stride = (values.getRowCount() + SAMPLE_COUNT - 1) / SAMPLE_COUNT;
        for (int rowIndex = 0; rowIndex < values.getRowCount(); rowIndex += stride) {
            if (isShreddable(rowIndex)) {
                values.copyValue(rowIndex, value, 0);
                samples.add(Arrays.copyOf(value, values.getLength(rowIndex)));
            }
        }
        return samples;
    }

    private boolean isShreddable(int rowIndex) {
        return values.getLength(rowIndex) > 0 && values.getLength(rowIndex) <= MAX_VALUE_BYTES;
    }
}
