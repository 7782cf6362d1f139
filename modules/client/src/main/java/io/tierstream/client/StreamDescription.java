package io.tierstream.client;

import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamInfo;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The layout and totals of a stream. Totals are summed over containers, and are not one atomic snapshot.
 *
 * @param epoch increases with each scaling operation
 * @param activeSegments in key order
 * @param startTime where new readers begin. Earlier events have expired, or will after the grace period of a retention limit.
 *     Null if the stream was never truncated
 * @param appendedBytes the encoded size of all events
 * @param untieredBytes the part that is only in the journal
 * @param storedBytes the size in object storage
 */
public record StreamDescription(
        StreamInfo stream,
        long epoch,
        List<SegmentInfo> activeSegments,
        @Nullable Instant startTime,
        long eventCount,
        long appendedBytes,
        long untieredBytes,
        long storedBytes) {}
