package io.tierstream.store.fingerprint;

import java.util.List;

/** The stored list of the groups of some writer ids in one stream and window. */
record FingerprintPage(List<StoredGroup> groups) {
    /** {@code checksum} is the CRC32C of the group's events, which are the {@code byteLength} bytes at {@code byteOffset}. */
    record StoredGroup(FingerprintGroup group, long byteOffset, int byteLength, int checksum) {}

    long estimateHeapBytes() {
        return groups.stream()
                .mapToLong(stored -> stored.group.estimateHeapBytes())
                .sum();
    }
}
