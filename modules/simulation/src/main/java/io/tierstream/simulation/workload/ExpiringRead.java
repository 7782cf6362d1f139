package io.tierstream.simulation.workload;

import io.tierstream.client.Event;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.reader.EventBatch;
import io.tierstream.client.reader.StreamReader;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.simulation.history.Violation;
import io.tierstream.simulation.swarm.Coverage;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One read of an {@link ExpiringStream} from its start. It must return no event that had expired when it opened, and skip
 * none of the others, unless it fails with the reason.
 */
final class ExpiringRead implements StreamReader.Listener {
    private final ExpiringStream stream;
    private final ClientProcess client;
    private final Coverage coverage;
    private final long releaseDelayNanos;
    private final long minStartMicros;
    private final int requiredCount;
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private final Map<Integer, Integer> lastNumbersByKey = new TreeMap<>();
    private final Queue<Runnable> pendingChecks = new ArrayDeque<>();
    private @Nullable StreamReader reader;

    ExpiringRead(
            ExpiringStream stream, ClientProcess client, Coverage coverage, boolean follow, long releaseDelayNanos) {
        this.stream = stream;
        this.client = client;
        this.coverage = coverage;
        this.releaseDelayNanos = releaseDelayNanos;
        this.minStartMicros = stream.confirmedStartMicros;
        this.requiredCount = stream.acknowledgedNumbers.isEmpty() ? 0 : stream.acknowledgedNumbers.last() + 1;
        ReaderOptions options = ReaderOptions.DEFAULT.withFollow(follow).withBufferBytes(follow ? 1 << 10 : 1 << 20);
        client.handleOutcome(
                StreamReader.open(client.cluster(), client.process().getWorkers(), stream.info.name(), options, this),
                this::handleOpened,
                this::onFailure);
    }

    /** Completes when the reader has ended or failed. */
    CompletableFuture<Void> getCompletion() {
        return completion;
    }

    void close() {
        completion.complete(null);
        if (reader != null) {
            reader.close();
        }
    }

    @Override
    public void onEvents(EventBatch batch) {
        List<Event> events = List.copyOf(batch.events());
        runCheck(() -> events.forEach(this::checkEvent));
        client.loop().schedule(releaseDelayNanos, batch.releaseAction());
    }

    @Override
    public void onEnd() {
        runCheck(() -> {
            for (int key = 0; key < ExpiringStream.KEY_COUNT; key++) {
                checkAbsence(key, lastNumbersByKey.get(key), requiredCount);
            }
            coverage.incrementCounter("retention.completeReads");
            completion.complete(null);
        });
    }

    @Override
    public void onFailure(TierstreamException error) {
        client.loop().execute(() -> {
            stream.checkError(
                    "a read",
                    error,
                    number -> number > lastNumbersByKey.getOrDefault(number % ExpiringStream.KEY_COUNT, -1),
                    reader == null ? minStartMicros : reader.getCut().fromMicros());
            coverage.incrementCounter("retention.readError." + error.getCode());
            completion.complete(null);
        });
    }

    private void handleOpened(StreamReader openedReader) {
        reader = openedReader;
        if (completion.isDone()) {
            openedReader.close();
        }
        runPendingChecks();
    }

    /** Checks run once the reader is known, and in a task of their own, since a future would absorb a violation. */
    private void runCheck(Runnable check) {
        pendingChecks.add(check);
        client.loop().execute(this::runPendingChecks);
    }

    private void runPendingChecks() {
        while (reader != null && !completion.isDone() && !pendingChecks.isEmpty()) {
            pendingChecks.remove().run();
        }
    }

    private void checkEvent(Event event) {
        int number = stream.decodeNumber(event);
        int key = number % ExpiringStream.KEY_COUNT;
        Integer lastNumber = lastNumbersByKey.put(key, number);
        if (event.appendTimeMicros() < minStartMicros) {
            throw new Violation(
                    Violation.Kind.EXCLUDED_EVENT, "%s precedes startMicros=%d".formatted(event, minStartMicros));
        } else if (lastNumber != null && lastNumber >= number) {
            throw new Violation(
                    Violation.Kind.WRONG_ORDER, "event %d of %s follows %d".formatted(number, stream.info, lastNumber));
        }
        checkAbsence(key, lastNumber, number);
        stream.appendTimesByNumber.put(number, event.appendTimeMicros());
    }

    /** Only events before a key's first one may be missing, and only if they can have expired. */
    private void checkAbsence(int key, @Nullable Integer lastNumber, int endNumber) {
        long maxStartMicros = Objects.requireNonNull(reader).getCut().fromMicros();
        for (int number : stream.acknowledgedNumbers.headSet(endNumber)) {
            boolean missing = number % ExpiringStream.KEY_COUNT == key && (lastNumber == null || number > lastNumber);
            if (missing
                    && (lastNumber != null
                            || maxStartMicros > stream.getMaxStartMicros()
                            || stream.appendTimesByNumber.getOrDefault(number, Long.MIN_VALUE) >= maxStartMicros)) {
                throw new Violation(
                        Violation.Kind.SKIPPED_EVENT,
                        "a read of %s from startMicros=%d lacks event %d"
                                .formatted(stream.info, maxStartMicros, number));
            }
        }
    }
}
