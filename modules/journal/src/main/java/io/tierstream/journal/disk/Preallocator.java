package io.tierstream.journal.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tierstream.protocolserver.runtime.Disk.FileInfo;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Extends files with the {@code fallocate} system call of Linux, which reserves blocks without writing them. */
@SuppressWarnings("restricted") // The launcher enables native access.
final class Preallocator {
    private static final Logger LOGGER = LoggerFactory.getLogger(Preallocator.class);
    private static final int O_WRONLY = 1;

    /** One part in this many of the file system stays free, since other nodes and programs may share it. */
    private static final int FREE_SPACE_DIVISOR = 10;

    private final MethodHandle open = findFunction("open", ADDRESS, JAVA_INT);
    private final MethodHandle fallocate = findFunction("fallocate", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG);
    private final MethodHandle close = findFunction("close", JAVA_INT);

    private Preallocator() {}

    /** A failure is only logged, because the remaining files still grow as they are written. */
    static void preallocateFiles(Path directory, List<FileInfo> files) {
        if (files.isEmpty() || !System.getProperty("os.name").equals("Linux")) {
            return;
        }
        try {
            var preallocator = new Preallocator();
            FileStore fileSystem = Files.getFileStore(directory);
            for (FileInfo file : files) {
                preallocator.extendFile(fileSystem, directory.resolve(file.name()), file.length());
            }
        } catch (Throwable error) {
            LOGGER.info("directory={} is not fully preallocated: {}", directory, error.toString());
        }
    }

    private void extendFile(FileStore fileSystem, Path file, long length) throws Throwable {
        boolean exists = Files.exists(file);
        long missingBytes = length - (exists ? Files.size(file) : 0);
        if (missingBytes <= 0) {
            return;
        }
        long minFreeBytes = fileSystem.getTotalSpace() / FREE_SPACE_DIVISOR;
        if (fileSystem.getUsableSpace() - missingBytes < minFreeBytes) {
            throw new IOException("file=%s would leave less than %d bytes free".formatted(file, minFreeBytes));
        }
        if (!exists) {
            Files.createFile(file);
        }
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) open.invokeExact(arena.allocateFrom(file.toString()), O_WRONLY);
            int result = (int) fallocate.invokeExact(descriptor, 0, 0L, length);
            int _ = (int) close.invokeExact(descriptor);
            if (result != 0) {
                throw new IOException("fallocate of file=%s with length=%d failed".formatted(file, length));
            }
        }
    }

    private static MethodHandle findFunction(String name, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
    }
}
