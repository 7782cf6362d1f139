package io.tierstream.chunk.transcoding;

import static io.tierstream.compression.Sequences.MIN_MATCH_BYTES;
import static io.tierstream.protocol.template.Words.LOW_NIBBLES;
import static io.tierstream.protocol.template.Words.countZeroBytes;
import static io.tierstream.protocol.template.Words.getWord;
import static io.tierstream.protocol.template.Words.setWord;

import io.tierstream.protocol.codec.DictionaryCache;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.template.Edge;
import io.tierstream.protocol.template.TemplateEncoder;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Converts the untrusted frames of {@link TemplateEncoder} that are a page's rows to zstd's sequences and literals, without writing the plain
 * values. A step repeats the page's last step with the same edge, except for the digits from the first that differs.
 *
 * <p>Most steps have the choice and the length of that one. So one short loop follows the {@link Cell}s of the earlier steps, and only a step
 * that contradicts them is parsed. Not thread-safe.
 */
public final class TemplateTranscoder {
    /** The bytes after a prefix or a frame that must be within its array. */
    public static final int PADDING_BYTES = Long.BYTES;

    private static final int ESCAPE = 15;

    /** A number has at most this many groups of bits, which cover any length. */
    private static final int MAX_GROUP_COUNT = 5;

    private final PageSequences page = new PageSequences();
    private final DictionaryCache<Optional<EdgeHistory.Graph>> graphs = new DictionaryCache<>(
            dictionary -> PackedValue.findTemplates(dictionary).map(EdgeHistory.Graph::new), graph -> {});

    /** A word of padding, and a byte for each symbol of the page's rows so far. A path that reads the stale ones after them fails. */
    private byte[] symbols = {};

    /** The argument of {@link PageSequences#addChanges}. */
    private long[] changes = {};

    private int changeEndIndex;
    private long pageNumber;
    private int symbolIndex;
    private int symbolEndIndex;
    private int textIndex;
    private int textEndIndex;

    /** The index in the plain page of the next step. */
    private int pageIndex;

    private int rowEndIndex;
    private boolean rowEnded;

    /** Starts a page of {@code pageLength} bytes, whose first {@code prefixLength} are those of {@code prefix}, which padding follows. */
    public void startPage(byte[] prefix, int prefixLength, int pageLength) {
        pageNumber++;
        pageIndex = prefixLength;
        symbolEndIndex = Long.BYTES;
        page.startPage(pageLength);
        page.addLiterals(0, Edge.Kind.TEXT, prefix, 0, prefixLength);
    }

    /** Returns the sequences and literals of at least one row, which are valid until the next page. */
    public PageSequences finishPage() {
        page.finishBlock(pageIndex);
        return page;
    }

    /**
     * Adds the row whose frame is the {@code length} bytes at {@code index} of {@code input}. That has padding, and is the same array for
     * all rows of a page.
     *
     * @return false, after which the page is invalid, unless they are the encoding of exactly {@code plainLength} bytes
     */
    public boolean addRow(Bytes dictionary, byte[] input, int index, int length, int plainLength) {
        EdgeHistory.Graph graph = graphs.getContext(dictionary).orElse(null);
        int first = input[index];
        textIndex = index + (first >= 0 ? 1 : 2);
        textEndIndex = textIndex + (first >= 0 ? first : (first & 0x7f) << Byte.SIZE | (input[index + 1] & 0xff));
        if (graph == null || textEndIndex > index + length) {
            return false;
        }
        reserveArrays(2 * length, plainLength);
        expandSymbols(input, textEndIndex, index + length - textEndIndex);
        page.startRow(pageIndex, plainLength);
        rowEndIndex = pageIndex + plainLength;
        rowEnded = false;
        for (Cell last = graph.getStartCell(pageNumber); last != null && !rowEnded; ) {
            last = followCells(last);
            page.addChanges(changes, changeEndIndex);
            last = parseStep(last, input);
        }
        return rowEnded && pageIndex == rowEndIndex && textIndex == textEndIndex && symbolEndIndex - symbolIndex <= 1;
    }

    /** Cells are checked only against the end of the plain row. Each has at least the bytes of a match, and at most a word of symbols. */
    private void reserveArrays(int symbolCount, int plainLength) {
        int cellCount = plainLength / MIN_MATCH_BYTES + 1;
        int symbolCapacity = symbolEndIndex + symbolCount + (cellCount + 2) * Long.BYTES;
        if (symbols.length < symbolCapacity || changes.length < 2 * cellCount) {
            symbols = ByteArrays.grow(symbols, symbolCapacity);
            changes = LongArrays.grow(changes, 2 * cellCount, 0);
        }
    }

    private void expandSymbols(byte[] input, int inputIndex, int halfCount) {
        byte[] symbols = this.symbols;
        int startIndex = symbolEndIndex;
        for (int index = 0; index < halfCount; index += Long.BYTES) {
            setWord(symbols, startIndex + index, getWord(input, inputIndex + index) & LOW_NIBBLES);
        }
        for (int index = 0; index < halfCount; index += Long.BYTES) {
            setWord(symbols, startIndex + halfCount + index, (getWord(input, inputIndex + index) >>> 4) & LOW_NIBBLES);
        }
        symbolIndex = startIndex;
        symbolEndIndex = startIndex + 2 * halfCount;
    }

