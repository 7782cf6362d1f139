package io.tierstream.protocol.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import jdk.net.ExtendedSocketOptions;

/** The operating system interface behind loops and sockets. */
enum SocketProvider {
    EPOLL,
    NIO;

    private static final int KEEP_ALIVE_INTERVAL_SECONDS = 2;
    private static final int KEEP_ALIVE_COUNT = 4;

    static SocketProvider getDefault() {
        return Epoll.isAvailable() ? EPOLL : NIO;
    }

    IoHandlerFactory createIoHandlerFactory() {
        return this == EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    Channel createChannel() {
        return this == EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
    }

    /** Makes an idle socket fail within 2 s after its peer's host has restarted, and within 10 s after it became unreachable. */
    void enableFrequentKeepAlives(Channel socket) {
        boolean epoll = this == EPOLL;
        ChannelConfig config = socket.config();
        config.setOption(
                epoll ? EpollChannelOption.TCP_KEEPIDLE : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE),
                KEEP_ALIVE_INTERVAL_SECONDS);
        config.setOption(
                epoll ? EpollChannelOption.TCP_KEEPINTVL : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL),
                KEEP_ALIVE_INTERVAL_SECONDS);
        config.setOption(
                epoll ? EpollChannelOption.TCP_KEEPCNT : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT),
                KEEP_ALIVE_COUNT);
    }

    ServerChannel createServerChannel() {
        return this == EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    }
}
