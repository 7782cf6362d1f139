package io.tierstream.controller;

import io.netty.buffer.Unpooled;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.SecurityMessage.RecordRevocations;
import io.tierstream.protocol.message.SecurityMessage.RevocationRecordStatus;
import io.tierstream.protocol.message.SecurityMessage.TokenTableCopy;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.TokenTable;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.runtime.ObjectStore;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A store's access to the objects {@code revoked/CLUSTER_ID/ID}, for its leader. Each says that the token table has reached
 * the version {@code ID}, and has no token with that id. They only show that a log is old, and never change a table. Confined
 * to its event loop.
 */
public final class RevocationRecords {
    /** Format version 3 appended the hash of the secret, and recorded only that this token is revoked. */
    private static final Pattern NAME = Pattern.compile("(\\d{1,18})(?:-([0-9a-f]*))?");

    private final EventLoop loop;
    private final ObjectStore bucket;
    private final Function<String, CompletableFuture<Boolean>> ownershipReader;
    private final BooleanSupplier isHistoryCurrent;

    /**
     * Creates an instance for one store.
     *
     * @param ownershipReader reads whether the bucket has an owner record, and fails unless the given cluster may use it
     * @param isHistoryCurrent false while the cluster may be a copy, whose records would stop the original's tokens
     */
    public RevocationRecords(
            EventLoop loop,
            ObjectStore bucket,
            Function<String, CompletableFuture<Boolean>> ownershipReader,
            BooleanSupplier isHistoryCurrent) {
        this.loop = loop;
        this.bucket = bucket;
        this.ownershipReader = ownershipReader;
        this.isHistoryCurrent = isHistoryCurrent;
    }

    /** Replies with a {@link RevocationRecordStatus}, or a retryable failure. */
    void checkRecords(TokenTableCopy copy, Consumer<Message> reply) {
        String prefix = formatPrefix(copy.clusterId());
        Map<Long, String> hashesById = copy.table().entries().stream()
                .collect(Collectors.toMap(
                        entry -> entry.info().tokenId(),
                        entry -> HexFormat.of().formatHex(entry.secretHash().getArray())));
        Predicate<String> isUnknown = key -> isUnknown(key.substring(prefix.length()), copy.table(), hashesById);
        sendResult(
                findKey(prefix, "", isUnknown)
                        .thenCompose(key -> ownershipReader
                                .apply(copy.clusterId())
                                .thenApply(owned -> new RevocationRecordStatus(owned, key.orElse(null)))),
                reply);
    }

    /** Replies with {@code Success} once all objects exist, or with a retryable failure. */
    void createRecords(RecordRevocations request, Consumer<Message> reply) {
        CompletableFuture<?> result = isHistoryCurrent.getAsBoolean()
                ? ownershipReader.apply(request.clusterId())
                : CompletableFuture.failedFuture(new TierstreamException(
                        ErrorCode.UNAVAILABLE, "the containers have not shown that their logs match the bucket"));
        for (long id : request.ids()) {
            result = result.thenCompose(_ -> createIfAbsent(formatKey(request.clusterId(), id)));
        }
        sendResult(result.thenApply(_ -> new Success()), reply);
    }

    private static boolean isUnknown(String name, TokenTable table, Map<Long, String> hashesById) {
        Matcher matcher = NAME.matcher(name);
        if (!matcher.matches()) {
            return false;
        }
        long id = Long.parseLong(matcher.group(1));
        String legacyHash = matcher.group(2);
        return legacyHash != null
                ? legacyHash.equals(hashesById.get(id))
                : id > table.version() || hashesById.containsKey(id);
    }

    private CompletableFuture<Optional<String>> findKey(String prefix, String startAfter, Predicate<String> condition) {
        return bucket.listKeys(prefix, startAfter).thenCompose(keys -> {
            Optional<String> found = keys.stream().filter(condition).findFirst();
            return found.isPresent() || keys.isEmpty()
                    ? CompletableFuture.completedFuture(found)
                    : findKey(prefix, keys.getLast(), condition);
        });
    }

    private CompletableFuture<Void> createIfAbsent(String key) {
        return bucket.getObjectSize(key)
                .thenAccept(_ -> {})
                .exceptionallyCompose(error -> Completions.hasCode(error, ErrorCode.OBJECT_NOT_FOUND)
                        ? bucket.putObject(key, Unpooled.wrappedBuffer(new byte[1]))
                        : CompletableFuture.failedFuture(error));
    }

    private void sendResult(CompletableFuture<? extends Message> future, Consumer<Message> reply) {
        var _ = future.whenComplete((result, error) -> loop.execute(() -> reply.accept(
                error == null
                        ? result
                        : new Failure(
                                ErrorCode.UNAVAILABLE,
                                String.valueOf(Completions.unwrapFailure(error).getMessage())))));
    }

    static String formatKey(String clusterId, long id) {
        return formatPrefix(clusterId) + id;
    }

    private static String formatPrefix(String clusterId) {
        return "revoked/" + clusterId + "/";
    }
}
