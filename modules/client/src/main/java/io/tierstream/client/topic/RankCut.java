package io.tierstream.client.topic;

import io.tierstream.protocol.model.SegmentPosition;
import io.tierstream.protocol.model.Topic.Numbering;
import java.util.List;

/**
 * A position in a partition of an ordered or hashed stream: the end of a prefix of its order.
 *
 * @param offset the Kafka offset that the next event has in {@code numbering}
 * @param positions in the unfinished segments, which can overlap
 */
public record RankCut(Numbering numbering, long offset, List<SegmentPosition> positions) {}
