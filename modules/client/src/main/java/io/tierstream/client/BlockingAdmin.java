package io.tierstream.client;

import io.tierstream.client.admin.AdminOperations;
import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link Admin} that runs {@link AdminOperations} on one of the client's loops and waits for them. */
final class BlockingAdmin implements Admin {
    private final ClientLoop loop;
    private final AdminOperations operations;

    BlockingAdmin(ClientLoop loop) {
        this.loop = loop;
        this.operations = new AdminOperations(loop.getCluster());
    }

    @Override
    public Layout createStream(String name, StreamConfig config, List<Bytes> splitKeys) {
        return loop.runOperation(() -> operations.createStream(name, config, splitKeys));
    }

    @Override
    public Layout updateStream(String name, StreamUpdate update) {
        return loop.runOperation(() -> operations.updateStream(name, update));
    }

    @Override
    public List<StreamInfo> listStreams() {
        return loop.runOperation(operations::listStreams);
    }

    @Override
    public Layout getLayout(String name) {
        return loop.runOperation(() -> operations.getLayout(name));
    }

    @Override
    public StreamDescription describeStream(String name) {
        return loop.runOperation(() -> operations.describeStream(name));
    }

    @Override
    public Layout scaleStream(String name, List<Bytes> splitKeys, List<Bytes> mergeKeys) {
        return loop.runOperation(() -> operations.scaleStream(name, splitKeys, mergeKeys));
    }

    @Override
    public void flushStream(String name) {
        loop.runOperation(() -> operations.flushStream(name));
    }

    @Override
    public List<String> listChunkUrls(
            String name, Bytes keyPrefix, @Nullable Instant fromTime, @Nullable Instant toTime) {
        return loop.runOperation(() -> operations.listChunkUrls(name, keyPrefix, fromTime, toTime));
    }

    @Override
    public ClusterStatus getClusterStatus() {
        return loop.runOperation(operations::getClusterStatus);
    }

    @Override
    public void declareNodeLost(int nodeId) {
        loop.runOperation(() -> operations.declareNodeLost(nodeId));
    }
}
