package io.tierstream.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.schema.Since;
import io.tierstream.protocol.schema.TypeId;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SinceTest {
    record OldInner(long offset) {}

    record OldOuter(List<OldInner> elements, String name) {}

    record Inner(
            long offset,
            @Since(2) Bytes key,
            @Since(2) @Nullable OldInner parent) {}

    record Outer(
            List<Inner> elements,
            @Since(2) boolean sealed,
            String name,
            @Since(2) List<Long> times) {}

    enum Level {
        @TypeId(5)
        HIGH,
        @TypeId(0)
        LOW,
        @TypeId(6)
        @Since(value = 3, fallback = "HIGH")
        HIGHER,
        @TypeId(7)
        @Since(3)
        HIGHEST
    }

    @Since(4)
    record Detail() {}

    record OldSetting(@Since(2) Level level) {}

    record Setting(
            @Since(2) Level level,
            @Since(value = 3, ignorable = true) String hint,
            @Since(3) @Nullable Detail detail) {}

    private final Outer value = new Outer(
            List.of(new Inner(64, Bytes.ofUtf8("a"), new OldInner(1)), new Inner(0, Bytes.EMPTY, null)),
            true,
            "b",
            List.of(5L));

    @Test
    void decodesAddedComponentsOfVersion1AsDefaults() {
        byte[] encoding = RecordCodec.encodeToArray(
                OldOuter.class, new OldOuter(List.of(new OldInner(64), new OldInner(0)), "b"));

        assertThat(RecordCodec.decode(Outer.class, encoding))
                .isEqualTo(new Outer(
                        List.of(new Inner(64, Bytes.EMPTY, null), new Inner(0, Bytes.EMPTY, null)),
                        false,
                        "b",
                        List.of()));
    }

    @Test
    void preservesAddedComponents() {
        assertThat(RecordCodec.decode(Outer.class, RecordCodec.encodeToArray(Outer.class, value)))
                .isEqualTo(value);
    }

    @Test
    void writesAValueWithoutNewContentAsThePreviousReleaseDoes() {
        assertThat(encodeForPeer(new Setting(Level.HIGH, "", null), 4))
                .containsExactly(0x80, 0, 2, 10)
                .isEqualTo(encodeForPeer(new OldSetting(Level.HIGH), 2));
    }

    @Test
    void omitsIgnorableContentOnlyForAnEarlierPeer() {
        var setting = new Setting(Level.HIGHER, "hint", null);

        assertThat(encodeForPeer(setting, 2)).isEqualTo(encodeForPeer(new OldSetting(Level.HIGH), 2));
        assertThat(RecordCodec.decode(Setting.class, encodeForPeer(setting, 3))).isEqualTo(setting);
    }

    @Test
    void raisesTheVersionForContentThatIsNotIgnorable() {
        var nested = new Setting(Level.LOW, "", new Detail());

        assertThat(encodeForPeer(new Setting(Level.HIGHEST, "", null), 2)).startsWith(0x80, 0, 3);
        assertThat(encodeForPeer(nested, 2)).startsWith(0x80, 0, 4);
        assertThat(RecordCodec.decode(Setting.class, encodeForPeer(nested, 2))).isEqualTo(nested);
    }

    @Test
    void namesAnUnknownEnumConstant() {
        assertThatThrownBy(() -> RecordCodec.decode(Level.class, new byte[] {2}))
                .hasCauseInstanceOf(UnknownValueException.class)
                .hasMessageContaining("typeId=1 is no constant of Level");
    }

    /** Encodes as a release whose earliest version is 2. */
    @SuppressWarnings("unchecked")
    private static <T> byte[] encodeForPeer(T value, int peerVersion) {
        ByteBuf output = Unpooled.buffer();
        RecordCodec.writeValue((Class<T>) value.getClass(), value, output, false, 2, peerVersion);
        return ByteBufUtil.getBytes(output);
    }

    @Test
    void refusesLaterVersion() {
        byte[] encoding = RecordCodec.encodeToArray(Outer.class, value);
        encoding[2] = RecordCodec.FORMAT_VERSION + 1;

        assertThatThrownBy(() -> RecordCodec.decode(Outer.class, encoding))
                .hasMessageContaining("is newer than this release");
    }
}
