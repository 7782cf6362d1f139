package io.tierstream.testkit;

import java.util.random.RandomGenerator;

/** Damages valid input for the property tests of decoders. */
public final class Mutations {
    /** The bytes at which lengths and variable-length integers change their meaning. */
    private static final byte[] BOUNDARY_BYTES = {0, 1, Byte.MAX_VALUE, Byte.MIN_VALUE, -1};

    private Mutations() {}

    /** Overwrites one to three bytes. */
    public static void mutateBytes(byte[] bytes, RandomGenerator random) {
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            bytes[random.nextInt(bytes.length)] = random.nextBoolean()
                    ? BOUNDARY_BYTES[random.nextInt(BOUNDARY_BYTES.length)]
                    : (byte) random.nextInt();
        }
    }
}
