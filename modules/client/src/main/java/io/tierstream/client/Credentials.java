package io.tierstream.client;

import io.tierstream.protocol.model.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * What a client needs for a secured cluster.
 *
 * @param caFile the PEM certificate of the cluster's CA, against which the client verifies every node
 */
public record Credentials(Path caFile, Token token) {
    /** Parses {@code tokenText}, as {@link Admin#createToken} and {@code tierstream token create} give it. */
    public static Credentials of(Path caFile, String tokenText) {
        return new Credentials(caFile, Token.parse(tokenText));
    }

    /** Reads the token from a file. */
    public static Credentials readFiles(Path caFile, Path tokenFile) {
        try {
            return of(caFile, Files.readString(tokenFile));
        } catch (IOException exception) {
            throw OptionChecks.createError("cannot read the token file=%s: %s"
                    .formatted(tokenFile, exception.getClass().getSimpleName()));
        }
    }
}
