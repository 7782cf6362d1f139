package io.tierstream.journal.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tierstream.protocolserver.runtime.Disk.FileInfo;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The open files of a directory that no other process may use. Its methods block. Thread-safe. */
final class LockedDirectory implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LockedDirectory.class);
    private static final String LOCK_FILE_NAME = "lock";
    private static final String PROBE_FILE_NAME = "direct-io-probe";
    private static final OpenOption DIRECT = loadDirectOption();

    private final Path path;
    private final FileChannel lockChannel;
    private final boolean directIo;
    private final Map<String, FileChannel> channels = new ConcurrentHashMap<>();

    LockedDirectory(Path directory, boolean directIoRequested) throws IOException {
        path = directory.toAbsolutePath();
        createDurableDirectory(path);
        lockChannel = FileChannel.open(path.resolve(LOCK_FILE_NAME), CREATE, WRITE);
        try {
            if (lockChannel.tryLock() == null) {
                throw new OverlappingFileLockException();
            }
        } catch (OverlappingFileLockException exception) {
            lockChannel.close();
            throw new IOException("journal directory=%s is in use by another node".formatted(path), exception);
        }
        directIo = directIoRequested && probeDirectIo();
    }

    boolean usesDirectIo() {
        return directIo;
    }

    Path getPath() {
        return path;
    }

    void checkFreeSpace(long minFreeBytes) throws IOException {
        long freeBytes = Files.getFileStore(path).getUsableSpace();
        if (freeBytes < minFreeBytes) {
            throw new IOException(
                    "the file system is full: freeBytes=%d is below %d".formatted(freeBytes, minFreeBytes));
        }
    }

    /** Opens every file. The syncs cover the writes that a killed process left in a cache. */
    List<FileInfo> syncAndListFiles() throws IOException {
        closeChannels();
        List<String> names;
        try (Stream<Path> entries = Files.list(path)) {
            names = entries.filter(Files::isRegularFile)
                    .map(entry -> entry.getFileName().toString())
                    .filter(name -> !name.equals(LOCK_FILE_NAME))
                    .sorted()
                    .toList();
        }
        List<FileInfo> files = new ArrayList<>();
        for (String name : names) {
            FileChannel channel = openChannel(name);
            channels.put(name, channel);
            channel.force(false);
            files.add(new FileInfo(name, channel.size()));
        }
        syncDirectory(path);
        return files;
    }

    @Nullable
    FileChannel findChannel(String fileName) {
        return channels.get(fileName);
    }

    /** Returns the channel of a file whose directory entry is durable. */
    FileChannel openOrCreateChannel(String fileName) throws IOException {
        FileChannel channel = channels.get(fileName);
        return channel != null ? channel : createChannel(fileName);
    }

    void deleteFile(String fileName) throws IOException {
        FileChannel channel = channels.remove(fileName);
        if (channel != null) {
            channel.close();
        }
        Files.deleteIfExists(path.resolve(fileName));
    }

    @Override
    public void close() throws IOException {
        try (lockChannel) {
            closeChannels();
        }
    }

    @Override
    public String toString() {
        return path.toString();
    }

    private void closeChannels() throws IOException {
        for (String name : List.copyOf(channels.keySet())) {
            Objects.requireNonNull(channels.remove(name)).close();
        }
    }

    private synchronized FileChannel createChannel(String fileName) throws IOException {
        FileChannel channel = channels.get(fileName);
        if (channel == null) {
            channel = openChannel(fileName);
            syncDirectory(path);
            channels.put(fileName, channel);
        }
        return channel;
    }

    private FileChannel openChannel(String fileName) throws IOException {
        return directIo
                ? FileChannel.open(path.resolve(fileName), CREATE, READ, WRITE, DSYNC, DIRECT)
                : FileChannel.open(path.resolve(fileName), CREATE, READ, WRITE, DSYNC);
    }

    private boolean probeDirectIo() throws IOException {
        Path probe = path.resolve(PROBE_FILE_NAME);
        try {
            FileChannel.open(probe, CREATE, WRITE, DIRECT).close();
            long blockBytes = Files.getFileStore(path).getBlockSize();
            if (FileDisk.BLOCK_BYTES % blockBytes == 0) {
                return true;
            }
            LOGGER.info("directory={} uses buffered I/O: its file system has blockBytes={}", path, blockBytes);
        } catch (IOException | UnsupportedOperationException exception) {
            LOGGER.info("directory={} uses buffered I/O: {}", path, exception.toString());
        } finally {
            Files.deleteIfExists(probe);
        }
        return false;
    }

    /** The option is in the module {@code jdk.unsupported}; naming it in source gives a warning that cannot be suppressed. */
    private static OpenOption loadDirectOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("the JDK lacks ExtendedOpenOption.DIRECT", exception);
        }
    }

    private static void createDurableDirectory(Path directory) throws IOException {
        Path parent = directory.getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDurableDirectory(parent);
            Files.createDirectories(directory);
            syncDirectory(parent);
        }
    }

    private static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory, READ)) {
            channel.force(true);
        }
    }
}
