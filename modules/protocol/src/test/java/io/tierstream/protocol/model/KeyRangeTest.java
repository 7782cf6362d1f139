package io.tierstream.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Compares byte string and range operations with their definitions, on all short keys of boundary bytes. */
class KeyRangeTest {
    private static final List<Bytes> BOUNDARIES = listKeys("", 2);

    /** Longer than the boundaries, so that every range contains one. */
    private static final List<Bytes> KEYS = listKeys("", 3);

    @Test
    void ordersBytesAsUnsigned() {
        assertThat(KEYS).isSorted().doesNotHaveDuplicates();
    }

    @Test
    void combinesRangesLikeSetsOfKeys() {
        List<KeyRange> ranges = new ArrayList<>();
        for (int index = 0; index < BOUNDARIES.size(); index++) {
            Bytes start = BOUNDARIES.get(index);
            ranges.add(new KeyRange(start, null));
            BOUNDARIES.subList(index + 1, BOUNDARIES.size()).forEach(end -> ranges.add(new KeyRange(start, end)));
        }
        for (KeyRange first : ranges) {
            List<Bytes> firstKeys = selectKeys(first);
            for (KeyRange second : ranges) {
                List<Bytes> commonKeys =
                        firstKeys.stream().filter(second::contains).toList();
                KeyRange intersection = first.intersect(second);
                assertThat(first.overlaps(second)).isEqualTo(!commonKeys.isEmpty());
                assertThat(second.encloses(first)).isEqualTo(commonKeys.equals(firstKeys));
                assertThat(intersection == null ? List.of() : selectKeys(intersection))
                        .isEqualTo(commonKeys);
            }
        }
    }

    @Test
    void selectsExactlyOneKeyOrOnePrefix() {
        for (Bytes prefix : BOUNDARIES) {
            String prefixHex = ByteBufUtil.hexDump(prefix.getArray());
            assertThat(selectKeys(KeyRange.ofKey(prefix))).containsExactly(prefix);
            assertThat(selectKeys(KeyRange.ofPrefix(prefix))).isEqualTo(listKeys(prefixHex, 3));
        }
    }

    @Test
    void ignoresBytesBeyondTheGivenLength() {
        KeyRange range = KeyRange.ofKey(Bytes.ofUtf8("a"));

        assertThat(range.contains(new byte[] {'a', 'b'}, 1)).isTrue();
        assertThat(range.contains(new byte[] {'a', 'b'}, 2)).isFalse();
    }

    @Test
    void refusesEmptyRangeAndEscapesItsBounds() {
        Bytes key = Bytes.wrap(new byte[] {'a', '\\', (byte) 0xff});

        assertThatIllegalArgumentException()
                .isThrownBy(() -> new KeyRange(key, key))
                .withMessageContaining("start='a\\x5c\\xff'");
    }

    private static List<Bytes> selectKeys(KeyRange range) {
        return KEYS.stream().filter(range::contains).toList();
    }

    /** Returns the keys of at most {@code maxLength} bytes that have the prefix, in ascending order. */
    private static List<Bytes> listKeys(String prefixHex, int maxLength) {
        List<Bytes> keys = new ArrayList<>(List.of(Bytes.wrap(ByteBufUtil.decodeHexDump(prefixHex))));
        if (prefixHex.length() < 2 * maxLength) {
            List.of("00", "7f", "80", "ff").forEach(next -> keys.addAll(listKeys(prefixHex + next, maxLength)));
        }
        return keys;
    }
}
