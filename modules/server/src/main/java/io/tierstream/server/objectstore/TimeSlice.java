package io.tierstream.server.objectstore;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time slice that a thread requests from the scheduler. From Linux 6.12, a waking thread preempts one with a longer slice,
 * instead of waiting up to 3 ms for it. A slice changes no thread's share of the CPU, and needs no privilege. Threads inherit
 * it from their creator. Other systems ignore it. See {@code journal/latency-tail.md}.
 */
@SuppressWarnings("restricted") // The launcher enables native access.
public enum TimeSlice {
    /** For the journal and the collector, whose short steps every append waits for. */
    SHORTEST(100),
    /** For the other threads that serve requests. */
    SHORT(300),
    /** The system's own, which the compiler and {@link BackgroundThreads} have. */
    DEFAULT(0);

    private static final Logger LOGGER = LoggerFactory.getLogger(TimeSlice.class);
    private static final int CALLING_THREAD_ID = 0;

    /** The number of {@code sched_setattr}, which glibc wraps only from 2.41. {@code sched_getattr} has the next. */
    private static final @Nullable Long SET_ATTRIBUTES_NUMBER =
            System.getProperty("os.name").equals("Linux")
                    ? Map.of("amd64", 314L, "aarch64", 274L).get(System.getProperty("os.arch"))
                    : null;

    // The size of sched_attr, and the offsets of sched_policy and sched_runtime in it.
    private static final int ATTRIBUTES_BYTES = 48;
    private static final int POLICY_OFFSET = 4;
    private static final int RUNTIME_OFFSET = 24;

    private static final int SCHED_OTHER = 0;

    private final long sliceNanos;

    TimeSlice(int sliceMicros) {
        this.sliceNanos = TimeUnit.MICROSECONDS.toNanos(sliceMicros);
    }

    public void applyToCurrentThread() {
        applyToThread(CALLING_THREAD_ID);
    }

    /** Applies to the threads that work during a collection pause. The VM thread creates those that do not exist yet. */
    public void applyToCollector() {
        ProcessThreads.findThreadIds("VM Thread", "GC Thread").forEach(this::applyToThread);
    }

    private void applyToThread(int threadId) {
        Long number = SET_ATTRIBUTES_NUMBER;
        if (number == null) {
            return;
        }
        Linker linker = Linker.nativeLinker();
        MethodHandle systemCall = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            long result =
                    (long) systemCall.invokeExact(number + 1, (long) threadId, attributes, attributes.byteSize(), 0L);
            if (result == 0 && attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_OTHER) {
                attributes.set(JAVA_LONG, RUNTIME_OFFSET, sliceNanos);
                result = (long) systemCall.invokeExact((long) number, (long) threadId, attributes, 0L, 0L);
            }
            if (result != 0) {
                LOGGER.debug("Cannot set sliceNanos={} for threadId={}", sliceNanos, threadId);
            }
        } catch (Throwable error) {
            throw new IllegalStateException("cannot call sched_setattr", error);
        }
    }
}
