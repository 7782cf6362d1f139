package io.tierstream.bench.scenario;

import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.KeySpace;
import io.tierstream.bench.check.ConsumerCheck;
import io.tierstream.bench.load.KeyGroup;
import io.tierstream.bench.load.RunClock;
import io.tierstream.bench.load.Shard;
import io.tierstream.client.ReaderOptions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Replays history at five times the rate of one region, while retention removes it. Each pass reads a time span of the next
 * key group, so that no pass finds its slices in a cache. It is checked for bytes, order and gaps.
 */
final class ColdReplay {
    static final Duration MIN_PASS_SPAN = Duration.ofSeconds(5);

    private static final int SPEED_FACTOR = 5;
    private static final long PACING_TOLERANCE_MICROS = 10_000;
    private static final int EVENTS_PER_PACING_STEP = 64;
    private static final long BUFFER_BYTES = 32 << 20;
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration EMPTY_PASS_DELAY = Duration.ofMillis(100);

    private final LoadRun run;
    private final Duration age;
    private final Duration passSpan;
    private final Duration startTime;
    private final Duration endTime;
    private final double eventIntervalMicros;

    /** Used by the reading thread of one pass at a time. */
    private long pacedCount;

    /** {@code age} is that of the newest event of a pass, and {@code passSpan} the append time that a pass covers. */
    ColdReplay(LoadRun run, BenchOptions options, Shard shard, Duration age, Duration passSpan) {
        this.run = run;
        this.age = age;
        this.passSpan = passSpan;
        this.startTime = age.plus(MIN_PASS_SPAN);
        this.endTime = options.warmup().plus(options.duration());
        this.eventIntervalMicros = 1e6 * KeySpace.REGION_COUNT * shard.count() / (SPEED_FACTOR * options.rate());
    }

    /** Reads until the end of the load, and returns the events per second since the first pass. */
    long runPasses() throws InterruptedException {
        RunClock clock = run.getClock();
        List<KeyGroup> groups = run.getOwnGroups();
        if (groups.isEmpty() || startTime.compareTo(endTime) >= 0) {
            return 0;
        }
        clock.sleepUntil(startTime);
        long verifiedCount = 0;
        for (int pass = 0; clock.getElapsed().compareTo(endTime) < 0; pass++) {
            long count = runPass(groups.get(pass % groups.size()));
            verifiedCount += count;
            if (count == 0) {
                Thread.sleep(EMPTY_PASS_DELAY);
            }
        }
        return verifiedCount
                * 1000
                / Math.max(1, clock.getElapsed().minus(startTime).toMillis());
    }

    private long runPass(KeyGroup group) throws InterruptedException {
        Instant toTime = Instant.now().minus(age);
        ReaderOptions options = ReaderOptions.DEFAULT
                .withFromTime(toTime.minus(passSpan))
                .withToTime(toTime)
                .withBufferBytes(BUFFER_BYTES);
        var pass = new ConsumerCheck(List.of(run.startReader("cold-replay", group, options, false, _ -> paceEvent())));
        pass.awaitEvents(Long.MAX_VALUE, PROGRESS_TIMEOUT);
        if (pass.parts().getFirst().reader().isRunning()) {
            run.getReport()
                    .addViolations(
                            1, List.of("cold-replay: no progress for %d s".formatted(PROGRESS_TIMEOUT.toSeconds())));
        }
        return pass.finishCheck(_ -> 0, _ -> Integer.MAX_VALUE, run.getReport());
    }

    private void paceEvent() {
        if (++pacedCount % EVENTS_PER_PACING_STEP == 0) {
            long dueMicros = TimeUnit.MICROSECONDS.convert(startTime) + (long) (pacedCount * eventIntervalMicros);
            long leadMicros = dueMicros - run.getClock().getMicros();
            if (leadMicros > PACING_TOLERANCE_MICROS) {
                LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(leadMicros));
            }
        }
    }
}
