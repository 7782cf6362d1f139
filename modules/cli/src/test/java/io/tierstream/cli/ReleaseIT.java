package io.tierstream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Packs the release archive from the built jars, and uses it outside the checkout. */
class ReleaseIT {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(1, Map.of());

    private static final Path ROOT_DIRECTORY =
            Path.of(System.getProperty("tierstream.launcher")).getParent().getParent();

    @Test
    void runsTheCommandAndTheExampleOnThePublishedClientJars() throws IOException {
        Path archive = Path.of(runScript(
                        "\"$1\" --prebuilt >&2; ls \"$2\"/*.tar.gz",
                        ROOT_DIRECTORY.resolve("bin/build-release"),
                        ROOT_DIRECTORY.resolve("target/release"))
                .strip());
        runScript("cd \"$1\"; sha256sum --check *.sha256", archive.getParent());
        runScript("tar --extract --file \"$1\" --strip-components 1", archive);

        String exampleOutput = runScript("""
                jars=$({ find maven-repository -name '*.jar' ! -name '*-sources.jar'; ls lib/*.jar | grep -v tierstream; } | paste -sd:)
                "$JAVA_HOME/bin/java" -cp "$jars" --source 17 examples/client/src/main/java/example/FleetExample.java "$1" example
                """, CLUSTER.getCluster().getEndpoints());

        assertThat(exampleOutput).contains("2 events were already stored");
        assertThat(runScript("""
                export XDG_CACHE_HOME="$PWD/user cache" TIERSTREAM_ENDPOINTS=$1
                bin/tierstream read absent || test $? = 1
                test ! -e "$XDG_CACHE_HOME"/tierstream/*/read.jsa # It would lack the reader's classes.
                bin/tierstream read example
                test -s "$XDG_CACHE_HOME"/tierstream/*/read.jsa || test ! -e "$JAVA_HOME/lib/server/classes.jsa"
                """, CLUSTER.getCluster().getEndpoints())).hasLineCount(3);
        assertThat(
                        runScript(
                                "\"$JAVA_HOME/bin/jar\" --list --file maven-repository/io/tierstream/tierstream-client/*/*-javadoc.jar"))
                .contains("TierstreamClient.html");
    }

    private static String runScript(String script, Object... arguments) throws IOException {
        var builder = new ProcessBuilder("bash", "-ec", script, "bash")
                .directory(CLUSTER.getWorkingDirectory().toFile());
        Stream.of(arguments).map(String::valueOf).forEach(builder.command()::add);
        return CommandRunner.waitForResult(builder.start()).assertStatus(0).output();
    }
}
