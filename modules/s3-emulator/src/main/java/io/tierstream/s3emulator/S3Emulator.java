package io.tierstream.s3emulator;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * A path-style S3 server that stores each object as the file {@code <dataDirectory>/<bucket>/<key>}.
 *
 * <p>It does not check credentials. {@link S3EmulatorClient} adjusts its faults and reads its counters. Its threads
 * keep the process alive until {@link #close}. Thread-safe.
 */
public final class S3Emulator implements AutoCloseable {
    /** Large enough to amortize system calls, and small enough to stay in the CPU cache from read to write. */
    private static final int MAX_READ_BYTES = 256 * 1024;

    private static final int MAX_EVENT_LOOP_COUNT = 16;

    private final EventLoopGroup eventLoops;
    private final ExecutorService fileExecutor;
    private final int port;

    private S3Emulator(String host, int requestedPort, ObjectDirectory objects) throws IOException {
        var address = new InetSocketAddress(host, requestedPort);
        var faults = new FaultInjector();
        var operations = new S3Operations(objects);
        var admin = new AdminOperations(faults, operations);
        fileExecutor = Executors.newCachedThreadPool(new DefaultThreadFactory("s3-emulator-file", true));
        eventLoops = new MultiThreadIoEventLoopGroup(
                Math.min(Runtime.getRuntime().availableProcessors(), MAX_EVENT_LOOP_COUNT),
                new DefaultThreadFactory("s3-emulator-io"),
                Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoops)
                .channel(Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new AdaptiveRecvByteBufAllocator(1024, 16 * 1024, MAX_READ_BYTES))
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        channel.pipeline()
                                .addLast(
                                        new HttpServerCodec(new HttpDecoderConfig()
                                                .setMaxInitialLineLength(16 * 1024)
                                                .setMaxChunkSize(MAX_READ_BYTES)),
                                        new FlowControlHandler(),
                                        new HttpServerKeepAliveHandler(),
                                        new RequestHandler(operations, admin, faults, fileExecutor));
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            close();
            throw new IOException(
                    "cannot listen on host=%s port=%d: %s".formatted(host, requestedPort, binding.cause()),
                    binding.cause());
        }
        port = ((InetSocketAddress) binding.channel().localAddress()).getPort();
    }

    /** Starts a server on {@code port}, or on a free port if it is 0. Creates {@code dataDirectory} if it is absent. */
    public static S3Emulator start(String host, int port, Path dataDirectory) throws IOException {
        return new S3Emulator(host, port, new ObjectDirectory(dataDirectory));
    }

    /** Starts a server on the loopback interface. */
    public static S3Emulator start(int port, Path dataDirectory) throws IOException {
        return start("127.0.0.1", port, dataDirectory);
    }

    public int getPort() {
        return port;
    }

    /** Closes all connections, discards incomplete uploads and waits for running file operations. */
    @Override
    public void close() {
        eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
        fileExecutor.close();
    }
}
