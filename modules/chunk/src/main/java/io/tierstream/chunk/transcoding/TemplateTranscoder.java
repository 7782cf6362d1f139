package io.tierstream.chunk.transcoding;

import static io.tierstream.chunk.transcoding.EdgeRun.INTS_PER_STEP;
import static io.tierstream.chunk.transcoding.EdgeRun.LITERAL_LENGTH;
import static io.tierstream.chunk.transcoding.EdgeRun.MATCH_LENGTH;
import static io.tierstream.chunk.transcoding.EdgeRun.SYMBOL_DISTANCE;
import static io.tierstream.compression.Sequences.MIN_MATCH_BYTES;
import static io.tierstream.protocol.template.Words.DECIMAL_BASE;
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
import java.util.Optional;

/**
 * Converts the untrusted frames of {@link TemplateEncoder} that are a page's rows to zstd's sequences and literals, without writing the plain
 * values. Each {@link EdgeRun} is compared with its last occurrence in the page, symbol by symbol. Not thread-safe.
 */
public final class TemplateTranscoder {
    /** The bytes after a prefix or a frame that must be within its array. */
    public static final int PADDING_BYTES = PageSequences.SHORT_FIELD_BYTES;

    private static final int ESCAPE = 15;

    /** A number has at most this many groups of bits, which cover any length. */
    private static final int MAX_GROUP_COUNT = 5;

    private final PageSequences page = new PageSequences();
    private final DictionaryCache<Optional<RunGraph>> graphs = new DictionaryCache<>(
            dictionary -> PackedValue.findTemplates(dictionary).map(RunGraph::new), graph -> {});

    /** A byte for each symbol of the page's rows so far. A path that reads the stale ones after them fails, whatever they are. */
    private byte[] symbols = {};

    private long pageNumber;
    private int symbolIndex;
    private int symbolEndIndex;
    private int textIndex;
    private int textEndIndex;

    /** The index in the plain page of the next step. */
    private int pageIndex;

    private int rowEndIndex;

    /** The counterpart of {@link #symbolIndex} in the last occurrence of the current run. */
    private int earlierSymbolIndex;

    /** The distance to that in the plain page. */
    private int offset;

    /** Starts a page of {@code pageLength} bytes, whose first {@code prefixLength} are those of {@code prefix}, which padding follows. */
    public void startPage(byte[] prefix, int prefixLength, int pageLength) {
        pageNumber++;
        pageIndex = prefixLength;
        symbolEndIndex = 0;
        page.startPage(pageLength);
        page.addLiterals(Edge.Kind.TEXT, prefix, 0, prefixLength);
    }

    /** Returns the sequences and literals of at least one row, which are valid until the next page. */
    public PageSequences finishPage() {
        page.finishBlock(pageIndex);
        return page;
    }

    /**
     * Adds the row whose frame is the {@code length} bytes at {@code index} of {@code input}. That has padding, and is the same array
     * for all rows of a page.
     *
     * @return false, after which the page is invalid, unless they are the encoding of exactly {@code plainLength} bytes
     */
    public boolean addRow(Bytes dictionary, byte[] input, int index, int length, int plainLength) {
        RunGraph graph = graphs.getContext(dictionary).orElse(null);
        boolean shortText = input[index] >= 0;
        textIndex = index + (shortText ? 1 : 2);
        textEndIndex =
                textIndex + (shortText ? input[index] : (input[index] & 0x7f) << Byte.SIZE | (input[index + 1] & 0xff));
        if (graph == null || textEndIndex > index + length) {
            return false;
        }
        // Short numbers are checked only after their run, which may have every edge.
        int excessBytes = (graph.getEdgeCount() + 4) * Long.BYTES;
        expandSymbols(input, textEndIndex, index + length - textEndIndex, excessBytes);
        page.startRow(pageIndex, plainLength, excessBytes);
        rowEndIndex = pageIndex + plainLength;
        return followPath(graph.getFirstRuns(pageNumber), input);
    }

    private void expandSymbols(byte[] input, int inputIndex, int halfCount, int excessBytes) {
        int startIndex = symbolEndIndex;
        symbolIndex = startIndex;
        symbolEndIndex += 2 * halfCount;
        if (symbols.length < symbolEndIndex + excessBytes) {
            symbols = ByteArrays.grow(symbols, symbolEndIndex + excessBytes);
        }
        byte[] symbols = this.symbols;
        for (int index = 0; index < halfCount; index += Long.BYTES) {
            setWord(symbols, startIndex + index, getWord(input, inputIndex + index) & LOW_NIBBLES);
        }
        for (int index = 0; index < halfCount; index += Long.BYTES) {
            setWord(symbols, startIndex + halfCount + index, (getWord(input, inputIndex + index) >>> 4) & LOW_NIBBLES);
        }
    }

