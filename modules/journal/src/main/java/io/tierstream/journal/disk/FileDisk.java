package io.tierstream.journal.disk;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.runtime.Disk;
import io.tierstream.protocolserver.runtime.Disk.FileInfo;
import io.tierstream.protocolserver.runtime.Disk.Span;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Disk} on a directory of the file system, which it locks. Writes use {@code O_DSYNC}, and reads have their own
 * threads so that they never delay a sync. The measurements behind it are in {@code journal/journal-disk-io.md}.
 */
public final class FileDisk implements Disk, AutoCloseable {
    static final int BLOCK_BYTES = 4096;

    private static final Logger LOGGER = LoggerFactory.getLogger(FileDisk.class);

    /** The replica writes a batch, a sync mark, a footer and its manifest concurrently. */
    private static final int WRITE_THREAD_COUNT = 4;

    /** The entries of one log are scattered, so a recovery makes many small reads, and waits for their latency. */
    private static final int READ_THREAD_COUNT = 16;

    private static final long CLOSE_TIMEOUT_SECONDS = 10;

    /** With less free space, a reopened replica would accept entries only to fail again. */
    private static final long MIN_REOPEN_FREE_BYTES = 16 << 20;

    private final LockedDirectory directory;
    private final SpanReader spanReader;
    private final @Nullable HugePages hugePages =
            System.getProperty("os.name").equals("Linux") ? new HugePages() : null;
    private final ExecutorService writeThreads = createThreads("journal-write-", WRITE_THREAD_COUNT);
    private final ExecutorService readThreads = createThreads("journal-read-", READ_THREAD_COUNT);
    private final BufferReserve hugeBuffers = new BufferReserve(this::allocateHugePage, readThreads);
    private final Map<String, Executor> writeQueues = new HashMap<>();
    /** Each operation holds the read lock, so that an open can wait for those of the session before it. */
    private final ReadWriteLock operationLock = new ReentrantReadWriteLock();

    /** Whether the session that the latest {@link #open} started has ended. */
    private volatile AtomicBoolean sessionStopped = new AtomicBoolean();

    private volatile boolean closed;
    private volatile @Nullable EventLoop loop;
    private @Nullable Consumer<String> onFailure;

    private interface Operation {
        void run(AtomicBoolean stopped) throws IOException;
    }

    private FileDisk(LockedDirectory directory) {
        this.directory = directory;
        this.spanReader = new SpanReader(directory::findChannel);
    }

    /**
     * Creates {@code directory} if it is absent, and locks it.
     *
     * @param directIo whether to bypass the page cache, where the file system allows it
     * @throws IOException when the directory cannot be written, or another process uses it
     */
    public static FileDisk create(Path directory, boolean directIo) throws IOException {
        return new FileDisk(new LockedDirectory(directory, directIo));
    }

    /**
     * Reserves disk space for files, in order, so that other users of the file system cannot make their writes fail. It
     * blocks, keeps existing content, and ends early where the file system is short of space or lacks {@code fallocate}.
     */
    public void preallocateFiles(List<FileInfo> files) {
        Preallocator.preallocateFiles(directory.getPath(), files);
    }

    public boolean usesDirectIo() {
        return directory.usesDirectIo();
    }

    @Override
    public void open(EventLoop eventLoop, Consumer<List<FileInfo>> onOpened, Consumer<String> failureHandler) {
        boolean reopening = loop != null;
        loop = eventLoop;
        onFailure = failureHandler;
        sessionStopped.set(true);
        sessionStopped = new AtomicBoolean();
        submit(writeThreads, operationLock.writeLock(), "opening", List.of(), stopped -> {
            if (reopening) {
                directory.checkFreeSpace(MIN_REOPEN_FREE_BYTES);
            }
            List<FileInfo> files = directory.syncAndListFiles();
            complete(stopped, () -> onOpened.accept(files));
        });
    }

    @Override
    public int getBlockBytes() {
        return BLOCK_BYTES;
    }

    @Override
    public ByteBuf allocateBuffer(int capacity) {
        return capacity == HugePages.PAGE_BYTES ? hugeBuffers.takeBuffer() : allocateAligned(capacity, BLOCK_BYTES);
    }

