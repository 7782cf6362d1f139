package io.tierstream.client.reader;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.chunk.PageIndex;
import io.tierstream.chunk.SliceReader;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Failures;
import io.tierstream.protocol.message.ReadMessage.SliceData;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.TierstreamException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Fetches a slice, or only the pages of it that may hold some keys. Confined to its event loop. */
final class SliceFetcher {
    /** A smaller slice is fetched whole, since two more requests would cost more than its bytes. */
    private static final int MIN_PARTIAL_SLICE_BYTES = 128 << 10;

    /** Leaves space for the other fields of a response. */
    private static final int MAX_RANGE_BYTES = Limits.MAX_FRAME_BYTES - 64;

    /** A slice beyond {@link #MAX_RANGE_BYTES} is fetched in parts of this size. */
    private static final int PART_BYTES = 16 << 20;

    private final HistoryClient history;

    /** The fetches that own buffers: from their start until {@link Fetch#detachDecoding} or {@link #close}. */
    private final Set<Fetch> openFetches = new LinkedHashSet<>();

    SliceFetcher(ClusterClient cluster) {
        this.history = new HistoryClient(cluster);
    }

    /**
     * Starts a fetch. Unless the fetcher is closed first, its listener runs in a later task when it has succeeded or failed.
     *
     * @param keys the selected keys, or null if they are all keys of the slice
     */
    Fetch startFetch(Slice slice, @Nullable KeyRange keys) {
        var fetch = new Fetch(slice, Objects.requireNonNullElse(keys, KeyRange.ALL));
        openFetches.add(fetch);
        Slice indexRange = PageIndex.locateIndex(slice);
        if (keys == null || indexRange == null || slice.byteLength() < MIN_PARTIAL_SLICE_BYTES) {
            fetch.fetchRanges(divideSlice(slice), fetch::markComplete);
        } else {
            fetch.fetchRanges(List.of(indexRange), () -> fetch.fetchPages(indexRange));
        }
        return fetch;
    }

    private static List<Slice> divideSlice(Slice slice) {
        int length = slice.byteLength();
        return length <= MAX_RANGE_BYTES
                ? List.of(slice)
                : IntStream.iterate(0, index -> index < length, index -> index + PART_BYTES)
                        .mapToObj(index -> slice.withUnverifiedRange(index, Math.min(PART_BYTES, length - index)))
                        .toList();
    }

    void close() {
        history.close();
        List.copyOf(openFetches).forEach(Fetch::discard);
    }

    /** The stored bytes of one slice, on their way or waiting to be decoded. */
    final class Fetch {
        private final Slice slice;
        private final KeyRange keys;
        private Runnable listener = () -> {};
        private final Map<Integer, ByteBuf> buffersByRange = new TreeMap<>();
        private PageIndex.@Nullable Selection selection;
        private @Nullable TierstreamException failure;
        private boolean complete;

        private Fetch(Slice slice, KeyRange keys) {
            this.keys = keys;
            this.slice = slice;
        }

        boolean isComplete() {
            return complete;
        }

        /** Replaces the listener. If the fetch is complete, {@code newListener} runs inside this call. */
        void setListener(Runnable newListener) {
            listener = newListener;
            if (complete) {
                newListener.run();
            }
        }

        /** Returns the fraction of the slice's events that a complete fetch holds. */
        double getFetchedFraction() {
            if (buffersByRange.isEmpty()) {
                return 0;
            }
            return selection == null
                    ? 1
                    : (double) (selection.endRowIndex() - selection.startRowIndex()) / slice.eventCount();
        }

        /** Moves the bytes of a complete fetch to a task, which must run once, on any thread. It throws if the fetch failed. */
        Supplier<SliceDecoder.Result> detachDecoding(SliceDecoder decoder) {
            openFetches.remove(this);
            return () -> {
                try {
                    return decodeBuffers(decoder);
                } finally {
                    releaseBuffers();
                }
            };
        }

        void discard() {
            openFetches.remove(this);
            releaseBuffers();
        }

        private SliceDecoder.Result decodeBuffers(SliceDecoder decoder) {
            if (failure != null) {
                throw failure;
            }
            if (buffersByRange.isEmpty()) {
                return SliceDecoder.Result.EMPTY;
            }
            return decoder.selectEvents(
                    selection == null
                            ? SliceReader.decodeSlice(slice, joinBuffers(), keys)
                            : SliceReader.decodeSelection(selection, getBuffer(0), getBuffer(1)));
        }

        private void fetchPages(Slice indexRange) {
            try {
                selection =
                        SliceReader.decodePageIndex(indexRange, getBuffer(0)).selectPages(slice, keys);
            } catch (TierstreamException exception) {
                failure = exception;
            }
            releaseBuffers();
            if (selection == null) {
                markComplete();
            } else {
                fetchRanges(List.of(selection.leadingColumns(), selection.valuePages()), this::markComplete);
            }
        }

        /** Fetches {@code ranges} in parallel. The first failure completes the fetch instead of running {@code next}. */
        private void fetchRanges(List<Slice> ranges, Runnable next) {
            for (int index = 0; index < ranges.size(); index++) {
                int rangeIndex = index;
                history.fetchSlice(ranges.get(index), message -> {
                    if (complete || !openFetches.contains(this)) {
                        message.release();
                    } else if (message instanceof SliceData data) {
                        buffersByRange.put(rangeIndex, data.bytes());
                        if (buffersByRange.size() == ranges.size()) {
                            next.run();
                        }
                    } else {
                        failure = Failures.convertResult(message, SliceData.class);
                        markComplete();
                    }
                });
            }
        }

        private void markComplete() {
            complete = true;
            listener.run();
        }

        private ByteBuf getBuffer(int rangeIndex) {
            return Objects.requireNonNull(buffersByRange.get(rangeIndex));
        }

        /** Returns a view, which needs no release. */
        private ByteBuf joinBuffers() {
            return Unpooled.wrappedBuffer(buffersByRange.values().toArray(new ByteBuf[0]));
        }

        private void releaseBuffers() {
            buffersByRange.values().forEach(ByteBuf::release);
            buffersByRange.clear();
        }
    }
}
