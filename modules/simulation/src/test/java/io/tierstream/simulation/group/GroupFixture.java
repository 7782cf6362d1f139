package io.tierstream.simulation.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.Event;
import io.tierstream.client.GroupDescription;
import io.tierstream.client.GroupOptions;
import io.tierstream.client.WriterOptions;
import io.tierstream.client.admin.AdminOperations;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Failures;
import io.tierstream.client.group.GroupMember;
import io.tierstream.client.group.GroupOperations;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.client.writer.WriterFactory;
import io.tierstream.controller.config.ControllerConfig;
import io.tierstream.controller.config.ControllerConfig.Scaling;
import io.tierstream.controller.config.ControllerConfig.Voter;
import io.tierstream.journal.JournalConfig;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.simulation.cluster.ClusterConfig;
import io.tierstream.simulation.cluster.SimulatedCluster;
import io.tierstream.simulation.workload.ProgressWaiter;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.testkit.SimulatedProcess;
import io.tierstream.testkit.SimulatedWorld;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A simulated three-node cluster with production timing, one stream and one writer. Values count the events of a key. */
abstract class GroupFixture {
    static final String STREAM = "fleet";
    static final String GROUP = "dispatch";
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    final SimulatedWorld world = new SimulatedWorld(1);
    final SimulatedCluster cluster = new SimulatedCluster(world, createConfig());
    private final SimulatedProcess adminProcess = world.startProcess("admin");
    final ClusterClient client = createClient(adminProcess);
    final AdminOperations admin = new AdminOperations(client);
    final GroupOperations groups = new GroupOperations(client, adminProcess.getWorkers());
    final List<String> appended = new ArrayList<>();
    /** What all members have received, in real-time order, as {@code key=value}. */
    final List<String> delivered = new ArrayList<>();

    private final Map<String, Integer> eventCounts = new HashMap<>();
    private final Map<String, Long> appendNanos = new HashMap<>();
    private StreamWriter writer;
    private int memberCount;
    /** The longest time from an append to its delivery. */
    long maxDelayNanos;

    /** A member in a process of its own, which processes events at once. */
    final class Member {
        final SimulatedProcess process = world.startProcess("member" + memberCount++);
        final GroupMember member;
        int eventCount;
        TierstreamException failure;

        Member(GroupOptions options) {
            member = awaitResult(GroupMember.join(createClient(process), process.getWorkers(), STREAM, GROUP, options));
        }

        Member pollContinuously() {
            member.poll(TimeUnit.SECONDS.toNanos(1)).whenComplete((events, error) -> {
                if (error != null) {
                    failure = Failures.unwrapError(error);
                } else {
                    recordEvents(events);
                    if (!member.isEndOfStream()) {
                        pollContinuously();
                    }
                }
            });
            return this;
        }

        List<Event> pollOnce() {
            world.runFor(Duration.ofMillis(100));
            List<Event> events = awaitResult(member.poll(0));
            recordEvents(events);
            return events;
        }

        private void recordEvents(List<Event> events) {
            for (Event event : events) {
                String text = new String(event.value(), StandardCharsets.UTF_8);
                delivered.add(text);
                maxDelayNanos = Math.max(maxDelayNanos, world.getNanos() - appendNanos.get(text));
            }
            eventCount += events.size();
        }
    }

    void createStream(List<String> splitKeys) {
        awaitResult(admin.createStream(STREAM, StreamConfig.DEFAULT, convertKeys(splitKeys)));
        writer = awaitResult(new WriterFactory(client, Duration.ZERO).openWriter(STREAM, WriterOptions.DEFAULT));
    }

    Member startMember() {
        return new Member(GroupOptions.DEFAULT).pollContinuously();
    }

    /** Appends one event to each key, without waiting. */
    void appendKeys(List<String> keys) {
        appendKeys(keys, EventRecord.NO_EVENT_TIME);
    }

    void appendKeys(List<String> keys, long eventTimeMicros) {
        for (String key : keys) {
            String text = key + "=" + eventCounts.merge(key, 1, Integer::sum);
            byte[] record = EventRecord.encode(
                    Bytes.ofUtf8(key).getArray(), Bytes.ofUtf8(text).getArray(), eventTimeMicros, List.of());
            writer.append(appended.size(), record, (_, _) -> {}, 0);
            appended.add(text);
            appendNanos.put(text, world.getNanos());
        }
    }

    void storeKeys(List<String> keys) {
        appendKeys(keys);
        awaitResult(writer.flush());
    }

    /** Appends to each key every 10 ms. */
    void appendFor(Duration duration, List<String> keys) {
        for (long millis = 0; millis < duration.toMillis(); millis += 10) {
            appendKeys(keys);
            world.runFor(Duration.ofMillis(10));
        }
    }

    CompletableFuture<Layout> scaleStream(List<String> splitKeys, List<String> mergeKeys) {
        return admin.scaleStream(STREAM, convertKeys(splitKeys), convertKeys(mergeKeys));
    }

    GroupDescription describeGroup() {
        return awaitResult(groups.describeGroup(STREAM, GROUP));
    }

    /** Reads the group to its end with a new member, and returns what that member received. */
    List<String> readToEnd() {
        int firstIndex = delivered.size();
        Member reader = new Member(GroupOptions.DEFAULT.withFollow(false)).pollContinuously();
        world.runUntil(reader.member::isEndOfStream, TIMEOUT);
        awaitResult(reader.member.commitAndClose());
        return List.copyOf(delivered.subList(firstIndex, delivered.size()));
    }

    void awaitNoLag() {
        awaitResult(writer.flush());
        ProgressWaiter.waitForProgress(
                world, "the group", () -> describeGroup().lagEventCount() == 0 ? "" : "it still has lag");
    }

    void assertDeliveredOnceInOrder() {
        awaitNoLag();
        assertThat(groupByKey(delivered)).isEqualTo(groupByKey(appended));
    }

    <T> T awaitResult(CompletableFuture<T> future) {
        world.runUntil(future::isDone, TIMEOUT);
        return future.join();
    }

    static Map<String, List<String>> groupByKey(List<String> events) {
        return events.stream().collect(Collectors.groupingBy(event -> event.substring(0, event.indexOf('='))));
    }

    private ClusterClient createClient(SimulatedProcess process) {
        return new ClusterClient(process.createEventLoop(), cluster.getAddresses(), Duration.ofSeconds(30));
    }

    private static List<Bytes> convertKeys(List<String> keys) {
        return keys.stream().map(Bytes::ofUtf8).toList();
    }

    private static ClusterConfig createConfig() {
        List<Voter> voters = IntStream.rangeClosed(1, 3)
                .mapToObj(nodeId -> new Voter(nodeId, ClusterConfig.getAddress(nodeId)))
                .toList();
        var manualScaling = new Scaling(false, Scaling.DEFAULT.pollInterval(), Scaling.DEFAULT.mergeDelay());
        return new ClusterConfig(
                3,
                3,
                1,
                ControllerConfig.createDefault(voters).withScaling(manualScaling),
                JournalConfig.createSmall(3, 32 << 20),
                StoreConfig.createDefault(64 << 20),
                16 << 20);
    }
}
