package io.tierstream.journal.replica;

import io.tierstream.journal.JournalConfig;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.JournalLoad;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.rpc.Backoff;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.ProblemRegistry;
import io.tierstream.protocol.runtime.ServiceRegistry;
import io.tierstream.protocol.runtime.Timer;
import io.tierstream.protocolserver.runtime.Disk;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node's {@link JournalReplica} in service. After an I/O error it loads the directory again, as a new incarnation,
 * so that recovery treats the replica like one whose process has restarted. Confined to its event loop, including the constructor.
 */
public final class ReplicaSupervisor {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** A replica that fails sooner after its last failure is retried with a longer delay. */
    private static final long STABLE_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final EventLoop loop;
    private final JournalConfig config;
    private final Disk disk;
    private final ServiceRegistry registry;
    private final Consumer<Status> listener;
    private final Backoff backoff;
    private final ProblemRegistry.Reporter problemReporter;
    private NodeInfo self;
    private Status status;
    private JournalReplica replica;
    private @Nullable ClusterView view;
    private @Nullable Timer retryTimer;
    private Timer pollTimer;
    private long failureNanos;

    /**
     * The state of the replica.
     *
     * @param node what the node must announce, which lacks the journal role while the replica is out of service
     * @param problem why the replica cannot write, or empty
     */
    public record Status(NodeInfo node, String problem) {}

    /** {@code listener} receives each change of the status, which is at first {@code self} without a problem. */
    public ReplicaSupervisor(
            EventLoop loop,
            NodeInfo self,
            JournalConfig config,
            Disk disk,
            ServiceRegistry registry,
            Consumer<Status> listener) {
        this.loop = loop;
        this.self = self;
        this.config = config;
        this.disk = disk;
        this.registry = registry;
        this.listener = listener;
        this.problemReporter = loop.getProblemRegistry().createReporter(ProblemCode.JOURNAL_FAILED);
        this.backoff = new Backoff(loop, MIN_RETRY_DELAY_NANOS, MAX_RETRY_DELAY_NANOS);
        this.status = new Status(self, "");
        this.failureNanos = loop.getNanos();
        this.replica = new JournalReplica(loop, self, config, disk, registry, this::handleFailure);
        this.pollTimer = loop.schedule(POLL_INTERVAL_NANOS, this::pollReplica);
    }

    public void onViewChanged(ClusterView newView) {
        view = newView;
        replica.onViewChanged(newView);
    }

    public JournalLoad getLoad() {
        return replica.getLoad();
    }

    public void close() {
        pollTimer.cancel();
        problemReporter.clearProblem();
        if (retryTimer != null) {
            retryTimer.cancel();
        } else {
            replica.close();
        }
    }

    /** A stalled replica keeps its role: owners commit without it, and all disks of a saturated cluster may be slow. */
    private void pollReplica() {
        pollTimer = loop.schedule(POLL_INTERVAL_NANOS, this::pollReplica);
        if (replica.isServing()) {
            long timeoutNanos = config.replicaTimeoutNanos();
            String problem = replica.getStalledNanos() <= timeoutNanos
                    ? ""
                    : "the journal's disk has completed no write for more than %d ms"
                            .formatted(timeoutNanos / 1_000_000);
            setStatus(new Status(self, problem));
        }
    }

    private void handleFailure(String cause) {
        if (loop.getNanos() - failureNanos > STABLE_NANOS) {
            backoff.reset();
        }
        failureNanos = loop.getNanos();
        retryTimer = backoff.scheduleRetry(this::reopenReplica);
        setStatus(new Status(status.node.withFailedJournal(), "the journal replica is out of service: " + cause));
    }

    private void reopenReplica() {
        retryTimer = null;
        self = self.withJournalIncarnation(loop.getRandom().nextLong(1, Long.MAX_VALUE));
        replica = new JournalReplica(loop, self, config, disk, registry, this::handleFailure);
        if (view != null) {
            replica.onViewChanged(view);
        }
    }

    private void setStatus(Status newStatus) {
        if (!newStatus.equals(status)) {
            status = newStatus;
            if (newStatus.problem.isEmpty()) {
                problemReporter.clearProblem();
            } else {
                problemReporter.raiseProblem(newStatus.problem);
            }
            listener.accept(newStatus);
        }
    }
}
