package io.tierstream.kafka;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.cluster.SegmentMap;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.SegmentMessage.QuotaReserved;
import io.tierstream.protocol.message.SegmentMessage.ReserveQuota;
import io.tierstream.protocol.model.KeyPrefix;
import io.tierstream.protocol.model.KeyRouter;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reserves a stream's quota for the whole of a batch, in each of its containers, before one session sends its first record.
 * A producer that times out during that wait has stored nothing, and its repeat takes over the reserved bytes. Confined to its event loop.
 */
final class QuotaReserver {
    /** An older batch takes no returned bytes: they come from a producer that has timed out, so its own may be about to. */
    private static final long MAX_TAKEOVER_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A complete credit is renewed at this interval, which also detects its loss. */
    private static final long RENEWAL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long NO_QUOTA_EPOCH = -1;

    private final Backend backend;
    private final EventLoop loop;
    private final StreamInfo stream;
    private final WriterSession session;

    /** Null while the stream has no quota. */
    private @Nullable SegmentMap segments;

    private long layoutEpoch = NO_QUOTA_EPOCH;

    /** The quota that one batch needs. */
    static final class Reservation {
        /** Completes when the batch may be sent. */
        final CompletableFuture<Void> result = new CompletableFuture<>();

        private final ProducedBatch batch;
        private final long startNanos;
        private Map<Integer, Long> bytesByContainer = Map.of();
        private long layoutEpoch = NO_QUOTA_EPOCH;

        private Reservation(ProducedBatch batch, long startNanos) {
            this.batch = batch;
            this.startNanos = startNanos;
        }
    }

    /** One connection's part of the session's credit in one container. */
    private static final class ContainerCredit {
        long creditId;

        /** Excludes the bytes of completed reservations. */
        long byteCount;

        long requestNanos;

        /** Whether a request is in flight, or its delay has not passed. */
        boolean busy;
    }

    QuotaReserver(Backend backend, StreamInfo stream, WriterSession session) {
        this.backend = backend;
        this.loop = backend.getCluster().getLoop();
        this.stream = stream;
        this.session = session;
    }

    /** A deleted stream counts as one without a quota, so that the writer reports the error. */
    private void refreshLayout() {
        CompletableFuture<Layout> cached = backend.getLayouts().getLayout(stream.name());
        Layout layout = cached.state() == Future.State.SUCCESS ? cached.resultNow() : null;
        if (layout == null
                || layout.stream().streamId() != stream.streamId()
                || layout.stream().config().quotaBytesPerSecond() == 0) {
            segments = null;
            layoutEpoch = NO_QUOTA_EPOCH;
        } else if (layout.epoch() != layoutEpoch) {
            segments = SegmentMap.of(layout.segments());
            layoutEpoch = layout.epoch();
        }
    }

    private Map<Integer, Long> countBytesByContainer(ProducedBatch batch) {
        if (segments == null) {
            return Map.of();
        }
        Map<Integer, Long> bytesByContainer = new HashMap<>();
        KeyRouter router = KeyRouter.of(stream.config());
        var routingBytes = new byte[Routing.MAX_ROUTING_BYTES];
        var prefix = new KeyPrefix();
        ByteBuf records = Unpooled.wrappedBuffer(batch.records().getArray());
        for (int index = 0; index < records.writerIndex(); index += EventRecord.getLength(records, index)) {
            int length = router.copyRoutingBytes(
                    records, EventRecord.getKeyIndex(index), EventRecord.getKeyLength(records, index), routingBytes);
            prefix.loadKey(routingBytes, length);
            bytesByContainer.merge(
                    segments.getSegment(segments.findIntervalIndex(prefix, routingBytes, length))
                            .containerId(),
                    (long) Long.BYTES + EventRecord.getLength(records, index),
                    Long::sum);
        }
        return bytesByContainer;
    }

    /** The reservations of one connection, which complete in order. Connections compete for the quota like native writers. */
    final class ReservationQueue {
        private final Deque<Reservation> reservations = new ArrayDeque<>(1);
        private final Map<Integer, ContainerCredit> creditsByContainer = new TreeMap<>();

        /** Fails the later batches too, since they would overtake the repeat. */
        private @Nullable TierstreamException failure;

