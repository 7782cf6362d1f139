package io.tierstream.bench.scenario;

import io.tierstream.bench.KeySpace;
import io.tierstream.bench.Report;
import io.tierstream.bench.check.CheckedReader;
import io.tierstream.bench.check.HistoryChecker;
import io.tierstream.bench.payload.PayloadFormat;
import io.tierstream.client.ClientOptions;
import io.tierstream.client.Event;
import io.tierstream.client.EventReader;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.TierstreamClient;
import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The reader process of {@link ReplayScenario}: one client with default options. It reads a {@link ClusterAccess} and a {@link Plan}
 * from its standard input, and then answers each {@link Read} with an {@link Outcome} until that input ends.
 */
final class ReplayProcess {
    private static final Duration SEEK_TIMEOUT = Duration.ofSeconds(30);

    private final TierstreamClient client;
    private final Plan plan;
    private final KeySpace keySpace;

    /** The history, as in {@link TieredHistory}. */
    record Plan(
            String streamName,
            PayloadFormat payloadFormat,
            long seed,
            long endTimeMillis,
            List<Integer> requiredCounts,
            List<Integer> allowedCounts) {}

    /** The first event of a region at or after {@code seekTimeMillis}; or, if that is 0, the region's whole history. */
    record Read(int region, long seekTimeMillis) {}

    record Outcome(long eventCount, long elapsedNanos, long violationCount, List<String> violations) {}

    private ReplayProcess(TierstreamClient client, Plan plan) {
        this.client = client;
        this.plan = plan;
        this.keySpace = new KeySpace(plan.requiredCounts.size(), 0, plan.seed);
    }

    static void main() throws IOException, InterruptedException {
        try (TierstreamClient client =
                ChildJvm.readRecord(System.in, ClusterAccess.class).connectClient(ClientOptions.DEFAULT)) {
            var process = new ReplayProcess(client, ChildJvm.readRecord(System.in, Plan.class));
            while (true) {
                Read read = ChildJvm.readRecord(System.in, Read.class);
                Outcome outcome = read.seekTimeMillis == 0 ? process.replayRegion(read) : process.seekRegion(read);
                ChildJvm.writeRecord(System.out, Outcome.class, outcome);
            }
        } catch (EOFException exception) {
            // The parent has ended.
        }
    }

    private Outcome seekRegion(Read read) {
        Instant time = Instant.ofEpochMilli(read.seekTimeMillis);
        long startNanos = System.nanoTime();
        try (EventReader reader =
                client.createReader(plan.streamName, selectRegion(read).withFromTime(time))) {
            List<Event> events = reader.poll(SEEK_TIMEOUT);
            long elapsedNanos = System.nanoTime() - startNanos;
            List<String> violations =
                    events.isEmpty() || events.getFirst().appendTimeMicros() < read.seekTimeMillis * 1000
                            ? List.of("the seek to time=%s returned no event or an older one".formatted(time))
                            : List.of();
            return new Outcome(events.size(), elapsedNanos, violations.size(), violations);
        }
    }

    private Outcome replayRegion(Read read) throws InterruptedException {
        long startNanos = System.nanoTime();
        var reader = new CheckedReader(
                "region-" + read.region,
                client.createReader(
                        plan.streamName, selectRegion(read).withToTime(Instant.ofEpochMilli(plan.endTimeMillis))),
                new HistoryChecker(plan.payloadFormat, plan.seed, keySpace),
                _ -> {});
        reader.awaitEvents(Long.MAX_VALUE);
        long elapsedNanos = System.nanoTime() - startNanos;
        String prefix = KeySpace.getRegionPrefix(read.region);
        IntPredicate selected = keyIndex -> keySpace.getKeys().get(keyIndex).startsWith(prefix);
        var report = new Report();
        long eventCount = reader.finishCheck(
                keyIndex -> selected.test(keyIndex) ? plan.requiredCounts.get(keyIndex) : 0,
                keyIndex -> selected.test(keyIndex) ? plan.allowedCounts.get(keyIndex) : 0,
                report);
        return new Outcome(eventCount, elapsedNanos, report.getViolationCount(), report.getViolations());
    }

    private static ReaderOptions selectRegion(Read read) {
        return ReaderOptions.DEFAULT.withKeyPrefix(KeySpace.getRegionPrefix(read.region));
    }
}
