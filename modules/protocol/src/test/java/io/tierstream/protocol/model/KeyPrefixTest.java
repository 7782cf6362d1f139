package io.tierstream.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class KeyPrefixTest {
    private static final byte[] ALPHABET = {0, 1, 24, 0x7f, (byte) 0x80, (byte) 0xff};

    @Test
    void ordersAsTheBytesUnlessBothAreTruncatedToTheSameWords() {
        var random = new SplittableRandom(1);
        var prefix = new KeyPrefix();
        for (int trial = 0; trial < 100_000; trial++) {
            byte[] scratch = new byte[32];
            for (int index = 0; index < scratch.length; index++) {
                scratch[index] = ALPHABET[random.nextInt(ALPHABET.length)];
            }
            int length = random.nextInt(scratch.length);
            byte[] similar = scratch.clone();
            similar[random.nextInt(similar.length)] = ALPHABET[random.nextInt(ALPHABET.length)];
            Bytes key = Bytes.copyOf(scratch, length);
            Bytes other = Bytes.wrap(Arrays.copyOf(similar, random.nextInt(similar.length)));
            KeyPrefix otherPrefix = KeyPrefix.of(other);

            prefix.loadKey(scratch, length);
            int order = prefix.compareToWords(
                    otherPrefix.getFirstWord(), otherPrefix.getSecondWord(), otherPrefix.getThirdWord());

            assertThat(prefix.isTruncated()).isEqualTo(length >= 24);
            if (order != 0 || !prefix.isTruncated()) {
                assertThat(Integer.signum(order)).isEqualTo(Integer.signum(key.compareTo(other)));
            }
        }
    }
}
