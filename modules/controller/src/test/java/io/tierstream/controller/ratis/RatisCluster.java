package io.tierstream.controller.ratis;

import io.tierstream.protocol.message.ControllerMessage.LogVerdict;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.RaftVoter;
import io.tierstream.protocol.netty.NettyRuntime;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.netty.LoopbackPorts;
import io.tierstream.protocolserver.runtime.ConsensusLog;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.protocol.TermIndex;

/** Real Ratis voters on loopback ports, each with a state machine that lists the applied entries. */
final class RatisCluster implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration RETRY_DELAY = Duration.ofMillis(20);
    private static final int SNAPSHOT_INTERVAL_ENTRIES = 20;

    final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    /** An entry that another node has seen, so that a log without it is outdated. */
    volatile String witnessedEntry = "";

    private final Path directory;
    private final Map<Integer, Address> addresses = new TreeMap<>();
    private final Map<Integer, Address> standbyAddresses = new TreeMap<>();
    private final Map<Integer, Voter> voters = new TreeMap<>();
    private final NettyRuntime runtime = new NettyRuntime(fatalErrors::add);
    private final EventLoop loop = runtime.createLoop("test-controller");

    final class Voter implements ConsensusLog.Listener {
        final List<String> entries = new CopyOnWriteArrayList<>();
        final int nodeId;
        final RatisConsensus consensus;
        final ConsensusLog log;
        volatile int leaderNodeId = ConsensusLog.NO_LEADER;
        volatile int leaderChangeCount;
        volatile boolean restored;

        Voter(int nodeId, Map<Integer, Address> voterAddresses) throws IOException {
            this.nodeId = nodeId;
            var config = new RatisConfig(
                    nodeId, voterAddresses, "127.0.0.1", getDirectory(nodeId), SNAPSHOT_INTERVAL_ENTRIES, null);
            consensus = new RatisConsensus(config, fatalErrors::add);
            log = CompletableFuture.supplyAsync(() -> consensus.openLog(loop, this), loop)
                    .join();
        }

        @Override
        public void applyEntry(byte[] entry) {
            entries.add(new String(entry, StandardCharsets.UTF_8).strip());
        }

        @Override
        @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes it.
        public void onLeaderChanged(int newLeaderNodeId) {
            leaderNodeId = newLeaderNodeId;
            leaderChangeCount++;
        }

        @Override
        public Supplier<byte[]> captureSnapshot() {
            String text = String.join(",", entries);
            return () -> text.getBytes(StandardCharsets.UTF_8);
        }

        @Override
        public void restoreSnapshot(byte[] snapshot) {
            restored = true;
            entries.clear();
            entries.addAll(List.of(new String(snapshot, StandardCharsets.UTF_8).split(",")));
        }

        @Override
        public Supplier<LogVerdict> previewLog(byte[] snapshot, List<byte[]> laterEntries) {
            List<String> texts = Stream.concat(Stream.ofNullable(snapshot), laterEntries.stream())
                    .flatMap(bytes -> Arrays.stream(new String(bytes, StandardCharsets.UTF_8).split(",")))
                    .toList();
            return () -> witnessedEntry.isEmpty() || texts.contains(witnessedEntry)
                    ? LogVerdict.CURRENT
                    : new LogVerdict(true, "the log lacks " + witnessedEntry);
        }

        void runOnLoop(Consumer<ConsensusLog> action) {
            CompletableFuture.runAsync(() -> action.accept(log), loop).join();
        }
    }

    RatisCluster(Path directory, int voterCount) throws IOException {
        this.directory = directory;
        for (int nodeId = 1; nodeId <= voterCount; nodeId++) {
            addresses.put(nodeId, createAddress());
        }
    }

    Path getDirectory(int nodeId) {
        return directory.resolve("voter-" + nodeId);
    }

    Path getSnapshotDirectory(int nodeId) {
        return getDirectory(nodeId).resolve(RatisConsensus.GROUP_ID.getUuid().toString(), "sm");
    }

    List<Problem> listProblems() {
        return loop.getProblemRegistry().listProblems(0);
    }

    Voter getVoter(int nodeId) {
        return voters.get(nodeId);
    }

    List<Integer> getOtherIds(int nodeId) {
        return addresses.keySet().stream().filter(id -> id != nodeId).toList();
    }

    void startVoters(int... nodeIds) throws IOException {
        for (int nodeId : nodeIds) {
            voters.put(nodeId, new Voter(nodeId, addresses));
        }
    }

    void startAsSingleVoter(int nodeId) throws IOException {
        voters.put(nodeId, new Voter(nodeId, Map.of(nodeId, addresses.get(nodeId))));
    }

    /** Starts a node that is configured with the founding voters and itself. It keeps {@code address} from now on. */
    void startStandby(int nodeId, Address address) throws IOException {
        standbyAddresses.put(nodeId, address);
        Map<Integer, Address> configured = new TreeMap<>(addresses);
        configured.put(nodeId, address);
        voters.put(nodeId, new Voter(nodeId, configured));
    }

    /** Starts a standby at its previous address, or else at a new one. */
    void startStandby(int nodeId) throws IOException {
        startStandby(nodeId, standbyAddresses.containsKey(nodeId) ? getAddress(nodeId) : createAddress());
    }

    void reserveStandbyAddress(int nodeId) throws IOException {
        standbyAddresses.put(nodeId, createAddress());
    }

    LogEntryProto createConfiguration(TermIndex position, List<Integer> voterIds, List<Integer> previousIds) {
        return LogEntryProto.newBuilder()
                .setTerm(position.getTerm())
                .setIndex(position.getIndex())
                .setConfigurationEntry(RaftConfigurationProto.newBuilder()
                        .addAllPeers(createPeers(voterIds))
                        .addAllOldPeers(createPeers(previousIds)))
                .build();
    }

    private List<RaftPeerProto> createPeers(List<Integer> nodeIds) {
        return RaftPeers.toPeers(createVoters(nodeIds)).stream()
                .map(RaftPeer::getRaftPeerProto)
                .toList();
    }

    private List<RaftVoter> createVoters(List<Integer> nodeIds) {
        return nodeIds.stream()
                .sorted()
                .map(id -> new RaftVoter(id, getAddress(id)))
                .toList();
    }

    Address getAddress(int nodeId) {
        return standbyAddresses.getOrDefault(nodeId, addresses.get(nodeId));
    }

    static Address createAddress() throws IOException {
        return new Address("127.0.0.1", LoopbackPorts.reserveRange(1));
    }

    /** Repeats the change until a leader among {@code nodeIds} reports them as the committed voters. */
    void changeVoters(List<Integer> nodeIds) {
        List<RaftVoter> expected = createVoters(nodeIds);
        waitUntil("the voters are " + nodeIds, () -> {
            Voter leader = awaitLeader();
            var current = new AtomicReference<List<RaftVoter>>();
            leader.runOnLoop(log -> {
                if (!expected.equals(current.updateAndGet(_ -> log.getVoters()))) {
                    // The leader's barrier. Only an append confirms an added log that is complete.
                    log.propose(new byte[0]);
                    if (current.get() != null) {
                        log.changeVoters(current.get(), expected);
                    }
                }
            });
            LockSupport.parkNanos(RETRY_DELAY.toNanos());
            return expected.equals(current.get()) && nodeIds.contains(leader.nodeId);
        });
    }

    void stopVoters(int... nodeIds) {
        try (ExecutorService executor = Executors.newCachedThreadPool()) { // Ratis takes up to a second to close.
            for (int nodeId : nodeIds) {
                Voter voter = voters.remove(nodeId);
                voter.runOnLoop(ConsensusLog::close);
                executor.execute(voter.consensus::close);
            }
        }
    }

    void stopAllVoters() {
        stopVoters(voters.keySet().stream().mapToInt(nodeId -> nodeId).toArray());
    }

    Voter findLeader() {
        return voters.values().stream()
                .filter(voter -> voter.leaderNodeId == voter.nodeId)
                .findFirst()
                .orElse(null);
    }

    Voter awaitLeader() {
        var leader = new AtomicReference<Voter>();
        waitUntil("a leader is elected", () -> leader.updateAndGet(_ -> findLeader()) != null);
        return leader.get();
    }

    /** Commits {@code text}, padded with {@code paddingBytes} spaces, and repeats it after a change of leader. */
    void commitEntry(String text, int paddingBytes) {
        byte[] entry = (text + " ".repeat(paddingBytes)).getBytes(StandardCharsets.UTF_8);
        for (Voter leader = awaitLeader(); !leader.entries.contains(text); leader = awaitLeader()) {
            Voter proposer = leader;
            int changeCount = proposer.leaderChangeCount;
            proposer.runOnLoop(log -> log.propose(entry));
            waitUntil(
                    "the proposal ends",
                    () -> proposer.entries.contains(text) || proposer.leaderChangeCount != changeCount);
        }
    }

    void commitEntries(String... texts) {
        Arrays.stream(texts).forEach(text -> commitEntry(text, 0));
    }

    /** Commits entries until the voter has a snapshot with its checksum. */
    void commitUntilSnapshot(int nodeId) {
        File snapshotDirectory = getSnapshotDirectory(nodeId).toFile();
        waitUntil("voter %d has a snapshot".formatted(nodeId), () -> {
            commitEntries("entry-" + awaitLeader().entries.size());
            return snapshotDirectory.list((_, name) -> name.endsWith(".md5")).length > 0;
        });
    }

    /** Overwrites {@code text} in those files of a stopped voter whose names start with {@code namePrefix}. */
    void corruptFiles(int nodeId, String namePrefix, String text) throws IOException {
        boolean found = false;
        try (Stream<Path> files = Files.walk(getDirectory(nodeId))) {
            for (Path file : files.filter(path -> path.getFileName().toString().startsWith(namePrefix))
                    .toList()) {
                String content = Files.readString(file, StandardCharsets.ISO_8859_1);
                found |= content.contains(text);
                Files.writeString(file, content.replace(text, "?".repeat(text.length())), StandardCharsets.ISO_8859_1);
            }
        }
        if (!found) {
            throw new AssertionError("no file with namePrefix=%s contains text=%s".formatted(namePrefix, text));
        }
    }

    /** Waits until every running voter has applied exactly {@code expected}. */
    void awaitEntries(List<String> expected) {
        for (Voter voter : voters.values()) {
            waitUntil("voter %d applies %s".formatted(voter.nodeId, expected), () -> voter.entries.equals(expected));
        }
    }

    void waitUntil(String description, BooleanSupplier condition) {
        if (!tryWaitUntil(condition, TIMEOUT)) {
            throw new AssertionError("timeout before %s; fatalErrors=%s".formatted(description, fatalErrors));
        }
    }

    boolean tryWaitUntil(BooleanSupplier condition, Duration timeout) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                return false;
            }
            LockSupport.parkNanos(500_000);
        }
        return true;
    }

    @Override
    public void close() {
        stopAllVoters();
        runtime.close();
    }
}
