package io.tierstream.journal.replica;

import io.netty.buffer.ByteBuf;
import io.tierstream.journal.EntryChecks;
import io.tierstream.journal.replica.EntryStore.Purpose;
import io.tierstream.protocol.message.JournalMessage.AppendEntry;
import io.tierstream.protocol.message.JournalMessage.ConfirmSession;
import io.tierstream.protocol.message.JournalMessage.Entries;
import io.tierstream.protocol.message.JournalMessage.EntryInfo;
import io.tierstream.protocol.message.JournalMessage.Fence;
import io.tierstream.protocol.message.JournalMessage.Inventory;
import io.tierstream.protocol.message.JournalMessage.LogStart;
import io.tierstream.protocol.message.JournalMessage.OpenSession;
import io.tierstream.protocol.message.JournalMessage.Origin;
import io.tierstream.protocol.message.JournalMessage.ProbeReplica;
import io.tierstream.protocol.message.JournalMessage.ReadEntries;
import io.tierstream.protocol.message.JournalMessage.RelayTruncation;
import io.tierstream.protocol.message.JournalMessage.ReplicaProgress;
import io.tierstream.protocol.message.JournalMessage.ReserveSpace;
import io.tierstream.protocol.message.JournalMessage.WriteEntries;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Response;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves the journal protocol from an {@link EntryStore}, and enforces fences. Confined to the replica's event loop. */
final class ReplicaServer {
    private final NodeInfo self;
    private final EntryStore store;
    private final MonitoredDisk disk;
    private final ReadQueue reads;
    private final BiConsumer<RelayTruncation, Consumer<Message>> truncationRelay;
    private final Set<Peer> peers = new LinkedHashSet<>();
    private final List<AppendSession> sessions = new ArrayList<>();
    private boolean closed;

    ReplicaServer(
            NodeInfo self,
            EntryStore store,
            MonitoredDisk disk,
            BiConsumer<RelayTruncation, Consumer<Message>> truncationRelay) {
        this.self = self;
        this.store = store;
        this.disk = disk;
        this.reads = new ReadQueue(store);
        disk.setWriteListener(reads::recordWrite);
        this.truncationRelay = truncationRelay;
    }

    ConnectionHandler acceptConnection(Connection connection) {
        var peer = new Peer(connection);
        peers.add(peer);
        if (closed) {
            peer.close();
        }
        return peer;
    }

    void handleStoreProgress() {
        sessions.forEach(AppendSession::handleStoreProgress);
        Collections.rotate(sessions, 1); // Sessions take turns at being first for scarce space.
    }

    void refreshSessions(boolean heartbeat) {
        sessions.forEach(session -> session.refreshStatus(heartbeat));
    }

    void close() {
        closed = true;
        List.copyOf(peers).forEach(Peer::close);
    }

