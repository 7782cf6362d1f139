package io.tierstream.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The mapping from keys to routing bytes, which is part of the stored format. */
class RoutingTest {
    /** The expected hashes come from a separate implementation in Python. */
    @ParameterizedTest
    @CsvSource({
        "'',8570e254",
        "00,71d9241b",
        "61,82b19d9c",
        "ff80,332a090f",
        "726567696f6e2d332f747275636b2d3137,2983e831"
    })
    void matchesFixedVectors(String keyHex, String expectedHashHex) {
        byte[] key = ByteBufUtil.decodeHexDump(keyHex);

        assertThat(ByteBufUtil.hexDump(Routing.HASHED.getRoutingBytes(key).getArray()))
                .isEqualTo(expectedHashHex + keyHex);
        assertThat(Routing.ORDERED.getRoutingBytes(key).getArray()).isEqualTo(key);
    }

    @Test
    void spreadsSequentialKeysEvenly() {
        assertUniform(index -> Bytes.ofUtf8(Integer.toString(index)).getArray());
        assertUniform(index ->
                Bytes.ofUtf8("region-" + index % 10 + "/truck-" + index).getArray());
        assertUniform(index -> ByteBuffer.allocate(Long.BYTES)
                .putLong(1_800_000_000_000L + index)
                .array());
    }

    @ParameterizedTest
    @EnumSource(names = {"ORDERED", "HASHED"})
    void copiesLongestKeyFromWithinABuffer(Routing routing) {
        byte[] key = new byte[Limits.MAX_KEY_BYTES];
        Arrays.fill(key, (byte) 0x91);
        byte[] destination = new byte[Routing.MAX_ROUTING_BYTES];

        int length = routing.copyRoutingBytes(
                Unpooled.buffer().writeZero(3).writeBytes(key).writeZero(3), 3, key.length, destination);

        assertThat(Bytes.copyOf(destination, length)).isEqualTo(routing.getRoutingBytes(key));
    }

    @ParameterizedTest
    @EnumSource(names = {"ORDERED", "HASHED"})
    void routesKeyIntoTheRangeOfItsPrefix(Routing routing) {
        Bytes routingBytes =
                routing.getRoutingBytes(Bytes.ofUtf8("us-west/truck-1").getArray());

        assertThat(routing.getPrefixRange(Bytes.ofUtf8("us-west/")).contains(routingBytes))
                .isTrue();
    }

    /** Allows five standard deviations around the 1,000 keys that each value of the first byte expects. */
    private static void assertUniform(IntFunction<byte[]> keys) {
        int[] keyCounts = new int[256];
        for (int index = 0; index < 256_000; index++) {
            keyCounts[Routing.HASHED.getRoutingBytes(keys.apply(index)).getArray()[0] & 0xff]++;
        }
        assertThat(Arrays.stream(keyCounts))
                .allSatisfy(count -> assertThat(count).isBetween(842, 1158));
    }
}
