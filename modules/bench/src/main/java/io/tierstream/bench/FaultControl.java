package io.tierstream.bench;

import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.message.MetricsMessage.ContainerMetrics;
import io.tierstream.protocol.model.ClusterView;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Injects faults into a cluster that a benchmark started. Its methods block. Thread-safe for distinct nodes. */
public interface FaultControl {
    List<Integer> getNodeIds();

    /** Returns the number of journal copies. */
    int getReplicationFactor();

    /** Returns whether the node's process is running or paused. */
    boolean isNodeRunning(int nodeId) throws IOException;

    /** Sends SIGKILL, and waits until the process has ended. */
    void killNode(int nodeId) throws IOException;

    /** Sends SIGTERM, and waits until the process has ended. */
    void stopNode(int nodeId) throws IOException;

    /** Sends SIGSTOP. */
    void pauseNode(int nodeId) throws IOException;

    /** Sends SIGCONT. */
    void resumeNode(int nodeId) throws IOException;

    /** Launches a node that is not running, and returns without waiting for it to serve. */
    void startNode(int nodeId) throws IOException;

    /** Launches an additional node, and returns its id without waiting for it to serve. */
    int addNode() throws IOException;

    /** Deletes the data directory of a node that is not running. */
    void wipeDisk(int nodeId) throws IOException;

    /** Copies the data directory of a node that is not running, and replaces its previous copy. */
    void saveDiskCopy(int nodeId) throws IOException;

    /** Replaces the data directory of a node that is not running with its copy, which this consumes. */
    void restoreDiskCopy(int nodeId) throws IOException;

    /** Flips random bits in the journal files of a node that is not running. */
    void corruptJournal(int nodeId, RandomGenerator random) throws IOException;

    /** Sends SIGSTOP to the object store. */
    void pauseObjectStore() throws IOException;

    /** Sends SIGCONT to the object store. */
    void resumeObjectStore() throws IOException;

    /** Kills the object store, starts it again, and waits until it listens. */
    void restartObjectStore() throws IOException;

    /** Replaces all faults of the object store. */
    void setObjectStoreFaults(ObjectStoreFaults faults) throws IOException;

    ObjectStoreCounters getObjectStoreCounters() throws IOException;

    /** Returns the status if a voter answers within {@code timeout}. It includes the id of the controller's leader. */
    Optional<ClusterStatus> fetchStatus(Duration timeout);

    /** Returns the metrics of the containers of {@code view} that answer within {@code timeout} each. */
    List<ContainerMetrics> fetchContainerMetrics(ClusterView view, Duration timeout);

    Path getDataDirectory(int nodeId);

    /** Returns the directory in which each object is the file with its key as the relative path. */
    Path getBucketDirectory();

    /** Copies the logs of all processes to a new directory that outlives the cluster, and returns it. */
    Path saveLogs() throws IOException;

    /** The successful requests since the object store started. */
    record ObjectStoreCounters(long putCount, long putBytes, long getCount, long getBytes, long copiedBytes) {}

    /**
     * The behaviour of the object store.
     *
     * @param writeBytesPerSecond the limit of all uploads together, or 0 for none
     * @param errorRate the fraction of requests that fail; 1 is an outage
     */
    record ObjectStoreFaults(Duration putLatency, Duration getLatency, long writeBytesPerSecond, double errorRate) {
        public static final ObjectStoreFaults NONE = new ObjectStoreFaults(Duration.ZERO, Duration.ZERO, 0, 0);
        public static final ObjectStoreFaults OUTAGE = new ObjectStoreFaults(Duration.ZERO, Duration.ZERO, 0, 1);
    }
}