        Reservation addBatch(ProducedBatch batch) {
            var reservation = new Reservation(batch, loop.getNanos());
            reservations.add(reservation);
            advanceReservations();
            return reservation;
        }

        /** Frees the bytes of a batch of which no record was sent. */
        void cancelReservation(Reservation reservation) {
            if (reservation.result.state() == Future.State.SUCCESS) {
                reservation.bytesByContainer.forEach(
                        (containerId, byteCount) -> getCredit(containerId).byteCount += byteCount);
            } else {
                reservations.remove(reservation);
            }
            loop.execute(this::advanceReservations);
        }

        boolean isIdle() {
            return creditsByContainer.values().stream().noneMatch(credit -> credit.busy);
        }

        /** Must also be called periodically, to renew the credits. */
        void advanceReservations() {
            refreshLayout();
            for (Reservation reservation : reservations) {
                if (reservation.layoutEpoch != layoutEpoch) {
                    reservation.layoutEpoch = layoutEpoch;
                    reservation.bytesByContainer = countBytesByContainer(reservation.batch);
                    reservation.bytesByContainer.keySet().forEach(this::getCredit);
                }
            }
            while (failure != null && !reservations.isEmpty()) {
                reservations.remove().result.completeExceptionally(failure);
            }
            while (!reservations.isEmpty() && isCovered(reservations.element())) {
                Reservation reservation = reservations.remove();
                reservation.bytesByContainer.forEach(
                        (containerId, byteCount) -> getCredit(containerId).byteCount -= byteCount);
                reservation.result.complete(null);
            }
            creditsByContainer.forEach(this::requestMissingBytes);
        }

        private ContainerCredit getCredit(int containerId) {
            return creditsByContainer.computeIfAbsent(containerId, _ -> new ContainerCredit());
        }

        private boolean isCovered(Reservation reservation) {
            for (Map.Entry<Integer, Long> entry : reservation.bytesByContainer.entrySet()) {
                if (getCredit(entry.getKey()).byteCount < entry.getValue()) {
                    return false;
                }
            }
            return true;
        }

        /** Also returns a surplus, and renews a credit. */
        private void requestMissingBytes(int containerId, ContainerCredit credit) {
            if (credit.busy) {
                return;
            }
            long missingBytes = -credit.byteCount;
            for (Reservation reservation : reservations) {
                missingBytes += reservation.bytesByContainer.getOrDefault(containerId, 0L);
            }
            long nowNanos = loop.getNanos();
            if (missingBytes == 0
                    && (credit.byteCount == 0 || nowNanos - credit.requestNanos < RENEWAL_INTERVAL_NANOS)) {
                return;
            }
            credit.busy = true;
            credit.requestNanos = nowNanos;
            credit.byteCount += Math.min(missingBytes, 0);
            boolean takesReturnedBytes =
                    !reservations.isEmpty() && nowNanos - reservations.element().startNanos < MAX_TAKEOVER_AGE_NANOS;
            var request = new ReserveQuota(stream.streamId(), session, missingBytes, takesReturnedBytes);
            Futures.handleOutcome(
                    loop,
                    backend.getCluster().callContainer(containerId, request, QuotaReserved.class),
                    result -> handleResult(credit, result),
                    error -> handleFailure(containerId, credit, error));
        }

        private void handleResult(ContainerCredit credit, QuotaReserved result) {
            credit.byteCount = (result.creditId() == credit.creditId ? credit.byteCount : 0) + result.addedBytes();
            credit.creditId = result.creditId();
            credit.busy = result.delayMicros() > 0;
            if (credit.busy) {
                loop.schedule(TimeUnit.MICROSECONDS.toNanos(result.delayMicros()), () -> {
                    credit.busy = false;
                    advanceReservations();
                });
            }
            advanceReservations();
        }

        private void handleFailure(int containerId, ContainerCredit credit, TierstreamException error) {
            credit.busy = false;
            credit.byteCount = 0;
            if (reservations.stream().anyMatch(reservation -> reservation.bytesByContainer.containsKey(containerId))) {
                failure = error;
            }
            advanceReservations();
        }
    }
}
