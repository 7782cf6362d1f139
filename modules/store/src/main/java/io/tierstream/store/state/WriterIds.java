package io.tierstream.store.state;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A small positive number for each writer id, with a reference count. A short id takes a cell in a byte array and no
 * object, so short sessions leave the garbage collector nothing to copy. The index is a chained table that grows by linear
 * hashing, one bucket for each new cell, so no call takes time in proportion to the number of ids.
 *
 * <pre>
 *  0 i32 bucketHead       the first number in the bucket whose index is this cell's number, or 0
 *  4 i32 nextNumber       in the id's bucket or in the free list, or 0
 *  8 i32 hash
 * 12 i32 referenceCount
 * 16 u8  length           0 if the id is too long or not Latin-1, and is therefore a string of the page
 * 17     the id
 * </pre>
 */
final class WriterIds {
    private static final int CELL_BYTES = 56;
    private static final int BUCKET_HEAD = 0;
    private static final int NEXT_NUMBER = 4;
    private static final int HASH = 8;
    private static final int REFERENCE_COUNT = 12;
    private static final int LENGTH = 16;
    private static final int CHARACTERS = 17;
    private static final int CELLS_PER_PAGE = 256;

    /** The heap of a string apart from its characters. */
    private static final int STRING_OVERHEAD_BYTES = 48;

    private final List<Page> pages = new ArrayList<>();
    private int cellCount = 1; // The number 0 stands for none, and its cell is only a bucket.
    private int firstFreeNumber;
    private long byteCount;

    private static final class Page {
        final byte[] cells = new byte[CELLS_PER_PAGE * CELL_BYTES];

        @Nullable
        String @Nullable [] longIds;
    }

    WriterIds() {
        pages.add(new Page());
    }

    /** Returns a hash that is the same in every process. */
    static int computeHash(String writerId) {
        return HashCommon.murmurHash3(writerId.hashCode());
    }

    /** Returns an estimate of the heap of the ids that have a number. */
    long getByteCount() {
        return byteCount;
    }

    /** Returns the number of {@code writerId}, or 0. */
    int findNumber(String writerId, int hash) {
        int number = getField(getBucket(hash), BUCKET_HEAD);
        while (number != 0 && !(getHash(number) == hash && getWriterId(number).equals(writerId))) {
            number = getField(number, NEXT_NUMBER);
        }
        return number;
    }

    int getHash(int number) {
        return getField(number, HASH);
    }

    String getWriterId(int number) {
        Page page = getPage(number);
        int length = page.cells[getCellIndex(number) + LENGTH];
        return length == 0
                ? Objects.requireNonNull(Objects.requireNonNull(page.longIds)[number % CELLS_PER_PAGE])
                : new String(page.cells, getCellIndex(number) + CHARACTERS, length, ISO_8859_1);
    }

    /** Gives a number without references to an id that has none. */
    int addWriterId(String writerId, int hash) {
        int number = firstFreeNumber;
        if (number == 0) {
            number = addCell();
        } else {
            firstFreeNumber = getField(number, NEXT_NUMBER);
        }
        setField(number, HASH, hash);
        linkNumber(number);
        Page page = getPage(number);
        boolean inline = tryWriteCharacters(page.cells, getCellIndex(number) + CHARACTERS, writerId);
        page.cells[getCellIndex(number) + LENGTH] = (byte) (inline ? writerId.length() : 0);
        if (!inline) {
            page.longIds = Objects.requireNonNullElseGet(page.longIds, () -> new String[CELLS_PER_PAGE]);
            page.longIds[number % CELLS_PER_PAGE] = writerId;
        }
        byteCount += estimateBytes(number);
        return number;
    }

    void retainNumber(int number) {
        setField(number, REFERENCE_COUNT, getField(number, REFERENCE_COUNT) + 1);
    }

    /** Removes a reference, and returns whether it was the last, which frees the number. */
    boolean releaseNumber(int number) {
        setField(number, REFERENCE_COUNT, getField(number, REFERENCE_COUNT) - 1);
        if (getField(number, REFERENCE_COUNT) > 0) {
            return false;
        }
        int previousNumber = getBucket(getHash(number));
        int linkOffset = BUCKET_HEAD;
        while (getField(previousNumber, linkOffset) != number) {
            previousNumber = getField(previousNumber, linkOffset);
            linkOffset = NEXT_NUMBER;
        }
        setField(previousNumber, linkOffset, getField(number, NEXT_NUMBER));
        setField(number, NEXT_NUMBER, firstFreeNumber);
        firstFreeNumber = number;
        byteCount -= estimateBytes(number);
        var longIds = getPage(number).longIds;
        if (longIds != null) {
            longIds[number % CELLS_PER_PAGE] = null;
        }
        return true;
    }

    /** Adds a cell, and moves to its bucket the ids that now belong there. */
    private int addCell() {
        int addedNumber = cellCount++;
        if (addedNumber % CELLS_PER_PAGE == 0) {
            pages.add(new Page());
        }
        int splitBucket = addedNumber - Integer.highestOneBit(addedNumber);
        int number = getField(splitBucket, BUCKET_HEAD);
        setField(splitBucket, BUCKET_HEAD, 0);
        while (number != 0) {
            int nextNumber = getField(number, NEXT_NUMBER);
            linkNumber(number);
            number = nextNumber;
        }
        return addedNumber;
    }

    private void linkNumber(int number) {
        int bucket = getBucket(getHash(number));
        setField(number, NEXT_NUMBER, getField(bucket, BUCKET_HEAD));
        setField(bucket, BUCKET_HEAD, number);
    }

    private int getBucket(int hash) {
        int levelSize = Integer.highestOneBit(cellCount);
        int bucket = hash & (2 * levelSize - 1);
        return bucket < cellCount ? bucket : bucket - levelSize;
    }

    private int estimateBytes(int number) {
        return getPage(number).cells[getCellIndex(number) + LENGTH] == 0
                ? CELL_BYTES + STRING_OVERHEAD_BYTES + getWriterId(number).length()
                : CELL_BYTES;
    }

    private static boolean tryWriteCharacters(byte[] cells, int startIndex, String writerId) {
        if (writerId.isEmpty() || writerId.length() > CELL_BYTES - CHARACTERS) {
            return false;
        }
        for (int index = 0; index < writerId.length(); index++) {
            if (writerId.charAt(index) > 0xFF) {
                return false;
            }
            cells[startIndex + index] = (byte) writerId.charAt(index);
        }
        return true;
    }

    private Page getPage(int number) {
        return pages.get(number / CELLS_PER_PAGE);
    }

    private static int getCellIndex(int number) {
        return number % CELLS_PER_PAGE * CELL_BYTES;
    }

    private int getField(int number, int fieldOffset) {
        return WriterSlots.getInt(getPage(number).cells, getCellIndex(number) + fieldOffset);
    }

    private void setField(int number, int fieldOffset, int value) {
        WriterSlots.setInt(getPage(number).cells, getCellIndex(number) + fieldOffset, value);
    }
}
