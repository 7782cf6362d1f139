package io.tierstream.server.objectstore;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.client.config.SdkAdvancedAsyncClientOption;
import software.amazon.awssdk.http.nio.netty.NettyNioAsyncHttpClient;
import software.amazon.awssdk.http.nio.netty.ProxyConfiguration;
import software.amazon.awssdk.http.nio.netty.SdkEventLoopGroup;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3AsyncClient;

/**
 * The SDK client with its event loops and connections, created on first use because loading the SDK is slow.
 * Thread-safe. {@code journal/object-store-client.md} gives the measurements behind the configuration.
 */
final class S3Transport implements AutoCloseable {
    private static final int MAX_READ_BYTES = 256 * 1024;

    private final S3Settings settings;
    private final ByteBufAllocator allocator;
    private final int threadCount;
    private final Executor completionExecutor;
    private final CredentialLoader credentials;
    private final ChannelGroup channels = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
    private @Nullable EventLoopGroup eventLoops;
    private @Nullable S3AsyncClient client;

    S3Transport(S3Settings settings, ByteBufAllocator allocator, int threadCount, Executor completionExecutor) {
        this.settings = settings;
        this.allocator = allocator;
        this.threadCount = threadCount;
        this.completionExecutor = completionExecutor;
        this.credentials = new CredentialLoader(settings.credentials());
    }

    /** Completes, possibly on the loader's thread, once a request can be signed or fails with the error of the credential source. */
    CompletableFuture<Void> awaitCredentials() {
        return credentials.startPolling();
    }

    void renewCredentials() {
        credentials.requestRenewal();
    }

    /** The first call blocks for {@link #awaitCredentials}, and while it creates the client. Must not be called after {@link #close}. */
    synchronized S3AsyncClient getClient() {
        if (eventLoops == null) {
            eventLoops = new DeferringEventLoopGroup(
                    threadCount, BackgroundThreads.wrapFactory(new DefaultThreadFactory("object-store-io", true)));
        }
        if (client == null) {
            awaitCredentials().join();
            client = createClient(eventLoops);
        }
        return client;
    }

    /** Runs {@code action} once every write that a connection has accepted so far has completed or failed. */
    void runAfterPendingWrites(Runnable action) {
        channels.writeAndFlush(Unpooled.EMPTY_BUFFER, Channel::isActive).addListener(_ -> action.run());
    }

    /** The credentials, the region and the defaults mode are explicit: their default sources query instance metadata. */
    private S3AsyncClient createClient(EventLoopGroup group) {
        return S3AsyncClient.builder()
                .credentialsProvider(credentials)
                .region(Region.of(settings.region()))
                .defaultsMode(DefaultsMode.STANDARD)
                .endpointOverride(settings.endpoint())
                .forcePathStyle(!settings.virtualHost())
                .addPlugin(LegacyMd5Plugin.create()) // Some services require Content-MD5 on DeleteObjects.
                .dualstackEnabled(false)
                .fipsEnabled(false)
                .putAuthScheme(new UnsignedPayloadAuthScheme())
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
                .overrideConfiguration(configuration -> configuration
                        .defaultProfileFile(ProfileFile.aggregator().build())
                        .retryStrategy(AwsRetryStrategy.doNotRetry())
                        .apiCallTimeout(settings.requestTimeout()))
                .asyncConfiguration(configuration -> configuration.advancedOption(
                        SdkAdvancedAsyncClientOption.FUTURE_COMPLETION_EXECUTOR, completionExecutor))
                .httpClientBuilder(defaults -> new LateCancellationFilter(
                        createHttpClientBuilder(group).buildWithDefaults(defaults)))
                .build();
    }

    private NettyNioAsyncHttpClient.Builder createHttpClientBuilder(EventLoopGroup group) {
        return NettyNioAsyncHttpClient.builder()
                .eventLoopGroup(SdkEventLoopGroup.create(group, this::createChannel))
                .maxConcurrency(settings.maxConnectionCount())
                .connectionAcquisitionTimeout(settings.requestTimeout())
                .readTimeout(settings.idleTimeout())
                .writeTimeout(settings.idleTimeout())
                .proxyConfiguration(ProxyConfiguration.builder()
                        .useSystemPropertyValues(false)
                        .useEnvironmentVariableValues(false)
                        .build())
                .putChannelOption(ChannelOption.ALLOCATOR, allocator)
                .putChannelOption(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new AdaptiveRecvByteBufAllocator(4096, 64 * 1024, MAX_READ_BYTES));
    }

    private Channel createChannel() {
        var channel = new NioSocketChannel();
        channels.add(channel);
        return channel;
    }

    /** Returns when no thread of the client can access a request's buffers any more. */
    @Override
    public synchronized void close() {
        credentials.stopPolling();
        if (client != null) {
            client.close();
        }
        if (eventLoops != null && !eventLoops.isShuttingDown()) {
            // Closing a connection submits tasks of the connection pool to other loops. The quiet period is for those
            // that were not yet registered.
            channels.close(Channel::isRegistered);
            EventLoopGroups.awaitIdle(eventLoops);
            eventLoops.shutdownGracefully(50, 5000, TimeUnit.MILLISECONDS).awaitUninterruptibly();
        }
    }
}
