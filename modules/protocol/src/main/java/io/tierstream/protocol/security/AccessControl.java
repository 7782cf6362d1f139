package io.tierstream.protocol.security;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.Token;
import io.tierstream.protocol.model.TokenInfo;
import io.tierstream.protocol.model.TokenTable;
import io.tierstream.protocol.runtime.ServiceRegistry;
import java.security.MessageDigest;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Authenticates the clients of one node from its copy of the token table, without asking the controller. Thread-safe. */
public final class AccessControl {
    private final Bytes initialSecretHash;
    private final SliceSigner sliceSigner;
    private final Set<AccessGuard> guards = Collections.synchronizedSet(new LinkedHashSet<>());
    private volatile Index index = new Index(-1, Map.of());

    private record Index(long version, Map<Long, TokenTable.Entry> entriesById) {}

    /**
     * Creates an instance that accepts no token until {@link #setTokenTable}.
     *
     * @param initialSecretHash of the token with {@link TokenTable#INITIAL_TOKEN_ID}
     * @param sliceKey a secret that all nodes of the cluster share
     */
    public AccessControl(Bytes initialSecretHash, Bytes sliceKey) {
        this.initialSecretHash = initialSecretHash;
        this.sliceSigner = new SliceSigner(sliceKey);
    }

    /** Returns a registry whose services see only nodes, and clients behind an {@link AccessGuard}. */
    public ServiceRegistry guardRegistry(ServiceRegistry registry) {
        return (service, loop, acceptor) -> registry.register(
                service, loop, connection -> new ConnectionAuthenticator(this, service, loop, connection, acceptor));
    }

    /** Replaces the table, and closes the connections of the tokens that it no longer has. */
    public void setTokenTable(TokenTable table) {
        index = new Index(
                table.version(),
                table.entries().stream()
                        .collect(Collectors.toMap(entry -> entry.info().tokenId(), entry -> entry)));
        for (AccessGuard guard : guards.toArray(new AccessGuard[0])) {
            if (isRevoked(guard.getTokenId())) {
                guard.revokeAccess();
            }
        }
    }

    /** Returns the rights of {@code token}. Throws {@code UNAVAILABLE} if it is newer than the table, or else {@code UNAUTHENTICATED}. */
    public TokenInfo verifyToken(Token token) {
        Index current = index;
        if (token.tokenId() > current.version) {
            throw new TierstreamException(
                    ErrorCode.UNAVAILABLE,
                    "tokenId=%d is not known to this node yet, or belongs to another cluster"
                            .formatted(token.tokenId()));
        }
        TokenTable.Entry entry = current.entriesById.get(token.tokenId());
        if (entry != null) {
            Bytes expectedHash =
                    token.tokenId() == TokenTable.INITIAL_TOKEN_ID ? initialSecretHash : entry.secretHash();
            if (MessageDigest.isEqual(
                    expectedHash.getArray(), Token.hashSecret(token.secret()).getArray())) {
                return entry.info();
            }
        }
        throw createInvalidTokenException(token.tokenId());
    }

    /** Returns whether a token that {@link #verifyToken} has accepted is no longer valid. */
    public boolean isRevoked(long tokenId) {
        return !index.entriesById.containsKey(tokenId);
    }

    public static TierstreamException createMissingTokenException() {
        return new TierstreamException(ErrorCode.UNAUTHENTICATED, "this cluster requires a token");
    }

    static TierstreamException createInvalidTokenException(long tokenId) {
        return new TierstreamException(
                ErrorCode.UNAUTHENTICATED, "tokenId=%d is revoked, or its secret is wrong".formatted(tokenId));
    }

    SliceSigner getSliceSigner() {
        return sliceSigner;
    }

    /** Checks again, since the table may have changed after the token was verified. */
    void addGuard(AccessGuard guard) {
        guards.add(guard);
        if (isRevoked(guard.getTokenId())) {
            guard.revokeAccess();
        }
    }

    void removeGuard(AccessGuard guard) {
        guards.remove(guard);
    }
}
