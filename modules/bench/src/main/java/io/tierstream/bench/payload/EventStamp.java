package io.tierstream.bench.payload;

/**
 * The identity that a benchmark value carries.
 *
 * @param sequence the number of earlier events of the key
 * @param dueMicros when the event was due to be sent, from the start of the run
 */
public record EventStamp(int keyIndex, int sequence, long dueMicros) {}
