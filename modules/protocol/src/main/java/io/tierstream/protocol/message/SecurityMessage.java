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

    /**
     * Asks a node for its copy of the table. The result is {@link TokenTableStatus}.
     *
     * @param leaseHolderId the node whose lease the response can renew, or {@code ClusterView.NO_NODE}
     * @param knownFingerprint identifies the sender's table, which the response omits; null to omit any table
     * @param revokedTokenId the token whose revocation the sender awaits, if any
     * @param offeredCopy the sender's copy, if the node's last response lacked some of its changes
     */
    @TypeId(245)
    record GetTokenTable(
            int leaseHolderId,
            @Nullable Long knownFingerprint,
            @Nullable Long revokedTokenId,
            @Nullable TokenTableCopy offeredCopy)
            implements SecurityMessage {}

    @TypeId(246)
    record TokenTableCopy(String clusterId, TokenTable table) implements SecurityMessage {}

    /**
     * The state of one node's copy.
     *
     * @param clusterId empty if the node has no copy
     * @param table null unless the copy differs from the request's {@code knownFingerprint}
     * @param leader whether the node leads the controller
     * @param revocationSaved whether the node refuses the request's {@code revokedTokenId}, also after a restart
     * @param leaseHolderIds if {@code revocationSaved}, the nodes that may have a lease from this one. For one lease
     *     after its start, {@code ClusterView.NO_NODE} stands for those that it has forgotten.
     */
    @TypeId(247)
    record TokenTableStatus(
            int nodeId,
            String clusterId,
            @Nullable TokenTable table,
            boolean leader,
            boolean revocationSaved,
            List<Integer> leaseHolderIds)
            implements SecurityMessage {}
}
