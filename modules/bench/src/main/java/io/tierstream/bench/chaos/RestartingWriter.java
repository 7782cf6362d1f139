package io.tierstream.bench.chaos;

import io.tierstream.bench.KeySpace;
import io.tierstream.bench.check.EventLedger;
import io.tierstream.bench.payload.EventStamp;
import io.tierstream.bench.payload.PayloadFormat;
import io.tierstream.client.AppendCallback;
import io.tierstream.client.EventWriter;
import io.tierstream.client.TierstreamClient;
import io.tierstream.client.WriterOptions;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/**
 * An application that appends one input with its own sequences, and keeps restarting. Each step opens a writer under the
 * same id while its predecessor still has events in flight, and resends from before the first unacknowledged event. The
 * short delivery timeout makes writers fail during faults. A few events are large enough to be fragmented.
 */
final class RestartingWriter implements Activity.Step {
    static final PayloadFormat FORMAT = PayloadFormat.RANDOM;

    private static final WriterOptions OPTIONS = WriterOptions.DEFAULT
            .withCallerSequences("restarting-writer")
            .withBufferTimeout(Duration.ofSeconds(1))
            .withDeliveryTimeout(Duration.ofSeconds(3));
    private static final int MAX_BURST_COUNT = 60;
    private static final int MAX_BURST_EVENTS = 20;
    private static final int BURST_INTERVAL_MILLIS = 40;
    private static final int MAX_REWIND_EVENTS = 500;
    private static final int MAX_SMALL_VALUE_BYTES = 500;
    private static final int MAX_LARGE_VALUE_BYTES = 3 << 20;
    private static final int EVENTS_PER_LARGE_VALUE = 2_000;

    private final TierstreamClient client;
    private final CheckedStream stream;
    private final SplittableRandom random;
    private final RunLog log;
    private final AtomicIntegerArray sentCounts;
    private final AtomicIntegerArray acknowledgedCounts;
    private final List<InputEvent> input = new ArrayList<>();

    /** The index in the input of the first event that is not known to be acknowledged. */
    private int acknowledgedEnd;

    private @Nullable EventWriter currentWriter;

    private record InputEvent(EventStamp stamp, int valueBytes) {}

    RestartingWriter(TierstreamClient client, String streamName, KeySpace keySpace, long seed, RunLog log) {
        this.client = client;
        this.random = new SplittableRandom(seed);
        this.log = log;
        this.sentCounts = new AtomicIntegerArray(keySpace.getKeyCount());
        this.acknowledgedCounts = new AtomicIntegerArray(keySpace.getKeyCount());
        this.stream = new CheckedStream(
                streamName,
                keySpace,
                FORMAT,
                seed,
                sentCounts::get,
                acknowledgedCounts::get,
                new EventLedger(keySpace.getKeyCount()));
    }

    CheckedStream getStream() {
        return stream;
    }

    @Override
    public void runStep(Activity activity) throws InterruptedException {
        EventWriter writer = restartWriter();
        for (int burst = random.nextInt(MAX_BURST_COUNT); burst >= 0; burst--) {
            Thread.sleep(BURST_INTERVAL_MILLIS);
            for (int count = random.nextInt(MAX_BURST_EVENTS); count >= 0; count--) {
                extendInput();
                sendEvent(writer, input.size() - 1);
            }
        }
    }

    /** Sends whatever is unacknowledged, and waits for it. Call it after the last step. */
    void completeInput() {
        restartWriter().close();
    }

    private EventWriter restartWriter() {
        while (acknowledgedEnd < input.size()
                && isAcknowledged(input.get(acknowledgedEnd).stamp())) {
            acknowledgedEnd++;
        }
        EventWriter previous = currentWriter;
        currentWriter = null;
        if (previous != null) {
            Thread.startVirtualThread(() -> closeWriter(previous));
        }
        EventWriter writer = client.createWriter(stream.name(), OPTIONS);
        currentWriter = writer;
        log.addCount("operation_counts", "writer_restart", 1);
        int firstIndex = Math.max(0, acknowledgedEnd - random.nextInt(MAX_REWIND_EVENTS));
        for (int index = firstIndex; index < input.size(); index++) {
            sendEvent(writer, index);
        }
        return writer;
    }

    private boolean isAcknowledged(EventStamp stamp) {
        return acknowledgedCounts.get(stamp.keyIndex()) > stamp.sequence();
    }

    private void closeWriter(EventWriter writer) {
        try {
            writer.close();
        } catch (TierstreamException error) {
            if (error.getCode() != ErrorCode.SESSION_SUPERSEDED && error.getCode() != ErrorCode.CLOSED) {
                log.recordError("a replaced writer", error);
            }
        }
        log.addCount("operation_counts", "deduplicated_event", writer.getDuplicateCount());
    }

    private void extendInput() {
        int keyIndex = random.nextInt(sentCounts.length());
        int maxBytes = random.nextInt(EVENTS_PER_LARGE_VALUE) == 0 ? MAX_LARGE_VALUE_BYTES : MAX_SMALL_VALUE_BYTES;
        input.add(new InputEvent(
                new EventStamp(keyIndex, sentCounts.getAndIncrement(keyIndex), 0),
                random.nextInt(PayloadFormat.MIN_RANDOM_BYTES, maxBytes)));
    }

    private void sendEvent(EventWriter writer, int index) {
        InputEvent event = input.get(index);
        EventStamp stamp = event.stamp();
        // A new encoder gives the same bytes each time that the event is sent.
        byte[] value = FORMAT.createEncoder(stream.seed(), stream.keySpace().getKeys(), event.valueBytes())
                .apply(stamp);
        AppendCallback callback = (_, error) -> {
            if (error == null) {
                acknowledgedCounts.accumulateAndGet(stamp.keyIndex(), stamp.sequence() + 1, Math::max);
            }
        };
        byte[] key = stream.keySpace().getKeyBytes(stamp.keyIndex());
        writer.appendWithSequence(index, key, value, EventWriter.NO_EVENT_TIME, List.of(), callback, 0);
    }
}
