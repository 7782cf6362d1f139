package io.tierstream.journal.replica;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.journal.JournalConfig;
import io.tierstream.protocol.codec.Checksums;
import io.tierstream.protocol.message.JournalMessage.AppendEntry;
import io.tierstream.protocol.message.JournalMessage.Fence;
import io.tierstream.protocol.message.JournalMessage.IndexRange;
import io.tierstream.protocol.message.JournalMessage.Inventory;
import io.tierstream.protocol.message.JournalMessage.OpenSession;
import io.tierstream.protocol.message.JournalMessage.Origin;
import io.tierstream.protocol.message.JournalMessage.ReadEntries;
import io.tierstream.protocol.message.JournalMessage.SessionStatus;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Response;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocolserver.runtime.Disk.FileInfo;
import io.tierstream.testkit.RecordingHandler;
import io.tierstream.testkit.SimulatedDisk;
import io.tierstream.testkit.SimulatedProcess;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/** One replica with 8 KiB files, driven through its wire protocol. Its incarnations are numbered from 1. */
final class ReplicaFixture {
    private static final Address ADDRESS = new Address("replica", 7400);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    final SimulatedWorld world;
    final SimulatedDisk disk;
    JournalConfig config = JournalConfig.createSmall(3, 256 << 10);
    String clusterId = "test";
    SimulatedProcess process;
    JournalReplica replica;
    String outOfServiceCause;

    private final EventLoop clientLoop;
    private long incarnation;

    /** An append session. */
    final class Session {
        final RecordingHandler handler = new RecordingHandler();
        final Connection connection = clientLoop.connect(ADDRESS, Service.JOURNAL, handler);

        SessionStatus getStatus() {
            return handler.getMessages(SessionStatus.class).getLast();
        }

        void sendEntry(long index, int length) {
            ByteBuf content = createContent(index, length);
            connection.send(new AppendEntry(index, index, Checksums.computeChecksum(content), content));
        }

        /** Writes each entry in a batch of its own. */
        void syncEntries(long firstIndex, long endIndex, int length) {
            for (long index = firstIndex; index < endIndex; index++) {
                sendEntry(index, length);
                awaitSync(index + 1);
            }
        }

        void awaitSync(long endIndex) {
            world.runUntil(() -> getStatus().syncedEndIndex() >= endIndex, TIMEOUT);
        }
    }

    ReplicaFixture(long seed) {
        world = new SimulatedWorld(seed);
        disk = new SimulatedDisk(world);
        clientLoop = world.startProcess("client").createEventLoop();
        restart();
    }

    static ByteBuf createContent(long index, int length) {
        byte[] bytes = new byte[length];
        new SplittableRandom(index).nextBytes(bytes);
        return Unpooled.wrappedBuffer(bytes);
    }

    /** Corrupts one of the stored bytes of {@link #createContent}. The entry may be split among batches and files. */
    void flipBitOfEntry(long index, int length) {
        ByteBuf content = createContent(index, length);
        for (ByteBuf pattern : List.of(content.slice(length - 8, 8), content.slice(0, 8))) {
            for (FileInfo file : disk.listFiles()) {
                int position = ByteBufUtil.indexOf(pattern, Unpooled.wrappedBuffer(disk.getContent(file.name())));
                if (position >= 0) {
                    disk.flipBit(file.name(), position);
                    return;
                }
            }
        }
        throw new AssertionError("no file has the entry with index=" + index);
    }

    /** Cuts the power, and starts the next incarnation. */
    void restart() {
        restart(Duration.ofMillis(60));
    }

    /** Like {@link #restart()}, but returns after {@code runTime}, which may be before the start-up has ended. */
    void restart(Duration runTime) {
        if (process != null) {
            process.losePower();
        }
        process = world.startProcess(ADDRESS);
        outOfServiceCause = null;
        replica = new JournalReplica(
                process.createEventLoop(),
                new NodeInfo(1, ++incarnation, ADDRESS, "zone", List.of(NodeInfo.Role.JOURNAL), 0),
                config,
                disk.attach(process),
                process.getServiceRegistry(),
                cause -> outOfServiceCause = cause);
        replica.onViewChanged(new ClusterView(clusterId, 1, List.of(), List.of(), List.of()));
        world.runFor(runTime);
    }

    Origin createOrigin(long ownerEpoch) {
        return new Origin(clusterId, 1, 0, ownerEpoch);
    }

    /** Returns without waiting for the replica's answer. */
    Session startSession(int containerId, long ownerEpoch) {
        var session = new Session();
        session.connection.send(new OpenSession(new Origin(clusterId, 1, containerId, ownerEpoch)));
        return session;
    }

    Session openSession(int containerId, long ownerEpoch) {
        Session session = startSession(containerId, ownerEpoch);
        world.runUntil(
                () -> session.handler.isClosed()
                        || !session.handler.getMessages().isEmpty(),
                TIMEOUT);
        return session;
    }

    Message sendRequest(Message body) {
        var handler = new RecordingHandler();
        Connection connection = clientLoop.connect(ADDRESS, Service.JOURNAL, handler);
        connection.send(new Request(1, body));
        world.runUntil(() -> !handler.getMessages().isEmpty(), TIMEOUT);
        connection.close();
        return handler.getMessages(Response.class).getFirst().body();
    }

    /** Returns what the replica holds of container 0, and whether it knows its first incarnation. */
    Inventory fenceContainer(long ownerEpoch) {
        return (Inventory) sendRequest(new Fence(createOrigin(ownerEpoch), List.of(1L)));
    }

    /** Reads one entry that epoch 1 wrote to container 0. */
    Message readEntry(long ownerEpoch, long index) {
        return sendRequest(new ReadEntries(createOrigin(ownerEpoch), 1, new IndexRange(index, index + 1), 1));
    }
}
