package io.tierstream.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.reader.ReadMemory;
import io.tierstream.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

class ReadAdmissionTest {
    private static final long TARGET_BYTES = 1000;

    private final ReadAdmission admission = new ReadAdmission(
            new SimulatedWorld(1).startProcess("node").createEventLoop(),
            Runnable::run,
            new ReadMemory(TARGET_BYTES),
            0);

    @Test
    void givesTheLargeBufferToOneReadAtATime() {
        ReadAdmission.Permit first = admission.admitRead(true, false);
        assertThat(admission.admitRead(true, false).getBufferBytes()).isLessThan(first.getBufferBytes());
        first.close();
        assertThat(admission.admitRead(true, false).getBufferBytes()).isEqualTo(first.getBufferBytes());
    }

    @Test
    void refusesNewReadsAndStalledFollowersOverTheLimit() {
        ReadAdmission.Permit stalled = admission.admitRead(false, false);
        stalled.getShare().addQueuedBytes(2 * TARGET_BYTES);
        stalled.checkTailLimit();
        stalled.getShare().addQueuedBytes(1);
        assertThatThrownBy(stalled::checkTailLimit).hasMessageContaining("limit of 2000 bytes");
        assertThatThrownBy(() -> admission.admitRead(false, false)).hasMessageContaining("limit of 2000 bytes");

        stalled.close();
        assertThat(admission.admitRead(false, false).getShare().getQueuedBytes())
                .isZero();
    }
}
