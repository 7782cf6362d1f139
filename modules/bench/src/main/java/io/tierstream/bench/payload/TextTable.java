package io.tierstream.bench.payload;

import java.util.List;

/** Texts at a fixed stride in one array, so that the address of each is known without loading anything. Immutable. */
final class TextTable {
    private static final int CACHE_LINE_BYTES = 64;

    private final int stride;

    /** Each row is a text's length in two bytes, and then the text. */
    private final byte[] rows;

    TextTable(List<byte[]> texts) {
        stride =
                Short.BYTES + texts.stream().mapToInt(text -> text.length).max().orElse(0);
        rows = new byte[Math.multiplyExact(stride, texts.size())];
        for (int rowIndex = 0; rowIndex < texts.size(); rowIndex++) {
            byte[] text = texts.get(rowIndex);
            rows[rowIndex * stride] = (byte) (text.length >>> Byte.SIZE);
            rows[rowIndex * stride + 1] = (byte) text.length;
            System.arraycopy(text, 0, rows, rowIndex * stride + Short.BYTES, text.length);
        }
    }

    void appendText(JsonBuffer output, int rowIndex) {
        int index = rowIndex * stride;
        output.appendBytes(rows, index + Short.BYTES, (rows[index] & 0xff) << Byte.SIZE | (rows[index + 1] & 0xff));
    }

    /** Reads a byte of each cache line of a row, and returns their sum. */
    int prefetchText(int rowIndex) {
        int index = rowIndex * stride;
        int sum = rows[index + stride - 1];
        for (int offset = 0; offset < stride; offset += CACHE_LINE_BYTES) {
            sum += rows[index + offset];
        }
        return sum;
    }
}
