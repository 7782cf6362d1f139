package io.tierstream.checker.history;

/** The times before a request was sent and after its response arrived. The request took effect between them. */
public record Interval(long requestMicros, long responseMicros) {
    /** The time of something that has not happened. */
    public static final long NEVER = Long.MAX_VALUE;
}
