package io.tierstream.server.objectstore;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EventLoopGroupsTest {
    @Test
    void waitsForTasksThatSubmitTasksToOtherLoops() {
        var group = new DeferringEventLoopGroup(3, new DefaultThreadFactory("test", true));
        var remainingCount = new AtomicInteger(50);
        try {
            submitTask(group, remainingCount);

            EventLoopGroups.awaitIdle(group);

            assertThat(remainingCount).hasValue(0);
        } finally {
            group.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
        }
    }

    private static void submitTask(EventLoopGroup group, AtomicInteger remainingCount) {
        group.execute(() -> {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
            if (remainingCount.decrementAndGet() > 0) {
                submitTask(group, remainingCount);
            }
        });
    }
}
