package io.tierstream.protocol.message;

import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Permission;
import io.tierstream.protocol.model.Token;
import io.tierstream.protocol.model.TokenInfo;
import io.tierstream.protocol.model.TokenTable;
import io.tierstream.protocol.schema.TypeId;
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
     * @param revokedTokenId the token whose committed revocation the sender awaits, if any
     */
    @TypeId(245)
    record GetTokenTable(
            int leaseHolderId,
            @Nullable Long knownFingerprint,
            @Nullable Long revokedTokenId) implements SecurityMessage {}

    /** Also the content of the file {@code tokens}, which the releases before format version 4 wrote. */
    @TypeId(246)
    record TokenTableCopy(String clusterId, TokenTable table) implements SecurityMessage {}

    /**
     * The state of one node's copy.
     *
     * @param clusterId empty if the node has no view
     * @param table null unless the node has a copy that differs from the request's {@code knownFingerprint}
     * @param leader whether the node leads the controller, and its copy is the log's table
     * @param revocationConfirmed whether the node will never again accept the request's {@code revokedTokenId}
     * @param leaseHolderIds if {@code revocationConfirmed}, the nodes that may have a lease from this one. For one lease
     *     after its start, {@code ClusterView.NO_NODE} stands for those that it has forgotten.
     */
    @TypeId(247)
    record TokenTableStatus(
            int nodeId,
            String clusterId,
            boolean hasTable,
            @Nullable TokenTable table,
            boolean leader,
            boolean revocationConfirmed,
            List<Integer> leaseHolderIds)
            implements SecurityMessage {}

    /**
     * Asks the leader for a process's first table. The result is {@link FirstTokenTable}.
     *
     * @param legacyCopy from the node's file of an earlier release, whose revocations the leader commits first
     */
    @TypeId(860)
    record GetFirstTokenTable(
            String clusterId,
            int nodeId,
            Address address,
            @Nullable TokenTableCopy legacyCopy) implements SecurityMessage {}

    /** Has either the {@code table}, or the {@code cause} for which the leader withholds it. */
    @TypeId(861)
    record FirstTokenTable(@Nullable TokenTable table, String cause) implements SecurityMessage {
        public boolean isReleased() {
            return table != null;
        }
    }

    /** Asks a store to compare the bucket's revocations with a table. The result is {@link RevocationRecordStatus}. */
    @TypeId(862)
    record CheckRevocationRecords(TokenTableCopy copy) implements SecurityMessage {}

    /**
     * The result of a complete listing.
     *
     * @param owned whether the bucket had an owner record afterwards
     * @param unknownKey the first record of a revocation that the table lacks, if any
     */
    @TypeId(863)
    record RevocationRecordStatus(boolean owned, @Nullable String unknownKey) implements SecurityMessage {}

    /** Asks a store to record in the bucket that the table has passed {@code ids}, and has no such tokens. */
    @TypeId(864)
    record RecordRevocations(String clusterId, List<Long> ids) implements SecurityMessage {}
}
