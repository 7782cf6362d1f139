package io.tierstream.protocolserver.security;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.event.AppendBatch;
import io.tierstream.protocol.message.GroupMessage.GroupKey;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.Right;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.TokenInfo;
import io.tierstream.protocol.model.WriterSession;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The checks that {@link AccessRules} applies for one connection. Each throws {@code PERMISSION_DENIED}. Confined to the
 * connection's loop.
 *
 * <p>An id that the service does not hold in memory passes, since a request that it handles at once finds nothing. The id is
 * checked again when the service appends a queued batch, or is about to reveal the segment, which may have been created or
 * loaded since.
 */
final class Authorizer {
    private static final int MAX_UNKNOWN_SUBSCRIPTIONS = 8192;
    private static final String SHARED_PREFIX = TokenInfo.SHARED_PRINCIPAL + TokenInfo.OWNER_SEPARATOR;

    private final TokenInfo token;
    private final boolean shared;
    private final SliceSigner signer;
    private final @Nullable StreamResolver resolver;
    private final String ownerPrefix;
    private final Set<Long> unknownSubscriptionIds = new LinkedHashSet<>();

    Authorizer(TokenInfo token, SliceSigner signer, @Nullable StreamResolver resolver) {
        this.token = token;
        this.shared = token.principal().equals(TokenInfo.SHARED_PRINCIPAL);
        this.signer = signer;
        this.resolver = resolver;
        this.ownerPrefix = token.principal() + TokenInfo.OWNER_SEPARATOR;
    }

    boolean isClusterAdmin() {
        return token.allows(Right.ADMIN, "");
    }

    void checkClusterAdmin() {
        checkStream(Right.ADMIN, "");
    }

    /** Checks that the token has {@code right} on at least one prefix. */
    void checkAnyStream(Right right) {
        if (!token.allowsAnyStream(right)) {
            throw createDenial(right, "any stream");
        }
    }

    void checkStream(Right right, String streamName) {
        if (!token.allows(right, streamName)) {
            throw createDenial(right, streamName.isEmpty() ? "all streams" : "stream='" + streamName + "'");
        }
    }

    /** Returns whether the token has any right on the stream. */
    boolean isVisible(String streamName) {
        return token.allows(Right.READ, streamName) || token.allows(Right.APPEND, streamName);
    }

    void checkVisible(String streamName) {
        if (!isVisible(streamName)) {
            throw new TierstreamException(
                    ErrorCode.PERMISSION_DENIED,
                    "principal='%s' has no right on stream='%s'".formatted(token.principal(), streamName));
        }
    }

    void checkStreamId(Right right, long streamId) {
        String name = resolver == null ? "" : resolver.findStreamName(streamId);
        if (name == null) {
            checkAnyStream(right);
        } else if (!token.allows(right, name)) {
            throw createDenial(right, "streamId=" + streamId);
        }
    }

    /** For a request that the service answers from object storage, even if it does not hold the stream. */
    void checkKnownStreamId(Right right, long streamId) {
        checkStreamId(right, streamId);
        if (resolver != null && resolver.findStreamName(streamId) == null && !token.allows(right, "")) {
            throw new TierstreamException(
                    ErrorCode.SEGMENT_NOT_READY, "streamId=%d is not in this container".formatted(streamId));
        }
    }

    /** Returns whether the service knows the segment. */
    boolean checkSegment(Right right, long segmentId) {
        String name = findSegmentStreamName(segmentId);
        if (name == null) {
            checkAnyStream(right);
        } else if (!token.allows(right, name)) {
            throw createDenial(right, "the stream of segmentId=" + segmentId);
        }
        return name != null;
    }

    /** Reads only the batch headers. The service refuses a malformed request as a whole. */
    void checkBatches(ByteBuf batches) {
        if (token.allows(Right.APPEND, "")) {
            return;
        }
        int index = batches.readerIndex();
        while (batches.writerIndex() - index >= AppendBatch.HEADER_BYTES) {
            checkSegment(Right.APPEND, AppendBatch.getSegmentId(batches, index));
            int endIndex = AppendBatch.getEndIndex(batches, index);
            if (endIndex < index + AppendBatch.HEADER_BYTES) {
                throw new TierstreamException(ErrorCode.INVALID_ARGUMENT, "append batch has an invalid bodyLength");
            }
            index = endIndex;
        }
    }

    void checkSubscription(long segmentId) {
        if (token.allows(Right.READ, "") || checkSegment(Right.READ, segmentId)) {
            return;
        }
        if (unknownSubscriptionIds.size() >= MAX_UNKNOWN_SUBSCRIPTIONS) {
            throw new TierstreamException(
                    ErrorCode.SEGMENT_NOT_READY,
                    "a connection is limited to %d subscriptions to segments that are not in memory"
                            .formatted(MAX_UNKNOWN_SUBSCRIPTIONS));
        }
        unknownSubscriptionIds.add(segmentId);
    }

