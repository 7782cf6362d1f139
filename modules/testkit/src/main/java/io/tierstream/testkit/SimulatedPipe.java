package io.tierstream.testkit;

import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.runtime.Service;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One direction of a connection: delivers frames in order, each after its latency, while the link is reachable. */
final class SimulatedPipe {
    /** What a frame does. Only {@link #DATA} has bytes. */
    enum Kind {
        OPEN,
        DATA,
        CLOSE
    }

    /**
     * A unit in flight.
     *
     * @param localMessage the sent object itself, which the frame owns, if both ends are in one process
     */
    record Frame(Kind kind, byte[] bytes, @Nullable Message localMessage) {
        static final Frame OPEN = new Frame(Kind.OPEN, new byte[0], null);
        static final Frame CLOSE = new Frame(Kind.CLOSE, new byte[0], null);

        void release() {
            if (localMessage != null) {
                localMessage.release();
            }
        }
    }

    /** A frame and the earliest world time of its delivery. */
    private record Transmission(Frame frame, long arrivalNanos) {}

    private static final int LOCAL_SPEEDUP = 8;

    private final SimulatedWorld world;
    private final SimulatedNetwork network;
    private final Address source;
    private final Address destination;
    private final Service service;
    private final Consumer<Frame> receiver;
    private final Deque<Transmission> frames = new ArrayDeque<>();
    private long unreadBytes;
    private long stalledUntilNanos;
    private long transferEndNanos;
    private boolean transmissionPending;
    private boolean firstFrameTransferred;
    private boolean shutDown;

    SimulatedPipe(
            SimulatedWorld world, Address source, Address destination, Service service, Consumer<Frame> receiver) {
        this.world = world;
        this.network = world.getNetwork();
        this.source = source;
        this.destination = destination;
        this.service = service;
        this.receiver = receiver;
    }

    void sendOpen() {
        enqueue(Frame.OPEN);
    }

    /** Sends {@code frame}, or drops it if the pipe was closed or has lost earlier data. */
    void sendData(Frame frame) {
        if (shutDown) {
            frame.release();
        } else {
            unreadBytes += frame.bytes.length;
            enqueue(frame);
        }
    }

    void sendClose() {
        shutDown = true;
        if (frames.isEmpty() || frames.getLast().frame.kind != Kind.CLOSE) {
            enqueue(Frame.CLOSE);
        }
    }

    /** Drops a seeded suffix of the frames in flight, and all data sent from now on. */
    void dropSuffix() {
        shutDown = true;
        for (int count = network.getRandom().nextInt(frames.size() + 1); count > 0; count--) {
            if (frames.getLast().frame.kind != Kind.OPEN) {
                frames.removeLast().frame.release();
            }
        }
    }

    void dropAll() {
        shutDown = true;
        frames.forEach(transmission -> transmission.frame.release());
        frames.clear();
    }

    /** Delivers nothing for the next {@code delayNanos}. */
    void stall(long delayNanos) {
        stalledUntilNanos = world.getNanos() + delayNanos;
    }

    /** Records that the receiving application has consumed {@code byteCount} bytes. */
    void onRead(int byteCount) {
        unreadBytes -= byteCount;
    }

    /** Returns whether a frame is crossing a link with a bandwidth limit. */
    boolean isTransferring() {
        return firstFrameTransferred
                && !frames.isEmpty()
                && world.getNanos() < transferEndNanos
                && network.isReachable(source, destination)
                && network.isReachable(destination, source);
    }

    long getQueuedBytes() {
        return Math.max(0, unreadBytes - network.getSocketBufferBytes());
    }

    private void enqueue(Frame frame) {
        long latencyNanos = network.sampleLatencyNanos() / (source.equals(destination) ? LOCAL_SPEEDUP : 1);
        frames.add(new Transmission(frame, world.getNanos() + latencyNanos));
        if (!transmissionPending) {
            transmissionPending = true;
            world.schedule(latencyNanos, this::transmit);
        }
    }

    private void transmit() {
        while (!frames.isEmpty()) {
            long delayNanos = Math.max(frames.getFirst().arrivalNanos, stalledUntilNanos) - world.getNanos();
            if (delayNanos > 0) {
                world.schedule(delayNanos, this::transmit);
                return;
            }
            if (!network.isReachable(source, destination) || network.isServiceBlocked(destination, service)) {
                network.holdTransmission(this::transmit);
                return;
            }
            if (!firstFrameTransferred) {
                firstFrameTransferred = true;
                transferEndNanos = network.reserveTransfer(source, destination, frames.getFirst().frame.bytes.length);
                stalledUntilNanos = transferEndNanos;
                continue;
            }
            firstFrameTransferred = false;
            receiver.accept(frames.removeFirst().frame);
        }
        transmissionPending = false;
    }
}
