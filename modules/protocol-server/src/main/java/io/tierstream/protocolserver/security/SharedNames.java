package io.tierstream.protocolserver.security;

import io.tierstream.protocol.message.TableMessage;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.TokenInfo;
import org.jspecify.annotations.Nullable;

/**
 * Relates a principal's stored names to the same names without an owner, which were used before security was enabled. A service
 * refuses to create the first while it has the second, since the application would lose its positions or its deduplication.
 */
public final class SharedNames {
    private SharedNames() {}

    /** Returns the group name without its owner, or null if it has none. */
    public static @Nullable String findSharedGroupName(String storedName) {
        int separatorIndex = storedName.indexOf(TokenInfo.OWNER_SEPARATOR);
        return separatorIndex < 0 ? null : storedName.substring(separatorIndex + 1);
    }

    /** Returns the name of a Kafka group's table without its owner, or null if it has none or is another kind of table. */
    public static @Nullable String findSharedTableName(String storedName) {
        String name = findSharedGroupName(storedName);
        return name != null
                        && name.startsWith(TableMessage.GROUP_TABLE_PREFIX)
                        && !storedName.startsWith(TableMessage.GROUP_TABLE_PREFIX)
                ? name
                : null;
    }

    /** Returns the writer id as a client of {@code principal} has given it, or null if it is stored unchanged. */
    public static @Nullable String findSharedWriterId(String storedId, String principal) {
        return !principal.isEmpty() && storedId.endsWith(TokenInfo.OWNER_SEPARATOR + principal)
                ? storedId.substring(0, storedId.length() - principal.length() - 1)
                : null;
    }

    /** {@code parameter} and {@code name} describe the existing name without an owner. */
    public static TierstreamException createRefusal(String parameter, String name) {
        return new TierstreamException(
                ErrorCode.PERMISSION_DENIED,
                ("%s='%s' was used before security was enabled, and belongs to no principal. To continue it, use a token"
                                + " of the principal '%s'; to start anew, use another name. See docs/security.md")
                        .formatted(parameter, name, TokenInfo.SHARED_PRINCIPAL));
    }
}
