package io.tierstream.testkit;

import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.runtime.Service;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The links between the machines of a {@link SimulatedWorld}, with the failure modes of TCP. A partition holds messages
 * until it heals, and only a reset or a terminated process loses them. Within one connection nothing is reordered or
 * duplicated; a message of a reset connection can arrive after those of its replacement.
 */
public final class SimulatedNetwork {
    /** The time after which an attempt to connect to an unreachable machine fails. */
    public static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

    /** The time after which the peers of a machine that lost power see their connections close. */
    public static final Duration KEEPALIVE_TIMEOUT = Duration.ofSeconds(60);

    /** Sees each message just before its handler does. It borrows the message. */
    public interface Observer {
        void onDelivery(Address source, Address destination, Service service, Message message);
    }

    private record Link(Address source, Address destination) {}

    private record MachineService(Address address, Service service) {}

    /** One direction of a machine's link, which transfers one frame at a time. */
    private static final class LimitedLink {
        private final long bytesPerSecond;
        private long busyUntilNanos;

        LimitedLink(long bytesPerSecond) {
            this.bytesPerSecond = bytesPerSecond;
        }

        long reserveTransfer(long startNanos, int byteCount) {
            busyUntilNanos = Math.max(busyUntilNanos, startNanos) + byteCount * 1_000_000_000L / bytesPerSecond;
            return busyUntilNanos;
        }
    }

    private final SimulatedWorld world;
    private final RandomGenerator random;
    private final Map<Address, SimulatedProcess> latestProcesses = new HashMap<>();
    private final Map<Address, LimitedLink> outboundLimits = new HashMap<>();
    private final Map<Address, LimitedLink> inboundLimits = new HashMap<>();
    private final Map<Link, LimitedLink> pathLimits = new HashMap<>();
    private final Set<Link> blockedLinks = new HashSet<>();
    private final Set<MachineService> blockedServices = new HashSet<>();
    private final Set<Address> refusingAddresses = new HashSet<>();
    private final Set<Link> refusedLinks = new HashSet<>();
    private final Set<SimulatedConnection> openConnections = new LinkedHashSet<>();
    private final List<Runnable> heldTransmissions = new ArrayList<>();
    private final List<Observer> observers = new ArrayList<>();
    private Latency latency = new Latency(50_000, 500_000, 0.002, 10_000_000);
    private int socketBufferBytes = 256 << 10;

    SimulatedNetwork(SimulatedWorld world, RandomGenerator random) {
        this.world = world;
        this.random = random;
    }

    public void addObserver(Observer observer) {
        observers.add(observer);
    }

    /** Sets the one-way delay. The default is 50 to 500 microseconds, and up to 10 ms more for 0.2% of messages. */
    public void setLatency(Latency latency) {
        this.latency = latency;
    }

    /** Sets how many unread bytes a connection holds before they count as queued. The default is 256 KiB. */
    public void setSocketBufferBytes(int byteCount) {
        socketBufferBytes = byteCount;
    }

    /** Limits each direction of the link of the machine at {@code address}. Its connections take turns, a message each. */
    public void limitBandwidth(Address address, long bytesPerSecond) {
        world.trace(() -> "limit %s to %d bytes/s".formatted(address, bytesPerSecond));
        outboundLimits.put(address, new LimitedLink(bytesPerSecond));
        inboundLimits.put(address, new LimitedLink(bytesPerSecond));
    }

    /** Limits only what {@code source} sends to {@code destination}, in place of the limits of their machines, until {@link #heal}. */
    public void limitPathBandwidth(Address source, Address destination, long bytesPerSecond) {
        pathLimits.put(new Link(source, destination), new LimitedLink(bytesPerSecond));
    }

    public void removeBandwidthLimit(Address address) {
        outboundLimits.remove(address);
        inboundLimits.remove(address);
    }

    /** Holds the messages from {@code source} to {@code destination}; the opposite direction is unaffected. */
    public void blockLink(Address source, Address destination) {
        if (!source.equals(destination) && blockedLinks.add(new Link(source, destination))) {
            world.trace(() -> "block %s -> %s".formatted(source, destination));
        }
    }

    public void unblockLink(Address source, Address destination) {
        if (blockedLinks.remove(new Link(source, destination))) {
            world.trace(() -> "unblock %s -> %s".formatted(source, destination));
            retryHeldTransmissions();
        }
    }

    /** Holds the messages that reach the machine at {@code address} on connections of {@code service}, local ones included. */
    public void blockService(Address address, Service service) {
        world.trace(() -> "block %s at %s".formatted(service, address));
        blockedServices.add(new MachineService(address, service));
    }

    public void unblockService(Address address, Service service) {
        world.trace(() -> "unblock %s at %s".formatted(service, address));
        blockedServices.remove(new MachineService(address, service));
        retryHeldTransmissions();
    }

    /** Resets and refuses the connections that other machines open to {@code address}. Its own are unaffected. */
    public void refuseConnections(Address address) {
        world.trace(() -> "refuse connections to " + address);
        refusingAddresses.add(address);
        List.copyOf(openConnections).stream()
                .filter(connection -> connection.isOpenedTo(address))
                .forEach(SimulatedConnection::reset);
    }

    /** Resets and refuses the connections that {@code source} opens to {@code destination}, and no others. */
    public void refuseConnections(Address source, Address destination) {
        refusedLinks.add(new Link(source, destination));
        List.copyOf(openConnections).stream()
                .filter(connection -> connection.isOpenedTo(destination)
                        && connection.getProcess().getAddress().equals(source))
                .forEach(SimulatedConnection::reset);
    }

