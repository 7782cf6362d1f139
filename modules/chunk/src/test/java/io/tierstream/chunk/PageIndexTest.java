package io.tierstream.chunk;

import static io.tierstream.chunk.SliceFixture.generateBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.TierstreamException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Reads of some keys, from the byte ranges that the page index selects. */
class PageIndexTest {
    private final Random random = new Random(1);
    private final SliceFixture fixture = SliceFixture.create(
            2000,
            index -> index % 100 == 0 ? null : Bytes.ofUtf8("truck-%02d".formatted(random.nextInt(60))),
            index -> generateBytes(random, random.nextInt(2000), 256));
    private final EncodedChunk chunk = SliceFixture.writeChunk(List.of(fixture));
    private final Slice slice = chunk.slices().get(0);

    @Test
    void returnsEveryEventOfEachKeyAndPrefixInOffsetOrder() {
        for (int truck = 0; truck < 70; truck++) {
            assertCompleteRead(KeyRange.ofKey(Bytes.ofUtf8("truck-%02d".formatted(truck))));
        }
        for (String prefix : List.of("", "a", "truck-", "truck-0", "truck-3", "truck-5", "z")) {
            assertCompleteRead(KeyRange.ofPrefix(Bytes.ofUtf8(prefix)));
        }
        assertCompleteRead(KeyRange.ofKey(Bytes.EMPTY));
    }

    @Test
    void selectsAtMostTwoPagesForOneKeyAndNoneForAKeyBeyondTheSlice() {
        assertThat(selectPages(KeyRange.ofKey(Bytes.ofUtf8("truck-30")))
                        .valuePages()
                        .byteLength())
                .isLessThan(512 << 10);
        assertThat(selectPages(KeyRange.ofKey(Bytes.ofUtf8("truck-60")))).isNull();
    }

    /** Damage outside the byte ranges of a read, as in the footer, leaves its result unchanged. */
    @Test
    void givesTheRightEventsOrAnErrorThatNamesTheObjectWhicheverByteIsDamaged() {
        KeyRange keys = KeyRange.ofKey(Bytes.ofUtf8("truck-30"));
        List<StoredEvent> expected = readKeys(keys);
        PageIndex.Selection selection = selectPages(keys);
        List<Slice> ranges = List.of(PageIndex.locateIndex(slice), selection.leadingColumns(), selection.valuePages());
        ByteBuf content = chunk.content();
        int length = content.writerIndex();
        for (int index = 0; index < length; index += index < 16 || index > length - 1500 ? 3 : 4999) {
            int damagedIndex = index;
            boolean fetched = ranges.stream()
                    .anyMatch(range -> damagedIndex >= range.byteOffset()
                            && damagedIndex < range.byteOffset() + range.byteLength());
            content.setByte(index, content.getByte(index) ^ 1);
            try {
                assertThat(readKeys(keys)).isEqualTo(expected);
                assertThat(fetched).isFalse();
            } catch (TierstreamException exception) {
                assertThat(fetched).isTrue();
                assertThat(exception.getCode()).isEqualTo(ErrorCode.DATA_CORRUPT);
                assertThat(exception).hasMessageContaining(SliceFixture.OBJECT_KEY);
            }
            content.setByte(index, content.getByte(index) ^ 1);
        }
    }

    private void assertCompleteRead(KeyRange keys) {
        assertThat(filterEvents(readKeys(keys), keys)).isEqualTo(filterEvents(fixture.events(), keys));
    }

    private static List<StoredEvent> filterEvents(List<StoredEvent> events, KeyRange keys) {
        return events.stream()
                .filter(event -> keys.contains(event.key() == null ? Bytes.EMPTY : event.key()))
                .toList();
    }

    private List<StoredEvent> readKeys(KeyRange keys) {
        PageIndex.Selection selection = selectPages(keys);
        return selection == null
                ? List.of()
                : StoredEvent.copyEvents(SliceReader.decodeSelection(
                        selection, getBytes(selection.leadingColumns()), getBytes(selection.valuePages())));
    }

    private PageIndex.Selection selectPages(KeyRange keys) {
        Slice range = PageIndex.locateIndex(slice);
        return SliceReader.decodePageIndex(range, getBytes(range)).selectPages(slice, keys);
    }

    private ByteBuf getBytes(Slice range) {
        return chunk.content().slice((int) range.byteOffset(), range.byteLength());
    }
}
