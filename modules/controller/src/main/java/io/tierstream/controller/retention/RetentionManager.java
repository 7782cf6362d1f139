package io.tierstream.controller.retention;

import io.tierstream.controller.state.Command;
import io.tierstream.controller.state.MetadataState;
import io.tierstream.controller.state.Proposer;
import io.tierstream.controller.state.StreamState;
import io.tierstream.controller.state.Validation;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.RetentionMessage.FindLineageMark;
import io.tierstream.protocol.message.RetentionMessage.FoundLineageMark;
import io.tierstream.protocol.message.RetentionMessage.GetRetentionReport;
import io.tierstream.protocol.message.RetentionMessage.RetentionReport;
import io.tierstream.protocol.message.RetentionMessage.StoredInterval;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.NodeInfo.Role;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.rpc.ContainerClient;
import io.tierstream.protocol.runtime.EventLoop;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Advances the starts of streams, by their retention settings and on request, for one leadership. Confined to its event
 * loop.
 *
 * <p>A round examines a bounded number of streams with one request to each container, so its cost does not depend on the
 * number of streams. Time is the median of the stores' clocks, which a minority of wrong clocks cannot move. Each round
 * makes the previous round's time a lower bound on later append times, and a stream is truncated only below the bounds
 * that its containers have confirmed. So no event is stamped with a time that has already expired.
 */
public final class RetentionManager {
    private static final long ROUND_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long POLL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MARK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int STREAMS_PER_ROUND = 1000;

    /** A requested time that is ahead of the cluster's by at most this much is waited for. */
    private static final long MAX_CLOCK_SKEW_MICROS = TimeUnit.SECONDS.toMicros(5);

    private final EventLoop loop;
    private final MetadataState state;
    private final ContainerClient containers;
    private final Proposer proposer;
    private final Map<Integer, Long> minAppendTimesByContainer = new HashMap<>();
    private long clusterTimeMicros;
    private long clusterTimeNanos;
    private String lastExaminedName = "";
    private boolean polling;
    private boolean closed;

    public RetentionManager(EventLoop loop, MetadataState state, ContainerClient containers, Proposer proposer) {
        this.loop = loop;
        this.state = state;
        this.containers = containers;
        this.proposer = proposer;
        loop.schedule(ROUND_INTERVAL_NANOS, this::runRound);
    }

    /**
     * Commits a start at {@code beforeMicros}. Throws a retryable failure until the stream's containers have confirmed that
     * the time has passed.
     */
    public void truncateStream(StreamState stream, long beforeMicros, Consumer<Message> callback) {
        if (beforeMicros <= getMinAppendTime(stream)) {
            advanceStart(stream, beforeMicros, false, callback);
            return;
        }
        boolean recent = clusterTimeMicros > 0 && loop.getNanos() - clusterTimeNanos < ROUND_INTERVAL_NANOS;
        if (recent && beforeMicros - MAX_CLOCK_SKEW_MICROS > clusterTimeMicros) {
            throw Validation.createError("before=%s must not be after the cluster's time %s"
                    .formatted(
                            Instant.EPOCH.plus(beforeMicros, ChronoUnit.MICROS),
                            Instant.EPOCH.plus(clusterTimeMicros, ChronoUnit.MICROS)));
        }
        pollContainers(List.of());
        throw new TierstreamException(
                ErrorCode.UNAVAILABLE,
                "the containers of stream='%s' have not confirmed beforeMicros=%d"
                        .formatted(stream.getInfo().name(), beforeMicros));
    }

    public void close() {
        closed = true;
    }

    private void runRound() {
        if (closed) {
            return;
        }
        if (!polling) {
            List<StreamState> streams = selectStreams();
            if (!streams.isEmpty()) {
                pollContainers(streams);
            }
        }
        loop.schedule(ROUND_INTERVAL_NANOS, this::runRound);
    }

    /** Returns those of the next streams in name order that have a retention setting. */
    private List<StreamState> selectStreams() {
        List<StreamState> selected = new ArrayList<>();
        Iterator<StreamState> streams =
                state.getStreams().getStreamsAfter(lastExaminedName).iterator();
        for (int count = 0; count < STREAMS_PER_ROUND && streams.hasNext(); count++) {
            StreamState stream = streams.next();
            StreamConfig config = stream.getInfo().config();
            lastExaminedName = stream.getInfo().name();
            if (config.retentionMillis() > 0 || config.retentionBytes() > 0) {
                selected.add(stream);
            }
        }
        if (!streams.hasNext()) {
            lastExaminedName = "";
        }
        return selected;
    }

