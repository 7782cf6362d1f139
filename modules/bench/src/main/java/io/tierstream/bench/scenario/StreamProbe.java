package io.tierstream.bench.scenario;

import io.tierstream.client.Admin;
import io.tierstream.client.StreamDescription;
import io.tierstream.protocol.model.Bytes;
import java.util.HashSet;
import java.util.Set;

/** Reads the state of the stream under test. */
public interface StreamProbe {
    /** The probe of a shard other than the first, and of a system without segments. */
    StreamProbe NONE = () -> new StreamState(0, 0, 0);

    /** {@code splitCount} counts the boundaries that have appeared so far. */
    record StreamState(int segmentCount, int splitCount, long untieredBytes) {}

    StreamState fetchState();

    /** Returns a probe for one thread. */
    static StreamProbe forStream(Admin admin, String streamName) {
        Set<Bytes> boundaries = new HashSet<>();
        admin.getLayout(streamName)
                .segments()
                .forEach(segment -> boundaries.add(segment.range().start()));
        int initialCount = boundaries.size();
        return () -> {
            StreamDescription description = admin.describeStream(streamName);
            description
                    .activeSegments()
                    .forEach(segment -> boundaries.add(segment.range().start()));
            return new StreamState(
                    description.activeSegments().size(), boundaries.size() - initialCount, description.untieredBytes());
        };
    }
}
