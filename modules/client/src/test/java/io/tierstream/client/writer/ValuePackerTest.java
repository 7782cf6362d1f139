package io.tierstream.client.writer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.message.AppendMessage.DictionaryOffered;
import io.tierstream.protocol.model.Bytes;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ValuePackerTest {
    private static final long STREAM_ID = 1;

    @Test
    void packsTheFirstValueAfterAnOfferAlthoughEarlierAttemptsFailed() {
        byte[] value = new byte[500];
        new Random(1).nextBytes(value);
        byte[] output = new byte[value.length + PackedValue.MAX_GROWTH_BYTES];
        var packer = new ValuePacker(STREAM_ID);
        for (int count = 0; count < 300; count++) {
            assertThat(packer.packValue(Bytes.ofUtf8("another shape"), value, output, 0))
                    .isNegative();
        }

        packer.acceptOffer(new DictionaryOffered(0, STREAM_ID, 1, Bytes.wrap(value)), new RecentDictionaries());

        assertThat(packer.packValue(Bytes.wrap(value), value, output, 0)).isPositive();
    }
}