    private boolean followPath(EdgeRun[] firstRuns, byte[] input) {
        for (EdgeRun[] candidates = firstRuns; symbolIndex <= symbolEndIndex && pageIndex <= rowEndIndex; ) {
            int selector = candidates.length > 1 ? readNumber() : 0;
            if (selector >= candidates.length || !addRun(candidates[selector], input)) {
                return false;
            }
            if (candidates[selector].firstKind == Edge.Kind.END) {
                return pageIndex == rowEndIndex
                        && textIndex == textEndIndex
                        && (symbolEndIndex - symbolIndex) >>> 1 == 0;
            }
            candidates = candidates[selector].successors;
        }
        return false;
    }

    private boolean addRun(EdgeRun run, byte[] input) {
        boolean repeated = run.pageIndex != EdgeRun.NOT_TAKEN;
        int earlierTextIndex = run.textIndex;
        offset = pageIndex - run.pageIndex;
        earlierSymbolIndex = run.symbolIndex;
        run.pageIndex = pageIndex;
        run.symbolIndex = symbolIndex;
        run.textIndex = textIndex;
        if (!repeated) {
            return addLiteralRun(run, input);
        }
        Edge.Kind kind = run.firstKind;
        if (kind == Edge.Kind.DECIMAL) {
            return addNumbers(run, 0);
        } else if (!run.firstHasField) {
            page.addConstant(offset, run.constants[0], run.constantLengths[0]);
            pageIndex += run.constantLengths[0];
        } else if (!(kind == Edge.Kind.HEX ? addDigits(run, 0, kind) : addText(run, input, earlierTextIndex))) {
            return false;
        }
        return addNumbers(run, 1);
    }

    private boolean addLiteralRun(EdgeRun run, byte[] input) {
        for (int step = 0; step < run.constantLengths.length; step++) {
            Edge.Kind kind = step == 0 ? run.firstKind : Edge.Kind.DECIMAL;
            boolean text = kind == Edge.Kind.TEXT;
            int length = step > 0 || run.firstHasField ? readNumber() : 0;
            if (!advancePage(
                    run.constantLengths[step],
                    length,
                    text ? textEndIndex - textIndex : symbolEndIndex - symbolIndex)) {
                return false;
            }
            page.addLiterals(Edge.Kind.TEXT, run.constants[step], 0, run.constantLengths[step]);
            page.addLiterals(kind, text ? input : symbols, text ? textIndex : symbolIndex, length);
            textIndex += text ? length : 0;
            symbolIndex += text ? 0 : length;
        }
        return true;
    }

    private boolean addNumbers(EdgeRun run, int startStep) {
        for (int step = startStep; step != run.constantLengths.length; ) {
            int nextStep = isShortNumber(symbols[symbolIndex], symbols[earlierSymbolIndex])
                    ? addShortNumbers(run, step)
                    : step;
            if (nextStep != run.constantLengths.length && !addDigits(run, nextStep++, Edge.Kind.DECIMAL)) {
                return false;
            }
            step = nextStep;
        }
        return true;
    }

    private boolean addDigits(EdgeRun run, int step, Edge.Kind kind) {
        int length = readNumber();
        int earlierLength = readEarlierNumber();
        if (!advancePage(run.constantLengths[step], length, symbolEndIndex - symbolIndex)) {
            return false;
        }
        page.addStep(
                offset,
                run,
                step,
                kind,
                symbols,
                symbolIndex,
                length,
                earlierSymbolIndex,
                Math.min(length, earlierLength));
        symbolIndex += length;
        earlierSymbolIndex += earlierLength;
        offset += length - earlierLength;
        return true;
    }

    private boolean addText(EdgeRun run, byte[] input, int earlierTextIndex) {
        int length = readNumber();
        int earlierLength = readEarlierNumber();
        if (!advancePage(run.constantLengths[0], length, textEndIndex - textIndex)) {
            return false;
        }
        page.addStep(
                offset,
                run,
                0,
                Edge.Kind.TEXT,
                input,
                textIndex,
                length,
                earlierTextIndex,
                Math.min(length, earlierLength));
        textIndex += length;
        offset += length - earlierLength;
        return true;
    }

