package io.tierstream.journal.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tierstream.protocol.netty.NettyRuntime;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.runtime.Disk.FileInfo;
import io.tierstream.protocolserver.runtime.Disk.Span;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileDiskTest {
    private final CompletableFuture<String> failure = new CompletableFuture<>();
    private final NettyRuntime runtime = new NettyRuntime(failure::completeExceptionally);
    private final EventLoop loop = runtime.createLoop("test");
    private final SplittableRandom random = new SplittableRandom(1);

    @TempDir
    Path directory;

    @AfterEach
    void closeRuntime() {
        runtime.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void readsUnalignedSpansAfterReopening(boolean directIo) throws IOException {
        byte[] content = new byte[3 << 20];
        random.nextBytes(content);
        try (FileDisk disk = FileDisk.create(directory.resolve("new/journal"), directIo)) {
            assertThat(openDisk(disk)).isEmpty();
            writeBytes(disk, "data", 0, Arrays.copyOf(content, 8192));
            writeBytes(disk, "data", 8192, Arrays.copyOfRange(content, 8192, content.length));
        }
        try (FileDisk disk = FileDisk.create(directory.resolve("new/journal"), directIo)) {
            assertThat(openDisk(disk)).containsExactly(new FileInfo("data", content.length));
            assertThat(readBytes(disk, List.of(new Span("data", 0, content.length))))
                    .isEqualTo(content);
            List<Span> spans = new ArrayList<>();
            var expected = new ByteArrayOutputStream();
            int position = 0;
            while (spans.size() < 300) {
                int length = random.nextInt(30_000);
                position = (position + random.nextInt(random.nextInt(20) == 0 ? 200_000 : 5_000))
                        % (content.length - length);
                spans.add(new Span("data", position, length));
                expected.write(content, position, length);
                position += length;
            }
            assertThat(readBytes(disk, spans)).isEqualTo(expected.toByteArray());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void readsAbsentBytesAsZeros(boolean directIo) throws IOException {
        Files.write(directory.resolve("short"), new byte[] {1, 2, 3});
        try (FileDisk disk = FileDisk.create(directory, directIo)) {
            openDisk(disk);
            List<Span> spans = List.of(new Span("short", 1, 4), new Span("short", 9000, 1), new Span("absent", 0, 2));
            assertThat(readBytes(disk, spans)).containsExactly(2, 3, 0, 0, 0, 0, 0);
        }
    }

    @Test
    void keepsTheContentOfHugePageBuffersApart() throws IOException {
        byte[] content = new byte[HugePages.PAGE_BYTES];
        random.nextBytes(content);
        try (FileDisk disk = FileDisk.create(directory, true)) {
            openDisk(disk);
            ByteBuf earlierBuffer = disk.allocateBuffer(content.length).writeBytes(content);
            writeBytes(disk, "other", 0, new byte[content.length]);
            awaitCallback(done -> disk.write("data", 0, earlierBuffer, () -> done.accept(true)));

            assertThat(readBytes(disk, List.of(new Span("data", 0, content.length))))
                    .isEqualTo(content);
        }
    }

    @Test
    void truncatesAFile() throws IOException {
        try (FileDisk disk = FileDisk.create(directory, true)) {
            openDisk(disk);
            writeBytes(disk, "data", 0, new byte[8192]);
            awaitCallback(done -> disk.truncate("data", 4096, () -> done.accept(true)));
            assertThat(directory.resolve("data")).hasSize(4096);
        }
    }

    @Test
    void deletesAFile() throws IOException {
        try (FileDisk disk = FileDisk.create(directory, true)) {
            openDisk(disk);
            writeBytes(disk, "data", 0, new byte[4096]);
            awaitCallback(done -> disk.delete("data", () -> done.accept(true)));
            assertThat(directory.resolve("data")).doesNotExist();
        }
    }

    @Test
    void refusesADirectoryThatIsInUse() throws IOException {
        FileDisk disk = FileDisk.create(directory, true);
        assertThatIOException()
                .isThrownBy(() -> FileDisk.create(directory, true))
                .withMessageContaining("is in use");
        disk.close();
        FileDisk.create(directory, true).close();
    }

    @Test
    void writesNothingAfterAnError() throws Exception {
        try (FileDisk disk = FileDisk.create(directory, true)) {
            openDisk(disk);
            Files.createDirectory(directory.resolve("unwritable"));
            loop.execute(
                    () -> disk.write("unwritable", 0, disk.allocateBuffer(4096).writeZero(4096), () -> {}));
            assertThat(failure.get(30, TimeUnit.SECONDS)).contains("unwritable");
            awaitCallback(done -> {
                disk.write("later", 0, disk.allocateBuffer(4096).writeZero(4096), () -> {});
                done.accept(true);
            });
        }
        assertThat(directory.resolve("later")).doesNotExist();
    }

    private List<FileInfo> openDisk(FileDisk disk) {
        return awaitCallback(done -> disk.open(loop, done, failure::complete));
    }

    private void writeBytes(FileDisk disk, String fileName, long position, byte[] bytes) {
        awaitCallback(done -> disk.write(
                fileName, position, disk.allocateBuffer(bytes.length).writeBytes(bytes), () -> done.accept(true)));
    }

    private byte[] readBytes(FileDisk disk, List<Span> spans) {
        ByteBuf result = awaitCallback(done -> disk.read(spans, done));
        byte[] bytes = ByteBufUtil.getBytes(result);
        result.release();
        return bytes;
    }

    private <T> T awaitCallback(Consumer<Consumer<T>> operation) {
        var result = new CompletableFuture<T>();
        loop.execute(() -> operation.accept(result::complete));
        return result.orTimeout(30, TimeUnit.SECONDS).join();
    }
}
