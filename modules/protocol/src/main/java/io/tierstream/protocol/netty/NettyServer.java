package io.tierstream.protocol.netty;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannel;
import io.netty.handler.ssl.OptionalSslHandler;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.ServiceRegistry;
import io.tierstream.protocol.runtime.ServiceRegistry.Registration;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** The listening socket of a node and its registered services. It closes with its {@link NettyRuntime}. Thread-safe. */
public final class NettyServer implements ServiceRegistry {
    private final Map<Service, ServiceBinding> bindings = new ConcurrentHashMap<>();
    private final ConnectionLimiter limiter = new ConnectionLimiter();
    private final Address address;
    private final NettyEventLoop acceptLoop;

    NettyServer(NettyEventLoop acceptLoop, String listenHost, int port, String advertisedHost) throws IOException {
        ChannelFactory<ServerChannel> channelFactory = acceptLoop.getRuntime().getSocketProvider()::createServerChannel;
        ChannelFuture binding = new ServerBootstrap()
                .group(acceptLoop.getExecutor())
                .channelFactory(channelFactory)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        Tls tls = acceptLoop.getRuntime().getTls();
                        ChannelInput.install(
                                channel,
                                new Handshake(acceptLoop, channel, bindings::get, limiter),
                                tls == null
                                        ? null
                                        : new OptionalSslHandler(Objects.requireNonNull(tls.getServerContext())));
                        if (tls != null) {
                            channel.pipeline().addFirst(new AbandonedHandshakeFilter());
                        }
                    }
                })
                .bind(InetAddress.getByName(listenHost), port)
                .awaitUninterruptibly();
        checkBinding(binding, listenHost, port);
        this.acceptLoop = acceptLoop;
        this.address = new Address(
                advertisedHost, ((InetSocketAddress) binding.channel().localAddress()).getPort());
    }

    /**
     * Binds another port, for a protocol that handles its own sockets. They count against the limit on client connections.
     *
     * @param loops from {@link NettyRuntime#createLoop}; each socket is registered with the next one
     * @param initializer receives a socket and the index of its loop, on that loop
     */
    public void listenEdge(String listenHost, int port, List<EventLoop> loops, ObjIntConsumer<Channel> initializer)
            throws IOException {
        ServerChannel channel = acceptLoop.getRuntime().getSocketProvider().createServerChannel();
        channel.config().setOption(ChannelOption.SO_REUSEADDR, true);
        channel.pipeline().addLast(new EdgeAcceptor(loops, initializer, limiter));
        checkBinding(acceptLoop.getExecutor().register(channel).awaitUninterruptibly(), listenHost, port);
        checkBinding(
                channel.bind(new InetSocketAddress(InetAddress.getByName(listenHost), port))
                        .awaitUninterruptibly(),
                listenHost,
                port);
    }

    private static void checkBinding(ChannelFuture binding, String listenHost, int port) throws IOException {
        if (!binding.isSuccess()) {
            throw new IOException(
                    "cannot listen on address=%s:%d: %s"
                            .formatted(listenHost, port, binding.cause().getMessage()),
                    binding.cause());
        }
    }

    /** Returns the advertised host and the bound port. */
    public Address getAddress() {
        return address;
    }

    /** Limits the open connections of clients. Without TLS, nodes count too, except on the services that only they use. */
    public void setMaxClientConnections(int count) {
        limiter.setMaxClientCount(count);
    }

    /** {@inheritDoc} {@code loop} is one that {@link NettyRuntime#createLoop} returned. */
    @Override
    public Registration register(Service service, EventLoop loop, Function<Connection, ConnectionHandler> acceptor) {
        var binding = new ServiceBinding((NettyEventLoop) loop, acceptor);
        bindings.put(service, binding);
        return () -> bindings.remove(service, binding);
    }

    @Nullable
    ServiceBinding findBinding(Service service) {
        return bindings.get(service);
    }
}
