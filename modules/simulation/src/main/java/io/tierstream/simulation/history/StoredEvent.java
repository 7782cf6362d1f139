package io.tierstream.simulation.history;

/** An append with the position and the time at which the final read found it. */
record StoredEvent(AppendOperation append, long segmentId, long offset, long appendTimeMicros) {
    @Override
    public String toString() {
        return "%s at segmentId=%d offset=%d appendTimeMicros=%d"
                .formatted(append, segmentId, offset, appendTimeMicros);
    }
}
