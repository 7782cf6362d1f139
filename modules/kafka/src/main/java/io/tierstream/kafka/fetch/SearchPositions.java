package io.tierstream.kafka.fetch;

import io.tierstream.kafka.context.TokenContext;
import io.tierstream.protocol.model.SegmentInfo;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Where the searches by timestamp that have timed out continue when their clients retry. Confined to its event loop. */
final class SearchPositions implements TokenContext.Component {
    private static final int MAX_POSITION_COUNT = 1024;

    private final SequencedMap<Key, Position> positions = new LinkedHashMap<>();

    record Key(long streamId, int partition, long minTimestamp) {}

    /** No retained record before {@code offset} of {@code segment} matches. */
    record Position(SegmentInfo segment, long offset) {}

    static SearchPositions of(TokenContext context) {
        return context.getComponent(SearchPositions.class, _ -> new SearchPositions());
    }

    void savePosition(Key key, Position position) {
        positions.putLast(key, position);
        if (positions.size() > MAX_POSITION_COUNT) {
            positions.pollFirstEntry();
        }
    }

    @Nullable
    Position removePosition(Key key) {
        return positions.remove(key);
    }
}
