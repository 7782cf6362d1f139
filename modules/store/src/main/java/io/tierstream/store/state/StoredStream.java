package io.tierstream.store.state;

import io.tierstream.protocol.model.StreamInfo;
import java.util.ArrayList;
import java.util.List;

/** The part of a stream that one container holds. */
public final class StoredStream {
    private final List<Segment> segments = new ArrayList<>();
    private StreamInfo info;

    StoredStream(StreamInfo info) {
        this.info = info;
    }

    public StreamInfo getInfo() {
        return info;
    }

    /** Returns the segments in creation order. The caller must not modify the list. */
    public List<Segment> getSegments() {
        return segments;
    }

    void setInfo(StreamInfo newInfo) {
        info = newInfo;
    }
}
