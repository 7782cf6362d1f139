package io.tierstream.testkit;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.testkit.SimulatedPipe.Frame;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One end of a simulated connection. Messages cross it as encoded bytes, and are decoded into a buffer of the receiving
 * process when its event loop reads them. As in production, a connection within one process passes the objects themselves.
 */
final class SimulatedConnection implements Connection {
    private static final long MAX_RESET_DELAY_NANOS = 300_000_000;

    private final SimulatedWorld world;
    private final SimulatedNetwork network;
    private final SimulatedEventLoop loop;
    private final Address remoteAddress;
    private final Service service;
    private final SimulatedPipe output;
    private final Queue<Frame> receivedFrames = new ArrayDeque<>();
    private @Nullable SimulatedConnection peer; // Null until the OPEN frame is accepted.
    private @Nullable ConnectionHandler handler; // Null until the acceptor has run.
    private long transferProgress;
    private boolean outbound;
    private boolean readPaused;
    private boolean readScheduled;
    private boolean closed;

    private SimulatedConnection(SimulatedEventLoop loop, Address remoteAddress, Service service) {
        this.world = loop.getProcess().getWorld();
        this.network = world.getNetwork();
        this.loop = loop;
        this.remoteAddress = remoteAddress;
        this.service = service;
        this.output =
                new SimulatedPipe(world, loop.getProcess().getAddress(), remoteAddress, service, this::deliverFrame);
        network.addConnection(this);
    }

    static Connection connect(SimulatedEventLoop loop, Address address, Service service, ConnectionHandler handler) {
        var connection = new SimulatedConnection(loop, address, service);
        connection.handler = handler;
        connection.outbound = true;
        if (loop.getProcess().isAlive()) {
            connection.output.sendOpen();
        }
        connection.world.schedule(SimulatedNetwork.CONNECT_TIMEOUT.toNanos(), () -> {
            if (connection.peer == null) {
                connection.abort();
            }
        });
        return connection;
    }

    @Override
    public void send(Message message) {
        loop.checkThread();
        if (!closed && getProcess().isAlive()) {
            byte[] bytes = RecordCodec.encodeToArray(Message.class, message);
            if (bytes.length > Limits.MAX_FRAME_BYTES) {
                throw new IllegalArgumentException("a message of %d bytes exceeds the limit of %d"
                        .formatted(bytes.length, Limits.MAX_FRAME_BYTES));
            }
            boolean local = isInProcess();
            output.sendData(new Frame(SimulatedPipe.Kind.DATA, bytes, local ? message : null));
            if (local) {
                return;
            }
        }
        message.release();
    }

    @Override
    public boolean isInProcess() {
        return remoteAddress.equals(getProcess().getAddress());
    }

    @Override
    public long getQueuedBytes() {
        return closed ? 0 : output.getQueuedBytes();
    }

    /** Frames arrive whole, so the count is the latest time at which a call found one in transfer. */
    @Override
    public long getTransferProgress() {
        if (peer != null
                && peer.getProcess().isRunning()
                && (peer.output.isTransferring() || (output.isTransferring() && !peer.readPaused))) {
            transferProgress = world.getNanos();
        }
        return transferProgress;
    }

    @Override
    public void setReadPaused(boolean paused) {
        loop.checkThread();
        readPaused = paused;
        scheduleRead();
    }

    @Override
    public void close() {
        loop.checkThread();
        if (!closed) {
            markClosed();
            output.sendClose();
        }
    }

    SimulatedProcess getProcess() {
        return loop.getProcess();
    }

    /** Returns whether this end has opened the connection to another machine at {@code address}. */
    boolean isOpenedTo(Address address) {
        return outbound && remoteAddress.equals(address) && !isInProcess();
    }

    void reset() {
        world.trace(() -> "reset the connection of %s to %s %s".formatted(loop, remoteAddress, service));
        resetOutput();
        if (peer == null) {
            world.schedule(network.sampleLatencyNanos(), this::receiveClose);
        } else {
            peer.resetOutput();
        }
    }

    /**
     * Stalls one direction for {@code stallNanos}, and makes this end give up after {@code timeoutNanos}. What it had sent
     * by then still arrives.
     */
    void stallAndAbandon(boolean inbound, long stallNanos, long timeoutNanos) {
        if (peer != null) {
            world.trace(() -> "stall the connection of %s to %s %s".formatted(loop, remoteAddress, service));
            (inbound ? peer.output : output).stall(stallNanos);
            world.schedule(timeoutNanos, this::receiveClose);
        }
    }

