package io.tierstream.cli;

import io.tierstream.client.Credentials;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options for a secured cluster. No option takes the token itself, because other users can see a command line. */
final class CredentialOptions {
    static final String CA_FILE_VARIABLE = "TIERSTREAM_CA_FILE";
    static final String TOKEN_FILE_VARIABLE = "TIERSTREAM_TOKEN_FILE";
    private static final String TOKEN_VARIABLE = "TIERSTREAM_TOKEN";

    @Option(
            names = "--ca-file",
            paramLabel = "FILE",
            description = "The CA certificate of a secured cluster. Default: " + CA_FILE_VARIABLE + ".")
    @Nullable
    Path caFile;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description =
                    "Holds the token. Default: the token in " + TOKEN_VARIABLE + ", or " + TOKEN_FILE_VARIABLE + ".")
    @Nullable
    Path tokenFile;

    @Option(
            names = "--security-directory",
            paramLabel = "DIR",
            description =
                    "Use the certificate in a node's security.directory instead of a token. It works even while the cluster accepts no token.")
    @Nullable
    Path securityDirectory;

    /** Returns what the options and the environment give, completed by {@code defaults}; null for a cluster without security. */
    @Nullable
    Credentials findCredentials(@Nullable Credentials defaults) {
        if (securityDirectory != null) {
            if (caFile != null || tokenFile != null) {
                throw Converters.createUsageError("--security-directory excludes --ca-file and --token-file");
            }
            return Credentials.ofNode(securityDirectory);
        }
        Path ca = caFile != null ? caFile : findPath(CA_FILE_VARIABLE);
        if (ca == null && defaults != null) {
            ca = defaults.caFile();
        }
        String tokenText = System.getenv().getOrDefault(TOKEN_VARIABLE, "");
        Path file = tokenFile != null || !tokenText.isBlank() ? tokenFile : findPath(TOKEN_FILE_VARIABLE);
        boolean hasToken = file != null || !tokenText.isBlank();
        if (ca == null && !hasToken) {
            return null;
        }
        if (ca == null) {
            throw Converters.createUsageError(
                    "a token needs --ca-file or " + CA_FILE_VARIABLE + ": it is never sent without TLS");
        }
        if (hasToken) {
            return file != null ? Credentials.readFiles(ca, file) : Credentials.of(ca, tokenText);
        }
        if (defaults == null) {
            throw Converters.createUsageError(
                    "a CA file needs --token-file, %s or %s".formatted(TOKEN_VARIABLE, TOKEN_FILE_VARIABLE));
        }
        return new Credentials(ca, defaults.token(), defaults.securityDirectory());
    }

    private static @Nullable Path findPath(String variable) {
        String text = System.getenv().getOrDefault(variable, "");
        return text.isBlank() ? null : Path.of(text);
    }
}
