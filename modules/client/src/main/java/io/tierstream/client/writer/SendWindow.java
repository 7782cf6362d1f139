package io.tierstream.client.writer;

import io.tierstream.protocol.model.AppendTimes;
import io.tierstream.protocol.runtime.BatchPolicy;
import java.util.concurrent.TimeUnit;

/** The bytes that one channel has in flight, and their limit, which {@link BatchPolicy} derives from its recent results. */
final class SendWindow {
    private long inFlightBytes;
    private long deliveredBytes;
    private long deliveryNanos;
    private long horizonNanos = BatchPolicy.computeHorizonNanos(0);

    /** A container can pause a connection only after its first request, and thousands of writers may connect at once. */
    private boolean answered;

    SendWindow(long nowNanos) {
        this.deliveryNanos = nowNanos;
    }

    boolean isOpen(long nowNanos) {
        return inFlightBytes == 0
                || (answered && inFlightBytes + getMaxRequestBytes(nowNanos) <= computeWindowBytes(nowNanos));
    }

    int getMaxRequestBytes(long nowNanos) {
        return BatchPolicy.computeMaxRequestBytes(computeWindowBytes(nowNanos));
    }

    void recordRequest(int byteCount) {
        inFlightBytes += byteCount;
    }

    /** Counts the result of a request, of whose batches the container has accepted {@code acceptedFraction}. */
    void recordResult(int byteCount, double acceptedFraction, long roundTripNanos, AppendTimes times, long nowNanos) {
        inFlightBytes -= byteCount;
        answered = true;
        // Only the wait at the container shows its saturation. A busy client that reads its results late needs a larger
        // window.
        long waitNanos = Math.min(TimeUnit.MICROSECONDS.toNanos(times.containerMicros()), roundTripNanos);
        horizonNanos = BatchPolicy.computeHorizonNanos(roundTripNanos - waitNanos);
        // One result can cover the whole window, and would renew it however late it came.
        double timeliness = (double) horizonNanos / Math.max(horizonNanos, roundTripNanos);
        long timelyBytes = (long) (byteCount * acceptedFraction * timeliness * timeliness);
        deliveredBytes = Math.min(decayDeliveredBytes(nowNanos) + timelyBytes, BatchPolicy.MAX_WINDOW_BYTES);
        deliveryNanos = nowNanos;
    }

    /** Starts again for a new connection. A link that breaks needs small requests, and so does a new owner, to which all writers resend. */
    void reset() {
        inFlightBytes = 0;
        answered = false;
        deliveredBytes = 0;
    }

    private int computeWindowBytes(long nowNanos) {
        return BatchPolicy.computeWindowBytes(decayDeliveredBytes(nowNanos));
    }

    /** Returns the delivery rate times the horizon, as a sum that decays with that time constant. */
    private long decayDeliveredBytes(long nowNanos) {
        return (long) (deliveredBytes * ((double) horizonNanos / (horizonNanos + nowNanos - deliveryNanos)));
    }
}