    private void pollContainers(List<StreamState> streams) {
        if (polling) {
            return;
        }
        Map<Integer, List<Long>> streamIdsByContainer = new HashMap<>();
        for (StreamState stream : streams) {
            stream.getContainerIds()
                    .forEach(containerId -> streamIdsByContainer
                            .computeIfAbsent(containerId, _ -> new ArrayList<>())
                            .add(stream.getInfo().streamId()));
        }
        List<Ownership> owners = state.getView().containers();
        Map<Integer, Message> results = new TreeMap<>();
        long minAppendTimeMicros = clusterTimeMicros;
        polling = !owners.isEmpty();
        for (Ownership owner : owners) {
            int containerId = owner.containerId();
            var request = new GetRetentionReport(
                    minAppendTimeMicros, streamIdsByContainer.getOrDefault(containerId, List.of()));
            containers.sendRequest(containerId, request, POLL_TIMEOUT_NANOS, result -> {
                results.put(containerId, result);
                if (result instanceof RetentionReport) {
                    minAppendTimesByContainer.merge(containerId, minAppendTimeMicros, Math::max);
                }
                if (results.size() == owners.size() && !closed) {
                    polling = false;
                    updateClusterTime(owners, results);
                    applyPolicies(results.values());
                }
            });
        }
    }

    /**
     * Takes the latest time that the clocks of a majority of the stores have reached. A store without a report counts as 0,
     * unless it has been drained. Its earliest container clock counts.
     */
    private void updateClusterTime(List<Ownership> owners, Map<Integer, Message> results) {
        Map<Integer, Long> clocksByNode = new HashMap<>();
        for (Ownership owner : owners) {
            if (results.get(owner.containerId()) instanceof RetentionReport report) {
                clocksByNode.merge(owner.nodeId(), report.clockMicros(), Math::min);
            }
        }
        owners.forEach(owner -> clocksByNode.putIfAbsent(owner.nodeId(), 0L));
        for (Member member : state.getView().members()) {
            if (member.node().roles().contains(Role.STORE)
                    && !state.getCluster().isDraining(member.node().nodeId())
                    && (member.state() == NodeState.UP || member.state() == NodeState.DOWN)) {
                clocksByNode.putIfAbsent(member.node().nodeId(), 0L);
            }
        }
        List<Long> clocks = clocksByNode.values().stream().sorted().toList();
        clusterTimeMicros = clocks.get((clocks.size() - 1) / 2);
        clusterTimeNanos = loop.getNanos();
    }

    /** A missing report only makes a stream look smaller, so that more of it is kept. */
    private void applyPolicies(Collection<Message> results) {
        Map<Long, List<StoredInterval>> intervalsByStream = new TreeMap<>();
        for (Message result : results) {
            if (result instanceof RetentionReport report) {
                report.streams()
                        .forEach(usage -> intervalsByStream
                                .computeIfAbsent(usage.streamId(), _ -> new ArrayList<>())
                                .addAll(usage.intervals()));
            }
        }
        intervalsByStream.forEach((streamId, intervals) -> {
            StreamState stream = state.getStreams().findStream(streamId);
            if (stream != null) {
                long startMicros = stream.getStart().timeMicros();
                long nowMicros = Math.min(clusterTimeMicros, getMinAppendTime(stream));
                long newStartMicros =
                        RetentionPolicy.computeStartTime(stream.getInfo().config(), startMicros, nowMicros, intervals);
                if (newStartMicros > Math.max(startMicros, 0)) {
                    advanceStart(stream, newStartMicros, true, _ -> {}); // The next round decides again.
                }
            }
        });
    }

    /** A container that joins the stream later inherits this bound from the parents of its segments. */
    private long getMinAppendTime(StreamState stream) {
        return stream.getContainerIds().stream()
                .mapToLong(containerId -> minAppendTimesByContainer.getOrDefault(containerId, 0L))
                .min()
                .orElse(0);
    }

    private void advanceStart(StreamState stream, long timeMicros, boolean automatic, Consumer<Message> callback) {
        StreamInfo info = stream.getInfo();
        Long configVersion = automatic ? info.configVersion() : null;
        Consumer<Message> submitter = result -> proposer.submitCommand(
                new Command.AdvanceStart(
                        info.streamId(),
                        timeMicros,
                        result instanceof FoundLineageMark found ? found.mark() : null,
                        configVersion),
                callback);
        if (stream.hasLineageMarks()) {
            containers.sendRequest(
                    stream.getHomeContainerId(),
                    new FindLineageMark(info.streamId(), timeMicros),
                    MARK_TIMEOUT_NANOS,
                    submitter);
        } else {
            submitter.accept(new FoundLineageMark(null));
        }
    }
}
