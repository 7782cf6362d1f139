package io.tierstream.journal.replica;

import org.jspecify.annotations.Nullable;

/** The {@link StoredEntry} fields of consecutive indexes. Arrays take half the heap of one object for each entry. */
final class EntryPage {
    static final int ENTRY_COUNT = 64;

    private static final int FIELD_COUNT = 3;
    private static final int REFERENCE_ARRAY_BYTES = 16 + ENTRY_COUNT * Integer.BYTES;
    private static final int FRAGMENT_BYTES = 32;

    /** Includes the page's node in a tree map. */
    private static final int BASE_BYTES = 112 + ENTRY_COUNT * FIELD_COUNT * Integer.BYTES + REFERENCE_ARRAY_BYTES;

    private final @Nullable String[] fileNames = new String[ENTRY_COUNT];
    private final int[] fields = new int[ENTRY_COUNT * FIELD_COUNT];

    /** Null until an entry has more than one fragment. */
    private @Nullable StoredEntry @Nullable [] previousFragments;

    private int heapBytes = BASE_BYTES;

    /** Returns the approximate heap of the page, which never decreases. */
    int getHeapBytes() {
        return heapBytes;
    }

    @Nullable
    StoredEntry findEntry(long index) {
        int slot = (int) (index % ENTRY_COUNT);
        String fileName = fileNames[slot];
        return fileName == null
                ? null
                : new StoredEntry(
                        fileName,
                        fields[slot * FIELD_COUNT],
                        fields[slot * FIELD_COUNT + 1],
                        fields[slot * FIELD_COUNT + 2],
                        previousFragments == null ? null : previousFragments[slot]);
    }

    void putEntry(long index, StoredEntry entry) {
        int slot = (int) (index % ENTRY_COUNT);
        fileNames[slot] = entry.fileName();
        fields[slot * FIELD_COUNT] = entry.position();
        fields[slot * FIELD_COUNT + 1] = entry.length();
        fields[slot * FIELD_COUNT + 2] = entry.checksum();
        if (previousFragments == null && entry.previous() != null) {
            previousFragments = new StoredEntry[ENTRY_COUNT];
            heapBytes += REFERENCE_ARRAY_BYTES;
        }
        if (previousFragments != null) {
            previousFragments[slot] = entry.previous();
        }
        for (StoredEntry fragment = entry.previous(); fragment != null; fragment = fragment.previous()) {
            heapBytes += FRAGMENT_BYTES;
        }
    }
}
