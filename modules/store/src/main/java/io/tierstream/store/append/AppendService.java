package io.tierstream.store.append;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.message.SegmentMessage.QuotaShare;
import io.tierstream.protocol.model.AppendTimes;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.state.KeyScanner;
import io.tierstream.store.state.StoreRecord.AppendTimeAdvanced;
import io.tierstream.store.throttle.AppendThrottle;
import io.tierstream.store.throttle.BacklogMemory;
import io.tierstream.store.throttle.ConnectionStarter;
import io.tierstream.store.throttle.InputGate;
import io.tierstream.store.throttle.SteadyRates;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;

/** The append side of a container: its connections, and the parts that their requests share. Confined to its loop. */
public final class AppendService {
    private final ContainerContext context;
    private final AppendThrottle throttle;
    private final BatchingMeter batchingMeter;
    private final WriterAdmission admission;
    private final InputGate gate;
    private final ConnectionStarter connectionStarter;
    private final AppendPipeline pipeline;
    private final NativeRequest.Services nativeServices;
    private final Map<Long, Set<AppendConnection>> connectionsByAwaitedSegment = new TreeMap<>();

    /** {@code hourListener} gets the start of each hour of append time, before the first append in it. */
    public AppendService(
            ContainerContext context,
            LoadMeter loadMeter,
            WriterMemory writerMemory,
            SteadyRates steadyRates,
            BacklogMemory backlogMemory,
            Executor workers,
            Executor urgentExecutor,
            LongConsumer hourListener) {
        this.context = context;
        this.connectionStarter = new ConnectionStarter(context.loop());
        this.gate = new InputGate(context, steadyRates, connectionStarter);
        this.throttle = new AppendThrottle(context, backlogMemory);
        this.batchingMeter = new BatchingMeter(context.loop().getNanos());
        this.admission =
                new WriterAdmission(context.loop(), context.state().getWriters(), writerMemory, context.budget());
        this.pipeline = new AppendPipeline(context, admission, throttle, loadMeter, batchingMeter, hourListener);
        this.nativeServices = new NativeRequest.Services(
                context.state(),
                pipeline,
                throttle,
                new ThrottleNotifier(context, throttle, loadMeter),
                loadMeter,
                new DictionaryTable(),
                new DictionaryTrainer(context, workers, urgentExecutor),
                new KeyScanner());
    }

    public void close() {
        admission.close();
        throttle.close();
    }

    public AppendConnection createConnection(Connection connection) {
        return new AppendConnection(this, context.writer(), connection);
    }

    public ConnectionStarter getConnectionStarter() {
        return connectionStarter;
    }

    InputGate getInputGate() {
        return gate;
    }

    public void setQuotaShares(List<QuotaShare> shares) {
        throttle.setQuotaShares(shares);
    }

    BatchingMeter getBatchingMeter() {
        return batchingMeter;
    }

    /** Returns the least time between two pushes to a tail reader. */
    public long getPushIntervalNanos() {
        return batchingMeter.getIntervals().pushNanos();
    }

    /** A loop that the gate keeps below saturation counts as full, or the controller would never activate another. */
    public boolean isLimitedByCpu() {
        return gate.isLimitedByCpu();
    }

    public AppendThrottle getThrottle() {
        return throttle;
    }

    public boolean isPacing() {
        return throttle.isPacing();
    }

    /** Resumes paused connections in round-robin order. */
    public void onCommitted() {
        AppendTimes times = context.writer().getCommitMeter().getQuorumTimes();
        batchingMeter.recordCommit(times.replicaMicros(), times.syncMicros());
        gate.onCommitted();
    }

    /** Tells the connections that were refused by a pending segment to resend. */
    public void notifySegmentReady(long segmentId) {
        Set<AppendConnection> connections = connectionsByAwaitedSegment.remove(segmentId);
        if (connections != null) {
            connections.forEach(connection -> connection.sendSegmentReady(segmentId));
        }
    }

    /**
     * Ensures that no later append is stamped before {@code timeMicros}, even by an owner with a slower clock. Throws a
     * retryable failure while that time is in the future, so that a reader's clock cannot move append times.
     */
    public void advanceAppendTime(long timeMicros) {
        if (timeMicros <= context.state().getMinAppendTimeMicros()) {
            return;
        }
        long clockMicros = context.clock().getTimeMicros();
        if (clockMicros < timeMicros) {
            throw new TierstreamException(
                    ErrorCode.UNAVAILABLE,
                    "timeMicros=%d is after the store's clockMicros=%d".formatted(timeMicros, clockMicros));
        }
        context.writer().appendRecord(new AppendTimeAdvanced(timeMicros));
    }

    long getNanos() {
        return context.loop().getNanos();
    }

    /** Returns the earliest time at which the message that is being handled may have arrived. */
    long getArrivalNanos() {
        return context.loop().getNanos() - context.loop().getInputDelayNanos();
    }

    AppendPipeline getPipeline() {
        return pipeline;
    }

    void awaitSegment(AppendConnection connection, long segmentId) {
        connectionsByAwaitedSegment
                .computeIfAbsent(segmentId, _ -> new LinkedHashSet<>())
                .add(connection);
    }

    void removeConnection(AppendConnection connection) {
        gate.removeInput(connection);
        connectionsByAwaitedSegment.values().removeIf(waiters -> waiters.remove(connection) && waiters.isEmpty());
    }

    long addDictionary(Bytes dictionary) {
        return nativeServices.dictionaries().addDictionary(dictionary);
    }

    /** Handles a validated request, and queues its result. */
    void handleRequest(AppendConnection connection, ByteBuf batches, int plainBytes, long arrivalNanos) {
        long startBytes = context.writer().getUncommittedBytes();
        pipeline.beginRequest();
        var request = new NativeRequest(nativeServices, connection, batches);
        request.appendBatches();
        pipeline.finishRequest();
        gate.recordRequest(
                connection,
                request.getStreamId(),
                context.writer().getUncommittedBytes() - startBytes,
                plainBytes,
                pipeline.getNanos());
        connection.queueResult(arrivalNanos);
    }

    /** Returns how much writer state a split may add to this node. */
    public long getInheritableBytes() {
        return admission.getInheritableBytes();
    }

    public long getInheritanceLimitBytes() {
        return admission.getInheritanceLimitBytes();
    }
}
