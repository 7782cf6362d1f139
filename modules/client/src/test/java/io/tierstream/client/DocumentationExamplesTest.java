package io.tierstream.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Java code of the documentation is copied from the example project, which compiles on Java 17. */
class DocumentationExamplesTest {
    private static final Path EXAMPLE = Path.of("../../examples/client/src/main/java/example/FleetExample.java");
    private static final Pattern JAVA_BLOCK = Pattern.compile("```java\n(.*?)```", Pattern.DOTALL);

    @Test
    void exampleCompilesOnJava17(@TempDir Path outputDirectory) {
        var errors = new ByteArrayOutputStream();
        String[] arguments = {"--release", "17", "-proc:none", "-d", outputDirectory.toString(), EXAMPLE.toString()};

        int exitStatus = ToolProvider.getSystemJavaCompiler().run(null, null, errors, arguments);

        assertThat(exitStatus).as(errors.toString(StandardCharsets.UTF_8)).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"client.md", "reader-groups.md"})
    void everyJavaBlockIsInTheExample(String pageName) throws IOException {
        List<String> blocks = JAVA_BLOCK
                .matcher(Files.readString(Path.of("../../docs", pageName)))
                .results()
                .map(match -> match.group(1))
                .toList();
        String example = Files.readString(EXAMPLE);

        assertThat(blocks).isNotEmpty().allSatisfy(block -> assertThat(example).containsIgnoringWhitespaces(block));
    }
}