    private void checkDestination(String clusterId, int replicaNodeId) {
        if (!clusterId.equals(store.getClusterId()) || replicaNodeId != self.nodeId()) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "a request for nodeId=%d of clusterId=%s reached nodeId=%d of clusterId=%s"
                            .formatted(replicaNodeId, clusterId, self.nodeId(), store.getClusterId()));
        }
    }

    /** Checks the sender, fences the earlier owners of its container, and returns that container. */
    private ContainerEntries admitOwner(Origin origin) {
        checkDestination(origin.clusterId(), origin.replicaNodeId());
        ContainerEntries container = store.getEntryIndex().getContainer(origin.containerId());
        if (origin.ownerEpoch() < container.fenceEpoch) {
            throw new TierstreamException(
                    ErrorCode.FENCED,
                    "ownerEpoch=%d of containerId=%d is superseded by ownerEpoch=%d"
                            .formatted(origin.ownerEpoch(), origin.containerId(), container.fenceEpoch));
        }
        if (origin.ownerEpoch() > container.fenceEpoch) {
            container.fenceEpoch = origin.ownerEpoch();
            endSession(
                    origin.containerId(),
                    new Failure(
                            ErrorCode.FENCED,
                            "ownerEpoch=%d has fenced containerId=%d"
                                    .formatted(origin.ownerEpoch(), origin.containerId())));
        }
        return container;
    }

    private void endSession(int containerId, Failure failure) {
        for (Peer peer : List.copyOf(peers)) {
            if (peer.session != null && peer.session.getOrigin().containerId() == containerId) {
                peer.refuse(failure);
            }
        }
    }

    private static TierstreamException createUnexpectedMessageError(Message message) {
        return new TierstreamException(
                ErrorCode.INVALID_ARGUMENT,
                "a journal replica does not accept %s here"
                        .formatted(message.getClass().getSimpleName()));
    }

    /** Does not take ownership of {@code body}. */
    private void handleRequest(Connection connection, Message body, Consumer<Message> respond) {
        try {
            switch (body) {
                case Fence fence -> {
                    ContainerEntries container = admitOwner(fence.origin());
                    store.syncFence(container, () -> respond.accept(createInventory(container, fence)));
                }
                case ReadEntries read -> reads.addRead(connection, admitOwner(read.origin()), read, respond);
                case ProbeReplica probe -> {
                    admitOwner(probe.origin());
                    respond.accept(new ReplicaProgress(disk.getStalledNanos()));
                }
                case WriteEntries write -> writeCopies(admitOwner(write.origin()), write, respond);
                case RelayTruncation relay -> truncationRelay.accept(relay, respond);
                default -> throw createUnexpectedMessageError(body);
            }
        } catch (TierstreamException exception) {
            respond.accept(Failure.of(exception));
        }
    }

    private Inventory createInventory(ContainerEntries container, Fence fence) {
        return new Inventory(
                self.getJournalIncarnation(),
                fence.incarnations().stream().filter(store::knowsIncarnation).toList(),
                container.getStart(),
                container.commitIndex,
                container.getRanges());
    }

    private void writeCopies(ContainerEntries container, WriteEntries request, Consumer<Message> respond) {
        Entries entries = request.entries();
        ByteBuf content = entries.content();
        if (entries.firstIndex() < 0 || !EntryChecks.isIntact(entries)) {
            throw new TierstreamException(
                    ErrorCode.DATA_CORRUPT,
                    "the entries from firstIndex=%d are malformed or failed their checksums"
                            .formatted(entries.firstIndex()));
        }
        Purpose repairPurpose = request.surplus() ? Purpose.SURPLUS_REPAIR : Purpose.REPAIR;
        if (!store.hasSpace(request.recovery() ? Purpose.RECOVERY : repairPurpose, content.readableBytes())) {
            throw new TierstreamException(
                    ErrorCode.THROTTLED,
                    "the journal of nodeId=%d has no space for %d bytes"
                            .formatted(self.nodeId(), content.readableBytes()));
        }
        long index = entries.firstIndex();
        long lastIndex = index + entries.infos().size() - 1;
        int position = content.readerIndex();
        for (EntryInfo info : entries.infos()) {
            ByteBuf entry = content.slice(position, info.length());
            store.writeEntry(
                    new BatchWriter.Entry(
                            container.containerId, entries.writerEpoch(), index, 0, info.checksum(), entry),
                    index == lastIndex ? () -> respond.accept(new Success()) : () -> {});
            position += info.length();
            index++;
        }
    }

    private final class Peer implements ConnectionHandler {
        private final Connection connection;
        private @Nullable AppendSession session;

        Peer(Connection connection) {
            this.connection = connection;
        }

        @Override
        public void onMessage(Connection source, Message message) {
            if (session != null && message instanceof AppendEntry entry) {
                Failure failure = session.acceptEntry(entry);
                if (failure != null) {
                    refuse(failure);
                }
                return;
            }
            try {
                handleControlMessage(message);
            } catch (TierstreamException exception) {
                refuse(Failure.of(exception));
            } finally {
                message.release();
            }
        }

        @Override
        public void onClosed(Connection source) {
            close();
        }

        void refuse(Failure failure) {
            connection.send(failure);
            close();
        }

        void close() {
            connection.close();
            peers.remove(this);
            reads.dropReads(connection);
            if (session != null) {
                sessions.remove(session);
                session.close();
            }
        }

        private void handleControlMessage(Message message) {
            if (session != null && message instanceof LogStart start) {
                store.advanceStart(session.getOrigin().containerId(), start);
            } else if (session != null && message instanceof ReserveSpace(long byteCount)) {
                session.reserveSpace(byteCount);
            } else if (session != null && message instanceof ConfirmSession(long round)) {
                session.confirmRound(round);
            } else if (session == null && message instanceof OpenSession(Origin origin)) {
                ContainerEntries container = admitOwner(origin);
                // A session that is not being read cannot see that its owner has abandoned it.
                endSession(
                        origin.containerId(), new Failure(ErrorCode.UNAVAILABLE, "a newer session replaces this one"));
                session = new AppendSession(connection, origin, store, self.getJournalIncarnation());
                sessions.add(session);
                store.syncFence(container, session::sendStatus);
            } else if (message instanceof Request(long requestId, Message body)) {
                handleRequest(connection, body, result -> connection.send(new Response(requestId, result)));
            } else {
                throw createUnexpectedMessageError(message);
            }
        }
    }
}
