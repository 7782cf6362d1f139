package io.tierstream.controller.scaling;

import io.tierstream.controller.config.ControllerConfig;
import io.tierstream.controller.state.Command.StartEpoch;
import io.tierstream.controller.state.MetadataState;
import io.tierstream.controller.state.Operation;
import io.tierstream.controller.state.StreamState;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.SegmentMessage.GetLoad;
import io.tierstream.protocol.message.SegmentMessage.LoadReport;
import io.tierstream.protocol.model.CheckpointSpace;
import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.rpc.ContainerClient;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Polls every container for its load and submits the decisions of the {@link ScalingPolicy}, for one leadership. With
 * automatic scaling off, the polls still inform placement. Confined to its event loop.
 */
public final class AutoScaler {
    /** A surge overloads hundreds of segments in one report, whose activations would otherwise occupy the containers at once. */
    private static final long NANOS_PER_SUCCESSOR = 500_000;

    /** A round is planned this part of the poll interval after its polls. A later report counts in the next round. */
    private static final int REPORT_WAIT_DIVISOR = 8;

    private final EventLoop loop;
    private final ControllerConfig.Scaling config;
    private final MetadataState state;
    private final Placement placement;
    private final ContainerClient containers;
    private final Supplier<List<Integer>> slowNodeIds;
    private final SplitRefusalMonitor refusals;
    private final ScalingPolicy policy;
    private final BiConsumer<StartEpoch, Consumer<Message>> submitter;
    private final BiConsumer<Integer, CheckpointSpace> spaceListener;
    private final Set<Integer> pollingContainerIds = new HashSet<>();
    private final QuotaAllocator quotas = new QuotaAllocator(this::findQuota);
    private long nextSubmissionNanos;
    private boolean closed;

    public AutoScaler(
            EventLoop loop,
            ControllerConfig.Scaling config,
            MetadataState state,
            Placement placement,
            ContainerClient containers,
            Supplier<List<Integer>> slowNodeIds,
            BiConsumer<StartEpoch, Consumer<Message>> submitter,
            BiConsumer<Integer, CheckpointSpace> spaceListener) {
        this.loop = loop;
        this.config = config;
        this.state = state;
        this.placement = placement;
        this.containers = containers;
        this.refusals = new SplitRefusalMonitor(
                loop, state.getStreams(), config.pollInterval().toNanos());
        this.policy = new ScalingPolicy(config, state.getStreams(), placement, refusals, loop.getNanos());
        this.slowNodeIds = slowNodeIds;
        this.submitter = submitter;
        this.spaceListener = spaceListener;
        this.nextSubmissionNanos = loop.getNanos();
        loop.execute(this::runRound);
    }

    public void onOperationStarted(Operation operation) {
        if (operation.phase() == Operation.Phase.ACTIVATE || operation.phase() == Operation.Phase.DELETE) {
            policy.onSegmentsReplaced(operation, loop.getNanos());
        }
    }

    public void close() {
        closed = true;
        refusals.close();
    }

    private void runRound() {
        if (closed) {
            return;
        }
        if (config.enabled()) {
            refusals.updateProblem();
        }
        List<Integer> avoidedNodeIds = slowNodeIds.get();
        for (Ownership container : state.getView().containers()) {
            if (pollingContainerIds.add(container.containerId())) {
                pollContainer(container.containerId(), avoidedNodeIds);
            }
        }
        loop.schedule(config.pollInterval().toNanos() / REPORT_WAIT_DIVISOR, this::submitPlans);
        loop.schedule(config.pollInterval().toNanos(), this::runRound);
    }

    private void pollContainer(int containerId, List<Integer> avoidedNodeIds) {
        containers.sendRequest(
                containerId,
                new GetLoad(quotas.computeShares(containerId), avoidedNodeIds),
                LoadTracker.MAX_REPORT_AGE_NANOS,
                result -> {
                    pollingContainerIds.remove(containerId);
                    if (!closed && result instanceof LoadReport report) {
                        quotas.recordReport(containerId, report);
                        spaceListener.accept(containerId, report.checkpointSpace());
                        policy.recordReport(containerId, report, loop.getNanos());
                    }
                });
    }

    private long findQuota(long streamId) {
        StreamState stream = state.getStreams().findStream(streamId);
        return stream == null ? 0 : stream.getInfo().config().quotaBytesPerSecond();
    }

    private void submitPlans() {
        if (closed) {
            return;
        }
        if (config.enabled()) {
            policy.planRound(loop.getNanos()).forEach(this::submitInTurn);
        } else {
            placement.startRound();
        }
    }

    /** The delay ends well before the next report, which would call for the same epoch again. */
    private void submitInTurn(StartEpoch epoch) {
        long delayNanos = Math.clamp(
                nextSubmissionNanos - loop.getNanos(), 0, config.pollInterval().toNanos() / 2);
        int successorCount = epoch.replacements().stream()
                .mapToInt(replacement -> replacement.successors().size())
                .sum();
        nextSubmissionNanos = loop.getNanos() + delayNanos + successorCount * NANOS_PER_SUCCESSOR;
        loop.schedule(delayNanos, () -> {
            if (!closed) {
                submitter.accept(epoch, result -> {
                    if (successorCount > 1) {
                        recordSplitResult(epoch.streamId(), result);
                    }
                });
            }
        });
    }

    /** After a failure, the policy decides again from the next reports. */
    private void recordSplitResult(long streamId, Message result) {
        if (result instanceof Failure failure) {
            refusals.recordRefusal(streamId, failure.message());
        } else {
            refusals.recordSplit(streamId);
        }
    }
}
