package io.tierstream.client.writer;

import io.tierstream.client.Event;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.reader.EventBatch;
import io.tierstream.client.reader.StreamReader;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads a stream to find events by key and value, for the sequences from before format 4, which have no fingerprints. The requests
 * of one writer share a pass, which reads from their start time to the tail, and then ever longer intervals before it. Confined to
 * its event loop, on which it also decodes.
 */
final class ContentSearch {
    private static final int READER_BUFFER_BYTES = 4 << 20;
    private static final long FIRST_INTERVAL_MICROS = TimeUnit.SECONDS.toMicros(4);
    private static final int INTERVAL_GROWTH_FACTOR = 4;

    /** One read covers all that is older, since the id may have stayed in use for longer. */
    private static final long MAX_INTERVAL_MICROS = TimeUnit.MICROSECONDS.convert(Limits.DEDUPLICATION_WINDOW);

    private final ClusterClient cluster;
    private final EventLoop loop;
    private final StreamInfo stream;
    private List<Request> waitingRequests = new ArrayList<>();
    private @Nullable Pass pass;
    private boolean closed;

    record Content(@Nullable Bytes key, @Nullable Bytes value) {
        static Content ofEvent(Event event) {
            return new Content(
                    event.key() == null ? null : Bytes.wrap(event.key()),
                    event.value() == null ? null : Bytes.wrap(event.value()));
        }

        static Content ofRecord(byte[] plainRecord) {
            var cursor = new EventRecord.Cursor();
            cursor.readRecord(ByteBuffer.wrap(plainRecord), 0);
            int keyIndex = EventRecord.getKeyIndex(0);
            byte[] key = Arrays.copyOfRange(plainRecord, keyIndex, keyIndex + cursor.getKeyLength());
            byte[] value = Arrays.copyOfRange(plainRecord, cursor.getValueIndex(), cursor.getEndIndex());
            return new Content(
                    cursor.isKeyNull() ? null : Bytes.wrap(key), cursor.isValueNull() ? null : Bytes.wrap(value));
        }
    }

    /**
     * @param missingIndex the index of the first content that no retained event has, or -1
     * @param earliestMatchMicros the lowest append time of the matches
     */
    record Result(int missingIndex, long earliestMatchMicros) {}

    private record Request(List<Content> contents, long startMicros, CompletableFuture<Result> result) {}

    ContentSearch(ClusterClient cluster, StreamInfo stream) {
        this.cluster = cluster;
        this.loop = cluster.getLoop();
        this.stream = stream;
    }

    /** {@code startMicros} is the append time from which the events are expected. It affects only the order of the reads. */
    CompletableFuture<Result> findContents(List<Content> contents, long startMicros) {
        var request = new Request(contents, startMicros, new CompletableFuture<>());
        waitingRequests.add(request);
        loop.execute(this::startPass);
        return request.result;
    }

    /** Stops reading. The pending requests get no result. */
    void close() {
        closed = true;
        if (pass != null && pass.read != null) {
            pass.read.finishRead();
        }
    }

    private void startPass() {
        if (pass == null && !closed && !waitingRequests.isEmpty()) {
            pass = new Pass(waitingRequests);
            waitingRequests = new ArrayList<>();
            pass.readInterval(null);
        }
    }

    /** Selects the one key of {@code keys}, or else their common prefix. */
    private static ReaderOptions createReaderOptions(List<Bytes> keys) {
        byte[] firstKey = keys.get(0).getArray();
        int prefixLength = firstKey.length;
        boolean identical = true;
        for (Bytes key : keys) {
            int mismatchIndex = Arrays.mismatch(firstKey, key.getArray());
            if (mismatchIndex >= 0) {
                identical = false;
                prefixLength = Math.min(prefixLength, mismatchIndex);
            }
        }
        ReaderOptions options = ReaderOptions.DEFAULT.withBufferBytes(READER_BUFFER_BYTES);
        return identical && prefixLength > 0
                ? options.withKey(keys.get(0))
                : options.withKeyPrefix(Bytes.copyOf(firstKey, prefixLength));
    }

