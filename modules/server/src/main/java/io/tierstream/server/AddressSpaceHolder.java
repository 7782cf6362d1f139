package io.tierstream.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the sockets of this process close as soon as it is killed or crashes. Linux frees the address space first, at about
 * 200 ms for each GiB, unless another process shares it. The holder is such a process. It runs four C library calls and no
 * Java code: it closes its descriptors except a pipe, reads that pipe until it closes together with the sockets, and exits.
 * The measurements are in {@code journal/failover.md}.
 */
@SuppressWarnings("restricted") // The launcher enables native access.
final class AddressSpaceHolder {
    private static final Logger LOGGER = LoggerFactory.getLogger(AddressSpaceHolder.class);

    /** On these, the constants below are valid, and every integer or pointer argument occupies one 64-bit register. */
    private static final List<String> ARCHITECTURES = List.of("amd64", "aarch64");

    private static final int CLONE_VM = 0x100;
    private static final int O_CLOEXEC = 0x80000;
    private static final int SIG_SETMASK = 2;

    /** SIGILL, SIGTRAP, SIGBUS, SIGFPE and SIGSEGV, which the JVM needs in any thread that runs Java code. */
    private static final List<Integer> FAULT_SIGNALS = List.of(4, 5, 7, 8, 11);

    // The offsets of uc_link, uc_stack.ss_sp and uc_stack.ss_size in ucontext_t, and an upper bound on its size.
    private static final int CONTEXT_LINK_OFFSET = 8;
    private static final int CONTEXT_STACK_OFFSET = 16;
    private static final int CONTEXT_STACK_SIZE_OFFSET = 32;
    private static final int CONTEXT_BYTES = 8 << 10;

    private static final int SIGNAL_SET_BYTES = 128;
    private static final int STACK_BYTES = 32 << 10;
    private static final int ALIGNMENT_BYTES = 16;

    private AddressSpaceHolder() {}

    /** Starts the holder in the background, on Linux. A failure is logged, since it only delays failure detection. */
    static void startProcess() {
        if (System.getProperty("os.name").equals("Linux") && ARCHITECTURES.contains(System.getProperty("os.arch"))) {
            Thread.ofPlatform().name("memory-holder").daemon().start(AddressSpaceHolder::runParentThread);
        }
    }

    /** Never returns after a success, since the holder uses this thread's thread-local storage. It also has its name. */
    private static void runParentThread() {
        try {
            cloneWithSignalsBlocked();
            new CompletableFuture<Void>().join();
        } catch (Throwable error) {
            LOGGER.info("After a kill, the connections close only once the memory is freed: {}", error.toString());
        }
    }

    /** The holder inherits the signal mask, and must not run the JVM's handlers for a signal to the process group. */
    private static void cloneWithSignalsBlocked() throws Throwable {
        long blockedSignals = allocateMemory(SIGNAL_SET_BYTES).address();
        long previousSignals = allocateMemory(SIGNAL_SET_BYTES).address();
        callFunction("sigfillset", blockedSignals);
        for (int signal : FAULT_SIGNALS) {
            callFunction("sigdelset", blockedSignals, signal);
        }
        callFunction("sigprocmask", SIG_SETMASK, blockedSignals, previousSignals);
        try {
            long stackEnd = allocateMemory(STACK_BYTES).address() + STACK_BYTES;
            callFunction("clone", findFunction("setcontext"), stackEnd, CLONE_VM, createCallChain());
        } finally {
            callFunction("sigprocmask", SIG_SETMASK, previousSignals, 0);
        }
    }

    /** Returns the context of the holder's first call. */
    private static long createCallChain() throws Throwable {
        // On a kernel without this system call, the holder would keep the pipe open itself, and never exit.
        callFunction("close_range", Integer.MAX_VALUE, Integer.MAX_VALUE, 0);

        MemorySegment pipe = allocateMemory(2 * Integer.BYTES);
        callFunction("pipe2", pipe.address(), O_CLOEXEC);
        long readDescriptor = pipe.get(JAVA_INT, 0);
        long exit = createContext(0, "_exit", 0);
        long read =
                createContext(exit, "read", readDescriptor, allocateMemory(1).address(), 1);
        long closeHigher = createContext(read, "close_range", readDescriptor + 1, Integer.MAX_VALUE, 0);
        return createContext(closeHigher, "close_range", 0, readDescriptor - 1, 0);
    }

    /** Returns the address of a {@code ucontext_t} that calls the function {@code name}, and then {@code nextContext}. */
    private static long createContext(long nextContext, String name, long... arguments) throws Throwable {
        MemorySegment context = allocateMemory(CONTEXT_BYTES);
        callFunction("getcontext", context.address());
        context.set(JAVA_LONG, CONTEXT_LINK_OFFSET, nextContext);
        context.set(JAVA_LONG, CONTEXT_STACK_OFFSET, allocateMemory(STACK_BYTES).address());
        context.set(JAVA_LONG, CONTEXT_STACK_SIZE_OFFSET, STACK_BYTES);
        LongStream fixedArguments = LongStream.of(context.address(), findFunction(name), arguments.length);
        invokeFunction(
                "makecontext",
                LongStream.concat(fixedArguments, LongStream.of(arguments)).toArray());
        return context.address();
    }

    private static void callFunction(String name, long... arguments) throws Throwable {
        if (invokeFunction(name, arguments) < 0) {
            throw new IOException("function=%s failed".formatted(name));
        }
    }

    private static int invokeFunction(String name, long... arguments) throws Throwable {
        MemoryLayout[] layouts =
                Collections.nCopies(arguments.length, JAVA_LONG).toArray(MemoryLayout[]::new);
        return (int) Linker.nativeLinker()
                .downcallHandle(MemorySegment.ofAddress(findFunction(name)), FunctionDescriptor.of(JAVA_INT, layouts))
                .invokeWithArguments(LongStream.of(arguments).boxed().toList());
    }

    private static long findFunction(String name) {
        return Linker.nativeLinker().defaultLookup().findOrThrow(name).address();
    }

    private static MemorySegment allocateMemory(long byteCount) {
        return Arena.global().allocate(byteCount, ALIGNMENT_BYTES);
    }
}
