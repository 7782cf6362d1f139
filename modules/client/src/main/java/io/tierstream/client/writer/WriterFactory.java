package io.tierstream.client.writer;

import io.tierstream.client.AppendObserver;
import io.tierstream.client.ClientOptions;
import io.tierstream.client.WriterOptions;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.SegmentMap;
import io.tierstream.protocol.message.ControllerMessage.AllocateSessionEpoch;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.ControllerMessage.SessionEpoch;
import io.tierstream.protocol.model.WriterSession;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Opens the writers of one event loop, and holds what they share. Confined to that loop. */
public final class WriterFactory {
    private static final long MIN_WINDOW_MARGIN_SECONDS = 4;

    private final ClusterClient cluster;
    private final long maxBatchDelayNanos;
    private final LayoutRequests layoutRequests;
    private final RequestTimer timer;
    private final ChannelPool sharedChannels;
    private final EventRouter router = new EventRouter();
    private final SlabPool slabPool = new SlabPool();
    private final RecentDictionaries recentDictionaries;
    private @Nullable CachedLayout lastLayout;
    private @Nullable WriterIdChecker idChecker;

    /** Lets many writers of one stream share one map until they learn of successors. */
    private record CachedLayout(long streamId, long epoch, SegmentMap segments) {}

    /** Creates a factory whose writers batch as {@link ClientOptions#maxBatchDelay} describes. */
    public WriterFactory(ClusterClient cluster, Duration maxBatchDelay) {
        this(cluster, maxBatchDelay, new RecentDictionaries());
    }

    /** Creates a factory that shares {@code recentDictionaries} with those of other loops. */
    public WriterFactory(ClusterClient cluster, Duration maxBatchDelay, RecentDictionaries recentDictionaries) {
        this.recentDictionaries = recentDictionaries;
        this.cluster = cluster;
        this.maxBatchDelayNanos = maxBatchDelay.toNanos();
        this.layoutRequests = new LayoutRequests(cluster);
        this.timer = new RequestTimer(cluster.getLoop());
        this.sharedChannels = new ChannelPool(cluster, maxBatchDelayNanos, timer, recentDictionaries);
    }

    /** For a client with credentials, whose writer ids belong to its principal. */
    public void enableWriterIdChecks() {
        idChecker = new WriterIdChecker(cluster);
    }

    public void setAppendObserver(AppendObserver observer) {
        timer.setObserver(observer);
    }

    /** Returns whether a container has asked all self-throttled writers of a stream to wait, including new ones. */
    public boolean isStreamThrottled(long streamId) {
        return sharedChannels.isStreamThrottled(streamId);
    }

    /** Opens a session. The buffer settings of {@code options} apply only to the blocking API. */
    public CompletableFuture<StreamWriter> openWriter(String streamName, WriterOptions options) {
        return openWriter(streamName, options, computeWindowSeconds(options));
    }

    /** Creates an anonymous session without a request. {@code layout} may be stale. */
    public StreamWriter createAnonymousWriter(Layout layout, WriterOptions options) {
        return createWriter(layout, createAnonymousSession(computeWindowSeconds(options)), options);
    }

    /** Creates the writer of a session whose epoch the caller has allocated. {@code layout} may be stale. */
    public StreamWriter createWriter(Layout layout, WriterSession session, WriterOptions options) {
        ChannelPool channels = options.dedicatedConnections()
                ? new ChannelPool(cluster, maxBatchDelayNanos, timer, recentDictionaries)
                : sharedChannels;
        return new StreamWriter(
                cluster, channels, router, slabPool, layout.stream(), getSegmentMap(layout), session, options);
    }

    /**
     * Opens a session that, if anonymous, has the given deduplication window. A window below the delivery timeout is safe, but
     * the writer may then fail with {@code BATCH_EXPIRED}.
     */
    public CompletableFuture<StreamWriter> openWriter(String streamName, WriterOptions options, int windowSeconds) {
        return layoutRequests
                .fetchCurrentLayout(streamName)
                .thenCompose(layout -> checkWriterId(layout, options)
                        .thenCompose(ignored -> createSession(options, windowSeconds))
                        .thenApply(session -> createWriter(layout, session, options)));
    }

    private CompletableFuture<Void> checkWriterId(Layout layout, WriterOptions options) {
        String writerId = options.writerId();
        return idChecker != null && writerId != null && options.callerSequences()
                ? idChecker.checkWriterId(layout, writerId)
                : CompletableFuture.completedFuture(null);
    }

    private static int computeWindowSeconds(WriterOptions options) {
        long timeoutSeconds = options.deliveryTimeout().toSeconds() + 1;
        long windowSeconds = timeoutSeconds + Math.max(timeoutSeconds / 2, MIN_WINDOW_MARGIN_SECONDS);
        return (int) Math.min(windowSeconds, WriterSession.MAX_WINDOW_SECONDS);
    }

    private CompletableFuture<WriterSession> createSession(WriterOptions options, int windowSeconds) {
        String writerId = options.writerId();
        if (writerId != null) {
            return cluster.callController(new AllocateSessionEpoch(), SessionEpoch.class)
                    .thenApply(result -> options.callerSequences()
                            ? WriterSession.createFingerprinted(writerId, result.epoch())
                            : new WriterSession(writerId, result.epoch(), false));
        }
        return CompletableFuture.completedFuture(createAnonymousSession(windowSeconds));
    }

    private WriterSession createAnonymousSession(int windowSeconds) {
        RandomGenerator random = cluster.getLoop().getRandom();
        String randomId = "%016x%016x".formatted(random.nextLong(), random.nextLong());
        return new WriterSession(randomId, 0, false, windowSeconds);
    }

    private SegmentMap getSegmentMap(Layout layout) {
        long streamId = layout.stream().streamId();
        if (lastLayout == null || lastLayout.streamId != streamId || lastLayout.epoch != layout.epoch()) {
            lastLayout = new CachedLayout(streamId, layout.epoch(), SegmentMap.of(layout.segments()));
        }
        return lastLayout.segments;
    }
}
