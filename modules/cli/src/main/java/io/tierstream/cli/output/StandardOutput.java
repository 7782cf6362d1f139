package io.tierstream.cli.output;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Unbuffered standard output, which enlarges a Linux pipe at the first write that exceeds its default capacity. With that
 * capacity, the two processes wait for each other every 64 KiB. Short outputs do not load the linker. Not thread-safe.
 */
public final class StandardOutput extends FileOutputStream {
    private static final int STDOUT_FILENO = 1;
    private static final int F_SETPIPE_SZ = 1031;
    private static final int S_IFMT = 0170000;
    private static final int S_IFIFO = 0010000;
    private static final int S_IFSOCK = 0140000;
    /** The JDK exposes EPIPE only through this message. */
    private static final String BROKEN_PIPE = "Broken pipe";

    private static final int DEFAULT_PIPE_BYTES = 64 << 10;

    /** The default limit for an unprivileged process. */
    private static final int PIPE_BYTES = 1 << 20;

    private final AtomicLong writeCount = new AtomicLong();
    private boolean resizePending = "Linux".equals(System.getProperty("os.name"));

    private @Nullable IOException failure;

    public StandardOutput() {
        super(FileDescriptor.out);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        if (resizePending && length > DEFAULT_PIPE_BYTES) {
            resizePending = false;
            resizePipe();
        }
        try {
            writeCount.incrementAndGet();
            super.write(bytes, offset, length);
        } catch (IOException exception) {
            failure = exception;
            throw exception;
        }
    }

    /** Throws if a write has failed, unless a consumer such as {@code head} had closed its pipe. */
    public void checkWrites() throws IOException {
        if (failure != null && !BROKEN_PIPE.equals(failure.getMessage())) {
            throw new IOException("cannot write to standard output: " + failure.getMessage(), failure);
        }
    }

    public static boolean isPipeOrSocket() throws IOException {
        Path path = Path.of("/proc/self/fd/" + STDOUT_FILENO);
        int fileType = Files.exists(path) ? (int) Files.getAttribute(path, "unix:mode") & S_IFMT : 0;
        return fileType == S_IFIFO || fileType == S_IFSOCK;
    }

    /** May be called from any thread. */
    public long getWriteCount() {
        return writeCount.get();
    }

    public boolean hasFailed() {
        return failure != null;
    }

    /** The call fails without effect on a file, on a terminal, or above the user's limit on pipe memory. */
    @SuppressWarnings("restricted")
    private static void resizePipe() {
        // A static logger would initialize SLF4J concurrently with the preloader, which prints a warning.
        Logger logger = LoggerFactory.getLogger(StandardOutput.class);
        try {
            Linker linker = Linker.nativeLinker();
            int result = (int) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("fcntl"),
                            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
                            Linker.Option.firstVariadicArg(2))
                    .invokeExact(STDOUT_FILENO, F_SETPIPE_SZ, PIPE_BYTES);
            logger.debug("F_SETPIPE_SZ returned result={}", result);
        } catch (Throwable error) {
            logger.debug("Cannot call fcntl, so the pipe keeps its capacity", error);
        }
    }
}
