package io.tierstream.protocolserver.security;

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
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Authenticates the clients of one node from its copy of the token table, without asking the controller. The copy is valid
 * only during a lease, after which it could lack a completed revocation. Thread-safe.
 */
public final class AccessControl {
    private static final Index NO_INDEX = new Index(-1, Map.of());

    private final Bytes initialSecretHash;
    private final SliceSigner sliceSigner;
    private final Set<AccessGuard> guards = Collections.synchronizedSet(new LinkedHashSet<>());
    private final LongSupplier nanoClock;
    private volatile long leaseEndNanos;
    private final UnknownTokens unknownTokens = new UnknownTokens();
    private volatile Index index = NO_INDEX;

    private record Index(long version, Map<Long, TokenTable.Entry> entriesById) {}

    /**
     * Creates an instance that accepts no token until {@link #setTokenTable} and {@link #setLeaseEnd}.
     *
     * @param initialSecretHash of the token with {@link TokenTable#INITIAL_TOKEN_ID}
     * @param sliceKey a secret that all nodes of the cluster share
     */
    public AccessControl(Bytes initialSecretHash, Bytes sliceKey, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.leaseEndNanos = nanoClock.getAsLong();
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

    /** Call it once the table includes the leader's answer to a request that was sent at {@code requestNanos}. */
    public void onLeaderAnswered(long requestNanos) {
        unknownTokens.onLeaderAnswered(requestNanos, nanoClock.getAsLong());
    }

    public void setLeaseEnd(long endNanos) {
        leaseEndNanos = endNanos;
    }

    /**
     * Returns the rights of {@code token}. Throws {@code UNAVAILABLE} if it may be newer than the table or the lease has ended, or
     * else {@code UNAUTHENTICATED}.
     */
    public TokenInfo verifyToken(Token token) {
        if (index.version == NO_INDEX.version) {
            throw new TierstreamException(
                    ErrorCode.UNAVAILABLE,
                    "this node has no verified token table yet. It needs the controller leader, and after a restart of all nodes"
                            + " the bucket; `tierstream cluster status --security-directory DIR` shows the cause");
        }
        // The table is read after the registration, so it has all that the leader's answers have brought.
        boolean foreign = token.tokenId() > index.version && unknownTokens.registerToken(token, nanoClock.getAsLong());
        Index current = index;
        if (current.entriesById.isEmpty() && (foreign || token.tokenId() <= current.version)) {
            throw new TierstreamException(
                    ErrorCode.UNAUTHENTICATED,
                    "the cluster has no token, since a restore keeps none; run `tierstream restore --security-directory DIR`");
        }
        if (token.tokenId() > current.version) {
            if (foreign) {
                throw new TierstreamException(
                        ErrorCode.UNAUTHENTICATED,
                        "tokenId=%d was not issued by this cluster; a restore does not keep tokens"
                                .formatted(token.tokenId()));
            }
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
                checkLease();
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
        String hint = tokenId == TokenTable.INITIAL_TOKEN_ID
                ? "; a restore also revokes admin.token, see docs/security.md"
                : "";
        return new TierstreamException(
                ErrorCode.UNAUTHENTICATED, "tokenId=%d is revoked, or its secret is wrong%s".formatted(tokenId, hint));
    }

    /** Throws {@code UNAVAILABLE} if the lease has ended. */
    void checkLease() {
        if (nanoClock.getAsLong() - leaseEndNanos >= 0) {
            throw new TierstreamException(
                    ErrorCode.UNAVAILABLE,
                    "this node reaches no other node, so it cannot tell whether the token has been revoked");
        }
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