    void forgetSubscription(long segmentId) {
        unknownSubscriptionIds.remove(segmentId);
    }

    /** Checks the subscribed segments that have been created since their subscription. */
    void recheckSubscriptions() {
        if (!unknownSubscriptionIds.isEmpty()) {
            unknownSubscriptionIds.removeIf(segmentId -> checkSegment(Right.READ, segmentId));
        }
    }

    /**
     * Checks the right to read a segment that the service is about to describe, and which may be only in object storage.
     * The result is the name of its stream, which is empty if unknown.
     */
    CompletableFuture<String> checkDescribedSegment(long segmentId) {
        String name = findSegmentStreamName(segmentId);
        if (name != null || resolver == null || token.allows(Right.READ, "")) {
            checkSegment(Right.READ, segmentId);
            return CompletableFuture.completedFuture(Objects.requireNonNullElse(name, ""));
        }
        return resolver.loadSegmentStreamName(segmentId).thenApply(loaded -> {
            if (loaded.isPresent() && !token.allows(Right.READ, loaded.get())) {
                throw createDenial(Right.READ, "the stream of segmentId=" + segmentId);
            }
            return loaded.orElse("");
        });
    }

    /** Slices of an unknown stream, whose {@code name} is empty, are only for a token that may read all streams. */
    List<Slice> signSlices(String name, List<Slice> slices) {
        checkStream(Right.READ, name);
        return slices.stream().map(slice -> signer.signSlice(name, slice)).toList();
    }

    /** Returns the slice as stored. */
    Slice verifySlice(Slice signed) {
        SliceSigner.StreamSlice verified = signer.verifySlice(signed);
        checkStream(Right.READ, verified.streamName());
        return verified.slice();
    }

    /** Moves a writer id into the principal's namespace, as {@code ID/PRINCIPAL}. */
    WriterSession qualifySession(WriterSession session) {
        return session.withWriterId(qualifyWriterId(session.writerId()));
    }

    String qualifyWriterId(String writerId) {
        checkAnyStream(Right.APPEND);
        int idLength = writerId.length();
        if (idLength == 0 || idLength > Limits.MAX_WRITER_ID_LENGTH) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "writerId length=%d is outside [1, %d]".formatted(idLength, Limits.MAX_WRITER_ID_LENGTH));
        }
        // An unqualified id with a separator could equal that of another principal.
        return shared && writerId.indexOf(TokenInfo.OWNER_SEPARATOR) < 0
                ? writerId
                : writerId + TokenInfo.OWNER_SEPARATOR + token.principal();
    }

    /** Moves a group into the principal's namespace. An admin of the stream may name any as {@code PRINCIPAL/NAME}. */
    GroupKey qualifyGroup(GroupKey group) {
        String name = group.name().indexOf(TokenInfo.OWNER_SEPARATOR) < 0 ? ownerPrefix + group.name() : group.name();
        checkStreamId(name.startsWith(ownerPrefix) ? Right.READ : Right.ADMIN, group.streamId());
        boolean unowned =
                name.startsWith(SHARED_PREFIX) && name.indexOf(TokenInfo.OWNER_SEPARATOR, SHARED_PREFIX.length()) < 0;
        return new GroupKey(group.streamId(), unowned ? name.substring(SHARED_PREFIX.length()) : name);
    }

    /** Moves a table into the principal's namespace. */
    String qualifyTable(String name) {
        return shared ? name : ownerPrefix + name;
    }

    /** Returns the name under which this principal knows a stored group, or null when it may not see the group. */
    @Nullable
    String findVisibleGroupName(long streamId, String storedName) {
        String name = storedName.indexOf(TokenInfo.OWNER_SEPARATOR) < 0 ? SHARED_PREFIX + storedName : storedName;
        if (name.startsWith(ownerPrefix)) {
            return name.substring(ownerPrefix.length());
        }
        String streamName = resolver == null ? null : resolver.findStreamName(streamId);
        return streamName != null && token.allows(Right.ADMIN, streamName) ? name : null;
    }

    private @Nullable String findSegmentStreamName(long segmentId) {
        return resolver == null ? "" : resolver.findSegmentStreamName(segmentId);
    }

    private TierstreamException createDenial(Right right, String target) {
        return new TierstreamException(
                ErrorCode.PERMISSION_DENIED,
                "principal='%s' lacks the %s right on %s"
                        .formatted(token.principal(), right.name().toLowerCase(Locale.ROOT), target));
    }
}
