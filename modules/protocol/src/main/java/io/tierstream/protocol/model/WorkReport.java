package io.tierstream.protocol.model;

import java.util.List;

/** How the work of a store progresses. The controller compares the reports of all stores. */
public record WorkReport(Commits commits, Requests objectReads, Requests objectWrites) {
    public static final WorkReport IDLE = new WorkReport(Commits.IDLE, Requests.IDLE, Requests.IDLE);

    /**
     * The commits of a store's containers.
     *
     * @param delayMillis the age of the oldest uncommitted entry
     * @param bytesPerSecond the event bytes that committed in about the last second
     * @param laggingNodeIds the journal replicas that are far behind the others of their log
     */
    public record Commits(long delayMillis, long bytesPerSecond, List<Integer> laggingNodeIds) {
        public static final Commits IDLE = new Commits(0, 0, List.of());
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
}
