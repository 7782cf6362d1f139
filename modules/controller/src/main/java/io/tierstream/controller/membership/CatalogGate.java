package io.tierstream.controller.membership;

import io.tierstream.controller.state.MetadataState;
import io.tierstream.protocol.message.ControllerMessage.ConfigureStream;
import io.tierstream.protocol.message.ControllerMessage.CreateStream;
import io.tierstream.protocol.message.ControllerMessage.GetCurrentLayout;
import io.tierstream.protocol.message.ControllerMessage.GetLayout;
import io.tierstream.protocol.message.ControllerMessage.ListStreams;
import io.tierstream.protocol.message.ControllerMessage.PrepareUpdate;
import io.tierstream.protocol.message.ControllerMessage.ScaleStream;
import io.tierstream.protocol.message.FenceMessage.Phase;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.RetentionMessage.DeleteStream;
import io.tierstream.protocol.message.RetentionMessage.TruncateStream;
import io.tierstream.protocol.message.TopicMessage.CheckPartitionChange;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ProblemCode;

/**
 * Keeps a leader from answering for streams until the stores have compared their logs with the bucket. Only the bucket tells a
 * first start from empty voters that found a second cluster, and a restart from a rollback of all data directories. A cluster
 * that has had streams continues without the comparison during an outage of the object store. Confined to its event loop.
 */
public final class CatalogGate {
    private final MetadataState state;
    private final FailureDetector detector;
    private final FenceRelay fenceRelay;

    public CatalogGate(MetadataState state, FailureDetector detector, FenceRelay fenceRelay) {
        this.state = state;
        this.detector = detector;
        this.fenceRelay = fenceRelay;
    }

    /** Returns why {@code request} must be repeated later, or an empty string. */
    public String findRefusal(Message request) {
        ClusterView view = state.getView();
        if (fenceRelay.hasReached(Phase.CHECKED) || view.pendingRestore() != null || !isStreamRequest(request)) {
            return "";
        }
        if (view.members().stream()
                .anyMatch(member -> detector.hasProblem(member.node().nodeId(), ProblemCode.BUCKET_DIVERGED))) {
            return "the bucket has a later history than the data directories; see bucket_diverged in cluster status";
        }
        if (state.getStreams().isUnused()) {
            return "the cluster is new, and its stores have yet to confirm that no other cluster owns the bucket; see cluster status";
        }
        return fenceRelay.hasReached(Phase.COMPARED)
                ? ""
                : "the cluster has restarted, and its containers have yet to compare their logs with the bucket; see cluster status";
    }

    private static boolean isStreamRequest(Message request) {
        return switch (request) {
            case GetLayout _, GetCurrentLayout _, ListStreams _ -> true;
            case CreateStream _, ScaleStream _, PrepareUpdate _, ConfigureStream _ -> true;
            case TruncateStream _, DeleteStream _, CheckPartitionChange _ -> true;
            default -> false;
        };
    }
}
