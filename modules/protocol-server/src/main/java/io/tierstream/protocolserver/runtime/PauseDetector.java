package io.tierstream.protocolserver.runtime;

import io.tierstream.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/** Notices when an event loop, usually with its whole process, has not run for seconds. Thread-safe. */
public final class PauseDetector {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** How long after a pause the loop may still be reading input that the kernel has queued during it. */
    private static final long BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final EventLoop loop;
    private volatile Tick lastTick;

    /** Input that was read before {@code backlogEndNanos} may have waited through the latest pause. */
    private record Tick(long nanos, long wallTimeMicros, long backlogEndNanos) {}

    public PauseDetector(EventLoop loop) {
        this.loop = loop;
        this.lastTick = new Tick(loop.getNanos(), loop.getWallTimeMicros(), loop.getNanos());
        loop.execute(this::recordTick);
    }

    public long getNanos() {
        return loop.getNanos();
    }

    /** Returns whether the loop may have paused since the input arrived that it read at {@code readNanos}. */
    public boolean hasPausedSince(long readNanos) {
        Tick tick = lastTick;
        return readNanos - tick.backlogEndNanos < 0 || isOverdue(tick, loop.getNanos(), loop.getWallTimeMicros());
    }

    private void recordTick() {
        Tick previous = lastTick;
        long nowNanos = loop.getNanos();
        long wallTimeMicros = loop.getWallTimeMicros();
        lastTick = new Tick(
                nowNanos,
                wallTimeMicros,
                isOverdue(previous, nowNanos, wallTimeMicros) ? nowNanos + BACKLOG_NANOS : previous.backlogEndNanos);
        loop.schedule(TICK_NANOS, this::recordTick);
    }

    /** The monotonic clock can stop while the machine is suspended, so a step of the wall clock counts too. */
    private static boolean isOverdue(Tick tick, long nowNanos, long wallTimeMicros) {
        return nowNanos - tick.nanos > MIN_PAUSE_NANOS
                || TimeUnit.MICROSECONDS.toNanos(wallTimeMicros - tick.wallTimeMicros) > MIN_PAUSE_NANOS;
    }
}
