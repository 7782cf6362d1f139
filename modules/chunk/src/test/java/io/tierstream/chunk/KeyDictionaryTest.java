package io.tierstream.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.model.Bytes;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KeyDictionaryTest {
    @Test
    void givesEqualKeysOneIdAtAnyLengthIndexAndByteOrder() {
        var random = new Random(1);
        var keys = new KeyDictionary();
        Map<Bytes, Integer> expectedIds = new HashMap<>();
        for (int count = 0; count < 20_000; count++) {
            byte[] key = new byte[random.nextInt(26)];
            if (key.length > 0) {
                key[random.nextInt(key.length)] = (byte) random.nextInt(-2, 2);
            }
            int keyIndex = random.nextInt(9);
            byte[] bytes = new byte[keyIndex + key.length + random.nextInt(9)];
            random.nextBytes(bytes);
            ByteBuffer buffer = ByteBuffer.wrap(bytes)
                    .put(keyIndex, key)
                    .order(random.nextBoolean() ? ByteOrder.BIG_ENDIAN : ByteOrder.LITTLE_ENDIAN);

            int keyId = keys.internKey(buffer, keyIndex, key.length);

            expectedIds.putIfAbsent(Bytes.wrap(key), expectedIds.size() + 1);
            assertThat(keyId).isEqualTo(expectedIds.get(Bytes.wrap(key)));
            assertThat(keys.copyKey(keyId)).isEqualTo(key);
        }
    }
}