    /**
     * Passes the cells after {@code previous} that are as predicted and at the current offset, lists their {@link #changes}, and returns the
     * last. Whether one has changed is unpredictable, so arithmetic decides whether it is listed.
     */
    private Cell followCells(Cell previous) {
        byte[] symbols = this.symbols;
        long[] changes = this.changes;
        int changeIndex = 0;
        int index = symbolIndex;
        int plainIndex = pageIndex;
        Cell last = previous;
        for (Cell cell = last.next; ; cell = cell.next) {
            index += cell.symbolCount;
            plainIndex += cell.plainLength;
            long word = getWord(symbols, index - Long.BYTES) & cell.mask;
            long difference = word ^ cell.word;
            int misalignment = ((plainIndex - cell.pageEndIndex) ^ page.offset) | ((rowEndIndex - plainIndex) >> 31);
            if (((difference & cell.fixedMask) | misalignment) != 0) {
                symbolIndex = index - cell.symbolCount;
                pageIndex = plainIndex - cell.plainLength;
                changeEndIndex = changeIndex;
                return last;
            }
            cell.word = word;
            cell.pageEndIndex = plainIndex;
            cell.symbolEndIndex = index;
            int equalBitCount = Long.numberOfTrailingZeros(difference);
            changes[changeIndex] = word;
            changes[changeIndex + 1] = (long) plainIndex << Byte.SIZE | cell.flags | equalBitCount;
            changeIndex += (~equalBitCount >>> 5) & 2;
            last = cell;
        }
    }

    /** Adds the step after {@code last} and returns its last cell, or makes it the next prediction and returns {@code last}. Null if it is malformed. */
    private @Nullable Cell parseStep(Cell last, byte[] input) {
        int startIndex = symbolIndex;
        int selector = last.successors.length > 1 ? readNumber() : 0;
        if (startIndex > symbolEndIndex || selector >= last.successors.length) {
            return null;
        }
        EdgeHistory edge = last.successors[selector];
        int length = edge.hasField() ? readNumber() : 0;
        boolean text = edge.kind == Edge.Kind.TEXT;
        if (length > rowEndIndex - pageIndex - edge.constantLength
                || (text ? 0 : length) > symbolEndIndex - symbolIndex
                || (text ? length : 0) > textEndIndex - textIndex) {
            return null;
        }
        last.next = edge.firstCell;
        if (edge.firstCell.matchesSymbols(symbols, startIndex)) {
            page.setOffset(pageIndex, pageIndex - edge.getPageIndex());
            symbolIndex = startIndex;
            return last;
        }
        int fieldIndex = text ? textIndex : symbolIndex;
        addStep(edge, text ? input : symbols, fieldIndex, length);
        Cell cell = edge.recordStep(pageIndex, symbols, startIndex, symbolIndex - startIndex, fieldIndex, length);
        pageIndex += edge.constantLength + length;
        textIndex += text ? length : 0;
        symbolIndex += text ? 0 : length;
        rowEnded = edge.kind == Edge.Kind.END;
        return cell;
    }

    private void addStep(EdgeHistory edge, byte[] source, int fieldIndex, int length) {
        int equalLength = edge.taken
                ? countEqualBytes(source, fieldIndex, edge.getFieldIndex(), Math.min(length, edge.fieldLength))
                : 0;
        int offset = pageIndex - edge.getPageIndex();
        if (edge.taken && edge.constantLength + equalLength >= MIN_MATCH_BYTES) {
            page.setOffset(pageIndex, offset);
        } else if (edge.taken && length == 0) {
            page.addShortMatch(pageIndex, offset, edge.constant);
        } else {
            page.addLiterals(pageIndex, Edge.Kind.TEXT, edge.constant, 0, edge.constantLength);
            equalLength = 0;
        }
        if (equalLength < length) {
            page.addLiterals(
                    pageIndex + edge.constantLength + equalLength,
                    edge.kind,
                    source,
                    fieldIndex + equalLength,
                    length - equalLength);
        }
    }

    private static int countEqualBytes(byte[] source, int index, int earlierIndex, int maxCount) {
        int count = 0;
        int wordCount;
        do {
            wordCount = countZeroBytes(getWord(source, index + count) ^ getWord(source, earlierIndex + count));
            count += wordCount;
        } while (wordCount == Long.BYTES && count < maxCount);
        return Math.min(count, maxCount);
    }

    /** Returns {@link Integer#MAX_VALUE} for a number that has too many groups. */
    private int readNumber() {
        int number = symbols[symbolIndex++];
        if (number < ESCAPE) {
            return number;
        }
        for (int shift = 0; shift < 3 * MAX_GROUP_COUNT; shift += 3) {
            int group = symbols[symbolIndex++];
            number += (group & 7) << shift;
            if (group < 8) {
                return number;
            }
        }
        return Integer.MAX_VALUE;
    }
}
