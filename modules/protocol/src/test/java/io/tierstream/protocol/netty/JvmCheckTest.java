package io.tierstream.protocol.netty;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JvmCheckTest {
    @ParameterizedTest
    @ValueSource(strings = {"25+36", "25.0.1+8-LTS", "25.0.2"})
    void refusesAnAffectedVersionOnlyUnderG1(String text) {
        Runtime.Version version = Runtime.Version.parse(text);

        assertThatThrownBy(() -> JvmCheck.checkJvm(version, () -> true)).hasMessageContainingAll(text, "25.0.3");
        assertThatNoException().isThrownBy(() -> JvmCheck.checkJvm(version, () -> false));
    }

    @Test
    void refusesAJvmThatCannotExtractZstd(@TempDir Path directory) throws Exception {
        Path absentDirectory = directory.resolve("absent");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djava.io.tmpdir=" + absentDirectory,
                        "-cp",
                        System.getProperty("java.class.path"),
                        CheckedProgram.class.getName())
                .redirectErrorStream(true)
                .start();

        assertThat(process.getInputStream().readAllBytes())
                .asString(UTF_8)
                .contains("TierstreamException", "set java.io.tmpdir=" + absentDirectory);
        assertThat(process.waitFor()).isEqualTo(1);
    }

    public static final class CheckedProgram {
        private CheckedProgram() {}

        public static void main(String[] arguments) {
            JvmCheck.checkRunningJvm();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"17.0.2", "21", "25.0.3+9-LTS", "25.0.10", "26"})
    void acceptsOtherVersions(String text) {
        assertThatNoException().isThrownBy(() -> JvmCheck.checkJvm(Runtime.Version.parse(text), () -> true));
    }
}