    private final class Pass {
        private final List<Request> requests;

        /** The append time of each content's match, or null while it has none. */
        private final Map<Content, @Nullable Long> matchMicrosByContent = new HashMap<>();

        private int missingCount;
        private long fromMicros = Long.MAX_VALUE;
        private long intervalMicros = FIRST_INTERVAL_MICROS;
        private @Nullable Read read;

        Pass(List<Request> requests) {
            this.requests = requests;
            for (Request request : requests) {
                request.contents.forEach(content -> matchMicrosByContent.put(content, null));
                fromMicros = Math.min(fromMicros, request.startMicros);
            }
            missingCount = matchMicrosByContent.size();
        }

        void readInterval(@Nullable Instant toTime) {
            ReaderOptions options = createReaderOptions(matchMicrosByContent.entrySet().stream()
                    .filter(entry -> entry.getValue() == null)
                    .map(entry -> entry.getKey().key)
                    .map(key -> key == null ? Bytes.EMPTY : key)
                    .toList());
            if (!isLastInterval()) {
                options = options.withFromTime(getFromTime());
            }
            read = new Read(toTime == null ? options : options.withToTime(toTime));
        }

        private Instant getFromTime() {
            return Instant.EPOCH.plus(fromMicros, ChronoUnit.MICROS);
        }

        private boolean isLastInterval() {
            return intervalMicros > MAX_INTERVAL_MICROS;
        }

        private void continuePass() {
            requests.removeIf(this::tryCompleteRequest);
            if (requests.isEmpty()) {
                endPass();
                return;
            }
            Instant toTime = getFromTime();
            fromMicros -= intervalMicros;
            intervalMicros *= INTERVAL_GROWTH_FACTOR;
            readInterval(toTime);
        }

        private boolean tryCompleteRequest(Request request) {
            long earliestMicros = Long.MAX_VALUE;
            for (int index = 0; index < request.contents.size(); index++) {
                Long matchMicros = matchMicrosByContent.get(request.contents.get(index));
                if (matchMicros == null) {
                    return isLastInterval() && request.result.complete(new Result(index, earliestMicros));
                }
                earliestMicros = Math.min(earliestMicros, matchMicros);
            }
            return request.result.complete(new Result(-1, earliestMicros));
        }

        private void failPass(TierstreamException error) {
            requests.forEach(request -> request.result.completeExceptionally(error));
            endPass();
        }

        private void endPass() {
            pass = null;
            startPass();
        }

        private final class Read implements StreamReader.Listener {
            private final CompletableFuture<StreamReader> opening;
            private boolean finished;

            Read(ReaderOptions options) {
                opening = StreamReader.open(cluster, loop, stream.name(), options, this);
                Futures.handleOutcome(loop, opening, reader -> {}, this::onFailure);
            }

            @Override
            public void onEvents(EventBatch batch) {
                for (Event event : batch.events()) {
                    Content content = Content.ofEvent(event);
                    if (matchMicrosByContent.containsKey(content)
                            && matchMicrosByContent.putIfAbsent(content, event.appendTimeMicros()) == null) {
                        missingCount--;
                    }
                }
                loop.execute(batch.releaseAction());
                if (missingCount == 0) {
                    loop.execute(this::finishRead);
                }
            }

            @Override
            public void onEnd() {
                loop.execute(this::finishRead);
            }

            @Override
            public void onFailure(TierstreamException error) {
                if (!finished) {
                    finished = true;
                    failPass(error);
                }
            }

            /** A reader is opened by name, so its matches count only if that still belongs to the writer's stream. */
            void finishRead() {
                if (finished) {
                    return;
                }
                finished = true;
                Futures.handleOutcome(
                        loop,
                        opening,
                        reader -> {
                            reader.close();
                            if (reader.getStreamId() != stream.streamId()) {
                                failPass(stream.createDeletedException());
                            } else if (!closed) {
                                continuePass();
                            }
                        },
                        Pass.this::failPass);
            }
        }
    }
}
