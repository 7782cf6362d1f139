package io.tierstream.protocol.netty;

import io.tierstream.protocol.netty.ThreadCounters.Totals;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The recent history of one loop, from which a delay is explained. It reads the clock once for each message and task, and
 * the thread's counters at most every {@link #SAMPLE_INTERVAL_NANOS}. Confined to its loop.
 */
final class LoopActivity {
    private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final int MAX_SAMPLE_COUNT = 512;

    /** Below this, the wait of input is part of normal polling, and its upper bound would mostly be an overestimate. */
    private static final long MIN_INPUT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    private final Supplier<Totals> counters;
    private final Deque<Sample> samples = new ArrayDeque<>();
    private long nextSampleNanos;
    private boolean busy;
    private long iterationStartNanos;
    private long stepStartNanos;
    private long previousBusyNanos;
    private long previousEndNanos;
    private Class<?> stepType = Void.class;
    private Class<?> longestStepType = Void.class;
    private long longestStepNanos;

    /** The counters at {@code timeNanos}, and the longest step since the previous sample. */
    private record Sample(long timeNanos, Totals totals, Class<?> stepType, long stepNanos) {}

    LoopActivity(Supplier<Totals> counters, long firstSampleNanos) {
        this.counters = counters;
        this.nextSampleNanos = firstSampleNanos;
    }

    /** Ends the running step, if any, and starts one that handles a message or runs a task of {@code type}. */
    void startStep(Class<?> type, long nowNanos) {
        if (busy) {
            finishStep(nowNanos);
        } else {
            busy = true;
            iterationStartNanos = nowNanos;
            stepStartNanos = nowNanos;
            if (nowNanos - previousEndNanos > MIN_INPUT_DELAY_NANOS) {
                previousBusyNanos = 0; // No input was waiting at the end of the previous iteration.
            }
            takeSampleIfDue(nowNanos);
        }
        stepType = type;
    }

    /** Returns whether a step has started since the last iteration ended. */
    boolean isBusy() {
        return busy;
    }

    /** Ends an iteration, and returns its duration without the wait for input. */
    long finishIteration(long nowNanos) {
        if (!busy) {
            return 0;
        }
        finishStep(nowNanos);
        busy = false;
        previousBusyNanos = nowNanos - iterationStartNanos;
        previousEndNanos = nowNanos;
        return previousBusyNanos;
    }

    /** See {@link io.tierstream.protocol.runtime.EventLoop#getInputDelayNanos}. */
    long getInputDelayNanos() {
        long delayNanos = previousBusyNanos + stepStartNanos - iterationStartNanos;
        return delayNanos < MIN_INPUT_DELAY_NANOS ? 0 : delayNanos;
    }

    /** Describes the last {@code durationNanos}, extended back to a sample. */
    String describeActivity(long durationNanos, long nowNanos) {
        if (samples.isEmpty()) {
            return "loop=starting";
        }
        Class<?> type = longestStepType;
        long stepNanos = longestStepNanos;
        Sample first = samples.getLast();
        for (Iterator<Sample> iterator = samples.descendingIterator(); iterator.hasNext(); ) {
            first = iterator.next();
            if (nowNanos - first.timeNanos >= durationNanos) {
                break;
            } else if (first.stepNanos > stepNanos) {
                type = first.stepType;
                stepNanos = first.stepNanos;
            }
        }
        Totals totals = counters.get();
        long cpuNanos = totals.cpuNanos() - first.totals.cpuNanos();
        long runQueueNanos = totals.runQueueNanos() - first.totals.runQueueNanos();
        long collectorNanos = totals.collectorNanos() - first.totals.collectorNanos();
        long maxNanos = Math.max(cpuNanos, Math.max(runQueueNanos, collectorNanos));
        String cause;
        if (3 * maxNanos < durationNanos) {
            cause = 2 * stepNanos > durationNanos ? "blocked" : "idle";
        } else if (maxNanos == collectorNanos) {
            cause = "collector_pause";
        } else if (maxNanos == runQueueNanos) {
            cause = "not_scheduled";
        } else {
            cause = 2 * stepNanos > cpuNanos ? "slow_step" : "busy";
        }
        return String.format(
                Locale.ROOT,
                "loop=%s (cpu=%.1f run_queue=%.1f collector=%.1f ms), longest step %s %.1f ms",
                cause,
                cpuNanos / 1e6,
                runQueueNanos / 1e6,
                collectorNanos / 1e6,
                formatType(type),
                stepNanos / 1e6);
    }

    private void finishStep(long nowNanos) {
        if (nowNanos - stepStartNanos > longestStepNanos) {
            longestStepNanos = nowNanos - stepStartNanos;
            longestStepType = stepType;
        }
        stepStartNanos = nowNanos;
        takeSampleIfDue(nowNanos);
    }

    private void takeSampleIfDue(long nowNanos) {
        if (nowNanos - nextSampleNanos >= 0) {
            nextSampleNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
            if (samples.size() == MAX_SAMPLE_COUNT) {
                samples.removeFirst();
            }
            samples.addLast(new Sample(nowNanos, counters.get(), longestStepType, longestStepNanos));
            longestStepNanos = 0;
        }
    }

    /** A lambda is named after the class that contains it. */
    private static String formatType(Class<?> type) {
        return type.getName().replaceFirst("\\$\\$Lambda.*", "").replaceFirst(".*\\.", "");
    }
}