    Service getService() {
        return service;
    }

    void onProcessTerminated() {
        markClosed();
        output.dropSuffix();
        if (getProcess().isPoweredOff()) {
            world.schedule(SimulatedNetwork.KEEPALIVE_TIMEOUT.toNanos(), () -> {
                if (peer != null) {
                    output.dropAll();
                    peer.abort();
                }
            });
        } else {
            output.sendClose();
        }
    }

    private void resetOutput() {
        output.dropSuffix();
        if (network.getRandom().nextInt(3) == 0) {
            output.stall(network.getRandom().nextLong(MAX_RESET_DELAY_NANOS));
        }
        output.sendClose();
    }

    /** Closes this end after a timeout of the operating system, which the peer does not see. */
    private void abort() {
        output.dropAll();
        receiveClose();
    }

    /** Handles the arrival of one of this end's frames at the remote machine. */
    private void deliverFrame(Frame frame) {
        if (frame.kind() == SimulatedPipe.Kind.OPEN) {
            acceptAtRemoteProcess();
        } else if (peer != null) {
            peer.receiveFrame(frame);
        } else {
            frame.release();
        }
    }

    private void acceptAtRemoteProcess() {
        SimulatedProcess remoteProcess = network.findProcess(remoteAddress);
        SimulatedProcess.Listener listener = remoteProcess == null ? null : remoteProcess.findListener(service);
        if (listener == null || (network.isRefusing(getProcess().getAddress(), remoteAddress) && !isInProcess())) {
            output.dropAll();
            // A paused process cannot refuse: its kernel accepts the connection, and nothing reads the service name.
            if (remoteProcess != null && remoteProcess.isAlive()) {
                remoteProcess.schedule(0, () -> world.schedule(network.sampleLatencyNanos(), this::receiveClose));
            } else {
                world.schedule(network.sampleLatencyNanos(), this::receiveClose);
            }
            return;
        }
        var accepted = new SimulatedConnection(listener.loop, getProcess().getAddress(), service);
        accepted.peer = this;
        peer = accepted;
        listener.loop.submitInput(() -> accepted.handler = listener.acceptor.apply(accepted));
    }

    private void receiveClose() {
        receiveFrame(Frame.CLOSE);
    }

    private void receiveFrame(Frame frame) {
        if (!closed) {
            receivedFrames.add(frame);
            scheduleRead();
        } else if (frame.kind() == SimulatedPipe.Kind.DATA) {
            frame.release();
            output.sendClose(); // The kernel answers data for an unknown socket with a reset.
        }
    }

    private void scheduleRead() {
        if (!readScheduled && !readPaused && !receivedFrames.isEmpty()) {
            readScheduled = true;
            loop.submitInput(this::readFrames);
        }
    }

    /** Like a socket read, this can deliver further messages after the handler has paused reading. */
    private void readFrames() {
        readScheduled = false;
        int remainingAfterPause = 1;
        while (!receivedFrames.isEmpty() && getProcess().isAlive() && (!readPaused || remainingAfterPause-- > 0)) {
            Frame frame = receivedFrames.remove();
            if (frame.kind() == SimulatedPipe.Kind.CLOSE) {
                world.trace(() -> "<- %s %s closed".formatted(remoteAddress.host(), formatService()));
                close();
                Objects.requireNonNull(handler).onClosed(this);
            } else {
                Objects.requireNonNull(peer).output.onRead(frame.bytes().length);
                Objects.requireNonNull(handler).onMessage(this, readMessage(frame));
            }
        }
    }

    private Message readMessage(Frame frame) {
        var checksum = new CRC32C();
        checksum.update(frame.bytes());
        world.addToTraceHash(checksum.getValue());
        Message message = frame.localMessage() != null ? frame.localMessage() : decodeMessage(frame.bytes());
        world.trace(() -> "<- %s %s %s".formatted(remoteAddress.host(), formatService(), message));
        network.notifyObservers(remoteAddress, getProcess().getAddress(), service, message);
        return message;
    }

    private Message decodeMessage(byte[] bytes) {
        ByteBuf buffer = loop.getAllocator().buffer(bytes.length).writeBytes(bytes);
        Message message = RecordCodec.decode(Message.class, buffer);
        buffer.release();
        return message;
    }

    private String formatService() {
        return service.kind() == Service.Kind.CONTAINER
                ? "CONTAINER-" + service.id()
                : service.kind().name();
    }

    private void markClosed() {
        closed = true;
        receivedFrames.forEach(Frame::release);
        receivedFrames.clear();
        network.removeConnection(this);
    }
}
