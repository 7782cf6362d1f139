package io.tierstream.controller.ratis;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/**
 * Forwards the entries and snapshots of Ratis, in order, to the listener on the controller's loop, and keeps the snapshot
 * files. Ratis applies entries and takes snapshots on one thread of its own.
 */
final class RatisStateMachine extends BaseStateMachine {
    private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage() {
        // Follows every takeSnapshot, and would report a snapshot in progress as lacking its checksum.
        @Override
        public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) throws IOException {
            if (snapshotWrite == null) {
                super.cleanupOldSnapshots(policy);
            }
        }
    };
    private final LoopBridge bridge;
    private final @Nullable CommitIndexFile commitIndexFile;
    private final Executor executor;
    private final Consumer<Throwable> writeFailureHandler;
    private volatile @Nullable RaftMetadataFiles metadataFiles;
    private @Nullable CompletableFuture<SingleFileSnapshotInfo> snapshotWrite;

    /** {@code commitIndexFile} is null unless this is the only voter. */
    RatisStateMachine(
            LoopBridge bridge,
            @Nullable CommitIndexFile commitIndexFile,
            Executor executor,
            Consumer<Throwable> writeFailureHandler) {
        this.bridge = bridge;
        this.commitIndexFile = commitIndexFile;
        this.executor = executor;
        this.writeFailureHandler = writeFailureHandler;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage) throws IOException {
        super.initialize(server, groupId, raftStorage);
        storage.init(raftStorage);
        metadataFiles = new RaftMetadataFiles(
                raftStorage.getStorageDir().getCurrentDir().toPath());
        getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return storage;
    }

    /** Called before a snapshot from the leader replaces the snapshot directory. */
    @Override
    public void pause() {
        getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING);
        getLifeCycle().compareAndTransition(LifeCycle.State.PAUSING, LifeCycle.State.PAUSED);
    }

    @Override
    public void reinitialize() throws IOException {
        snapshotWrite = null;
        getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        byte[] content = entry.getStateMachineLogEntry().getLogData().toByteArray();
        if (content.length > 0) { // An empty entry is the barrier of a restarted voter.
            saveCommitIndex(entry);
            bridge.applyEntry(entry.getIndex(), content);
        }
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        return CompletableFuture.completedFuture(Message.EMPTY);
    }

    /**
     * Writes the snapshot in the background, so that entries are applied meanwhile. Ratis repeats this call after each
     * batch of entries until it returns an index.
     */
    @Override
    public long takeSnapshot() throws IOException {
        if (snapshotWrite == null) {
            TermIndex position = getLastAppliedTermIndex();
            if (position.getIndex() < bridge.getDeliveredIndex()) {
                return RaftLog.INVALID_LOG_INDEX; // The listener is ahead of this reopened server.
            }
            snapshotWrite = bridge.captureSnapshot()
                    .thenApplyAsync(encoder -> writeSnapshot(position, encoder.get()), executor);
        }
        CompletableFuture<SingleFileSnapshotInfo> write = snapshotWrite;
        if (!write.isDone()) {
            return RaftLog.INVALID_LOG_INDEX;
        }
        snapshotWrite = null;
        try {
            return storage.updateLatestSnapshot(write.join()).getIndex();
        } catch (CompletionException exception) {
            throw new IOException("cannot write a snapshot of the controller", exception.getCause());
        }
    }

    @Override
    public void notifyLeaderChanged(RaftGroupMemberId member, RaftPeerId leaderId) {
        bridge.refreshLeader();
    }

    @Override
    public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto configuration) {
        LogEntryProto entry = LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setConfigurationEntry(configuration)
                .build();
        try {
            saveConfiguration(entry);
        } catch (IOException exception) {
            notifyLogFailed(exception, entry);
        }
    }

    void saveConfiguration(LogEntryProto entry) throws IOException {
        Objects.requireNonNull(metadataFiles).saveConfiguration(entry);
    }

    @Override
    public void notifyLeaderReady() {
        bridge.refreshLeader();
    }

    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
        writeFailureHandler.accept(new IOException("cannot write the controller's log: " + cause, cause));
    }

    /** The exception stops Ratis from applying any further entry. */
    private void saveCommitIndex(LogEntryProto entry) {
        try {
            if (commitIndexFile != null) {
                commitIndexFile.saveIndex(entry.getIndex());
            }
        } catch (IOException exception) {
            notifyLogFailed(exception, entry);
            throw new UncheckedIOException(exception);
        }
    }

    private void loadSnapshot() throws IOException {
        SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
        if (snapshot == null) {
            return;
        }
        Path file = snapshot.getFile().getPath();
        if (snapshot.hasMd5()) {
            MD5FileUtil.verifySavedMD5(file.toFile(), MD5FileUtil.computeMd5ForFile(file.toFile()));
        }
        RaftDirectory.syncFile(file); // Ratis does not sync a snapshot that it has received.
        bridge.restoreSnapshot(snapshot.getIndex(), Files.readAllBytes(file));
        setLastAppliedTermIndex(snapshot.getTermIndex());
    }

    private SingleFileSnapshotInfo writeSnapshot(TermIndex position, byte[] bytes) {
        File file = storage.getSnapshotFile(position.getTerm(), position.getIndex());
        try {
            RaftDirectory.replaceFile(file.toPath(), bytes);
            var fileInfo = new FileInfo(file.toPath(), saveChecksum(file));
            RaftDirectory.syncFile(file.toPath());
            return new SingleFileSnapshotInfo(fileInfo, position);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** After a failed write, Ratis leaves an empty checksum file, with which it cannot list the snapshots. */
    private static MD5Hash saveChecksum(File snapshotFile) throws IOException {
        MD5Hash hash = MD5FileUtil.computeMd5ForFile(snapshotFile);
        try {
            MD5FileUtil.saveMD5File(snapshotFile, hash);
        } catch (IOException exception) {
            Files.deleteIfExists(MD5FileUtil.getDigestFileForFile(snapshotFile).toPath());
            throw exception;
        }
        return hash;
    }
}
