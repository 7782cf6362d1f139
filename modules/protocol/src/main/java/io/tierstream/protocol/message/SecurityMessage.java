package io.tierstream.protocol.message;

import io.tierstream.protocol.codec.TypeId;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Permission;
import io.tierstream.protocol.model.Token;
import io.tierstream.protocol.model.TokenInfo;
import io.tierstream.protocol.model.TokenTable;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Authentication, the controller's token requests, and the exchange of the token table between nodes. */
public sealed interface SecurityMessage extends Message {
    /** The first message of a client on each connection. It has no response; a refusal closes the connection. */
    @TypeId(240)
    record Authenticate(Token token) implements SecurityMessage {}

    /** Adds a token whose secret only the client knows. The result is {@link Tokens}, with that token. */
    @TypeId(241)
    record CreateToken(String principal, List<Permission> permissions, Bytes secretHash) implements SecurityMessage {}

    /** The result is {@link Tokens}. */
    @TypeId(242)
    record ListTokens() implements SecurityMessage {}

    @TypeId(243)
    record Tokens(List<TokenInfo> tokens) implements SecurityMessage {}

    /** The result is {@code Success} once no node accepts the token, also if it was revoked before. */
    @TypeId(244)
    record RevokeToken(long tokenId) implements SecurityMessage {
        /** How long the leader waits for the nodes before it answers with a retryable failure. */
        public static final Duration MAX_WAIT = Duration.ofSeconds(10);
    }

    /** Asks a node for its copy of the table. The result is {@link TokenTableStatus}. */
    @TypeId(245)
    record GetTokenTable(long knownVersion) implements SecurityMessage {}

    @TypeId(246)
    record TokenTableCopy(String clusterId, TokenTable table) implements SecurityMessage {}

    /**
     * The state of one node's copy.
     *
     * @param clusterId empty if the node has no copy
     * @param savedVersion the version that the node would still enforce after a restart, or -1
     * @param newerTable null unless the copy is newer than the request's {@code knownVersion}
     * @param leader whether the node leads the controller
     */
    @TypeId(247)
    record TokenTableStatus(
            int nodeId,
            String clusterId,
            long savedVersion,
            @Nullable TokenTable newerTable,
            boolean leader) implements SecurityMessage {}
}
