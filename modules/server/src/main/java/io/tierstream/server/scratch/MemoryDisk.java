package io.tierstream.server.scratch;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.runtime.Disk;
import io.tierstream.protocolserver.runtime.Disk.FileInfo;
import io.tierstream.protocolserver.runtime.Disk.Span;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A disk on the heap, which one node incarnation after another can open. */
final class MemoryDisk implements Disk {
    private static final int BLOCK_BYTES = 512;

    private final Map<String, byte[]> files = new ConcurrentSkipListMap<>();
    private volatile @Nullable EventLoop loop;

    @Override
    public void open(EventLoop eventLoop, Consumer<List<FileInfo>> onOpened, Consumer<String> onFailure) {
        loop = eventLoop;
        List<FileInfo> infos = files.entrySet().stream()
                .map(file -> new FileInfo(file.getKey(), file.getValue().length))
                .toList();
        eventLoop.execute(() -> onOpened.accept(infos));
    }

    @Override
    public int getBlockBytes() {
        return BLOCK_BYTES;
    }

    @Override
    public ByteBuf allocateBuffer(int capacity) {
        return getLoop()
                .getAllocator()
                .directBuffer(capacity)
                .slice(0, capacity)
                .clear();
    }

    @Override
    public void writeInOrder(List<Write> writes, Runnable onSynced) {
        writes.forEach(write -> storeBytes(write.fileName(), write.position(), write.buffer()));
        getLoop().execute(onSynced);
    }

    private void storeBytes(String fileName, long position, ByteBuf buffer) {
        int endPosition = (int) position + buffer.readableBytes();
        byte[] content = files.getOrDefault(fileName, new byte[0]);
        if (content.length < endPosition) {
            content = Arrays.copyOf(content, 2 * Integer.highestOneBit(endPosition - 1));
            files.put(fileName, content);
        }
        buffer.getBytes(buffer.readerIndex(), content, (int) position, buffer.readableBytes());
        buffer.release();
    }

    @Override
    public void read(List<Span> spans, Consumer<ByteBuf> consumer) {
        ByteBuf result = getLoop()
                .getAllocator()
                .directBuffer(spans.stream().mapToInt(Span::length).sum());
        for (Span span : spans) {
            byte[] content = files.getOrDefault(span.fileName(), new byte[0]);
            int position = (int) Math.min(span.position(), content.length);
            int length = Math.min(span.length(), content.length - position);
            result.writeBytes(content, position, length).writeZero(span.length() - length);
        }
        getLoop().execute(() -> consumer.accept(result));
    }

    @Override
    public void truncate(String fileName, long length, Runnable onTruncated) {
        files.computeIfPresent(
                fileName, (_, content) -> Arrays.copyOf(content, (int) Math.min(length, content.length)));
        getLoop().execute(onTruncated);
    }

    @Override
    public void delete(String fileName, Runnable onDeleted) {
        files.remove(fileName);
        getLoop().execute(onDeleted);
    }

    private EventLoop getLoop() {
        return Objects.requireNonNull(loop);
    }
}
