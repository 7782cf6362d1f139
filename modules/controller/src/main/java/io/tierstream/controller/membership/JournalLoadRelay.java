package io.tierstream.controller.membership;

import io.tierstream.protocol.message.ControllerMessage.Heartbeat;
import io.tierstream.protocol.message.ControllerMessage.JournalLoads;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.JournalLoad;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.runtime.Connection;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Sends each store the {@link JournalLoad}s of all running nodes. Confined to the voter's loop. */
public final class JournalLoadRelay {
    /** A summary visits every node, so the heartbeats of this period share one. */
    private static final long SUMMARY_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final FailureDetector detector;
    private JournalLoads summary = new JournalLoads(List.of());
    private long summaryNanos = -SUMMARY_LIFETIME_NANOS;
    private boolean anyJournalHalfFull;

    public JournalLoadRelay(FailureDetector detector) {
        this.detector = detector;
    }

    /** The loads share the packet of an acknowledgement. While some journal is half full, every heartbeat gets them. */
    public void answerHeartbeat(Connection connection, Heartbeat heartbeat, ClusterView view) {
        if (heartbeat.journalLoad() == null
                || !heartbeat.node().roles().contains(NodeInfo.Role.STORE)
                || !FailureDetector.isRegistered(view, heartbeat.node())) {
            return;
        }
        if (detector.getClockNanos() - summaryNanos >= SUMMARY_LIFETIME_NANOS) {
            summaryNanos = detector.getClockNanos();
            summary = new JournalLoads(detector.selectLiveSessions(view).values().stream()
                    .<JournalLoad>mapMulti((session, consumer) -> {
                        JournalLoad load = session.heartbeat.journalLoad();
                        if (load != null && load.capacityBytes() > 0) {
                            consumer.accept(load);
                        }
                    })
                    .toList());
            anyJournalHalfFull = summary.loads().stream().anyMatch(load -> load.freeBytes() < load.capacityBytes() / 2);
        }
        if (anyJournalHalfFull || detector.isLatestHeartbeatAcknowledged(connection)) {
            connection.send(summary);
        }
    }
}