    /** Returns false if the step exceeds the row, or its field the {@code remainingLength} of the frame. */
    private boolean advancePage(int constantLength, int fieldLength, int remainingLength) {
        int fieldIndex = pageIndex + constantLength;
        pageIndex = fieldIndex + fieldLength;
        return fieldLength <= remainingLength && fieldLength <= rowEndIndex - fieldIndex;
    }

    /** Returns whether a length symbol is 1 to 7, and the earlier one is at most 7. */
    private static boolean isShortNumber(int lengthSymbol, int earlierLengthSymbol) {
        return (((lengthSymbol - 1) | lengthSymbol | earlierLengthSymbol) & Long.BYTES) == 0;
    }

    /** Does what {@link #addDigits} does from {@code startStep} on, until a step has a long number or too short a match, and returns that step. */
    private int addShortNumbers(EdgeRun run, int startStep) {
        int startIndex = symbolIndex;
        // Only the numbers' lengths change the offset, and they change the distance between the symbols by as much.
        int offsetBase = offset - (startIndex - earlierSymbolIndex);
        int endStep = compareShortNumbers(run.comparisons, startStep);
        if (endStep > startStep) {
            page.addComparisons(run.comparisons, startStep, endStep, offset, offsetBase);
        }
        pageIndex += run.growthsBefore[endStep] - run.growthsBefore[startStep] + symbolIndex - startIndex;
        offset = offsetBase + symbolIndex - earlierSymbolIndex;
        return endStep;
    }

    /** Writes the literals, without a branch on the digits. A number whose length has changed is all literals. */
    private int compareShortNumbers(int[] comparisons, int startStep) {
        byte[] symbols = this.symbols;
        byte[] literals = page.literals;
        int index = symbolIndex;
        int earlierIndex = earlierSymbolIndex;
        int literalCount = page.literalCount;
        int stepIndex = INTS_PER_STEP * startStep;
        for (; stepIndex <= comparisons.length - INTS_PER_STEP; stepIndex += INTS_PER_STEP) {
            long word = getWord(symbols, index);
            long earlierWord = getWord(symbols, earlierIndex);
            int length = (int) word & 0xff;
            int earlierLength = (int) earlierWord & 0xff;
            if (!isShortNumber(length, earlierLength)) {
                break;
            }
            int equalLength = Math.min(Math.max(countZeroBytes(word ^ earlierWord) - 1, 0), length);
            setWord(literals, literalCount, (word >>> Byte.SIZE >>> (Byte.SIZE * equalLength)) + DECIMAL_BASE);
            int matchLength = comparisons[stepIndex] + equalLength;
            if (matchLength < MIN_MATCH_BYTES) {
                break;
            }
            comparisons[stepIndex + MATCH_LENGTH] = matchLength;
            comparisons[stepIndex + LITERAL_LENGTH] = length - equalLength;
            literalCount += length - equalLength;
            index += length + 1;
            earlierIndex += earlierLength + 1;
            comparisons[stepIndex + SYMBOL_DISTANCE] = index - earlierIndex;
        }
        page.literalCount = literalCount;
        symbolIndex = index;
        earlierSymbolIndex = earlierIndex;
        return stepIndex / INTS_PER_STEP;
    }

    /** Returns {@link Integer#MAX_VALUE} for a number that has too many groups. */
    private int readNumber() {
        int number = symbols[symbolIndex++];
        if (number < ESCAPE) {
            return number;
        }
        long result = readGroups(symbolIndex);
        symbolIndex = (int) (result >>> Integer.SIZE);
        return (int) result;
    }

    private int readEarlierNumber() {
        int number = symbols[earlierSymbolIndex++];
        if (number < ESCAPE) {
            return number;
        }
        long result = readGroups(earlierSymbolIndex);
        earlierSymbolIndex = (int) (result >>> Integer.SIZE);
        return (int) result;
    }

    /** Returns the index after the groups in the high half, and the number in the low half. */
    private long readGroups(int startIndex) {
        int number = ESCAPE;
        int index = startIndex;
        for (int shift = 0; shift < 3 * MAX_GROUP_COUNT; shift += 3) {
            int group = symbols[index++];
            number += (group & 7) << shift;
            if (group < 8) {
                return (long) index << Integer.SIZE | number;
            }
        }
        return (long) index << Integer.SIZE | Integer.MAX_VALUE;
    }
}
