package io.tierstream.controller.ratis;

import io.tierstream.protocol.message.ControllerMessage.LogVerdict;
import io.tierstream.protocolserver.runtime.ConsensusLog;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Obtains the listener's verdict on a voter's whole log, which Ratis applies only after an election. Thread-safe. */
final class LogPreview {
    private static final Logger LOG = LoggerFactory.getLogger(LogPreview.class);

    private final ConsensusLog.Listener listener;
    private final LoopBridge bridge;

    private volatile boolean requested;
    private volatile @Nullable Replay replay;
    private volatile @Nullable Result result;

    private record Replay(TermIndex lastEntry, Supplier<LogVerdict> verdictSupplier) {}

    private record Result(TermIndex lastEntry, LogVerdict verdict) {}

    LogPreview(ConsensusLog.Listener listener, LoopBridge bridge) {
        this.listener = listener;
        this.bridge = bridge;
    }

    void requestVerdict() {
        requested = true;
    }

    /** Returns null unless there is a verdict on the log that ends at {@code lastEntry}. */
    @Nullable
    LogVerdict findVerdict(TermIndex lastEntry) {
        Result latest = result;
        return latest != null && latest.lastEntry.equals(lastEntry) ? latest.verdict : null;
    }

    /** Call it periodically, on one thread. It blocks while it replays the log. */
    void refreshVerdict(RaftServer.Division division) {
        Replay current = replay;
        if (!requested && current == null) {
            return;
        }
        try {
            TermIndex lastEntry = RaftCallHandler.getLastEntry(division);
            if (current == null || !current.lastEntry.equals(lastEntry)) {
                current = requested ? replayLog(division, lastEntry) : null;
                replay = current;
            }
            requested = false;
        } catch (IOException exception) {
            LOG.debug("The log was not replayed; the next poll retries", exception);
            return;
        }
        if (current != null) {
            Replay polled = current;
            bridge.runOnLoop(() -> result = new Result(polled.lastEntry, polled.verdictSupplier.get()));
        }
    }

    private Replay replayLog(RaftServer.Division division, TermIndex lastEntry) throws IOException {
        SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
        byte[] snapshotBytes = snapshot == null
                ? null
                : Files.readAllBytes(snapshot.getFiles().getFirst().getPath());
        List<byte[]> entries = new ArrayList<>();
        for (long index = snapshot == null ? 0 : snapshot.getIndex() + 1; index <= lastEntry.getIndex(); index++) {
            LogEntryProto entry = division.getRaftLog().get(index);
            if (entry == null) {
                throw new IOException("the entry with index=%d has been removed".formatted(index));
            }
            byte[] content = entry.getStateMachineLogEntry().getLogData().toByteArray();
            if (content.length > 0) {
                entries.add(content);
            }
        }
        if (!lastEntry.equals(RaftCallHandler.getLastEntry(division))) {
            throw new IOException("the log no longer ends at lastEntry=" + lastEntry);
        }
        return new Replay(lastEntry, listener.previewLog(snapshotBytes, entries));
    }
}
