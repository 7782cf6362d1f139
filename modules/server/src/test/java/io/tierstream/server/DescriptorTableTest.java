package io.tierstream.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class DescriptorTableTest {
    @Test
    void tableHasCapacityForEveryDescriptorBelowTheLimit() throws IOException {
        long limit = readNumber("/proc/self/limits", "Max open files");

        DescriptorTable.reserveCapacity();

        assertThat(readNumber("/proc/self/status", "FDSize:"))
                .isGreaterThanOrEqualTo(Math.min(limit, DescriptorTable.MAX_RESERVED_COUNT));
    }

    private static long readNumber(String fileName, String label) throws IOException {
        String line = Files.readAllLines(Path.of(fileName)).stream()
                .filter(candidate -> candidate.startsWith(label))
                .findFirst()
                .orElseThrow();
        return Long.parseLong(line.substring(label.length()).strip().replaceFirst("\\s.*", ""));
    }
}
