package io.tierstream.client;

import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.GroupMessage.GroupFilter;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.SegmentPosition;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.schema.Since;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Where a new or reset reader group starts. It is resolved once. */
public sealed interface GroupStart {
    /** An end of the stream. */
    enum Boundary implements GroupStart {
        /** The oldest unexpired event of each key. */
        START,
        /** After every event that has been acknowledged. */
        TAIL
    }

    /** The first event of each key that was appended at or after {@code time}, or the tail if there is none yet. */
    record Time(Instant time) implements GroupStart {}

    /**
     * Positions in a stream, from {@link GroupDescription#getCut} or {@link ResumableReader#getCut}. A reader can start there
     * if they cover its keys, and a group if they cover all keys.
     *
     * @param fromMicros events with an earlier append time precede the cut too; {@link Long#MIN_VALUE} if there are none
     * @param streamNonce the {@link StreamInfo#nonce} by which another cluster refuses the cut; null if the application has
     *     assembled the cut, which is then checked only by {@code streamId}
     * @param filter the keys and event times that were read; the positions have passed the others, so a wider filter is
     *     refused. Null permits any.
     */
    record Cut(
            long streamId,
            List<SegmentPosition> positions,
            long fromMicros,
            @Since(3) @Nullable Long streamNonce,
            @Since(4) @Nullable GroupFilter filter)
            implements GroupStart {
        public Cut {
            positions = List.copyOf(positions);
        }

        public Cut(long streamId, List<SegmentPosition> positions, long fromMicros, @Nullable Long streamNonce) {
            this(streamId, positions, fromMicros, streamNonce, null);
        }

        public Cut(long streamId, List<SegmentPosition> positions, long fromMicros) {
            this(streamId, positions, fromMicros, null);
        }

        public Cut(long streamId, List<SegmentPosition> positions) {
            this(streamId, positions, Long.MIN_VALUE);
        }

        public static Cut ofStream(StreamInfo stream, List<SegmentPosition> positions, long fromMicros) {
            return new Cut(stream.streamId(), positions, fromMicros, stream.nonce());
        }

        /** Returns the cut of the time {@code fromMicros}, which is not before the start of any segment of {@code layout}. */
        public static Cut ofLayout(Layout layout, long fromMicros) {
            return ofStream(
                    layout.stream(),
                    layout.segments().stream()
                            .map(segment -> new SegmentPosition(segment, 0))
                            .toList(),
                    fromMicros);
        }

        /** Returns whether {@code text} is meant as the result of {@link #encodeText}. */
        public static boolean hasTextPrefix(String text) {
            return CutText.hasPrefix(text);
        }

        /** Returns this cut with another {@link #filter}. With null, a wider filter can continue at its positions. */
        public Cut withFilter(@Nullable GroupFilter newFilter) {
            return new Cut(
                    streamId, positions, fromMicros, streamNonce, GroupFilter.ALL.equals(newFilter) ? null : newFilter);
        }

        /** Throws {@code INVALID_ARGUMENT} if {@code next} selects events that the cut has passed unread. */
        public void checkFilter(GroupFilter next) {
            if (filter != null) {
                filter.checkContinuation(next);
            }
        }

        public List<SegmentInfo> getSegments() {
            return positions.stream().map(SegmentPosition::segment).toList();
        }

        /** Returns the offset of each segment, by its id. */
        public Map<Long, Long> getOffsets() {
            Map<Long, Long> offsets = new HashMap<>();
            positions.forEach(position -> offsets.put(position.getSegmentId(), position.offset()));
            return offsets;
        }

        /** Parses the result of {@link #encodeText}, or throws {@code INVALID_ARGUMENT}. */
        public static Cut decodeText(String text) {
            return CutText.decodeCut(text);
        }

        /** Returns the cut as one word of ASCII, for storage by an application. */
        public String encodeText() {
            return CutText.encodeCut(this);
        }
    }
}
