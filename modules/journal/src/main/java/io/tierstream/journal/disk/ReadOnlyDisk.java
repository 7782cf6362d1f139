package io.tierstream.journal.disk;

import static io.tierstream.journal.disk.FileDisk.BLOCK_BYTES;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.runtime.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link Disk} that opens the files of a directory only for reading. Its operations block the event loop. */
public final class ReadOnlyDisk implements Disk, Closeable {
    private final Path directory;
    private final Map<String, FileChannel> channels = new ConcurrentHashMap<>();
    private final SpanReader spanReader = new SpanReader(channels::get);
    private @Nullable EventLoop loop;
    private Consumer<String> onFailure = _ -> {};
    private boolean failed;

    private interface Operation {
        void run() throws IOException;
    }

    public ReadOnlyDisk(Path directory) {
        this.directory = directory;
    }

    @Override
    public void open(EventLoop eventLoop, Consumer<List<FileInfo>> onOpened, Consumer<String> failureHandler) {
        loop = eventLoop;
        onFailure = failureHandler;
        submitOperation(() -> onOpened.accept(openFiles()));
    }

    @Override
    public int getBlockBytes() {
        return BLOCK_BYTES;
    }

    @Override
    public void read(List<Span> spans, Consumer<ByteBuf> consumer) {
        submitOperation(() -> consumer.accept(
                spanReader.readSpans(spans, Objects.requireNonNull(loop).getAllocator())));
    }

    @Override
    public ByteBuf allocateBuffer(int capacity) {
        throw createWriteError();
    }

    @Override
    public void writeInOrder(List<Write> writes, Runnable onSynced) {
        writes.forEach(write -> write.buffer().release());
        throw createWriteError();
    }

    @Override
    public void truncate(String fileName, long length, Runnable onTruncated) {
        throw createWriteError();
    }

    @Override
    public void delete(String fileName, Runnable onDeleted) {
        throw createWriteError();
    }

    /** Call it after the event loop has stopped. */
    @Override
    public void close() throws IOException {
        for (FileChannel channel : channels.values()) {
            channel.close();
        }
    }

    private List<FileInfo> openFiles() throws IOException {
        List<FileInfo> files = new ArrayList<>();
        try (Stream<Path> paths = Files.list(directory)) {
            for (Path path : paths.filter(Files::isRegularFile).sorted().toList()) {
                FileChannel channel = FileChannel.open(path, StandardOpenOption.READ);
                channels.put(path.getFileName().toString(), channel);
                files.add(new FileInfo(path.getFileName().toString(), channel.size()));
            }
        }
        return files;
    }

    private void submitOperation(Operation operation) {
        Objects.requireNonNull(loop).execute(() -> {
            try {
                if (!failed) {
                    operation.run();
                }
            } catch (IOException exception) {
                failed = true;
                onFailure.accept("I/O error in directory=%s: %s".formatted(directory, exception));
            }
        });
    }

    private IllegalStateException createWriteError() {
        return new IllegalStateException("directory=%s is open only for reading".formatted(directory));
    }
}
