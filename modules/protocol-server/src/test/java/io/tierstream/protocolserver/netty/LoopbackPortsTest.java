package io.tierstream.protocolserver.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LoopbackPortsTest {
    /** At random positions, the single ports would leave a gap of 200 with a probability of about 1%. */
    @Test
    void reservesDistinctPortsAndLeavesSpaceForALongRange() throws IOException {
        Set<Integer> ports = new HashSet<>();
        for (int count = 0; count < 300; count++) {
            assertThat(ports.add(LoopbackPorts.reserveRange(1))).isTrue();
        }
        int firstPort = LoopbackPorts.reserveRange(200);

        assertThat(ports).noneMatch(port -> port >= firstPort && port < firstPort + 200);
    }
}
