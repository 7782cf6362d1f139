package io.tierstream.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/**
 * The kernel's table of this process's file descriptors. Linux doubles it on demand, and each thread that needs a descriptor
 * then blocks for 20 to 30 ms, a container's loop included (see journal/interference.md).
 */
@SuppressWarnings("restricted") // The launcher enables native access.
final class DescriptorTable {
    /** Takes 1 MiB of the kernel's memory. */
    static final int MAX_RESERVED_COUNT = 1 << 17;

    private static final int F_DUPFD = 0;
    private static final int STANDARD_ERROR = 2;

    private DescriptorTable() {}

    /** Grows the table to the process's limit, or to {@link #MAX_RESERVED_COUNT}. It never shrinks. */
    static void reserveCapacity() {
        if (!System.getProperty("os.name").equals("Linux")) {
            return;
        }
        MethodHandle getLimit = findFunction("getdtablesize", FunctionDescriptor.of(JAVA_INT));
        MethodHandle close = findFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
        MethodHandle fcntl = findFunction(
                "fcntl",
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
                Linker.Option.firstVariadicArg(2));
        try {
            int lastDescriptor = Math.min((int) getLimit.invokeExact(), MAX_RESERVED_COUNT) - 1;
            int descriptor = (int) fcntl.invokeExact(STANDARD_ERROR, F_DUPFD, lastDescriptor);
            if (descriptor >= 0) {
                int _ = (int) close.invokeExact(descriptor);
            }
        } catch (Throwable error) {
            throw new IllegalStateException("cannot call fcntl", error);
        }
    }

    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }
}
