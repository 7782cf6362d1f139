package io.tierstream.bench.chaos;

import io.tierstream.bench.KeySpace;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.TierstreamClient;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.SplittableRandom;

/** Reads a stream again and again, with random bounds, key filters and buffer sizes. */
final class RandomReads implements Activity.Step {
    private static final int MAX_LOOKBACK_MILLIS = 30_000;
    private static final int MAX_FOLLOW_MILLIS = 5_000;
    private static final int MAX_PAUSE_MILLIS = 500;
    private static final int MIN_BUFFER_BYTES = 256 << 10;
    private static final int BUFFER_SIZE_COUNT = 9;

    private final TierstreamClient client;
    private final CheckedStream stream;
    private final List<Kind> kinds;
    private final SplittableRandom random;
    private final RunLog log;

    /** The bounds of a read. */
    enum Kind {
        FROM_START,
        FROM_TIME,
        TIME_RANGE,
        FOLLOW_FROM_TIME,
        FOLLOW_FROM_TAIL
    }

    RandomReads(TierstreamClient client, CheckedStream stream, List<Kind> kinds, SplittableRandom random, RunLog log) {
        this.client = client;
        this.stream = stream;
        this.kinds = kinds;
        this.random = random;
        this.log = log;
    }

    @Override
    public void runStep(Activity activity) throws InterruptedException {
        Thread.sleep(random.nextInt(MAX_PAUSE_MILLIS));
        Kind kind = kinds.get(random.nextInt(kinds.size()));
        ReaderOptions options = addKeyFilter(createBounds(kind))
                .withBufferBytes((long) MIN_BUFFER_BYTES << random.nextInt(BUFFER_SIZE_COUNT));
        try (var read = new CheckedRead(client, stream, options, log)) {
            read.readToEnd(activity);
            log.addCount("read_event_counts", kind, read.finishCheck());
            log.addCount("read_counts", kind, 1);
        }
    }

    private ReaderOptions createBounds(Kind kind) {
        Instant now = Instant.now().truncatedTo(ChronoUnit.MICROS);
        int lookbackMillis = 1 + random.nextInt(MAX_LOOKBACK_MILLIS);
        ReaderOptions recent = ReaderOptions.DEFAULT.withFromTime(now.minusMillis(lookbackMillis));
        Instant followEnd = now.plusMillis(random.nextInt(MAX_FOLLOW_MILLIS));
        return switch (kind) {
            case FROM_START -> ReaderOptions.DEFAULT;
            case FROM_TIME -> recent;
            case TIME_RANGE -> recent.withToTime(now.minusMillis(random.nextInt(lookbackMillis)));
            case FOLLOW_FROM_TIME -> recent.withFollow(true).withToTime(followEnd);
            case FOLLOW_FROM_TAIL ->
                ReaderOptions.DEFAULT.withFromTail().withFollow(true).withToTime(followEnd);
        };
    }

    private ReaderOptions addKeyFilter(ReaderOptions options) {
        List<String> keys = stream.keySpace().getKeys();
        return switch (random.nextInt(4)) {
            case 0 -> options;
            case 1 -> options.withKey(keys.get(random.nextInt(keys.size())));
            default -> options.withKeyPrefix(KeySpace.getRegionPrefix(random.nextInt(KeySpace.REGION_COUNT)));
        };
    }
}
