package io.tierstream.protocol.netty;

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
    EPOLL,
    NIO;

    static SocketProvider getDefault() {
        return Epoll.isAvailable() ? EPOLL : NIO;
    }

    IoHandlerFactory createIoHandlerFactory() {
        return this == EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    Channel createChannel() {
        return this == EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
    }

    ServerChannel createServerChannel() {
        return this == EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    }
}
