package io.tierstream.journal.log;

import io.tierstream.protocol.message.JournalMessage.ProbeReplica;
import io.tierstream.protocol.message.JournalMessage.ReadEntries;
import io.tierstream.protocol.message.JournalMessage.ReplicaProgress;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.rpc.RequestChannel;
import io.tierstream.protocol.rpc.RequestChannel.SentRequest;
import io.tierstream.protocol.runtime.Service;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Sends one log's requests to one replica, and decides how long to wait for them. A slow disk or link can need any time, so
 * after the replica timeout a request stays pending while the replica answers probes on another connection. It fails when a
 * probe does, or at a limit, since its own connection may be dead.
 *
 * <p>The limit and the probes' timeout grow without a cap, so repeated requests outlast any delay. Both grow only on answers
 * of the replica, so an outage does not delay the requests after it. Confined to the container's event loop.
 */
final class ReplicaClient {
    private static final int INITIAL_LIMIT_TIMEOUT_COUNT = 8;

    private final LogContext context;
    private final int nodeId;
    private final RequestChannel channel;
    private final RequestChannel probeChannel;
    private final long timeoutNanos;
    private long limitNanos;
    private long probeTimeoutNanos;
    private int probeCount;

    ReplicaClient(LogContext context, int nodeId, Address address) {
        this.context = context;
        this.nodeId = nodeId;
        this.channel = new RequestChannel(context.loop, address, Service.JOURNAL);
        this.probeChannel = new RequestChannel(context.loop, address, Service.JOURNAL);
        this.timeoutNanos = context.config.replicaTimeoutNanos();
        this.limitNanos = INITIAL_LIMIT_TIMEOUT_COUNT * timeoutNanos;
        this.probeTimeoutNanos = timeoutNanos;
    }

    /** Unless the client closes first, {@code callback} runs once and owns the result. It waits only while {@code isNeeded}. */
    void sendRequest(Message request, BooleanSupplier isNeeded, Consumer<Message> callback) {
        new Call(request, isNeeded, callback);
    }

    /** Sends a request that its caller repeats after each timeout, whether or not the replica answers probes. */
    void sendAttempt(Message request, Consumer<Message> callback, long lateNanos, Consumer<Message> lateCallback) {
        channel.sendRequest(request, timeoutNanos, callback, lateNanos, lateCallback);
    }

    void close() {
        channel.close();
        probeChannel.close();
    }

    /** Probe 2^k accepts a late answer for 2^k more timeouts, which keeps few connections open and detects any delay. */
    private void sendProbe(Consumer<Message> callback) {
        long startNanos = context.loop.getNanos();
        probeChannel.sendRequest(
                new ProbeReplica(context.createOrigin(nodeId)),
                probeTimeoutNanos,
                callback,
                Integer.lowestOneBit(++probeCount) * timeoutNanos,
                lateResult -> {
                    if (lateResult instanceof ReplicaProgress) {
                        probeTimeoutNanos = Math.max(probeTimeoutNanos, 2 * (context.loop.getNanos() - startNanos));
                    }
                    lateResult.release();
                });
    }

    private final class Call {
        private final long startNanos = context.loop.getNanos();
        private final boolean needsWrite;
        private final BooleanSupplier isNeeded;
        private final Consumer<Message> callback;
        private final SentRequest sentRequest;

        Call(Message request, BooleanSupplier isNeeded, Consumer<Message> callback) {
            this.needsWrite = !(request instanceof ReadEntries);
            this.isNeeded = isNeeded;
            this.callback = callback;
            this.sentRequest = channel.sendRequest(request, timeoutNanos, this::handleResult, Long.MAX_VALUE, callback);
        }

        private void handleResult(Message result) {
            if (result instanceof Failure timeout && sentRequest.isPending()) {
                probeReplica(timeout);
            } else {
                callback.accept(result);
            }
        }

        private void probeReplica(Failure timeout) {
            if (!sentRequest.isPending()) {
                return;
            }
            if (!isNeeded.getAsBoolean()) {
                fail(timeout);
                return;
            }
            sendProbe(result -> {
                result.release();
                if (sentRequest.isPending()) {
                    handleProbeResult(result, timeout);
                }
            });
        }

        private void handleProbeResult(Message result, Failure timeout) {
            long elapsedNanos = context.loop.getNanos() - startNanos;
            if (!(result instanceof ReplicaProgress(long stalledNanos))) {
                fail(result instanceof Failure failure && failure.code() == ErrorCode.FENCED ? failure : timeout);
            } else if (needsWrite && stalledNanos > timeoutNanos) {
                fail(timeout);
            } else if (elapsedNanos >= limitNanos) {
                limitNanos = 2 * elapsedNanos;
                fail(timeout);
            } else {
                context.schedule(timeoutNanos, () -> probeReplica(timeout));
            }
        }

        private void fail(Failure failure) {
            sentRequest.cancel();
            callback.accept(failure);
        }
    }
}
