package io.tierstream.client.reader;

import io.netty.buffer.ByteBuf;
import io.tierstream.chunk.PageIndex;
import io.tierstream.chunk.SliceReader;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Failures;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.ReadMessage.SliceData;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.Slice;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a slice, or only the pages of it that may hold some keys, and decodes it on a worker. Confined to its event loop,
 * but its futures complete on any thread.
 */
final class SliceFetcher {
    /** A smaller slice is fetched whole, since two more requests would cost more than its bytes. */
    private static final int MIN_PARTIAL_SLICE_BYTES = 128 << 10;

    private final Executor loop;
    private final Executor workers;
    private final HistoryClient history;

    /** The responses of each fetch that still waits for another one. */
    private final Set<Responses> incompleteResponses = new LinkedHashSet<>();

    private static final class Responses {
        final List<@Nullable Message> messages;

        Responses(int count) {
            messages = new ArrayList<>(Collections.nCopies(count, null));
        }

        void release() {
            for (Message message : messages) {
                if (message != null) {
                    message.release();
                }
            }
        }

        /** Returns the bytes of every response, or throws the first failure. */
        List<ByteBuf> getBytes() {
            List<ByteBuf> buffers = new ArrayList<>();
            for (Message message : messages) {
                if (!(message instanceof SliceData data)) {
                    throw Failures.convertResult(Objects.requireNonNull(message), SliceData.class);
                }
                buffers.add(data.bytes());
            }
            return buffers;
        }
    }

    SliceFetcher(ClusterClient cluster, Executor workers) {
        this.loop = cluster.getLoop();
        this.workers = workers;
        this.history = new HistoryClient(cluster);
    }

    /** {@code keys} holds the selected keys, or is null if the selection is all or nearly all of the slice. */
    CompletableFuture<SliceDecoder.Result> fetchEvents(Slice slice, @Nullable KeyRange keys, SliceDecoder decoder) {
        Slice indexRange = PageIndex.locateIndex(slice);
        if (keys == null || indexRange == null || slice.byteLength() < MIN_PARTIAL_SLICE_BYTES) {
            return fetchRanges(
                    List.of(slice), bytes -> decoder.selectEvents(SliceReader.decodeSlice(slice, bytes.get(0))));
        }
        return fetchRanges(List.of(indexRange), bytes -> SliceReader.decodePageIndex(indexRange, bytes.get(0)))
                .thenComposeAsync(index -> fetchPages(index.selectPages(slice, keys), decoder), loop);
    }

    void close() {
        history.close();
        incompleteResponses.forEach(Responses::release);
        incompleteResponses.clear();
    }

    private CompletableFuture<SliceDecoder.Result> fetchPages(
            PageIndex.@Nullable Selection pages, SliceDecoder decoder) {
        return pages == null
                ? CompletableFuture.completedFuture(SliceDecoder.Result.EMPTY)
                : fetchRanges(
                        List.of(pages.leadingColumns(), pages.valuePages()),
                        bytes -> decoder.selectEvents(SliceReader.decodeSelection(pages, bytes.get(0), bytes.get(1))));
    }

    /** Fetches {@code ranges} in parallel, and lends their bytes to {@code parser} on a worker. */
    private <T> CompletableFuture<T> fetchRanges(List<Slice> ranges, Function<List<ByteBuf>, T> parser) {
        var responses = new Responses(ranges.size());
        var received = new CompletableFuture<Responses>();
        incompleteResponses.add(responses);
        for (int index = 0; index < ranges.size(); index++) {
            int rangeIndex = index;
            history.fetchSlice(ranges.get(index), message -> {
                if (!incompleteResponses.contains(responses)) {
                    message.release(); // The fetcher has been closed.
                    return;
                }
                responses.messages.set(rangeIndex, message);
                if (!responses.messages.contains(null)) {
                    incompleteResponses.remove(responses);
                    received.complete(responses);
                }
            });
        }
        return received.thenApplyAsync(
                complete -> {
                    try {
                        return parser.apply(complete.getBytes());
                    } finally {
                        complete.release();
                    }
                },
                workers);
    }
}
