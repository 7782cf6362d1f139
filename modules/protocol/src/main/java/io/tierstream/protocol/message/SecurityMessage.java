package io.tierstream.protocol.message;

import io.tierstream.protocol.codec.TypeId;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Permission;
import io.tierstream.protocol.model.Token;
import io.tierstream.protocol.model.TokenInfo;
import io.tierstream.protocol.model.TokenTable;
import java.util.List;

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

    /** The result is {@code Success}, also for a token that is revoked already. */
    @TypeId(244)
    record RevokeToken(long tokenId) implements SecurityMessage {}

    /** Asks a node for its copy of the table. The result is {@link TokenTableCopy}, or {@code Success} if it is not newer. */
    @TypeId(245)
    record GetTokenTable(long knownVersion) implements SecurityMessage {}

    @TypeId(246)
    record TokenTableCopy(String clusterId, TokenTable table) implements SecurityMessage {}
}
