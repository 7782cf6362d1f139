package io.tierstream.client.writer;

import io.tierstream.client.AppendObserver;
import io.tierstream.protocol.model.AppendTimes;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.OutlierLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;

/** Completes the container's times of each request with the stages that only the client observes. Confined to its loop. */
final class RequestTimer {
    private static final OutlierLog OUTLIERS = new OutlierLog("append", Level.DEBUG);

    /** One in this many requests is reported to its container. */
    private static final int REPORT_INTERVAL = 64;

    private final EventLoop loop;
    private AppendObserver observer = (times, eventCount) -> {};
    private int unreportedCount;

    /** A request in flight. {@code endNumber} follows its last batch, and {@code startNanos} is that of its oldest event. */
    record SentRequest(long endNumber, int eventCount, int byteCount, long startNanos, long sentNanos) {}

    RequestTimer(EventLoop loop) {
        this.loop = loop;
    }

    void setObserver(AppendObserver newObserver) {
        observer = newObserver;
    }

    /** Records a request whose result has just arrived. Returns its times if they are to be reported, and otherwise null. */
    @Nullable
    AppendTimes recordResult(SentRequest request, AppendTimes containerTimes, int containerId) {
        long nowNanos = loop.getNanos();
        // The container's times are those of the first request of a shared result, and include an upper bound.
        int remainingMicros = AppendTimes.convertToMicros(nowNanos - request.sentNanos);
        int syncMicros = Math.min(containerTimes.syncMicros(), remainingMicros);
        remainingMicros -= syncMicros;
        int replicaMicros = Math.min(containerTimes.replicaMicros(), remainingMicros);
        remainingMicros -= replicaMicros;
        int containerMicros = Math.min(containerTimes.containerMicros(), remainingMicros);
        var times = new AppendTimes(
                AppendTimes.convertToMicros(request.sentNanos - request.startNanos),
                containerMicros,
                replicaMicros,
                syncMicros,
                remainingMicros - containerMicros);
        observer.onRequestCompleted(times, request.eventCount);
        if (OUTLIERS.admitOutlier(times.getTotalNanos(), nowNanos)) {
            OUTLIERS.logOutlier(loop, times.getTotalNanos(), times.describeStages() + " containerId=" + containerId);
        }
        if (++unreportedCount < REPORT_INTERVAL) {
            return null;
        }
        unreportedCount = 0;
        return times;
    }
}
