package io.tierstream.protocol.netty;
import io.netty.channel.uring.IoUringServerSocketChannel;
import io.netty.channel.uring.IoUringSocketChannel;
import io.netty.channel.uring.IoUringFixedBufferRingAllocator;
import io.netty.channel.uring.IoUringBufferRingConfig;
import io.netty.channel.uring.IoUringIoHandlerConfig;
import io.netty.channel.uring.IoUringIoHandler;
import io.netty.channel.uring.IoUring;

import io.netty.channel.Channel;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;

/** The operating system interface behind loops and sockets. */
enum SocketProvider {
    IO_URING,
    EPOLL,
    NIO;

    static SocketProvider getDefault() {
        if (Boolean.getBoolean("tierstream.io-uring")) {
            IoUring.ensureAvailability();
            return IO_URING;
        }
        return Epoll.isAvailable() ? EPOLL : NIO;
    }

    IoHandlerFactory createIoHandlerFactory() {
        if (this == IO_URING) {
            // Reads complete asynchronously, so they use a ring of kernel-selected buffers instead of the loop's.
            return executor -> IoUringIoHandler.newFactory(new IoUringIoHandlerConfig()
                            .setBufferRingConfig(IoUringBufferRingConfig.builder()
                                    .bufferGroupId((short) 1)
                                    .bufferRingSize((short) 256)
                                    .batchSize(64)
                                    .allocator(new IoUringFixedBufferRingAllocator(NettyRuntime.getAllocator(), 64 << 10))
                                    .build()))
                    .newHandler(executor);
        }
        return this == EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    Channel createChannel() {
        if (this == IO_URING) {
            return new IoUringSocketChannel();
        }
        return this == EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
    }

    ServerChannel createServerChannel() {
        if (this == IO_URING) {
            return new IoUringServerSocketChannel();
        }
        return this == EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    }
}
