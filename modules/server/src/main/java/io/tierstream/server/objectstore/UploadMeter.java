package io.tierstream.server.objectstore;

import io.tierstream.protocol.model.WorkReport.Upload;
import io.tierstream.protocol.model.WorkReport.Uploads;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Measures the speed of a node's uploads. Times are on the clock of the {@link ObjectStoreMonitor}, and it is confined to its loop. */
final class UploadMeter {
    private static final int MAX_SUCCESS_COUNT = 16;
    private static final long SUCCESS_MEMORY_MILLIS = 30_000;

    /** Oldest first. */
    private final SequencedSet<Request> pendingRequests = new LinkedHashSet<>();

    private final Deque<Success> successes = new ArrayDeque<>();
    private long uploadedBytes;

    /** One upload. */
    static final class Request {
        final long byteCount;
        long startMillis;
        private long earlierUploadedBytes;
        private boolean overtaken;

        Request(long byteCount) {
            this.byteCount = byteCount;
        }
    }

    private record Success(Request request, long endMillis, long durationMillis) {}

    void recordStart(Request request, long nowMillis) {
        request.startMillis = nowMillis;
        request.earlierUploadedBytes = uploadedBytes;
        pendingRequests.add(request);
    }

    void recordFailure(Request request) {
        pendingRequests.remove(request);
    }

    void recordSuccess(Request request, long durationMillis, long nowMillis) {
        pendingRequests.stream()
                .takeWhile(earlier -> !earlier.equals(request))
                .forEach(earlier -> earlier.overtaken |= earlier.byteCount <= request.byteCount);
        pendingRequests.remove(request);
        uploadedBytes += request.byteCount;
        if (!request.overtaken) {
            successes.add(new Success(request, nowMillis, Math.max(durationMillis, 1)));
        }
        if (successes.size() > MAX_SUCCESS_COUNT) {
            successes.removeFirst();
        }
    }

    boolean hasPendingRequests() {
        return !pendingRequests.isEmpty();
    }

    /** Returns the age of the oldest upload that has not ended, overtaken or not. */
    long getPendingMillis(long nowMillis) {
        return pendingRequests.isEmpty() ? 0 : nowMillis - pendingRequests.getFirst().startMillis;
    }

    Uploads createReport(long nowMillis) {
        Request oldest = null;
        long byteCount = 0;
        for (Request request : pendingRequests) {
            if (oldest == null && !request.overtaken) {
                oldest = request;
                byteCount = uploadedBytes - request.earlierUploadedBytes;
            }
            // Uploads that start together share the link, and so end together.
            if (oldest != null && request.startMillis == oldest.startMillis) {
                byteCount += request.byteCount;
            }
        }
        long oldestMillis = oldest == null ? 0 : nowMillis - oldest.startMillis;
        return new Uploads(
                oldestMillis,
                1000 * byteCount / Math.max(oldestMillis, 1),
                successes.stream()
                        .filter(success -> nowMillis - success.endMillis <= SUCCESS_MEMORY_MILLIS)
                        .map(success -> new Upload(
                                nowMillis - success.request.startMillis,
                                success.durationMillis,
                                1000 * success.request.byteCount / success.durationMillis))
                        .toList());
    }
}
