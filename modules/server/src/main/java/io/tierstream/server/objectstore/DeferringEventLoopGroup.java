package io.tierstream.server.objectstore;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.ThreadFactory;

/**
 * Registers a channel only after the task that has requested it, so that no connection fails during that task. Until its first
 * connection, the SDK's pool subscribes to an attempt after starting it, and would miss such a failure. Thread-safe.
 */
@SuppressWarnings("deprecation") // The SDK rejects the event loop group classes that Netty 4.2 introduced.
final class DeferringEventLoopGroup extends NioEventLoopGroup {
    DeferringEventLoopGroup(int threadCount, ThreadFactory threadFactory) {
        super(threadCount, threadFactory);
    }

    @Override
    public ChannelFuture register(Channel channel) {
        for (EventExecutor caller : this) {
            if (caller.inEventLoop()) {
                EventLoop target = next();
                var registration = new DefaultChannelPromise(channel, target);
                caller.execute(() -> {
                    var _ = target.register(registration);
                });
                return registration;
            }
        }
        return super.register(channel);
    }
}
