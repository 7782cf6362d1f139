package io.tierstream.protocol.security;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.Token;
import io.tierstream.protocol.model.TokenInfo;
import io.tierstream.protocol.model.TokenTable;
import io.tierstream.protocol.runtime.ObjectStore;
import io.tierstream.protocol.runtime.ServiceRegistry;
import java.security.MessageDigest;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates the clients of one node from its copy of the token table, without asking the controller. The copy is valid
 * only during a lease, after which it could lack a completed revocation. Thread-safe.
 */
public final class AccessControl {
    private final Bytes initialSecretHash;
    private final SliceSigner sliceSigner;
    private final Set<AccessGuard> guards = Collections.synchronizedSet(new LinkedHashSet<>());
    private final LongSupplier nanoClock;
    private volatile long leaseEndNanos;
    private final UnknownTokens unknownTokens = new UnknownTokens();
    private volatile Index index = new Index(-1, Map.of());
    private volatile Set<Long> suspendedTokenIds = Set.of();
    private volatile @Nullable ObjectStore revocationBucket;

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

    /** Replaces the tokens that may have been revoked, which get a retryable refusal. */
    public void setSuspendedTokenIds(Set<Long> tokenIds) {
        suspendedTokenIds = tokenIds;
    }

    /** Names the bucket that keeps the cluster's revocations. A store calls it before it synchronizes the table. */
    public void setRevocationBucket(ObjectStore bucket) {
        revocationBucket = bucket;
    }

    /** Returns null on a node without the store role. */
    public @Nullable ObjectStore getRevocationBucket() {
        return revocationBucket;
    }

    public Bytes getInitialSecretHash() {
        return initialSecretHash;
    }

    /**
     * Returns the rights of {@code token}. Throws {@code UNAVAILABLE} if it may be newer than the table or the lease has ended, or
     * else {@code UNAUTHENTICATED}.
     */
    public TokenInfo verifyToken(Token token) {
        // The table is read after the registration, so it has all that the leader's answers have brought.
        boolean foreign = token.tokenId() > index.version && unknownTokens.registerToken(token, nanoClock.getAsLong());
        Index current = index;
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
                checkLease(token.tokenId());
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

    /** Throws {@code UNAVAILABLE} if the lease has ended, or the token is suspended. */
    void checkLease(long tokenId) {
        Set<Long> tokenIds = suspendedTokenIds;
        if (!tokenIds.isEmpty() && tokenIds.contains(tokenId)) {
            throw new TierstreamException(
                    ErrorCode.UNAVAILABLE,
                    ("the bucket records a revocation of tokenId=%d that this node lacks, so it refuses the token until the"
                                    + " controller leader and the bucket have confirmed that its data directory is current")
                            .formatted(tokenId));
        }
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
