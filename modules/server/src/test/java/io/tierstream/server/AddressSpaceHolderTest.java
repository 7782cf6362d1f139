package io.tierstream.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(
        value = OS.LINUX,
        architectures = {"amd64", "aarch64"})
@Timeout(60)
class AddressSpaceHolderTest {
    private static final int SIGINT = 2;
    private static final int SIGTERM = 15;

    /** A JVM with a holder, which runs until its input ends. */
    static final class Parent {
        private Parent() {}

        static void main() throws IOException {
            AddressSpaceHolder.startProcess();
            System.in.read();
        }
    }

    @Test
    void keepsOneDescriptorBlocksTerminationSignalsAndEndsAfterItsParentIsKilled() throws Exception {
        Process parent = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Parent.class.getName())
                .start();
        ProcessHandle holder;
        try {
            waitUntil(() -> parent.children().findAny().isPresent());
            holder = parent.children().findAny().orElseThrow();
            Path directory = Path.of("/proc", Long.toString(holder.pid()));
            File descriptorDirectory = directory.resolve("fd").toFile();
            waitUntil(() -> Objects.requireNonNull(descriptorDirectory.list()).length == 1);

            long blockedSignals = Long.parseUnsignedLong(
                    Files.readString(directory.resolve("status")).replaceAll("(?s).*SigBlk:\\s(\\w+).*", "$1"), 16);
            long terminationSignals = (1L << (SIGINT - 1)) | (1L << (SIGTERM - 1));
            assertThat(blockedSignals & terminationSignals).isEqualTo(terminationSignals);
            assertThat(holder.info().command()).isPresent();
        } finally {
            parent.destroyForcibly();
        }

        waitUntil(() -> holder.info().command().isEmpty()); // A zombie has no command either.
    }

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(Duration.ofMillis(10));
        }
    }
}