    private ByteBuf allocateHugePage() {
        ByteBuf buffer = allocateAligned(HugePages.PAGE_BYTES, HugePages.PAGE_BYTES);
        if (hugePages != null) {
            hugePages.remapBuffer(buffer.nioBuffer(0, HugePages.PAGE_BYTES));
        }
        return buffer;
    }

    private ByteBuf allocateAligned(int capacity, int alignmentBytes) {
        ByteBuf buffer = getLoop().getAllocator().directBuffer(capacity + alignmentBytes);
        int misalignment = buffer.nioBuffer(0, alignmentBytes).alignmentOffset(0, alignmentBytes);
        return buffer.slice((alignmentBytes - misalignment) % alignmentBytes, capacity)
                .clear();
    }

    @Override
    public void writeInOrder(List<Write> writes, Runnable onSynced) {
        String fileName = writes.getFirst().fileName();
        Executor queue = writeQueues.computeIfAbsent(fileName, name -> new SerialExecutor(writeThreads));
        submit(queue, operationLock.readLock(), fileName, writes, stopped -> {
            for (Write write : writes) {
                FileChannel channel = directory.openOrCreateChannel(write.fileName());
                ByteBuffer bytes = write.buffer().nioBuffer();
                while (bytes.hasRemaining()) {
                    channel.write(bytes, write.position() + bytes.position());
                }
            }
            complete(stopped, onSynced);
        });
    }

    @Override
    public void read(List<Span> spans, Consumer<ByteBuf> consumer) {
        submit(readThreads, operationLock.readLock(), "reading", List.of(), stopped -> {
            ByteBuf result = spanReader.readSpans(spans, getLoop().getAllocator());
            getLoop().execute(() -> {
                if (stopped.get()) {
                    result.release();
                } else {
                    consumer.accept(result);
                }
            });
        });
    }

    @Override
    public void truncate(String fileName, long length, Runnable onTruncated) {
        submit(readThreads, operationLock.readLock(), fileName, List.of(), stopped -> {
            directory.openOrCreateChannel(fileName).truncate(length);
            complete(stopped, onTruncated);
        });
    }

    @Override
    public void delete(String fileName, Runnable onDeleted) {
        submit(readThreads, operationLock.readLock(), fileName, List.of(), stopped -> {
            directory.deleteFile(fileName);
            complete(stopped, onDeleted);
        });
    }

    /** Suppresses further callbacks, waits for the system calls in progress and unlocks the directory. Thread-safe. */
    @Override
    public void close() {
        closed = true;
        sessionStopped.set(true);
        hugeBuffers.close();
        writeThreads.shutdown();
        readThreads.shutdown();
        try {
            if (writeThreads.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    && readThreads.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
                directory.close();
            } else {
                LOGGER.warn("directory={} stays locked: I/O did not end within {} s", directory, CLOSE_TIMEOUT_SECONDS);
            }
        } catch (IOException exception) {
            LOGGER.warn("closing directory={} failed", directory, exception);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    /** After {@link #close}, a task runs on its caller, where it only releases its buffer. */
    private static ExecutorService createThreads(String namePrefix, int threadCount) {
        return new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name(namePrefix, 0).factory(),
                (task, executor) -> task.run());
    }

    private EventLoop getLoop() {
        return Objects.requireNonNull(loop);
    }

    /** Runs {@code operation} unless the disk has stopped, and releases the buffers of {@code writes} in either case. */
    private void submit(Executor threads, Lock lock, String subject, List<Write> writes, Operation operation) {
        AtomicBoolean stopped = sessionStopped;
        Consumer<String> failureHandler = Objects.requireNonNull(onFailure);
        threads.execute(() -> {
            lock.lock();
            try {
                if (!closed && !stopped.get()) {
                    operation.run(stopped);
                }
            } catch (IOException | RuntimeException | OutOfMemoryError error) {
                if (stopped.compareAndSet(false, true)) {
                    String description = "I/O error in directory=%s (%s): %s".formatted(directory, subject, error);
                    getLoop().execute(() -> failureHandler.accept(description));
                }
            } finally {
                lock.unlock();
                writes.forEach(write -> write.buffer().release());
            }
        });
    }

    private void complete(AtomicBoolean stopped, Runnable callback) {
        getLoop().execute(() -> {
            if (!stopped.get()) {
                callback.run();
            }
        });
    }
}
