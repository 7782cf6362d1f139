package io.tierstream.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.ControllerMessage.StatePosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class PositionWriterTest {
    @Test
    @Timeout(60)
    void savesTheLatestPositionWithoutBeingClosed(@TempDir Path directory) throws Exception {
        Path file = directory.resolve("position");
        var position = new StatePosition(1, 2, 4);
        try (var writer = new PositionWriter(file)) {
            assertThat(writer.getInitialPosition()).isNull();
            writer.submitPosition(new StatePosition(1, 2, 3));
            writer.submitPosition(position);
            while (!position.equals(loadPosition(file))) {
                TimeUnit.MILLISECONDS.sleep(20);
            }
        }

        assertThat(loadPosition(file)).isEqualTo(position);
    }

    @Test
    @Timeout(60)
    void flushConfirmsOnlyASavedPosition(@TempDir Path directory) throws Exception {
        Path file = directory.resolve("absent/position");
        var position = new StatePosition(1, 2, 3);
        var existedAtCallback = new CompletableFuture<Boolean>();
        try (var writer = new PositionWriter(file)) {
            writer.submitPosition(position);
            writer.flushPosition(() -> existedAtCallback.complete(Files.exists(file)));
            TimeUnit.MILLISECONDS.sleep(50); // Lets the first attempt fail.
            Files.createDirectory(file.getParent());

            assertThat(existedAtCallback.get()).isTrue();
            assertThat(loadPosition(file)).isEqualTo(position);
        }
    }

    private static StatePosition loadPosition(Path file) throws IOException {
        try (var reader = new PositionWriter(file)) {
            return reader.getInitialPosition();
        }
    }
}
