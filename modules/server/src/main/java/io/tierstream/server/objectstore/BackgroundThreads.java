package io.tierstream.server.objectstore;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers the scheduling priority of the threads that move data to and from the object store, so that they yield a contended
 * core to appends. They still use every idle core. Only Linux has a nice value for each thread; elsewhere this has no effect.
 */
@SuppressWarnings("restricted") // The launcher enables native access.
public final class BackgroundThreads {
    /**
     * Gives a tenth of a normal thread's share. A lower share lengthens garbage collection pauses beside other busy
     * processes, since a pause begins only when every thread has run to a safepoint. See {@code journal/thread-priorities.md}.
     */
    static final int NICE_INCREMENT = 10;

    private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundThreads.class);
    private static final int PRIO_PROCESS = 0;
    private static final int CALLING_THREAD_ID = 0;

    private BackgroundThreads() {}

    /** Returns a factory whose threads start with {@link #lowerPriority}. */
    public static ThreadFactory wrapFactory(ThreadFactory factory) {
        return task -> factory.newThread(() -> {
            lowerPriority();
            task.run();
        });
    }

    /** Sets the calling thread's nice value relative to that of the main thread. The threads that it starts inherit the value. */
    public static void lowerPriority() {
        if (!System.getProperty("os.name").equals("Linux")) {
            return;
        }
        TimeSlice.DEFAULT.applyToCurrentThread();
        lowerPriority(CALLING_THREAD_ID);
    }

    /** Does the same for the JIT compiler's threads, which start their successors themselves. */
    public static void lowerCompilerPriority() {
        ProcessThreads.findThreadIds("C1 CompilerThre", "C2 CompilerThre").forEach(BackgroundThreads::lowerPriority);
    }

    private static void lowerPriority(int threadId) {
        MethodHandle getPriority = findFunction("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
        MethodHandle setPriority =
                findFunction("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
        try {
            int niceValue = (int) getPriority.invokeExact(
                            PRIO_PROCESS, (int) ProcessHandle.current().pid())
                    + NICE_INCREMENT;
            if ((int) setPriority.invokeExact(PRIO_PROCESS, threadId, niceValue) != 0) {
                LOGGER.warn("Cannot set niceValue={} for threadId={}", niceValue, threadId);
            }
        } catch (Throwable error) {
            throw new IllegalStateException("cannot call setpriority", error);
        }
    }

    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
}
