package io.tierstream.protocol.model;

import java.util.List;

/** How the work of a store progresses. The controller compares the reports of all stores. */
public record WorkReport(Commits commits, Requests objectReads, Requests objectWrites, Uploads uploads, Delays delays) {
    public static final WorkReport IDLE = new WorkReport(Commits.IDLE, Requests.IDLE, Requests.IDLE, Uploads.IDLE);

    public WorkReport(Commits commits, Requests objectReads, Requests objectWrites, Uploads uploads) {
        this(commits, objectReads, objectWrites, uploads, Delays.UNKNOWN);
    }

    /**
     * The recent mean delays of a store, which it measures with and without load. Each is -1 while it is unknown.
     *
     * @param appendMicros from the arrival of an append to its commit
     * @param idlestLoopMicros by which the timers of the most punctual container loop run late, which load hardly affects
     * @param busiestLoopMicros the same for the least punctual loop
     * @param workerMicros that a task waits for a tiering thread
     */
    public record Delays(long appendMicros, long idlestLoopMicros, long busiestLoopMicros, long workerMicros) {
        public static final Delays UNKNOWN = new Delays(-1, -1, -1, -1);

        /** Beyond this {@code appendMicros}, appends miss a p99 of 20 ms. */
        public static final long MAX_PROMPT_APPEND_MICROS = 7_000;

        /** The limit of each sample of a loop's delay, so that a single pause leaves the mean soon. */
        public static final long MAX_LOOP_MICROS = 20_000;
    }

    /**
     * The commits of a store's containers.
     *
     * @param delayMillis the age of the oldest uncommitted entry
     * @param bytesPerSecond the event bytes that committed in about the last second
     * @param laggingNodeIds the journal replicas that are far behind the others of their log
     * @param journalHalfFull whether a replica of some log has less than half of its space free
     */
    public record Commits(
            long delayMillis, long bytesPerSecond, List<Integer> laggingNodeIds, boolean journalHalfFull) {
        public static final Commits IDLE = new Commits(0, 0, List.of(), false);
    }

    /**
     * One kind of request to the object store.
     *
     * @param failingMillis for how long none has succeeded although some were sent; 0 until that is a problem
     * @param successAgeMillis the time since one succeeded, or {@link Long#MAX_VALUE}
     * @param pendingMillis the age of the oldest upload that has not ended; 0 for reads
     */
    public record Requests(long failingMillis, long successAgeMillis, long pendingMillis) {
        public static final Requests IDLE = new Requests(0, Long.MAX_VALUE, 0);
    }

    /**
     * The speed of a store's uploads. A request that a later one of at least its size has overtaken is omitted, since it
     * says nothing about the store.
     *
     * @param oldestMillis the age of the oldest upload that has not ended, or 0
     * @param oldestBytesPerSecond the store's throughput since that upload started, if it were to succeed now
     * @param recentSuccesses the latest few
     */
    public record Uploads(long oldestMillis, long oldestBytesPerSecond, List<Upload> recentSuccesses) {
        public static final Uploads IDLE = new Uploads(0, 0, List.of());
    }

    /** A successful upload that started {@code ageMillis} ago. */
    public record Upload(long ageMillis, long durationMillis, long bytesPerSecond) {}
}
