package io.tierstream.client.reader;

import io.tierstream.client.ReaderOptions;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.SegmentMessage.GetJournalSegments;
import io.tierstream.protocol.message.SegmentMessage.JournalSegment;
import io.tierstream.protocol.message.SegmentMessage.JournalSegments;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.TierstreamException;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/**
 * Reads the events of a stream that only the journals have, without the bucket. It follows no lineage, since the segments
 * between two with such events may be only in the index. It reads one segment at a time in id order, which is the order of
 * every key. Confined to its event loop.
 */
public final class UntieredReader {
    private final SegmentReader reader;
    private final Iterator<JournalSegment> remainingSegments;
    private final StreamReader.Listener listener;

    private UntieredReader(
            ClusterClient cluster,
            Executor workers,
            EventFilter filter,
            long bufferBytes,
            List<JournalSegments> answers,
            StreamReader.Listener listener) {
        this.reader = new SegmentReader(cluster, workers, filter, bufferBytes, new SegmentListener());
        this.listener = listener;
        this.remainingSegments = answers.stream()
                .flatMap(answer -> answer.segments().stream())
                .filter(found -> found.segment().range().overlaps(filter.getRoutingRange()))
                .sorted(Comparator.comparingLong(found -> found.segment().segmentId()))
                .iterator();
    }

    /** Starts to read the untiered events that {@code options} select, up to the present tail. */
    public static CompletableFuture<UntieredReader> open(
            ClusterClient cluster,
            Executor workers,
            String streamName,
            ReaderOptions options,
            StreamReader.Listener listener) {
        if (options.fromTail() || options.fromCut() != null || options.follow() || options.speed() != null) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "a read of untiered events excludes fromTail, fromCut, follow and speed");
        }
        return cluster.fetchCurrentLayout(streamName, false).thenCompose(layout -> {
            var filter = new EventFilter(options, layout.stream().config().routing(), layout.startTimeMicros());
            return StreamCut.resolveTail(cluster, layout.stream())
                    .thenCompose(tail -> fetchSegments(cluster, layout, filter).thenApply(answers -> {
                        var untiered =
                                new UntieredReader(cluster, workers, filter, options.bufferBytes(), answers, listener);
                        untiered.reader.limitTo(tail);
                        untiered.startNextSegment();
                        return untiered;
                    }));
        });
    }

    /** Stops reading. The listener receives no further callback. */
    public void close() {
        reader.close();
    }

    /** Fetches the layout again, since the tail can be in containers that {@code layout} lacks. A controller on an old log lacks the later segments too, which their parents name. */
    private static CompletableFuture<List<JournalSegments>> fetchSegments(
            ClusterClient cluster, Layout layout, EventFilter filter) {
        var request = new GetJournalSegments(
                layout.stream().streamId(), filter.getTimes().fromMicros());
        return cluster.fetchCurrentLayout(layout.stream().name(), false)
                .thenCompose(latest -> LineageWalk.collectTails(cluster, latest.segments(), Integer.MAX_VALUE)
                        .thenApply(walk -> Stream.concat(
                                latest.containerIds().stream(),
                                walk.getTails().stream()
                                        .map(tail -> walk.getSegment(tail).containerId()))))
                .thenCompose(containerIds -> Futures.collectResults(containerIds
                        .distinct()
                        .map(containerId -> cluster.callContainer(containerId, request, JournalSegments.class))
                        .toList()));
    }

    private void startNextSegment() {
        if (remainingSegments.hasNext()) {
            JournalSegment next = remainingSegments.next();
            reader.startSegment(next.segment(), next.tieredEndOffset());
        } else {
            close();
            listener.onEnd();
        }
    }

    private final class SegmentListener implements SegmentReader.Listener {
        @Override
        public void onEvents(EventBatch batch) {
            listener.onEvents(batch);
        }

        @Override
        public void onSegmentEnd(SegmentInfo segment, List<SegmentInfo> successors) {
            startNextSegment();
        }

        @Override
        public void onFailure(TierstreamException error) {
            listener.onFailure(error);
        }
    }
}
