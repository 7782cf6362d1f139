package io.tierstream.client;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.tierstream.client.cluster.CredentialTransport;
import io.tierstream.client.latest.LatestReader;
import io.tierstream.client.writer.RecentDictionaries;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.netty.JvmCheck;
import io.tierstream.protocol.netty.NettyRuntime;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link TierstreamClient} on real threads and sockets. A defect on one of its loops fails the whole client. */
final class NetworkClient implements TierstreamClient {
    private static final Logger LOGGER = LoggerFactory.getLogger(NetworkClient.class);
    private static final int MAX_DECODER_THREAD_COUNT = 8;
    private static final int DECODER_IDLE_TIMEOUT_SECONDS = 10;

    private final NettyRuntime runtime;
    private final List<ClientLoop> loops = new CopyOnWriteArrayList<>();

    /** Created on demand. Readers share no loop with writers, so that a replay does not delay appends. */
    private final List<ClientLoop> readerLoops = new CopyOnWriteArrayList<>();

    private final List<Address> endpoints;
    private final ClientOptions options;
    private final ThreadPoolExecutor decoders;
    private final Admin admin;
    private final RecentDictionaries dictionaries = new RecentDictionaries();
    private final AtomicInteger writerCount = new AtomicInteger();
    private int readerCount;
    private boolean aborted;
    private @Nullable ClusterView newestView;

    private NetworkClient(List<Address> endpoints, ClientOptions options) {
        this.endpoints = endpoints;
        this.options = options;
        runtime = new NettyRuntime(this::handleFatalError, CredentialTransport.createTls(options.credentials()));
        for (int index = 0; index < options.threadCount(); index++) {
            loops.add(createLoop("tierstream-client-" + index));
        }
        int decoderCount = Math.min(Runtime.getRuntime().availableProcessors(), MAX_DECODER_THREAD_COUNT);
        decoders = new ThreadPoolExecutor(
                decoderCount,
                decoderCount,
                DECODER_IDLE_TIMEOUT_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory("tierstream-decoder", true),
                (task, executor) -> task.run()); // After a shutdown, a late task must still release its buffer.
        decoders.allowCoreThreadTimeOut(true);
        admin = new BlockingAdmin(loops.get(0), decoders);
    }

    static NetworkClient connect(String endpoints, ClientOptions options) {
        JvmCheck.checkRunningJvm();
        var client = new NetworkClient(parseEndpoints(endpoints), options);
        try {
            ClientLoop firstLoop = client.loops.get(0);
            client.shareView(firstLoop.runOperation(() -> firstLoop.getCluster().connect(options.connectTimeout())));
            return client;
        } catch (TierstreamException exception) {
            client.close();
            throw exception;
        }
    }

    @Override
    public EventWriter createWriter(String streamName, WriterOptions options) {
        return BufferedEventWriter.open(
                loops.get(Math.floorMod(writerCount.getAndIncrement(), loops.size())), streamName, options);
    }

    @Override
    public ResumableReader createReader(String streamName, ReaderOptions options) {
        return QueuedEventReader.open(selectReaderLoop(), decoders, streamName, options);
    }

    @Override
    public EventReader createUntieredReader(String streamName, ReaderOptions options) {
        return QueuedEventReader.openUntiered(selectReaderLoop(), decoders, streamName, options);
    }

    @Override
    public Optional<Event> findLatestEvent(String streamName, Bytes key) {
        ClientLoop loop = selectReaderLoop();
        return loop.runOperation(() -> LatestReader.findEvent(loop.getCluster(), loop.getLayouts(), streamName, key));
    }

    @Override
    public EventReader createLatestReader(String streamName, ReaderOptions options) {
        return QueuedEventReader.openLatest(selectReaderLoop(), streamName, options);
    }

    @Override
    public GroupReader joinReaderGroup(String streamName, String groupName, GroupOptions options) {
        return BlockingGroupReader.join(selectReaderLoop(), decoders, streamName, groupName, options);
    }

    @Override
    public Admin getAdmin() {
        return admin;
    }

    @Override
    public void setAppendObserver(AppendObserver observer) {
        loops.forEach(
                loop -> loop.getLoop().execute(() -> loop.getWriterFactory().setAppendObserver(observer)));
    }

    @Override
    public void close() {
        abortLoops(new TierstreamException(ErrorCode.CLOSED, "the client is closed"));
        runtime.close();
        decoders.shutdown();
    }

    private ClientLoop createLoop(String threadName) {
        EventLoop loop = runtime.createLoop(threadName);
        var clientLoop = new ClientLoop(
                CredentialTransport.wrapLoop(loop, options.credentials()),
                endpoints,
                options,
                dictionaries,
                () -> !runtime.isLoopThread());
        loop.execute(() -> clientLoop.getCluster().getViewTracker().addListener(this::shareView));
        return clientLoop;
    }

    /** A loop polls only while it has work, so an idle or new one would otherwise know only nodes that may have left. */
    private synchronized void shareView(ClusterView view) {
        if (!aborted && (newestView == null || view.version() > newestView.version())) {
            newestView = view;
            runtime.setAddressTranslations(listExternalAddresses(view));
            loops.forEach(this::offerNewestView);
            readerLoops.forEach(this::offerNewestView);
        }
    }

    /** A client that was given the advertised host of a node is in the nodes' network, and needs no external address. */
    private Map<Address, Address> listExternalAddresses(ClusterView view) {
        Map<Address, Address> externalAddresses = new HashMap<>();
        for (ClusterView.Member member : view.members()) {
            Address address = member.node().address();
            if (endpoints.stream().anyMatch(endpoint -> endpoint.host().equalsIgnoreCase(address.host()))) {
                return Map.of();
            }
            externalAddresses.put(address, member.node().getExternalAddress());
        }
        return externalAddresses;
    }

    private synchronized void offerNewestView(ClientLoop loop) {
        ClusterView view = Objects.requireNonNull(newestView);
        loop.getLoop().execute(() -> loop.getCluster().getViewTracker().offerView(view));
    }

    private synchronized ClientLoop selectReaderLoop() {
        if (aborted) {
            return loops.get(0); // It refuses every operation with the cause.
        }
        int index = Math.floorMod(readerCount++, loops.size());
        if (index == readerLoops.size()) {
            readerLoops.add(createLoop("tierstream-reader-" + index));
            offerNewestView(readerLoops.get(index));
        }
        return readerLoops.get(index);
    }

    private void handleFatalError(Throwable error) {
        LOGGER.error("The client has failed", error);
        abortLoops(new TierstreamException(ErrorCode.INTERNAL, "the client has failed: " + error, error));
    }

    private void abortLoops(TierstreamException error) {
        synchronized (this) {
            aborted = true;
        }
        loops.forEach(loop -> loop.abort(error));
        readerLoops.forEach(loop -> loop.abort(error));
    }

    private static List<Address> parseEndpoints(String endpoints) {
        try {
            List<Address> addresses = Address.parseList(endpoints);
            OptionChecks.checkRange("endpoint count", addresses.size(), 1, Integer.MAX_VALUE);
            return addresses;
        } catch (IllegalArgumentException exception) {
            throw OptionChecks.createError(
                    "endpoints='%s' is invalid: %s".formatted(endpoints, exception.getMessage()));
        }
    }
}
