package io.tierstream.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.schema.Since;
import org.junit.jupiter.api.Test;

/** A record that gains its first {@link Since} component stays readable for the previous release. */
class VersionMarkerTest {
    record Nested(@Since(RecordCodec.MIN_VERSION) long count) {}

    record Previous(long id, Nested nested) {}

    record Current(
            long id,
            Nested nested,

            @Since(value = RecordCodec.MIN_VERSION + 1, ignorable = true)
            long time) {}

    @Test
    void writesTheBytesOfThePreviousReleaseForItsPeers() {
        ByteBuf output = Unpooled.buffer();
        RecordCodec.encode(Current.class, new Current(1, new Nested(2), 3), output, RecordCodec.MIN_VERSION);

        assertThat(ByteBufUtil.getBytes(output))
                .isEqualTo(RecordCodec.encodeToArray(Previous.class, new Previous(1, new Nested(2))));
        assertThat(RecordCodec.decode(Current.class, output)).isEqualTo(new Current(1, new Nested(2), 0));
    }

    @Test
    void keepsTheComponentForACurrentPeer() {
        var value = new Current(1, new Nested(2), 3);

        assertThat(RecordCodec.decode(Current.class, RecordCodec.encodeToArray(Current.class, value)))
                .isEqualTo(value);
    }
}
