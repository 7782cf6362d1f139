package io.tierstream.testkit;

import io.tierstream.protocol.model.Address;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/** One direction of a connection: delivers frames in order, each after its latency, while the link is reachable. */
final class SimulatedPipe {
    /** What a frame does. Only {@link #DATA} has bytes. */
    enum Kind {
        OPEN,
        DATA,
        CLOSE
    }

    /** A unit in flight. {@code arrivalNanos} is the earliest world time of its delivery. */
    record Frame(Kind kind, byte[] bytes, long arrivalNanos) {}

    private static final byte[] NO_BYTES = new byte[0];

    private final SimulatedWorld world;
    private final SimulatedNetwork network;
    private final Address source;
    private final Address destination;
    private final Consumer<Frame> receiver;
    private final Deque<Frame> frames = new ArrayDeque<>();
    private long unreadBytes;
    private long stalledUntilNanos;
    private boolean transmissionPending;
    private boolean shutDown;

    SimulatedPipe(SimulatedWorld world, Address source, Address destination, Consumer<Frame> receiver) {
        this.world = world;
        this.network = world.getNetwork();
        this.source = source;
        this.destination = destination;
        this.receiver = receiver;
    }

    void sendOpen() {
        enqueue(Kind.OPEN, NO_BYTES);
    }

    /** Sends {@code bytes}, or drops them if the pipe was closed or has lost earlier data. */
    void sendData(byte[] bytes) {
        if (!shutDown) {
            unreadBytes += bytes.length;
            enqueue(Kind.DATA, bytes);
        }
    }

    void sendClose() {
        shutDown = true;
        if (frames.isEmpty() || frames.getLast().kind != Kind.CLOSE) {
            enqueue(Kind.CLOSE, NO_BYTES);
        }
    }

    /** Drops a seeded suffix of the frames in flight, and all data sent from now on. */
    void dropSuffix() {
        shutDown = true;
        for (int count = network.getRandom().nextInt(frames.size() + 1); count > 0; count--) {
            if (frames.getLast().kind != Kind.OPEN) {
                frames.removeLast();
            }
        }
    }

    void dropAll() {
        shutDown = true;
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

    long getQueuedBytes() {
        return Math.max(0, unreadBytes - network.getSocketBufferBytes());
    }

    private void enqueue(Kind kind, byte[] bytes) {
        long latencyNanos = network.sampleLatencyNanos();
        frames.add(new Frame(kind, bytes, world.getNanos() + latencyNanos));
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
            if (!network.isReachable(source, destination)) {
                network.holdTransmission(this::transmit);
                return;
            }
            receiver.accept(frames.removeFirst());
        }
        transmissionPending = false;
    }
}
