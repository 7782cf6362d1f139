package io.tierstream.cli;

import io.tierstream.server.security.ClusterAuthority;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tierstream security}: generates the files of a secured cluster. */
@Command(
        name = "security",
        description = "Generate the certificates and the first token of a cluster.",
        synopsisSubcommandLabel = "COMMAND")
final class SecurityCommand {
    @Command(
            name = "init",
            description = {
                "Generate a CA, the first admin token, and a security.directory for each host.",
                "On an existing directory, add the hosts that are missing."
            },
            footer = {
                "%nExample:",
                "  tierstream security init secrets --host node1.example.com,node2.example.com,10.0.0.3"
            })
    void generateFiles(
            @Parameters(paramLabel = "DIR", description = "Keep it private: it holds the key of the CA.")
                    Path directory,
            @Option(
                            names = "--host",
                            paramLabel = "HOST",
                            split = ",",
                            required = true,
                            description =
                                    "The advertised.host of a node. Further names, such as its external.host or a wildcard, follow after +.")
                    List<String> hosts)
            throws IOException {
        var authority = new ClusterAuthority(directory);
        authority.generateFiles(hosts);
        for (String host : hosts) {
            System.out.printf(
                    "Copy %s to %s, and name it in security.directory.%n", authority.getNodeDirectory(host), host);
        }
        System.out.println(formatExport(authority));
    }

    static String formatExport(ClusterAuthority authority) {
        return "To act as admin: export %s=%s %s=%s"
                .formatted(
                        CredentialOptions.CA_FILE_VARIABLE,
                        authority.getCaFile().toAbsolutePath(),
                        CredentialOptions.TOKEN_FILE_VARIABLE,
                        authority.getAdminTokenFile().toAbsolutePath());
    }
}