    /** Blocks both directions between the two groups, in addition to the links that are already blocked. */
    public void partition(Collection<Address> firstGroup, Collection<Address> secondGroup) {
        for (Address first : firstGroup) {
            for (Address second : secondGroup) {
                blockLink(first, second);
                blockLink(second, first);
            }
        }
    }

    /** Unblocks every link and service. */
    public void heal() {
        world.trace(() -> "heal all links");
        blockedLinks.clear();
        pathLimits.clear();
        blockedServices.clear();
        refusingAddresses.clear();
        refusedLinks.clear();
        retryHeldTransmissions();
    }

    /** Returns whether the link is unblocked and the machine at {@code destination} has power. */
    public boolean isReachable(Address source, Address destination) {
        SimulatedProcess process = latestProcesses.get(destination);
        return (process == null || !process.isPoweredOff())
                && (blockedLinks.isEmpty() || !blockedLinks.contains(new Link(source, destination)));
    }

    /** Resets every connection of the machine at {@code address}, as {@link #resetRandomConnection} describes. */
    public void resetConnections(Address address) {
        for (SimulatedConnection connection : List.copyOf(openConnections)) {
            if (connection.getProcess().getAddress().equals(address)) {
                connection.reset();
            }
        }
    }

    /**
     * Resets one open connection, if there is one. Each direction loses a seeded suffix of its messages in flight, and
     * each end learns of the reset at its own time.
     */
    public void resetRandomConnection() {
        if (!openConnections.isEmpty()) {
            List.copyOf(openConnections)
                    .get(random.nextInt(openConnections.size()))
                    .reset();
        }
    }

    /**
     * Stalls one direction of each container connection of the machine at {@code address} for {@code stallNanos}. That
     * machine closes them after {@code timeoutNanos}, so what it has sent can arrive long after the replacement's messages.
     */
    public void abandonContainerConnections(Address address, boolean inbound, long stallNanos, long timeoutNanos) {
        for (SimulatedConnection connection : openConnections) {
            if (connection.getProcess().getAddress().equals(address)
                    && connection.getService().kind() == Service.Kind.CONTAINER) {
                connection.stallAndAbandon(inbound, stallNanos, timeoutNanos);
            }
        }
    }

    /** Returns the number of connection ends that {@code process} has open. */
    public int getOpenConnectionCount(SimulatedProcess process) {
        return (int) openConnections.stream()
                .filter(connection -> connection.getProcess() == process)
                .count();
    }

    /** Returns a seeded one-way delay, for simulated protocols that do not use connections. */
    public long sampleLatencyNanos() {
        return latency.sampleNanos(random);
    }

    void notifyObservers(Address source, Address destination, Service service, Message message) {
        for (Observer observer : observers) {
            observer.onDelivery(source, destination, service, message);
        }
    }

    /** Occupies the limited links between two machines, and returns the world time at which the transfer ends. */
    long reserveTransfer(Address source, Address destination, int byteCount) {
        long nowNanos = world.getNanos();
        LimitedLink path = pathLimits.isEmpty() ? null : pathLimits.get(new Link(source, destination));
        if (path != null) {
            return path.reserveTransfer(nowNanos, byteCount);
        }
        if (outboundLimits.isEmpty() || source.equals(destination)) {
            return nowNanos;
        }
        LimitedLink outbound = outboundLimits.get(source);
        LimitedLink inbound = inboundLimits.get(destination);
        return Math.max(
                outbound == null ? nowNanos : outbound.reserveTransfer(nowNanos, byteCount),
                inbound == null ? nowNanos : inbound.reserveTransfer(nowNanos, byteCount));
    }

    boolean isRefusing(Address source, Address destination) {
        return refusingAddresses.contains(destination) || refusedLinks.contains(new Link(source, destination));
    }

    boolean isServiceBlocked(Address address, Service service) {
        return !blockedServices.isEmpty() && blockedServices.contains(new MachineService(address, service));
    }

    RandomGenerator getRandom() {
        return random;
    }

    int getSocketBufferBytes() {
        return socketBufferBytes;
    }

    @Nullable
    SimulatedProcess findProcess(Address address) {
        return latestProcesses.get(address);
    }

    void attachProcess(SimulatedProcess process) {
        SimulatedProcess previous = latestProcesses.get(process.getAddress());
        if (previous != null && previous.isAlive()) {
            throw new IllegalStateException("address=%s is in use by a live process".formatted(process.getAddress()));
        }
        world.trace(() -> "start " + process);
        latestProcesses.put(process.getAddress(), process);
        retryHeldTransmissions();
    }

    void detachProcess(SimulatedProcess process) {
        for (SimulatedConnection connection : List.copyOf(openConnections)) {
            if (connection.getProcess() == process) {
                connection.onProcessTerminated();
            }
        }
    }

    void addConnection(SimulatedConnection connection) {
        openConnections.add(connection);
    }

    void removeConnection(SimulatedConnection connection) {
        openConnections.remove(connection);
    }

    /** Runs {@code transmission} again after the next change that may have made its destination reachable. */
    void holdTransmission(Runnable transmission) {
        heldTransmissions.add(transmission);
    }

    private void retryHeldTransmissions() {
        heldTransmissions.forEach(transmission -> world.schedule(sampleLatencyNanos(), transmission));
        heldTransmissions.clear();
    }
}
