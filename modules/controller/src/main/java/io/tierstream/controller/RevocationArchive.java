package io.tierstream.controller;

import io.netty.buffer.Unpooled;
import io.tierstream.protocol.message.SecurityMessage.TokenTableCopy;
import io.tierstream.protocol.model.TokenTable;
import io.tierstream.protocol.rpc.Backoff;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.ObjectStore;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * The objects {@code revoked/CLUSTER_ID/TOKEN_ID-HASH}, which keep revocations for nodes that start while all newer copies
 * of the table are lost or unreachable. They can only remove tokens, and a revocation never waits for them. Confined to its
 * event loop.
 */
final class RevocationArchive {
    private static final String PREFIX = "revoked/";
    private static final long INITIAL_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final EventLoop loop;
    private final ObjectStore bucket;
    private final BooleanSupplier isUploadAllowed;
    private final Backoff listingBackoff;
    private final Backoff uploadBackoff;
    private final Set<String> listedKeys = new HashSet<>();

    /** Unless it is empty, the upload of its first key is running or scheduled. */
    private final Queue<String> pendingKeys = new ArrayDeque<>();

    private boolean closed;

    RevocationArchive(EventLoop loop, ObjectStore bucket, BooleanSupplier isUploadAllowed) {
        this.loop = loop;
        this.bucket = bucket;
        this.isUploadAllowed = isUploadAllowed;
        this.listingBackoff = new Backoff(loop, INITIAL_RETRY_DELAY_NANOS, MAX_RETRY_DELAY_NANOS);
        this.uploadBackoff = new Backoff(loop, INITIAL_RETRY_DELAY_NANOS, MAX_RETRY_DELAY_NANOS);
    }

    /** Lists the objects once, repeating failed requests, and then runs {@code callback}. */
    void loadRevocations(Runnable callback) {
        listPages("", callback);
    }

    /**
     * Returns the table of {@code copy} without the listed tokens. If no admin token would remain, those stay, also in later
     * calls. The creation of another one would otherwise close the connection that awaits its result.
     */
    TokenTable removeRevokedTokens(TokenTableCopy copy) {
        TokenTable table = copy.table();
        List<TokenTable.Entry> validEntries = table.entries().stream()
                .filter(entry -> !listedKeys.contains(formatKey(copy.clusterId(), entry)))
                .toList();
        TokenTable result = new TokenTable(table.version(), validEntries).mergeTable(table);
        result.entries().forEach(entry -> listedKeys.remove(formatKey(copy.clusterId(), entry)));
        return result;
    }

    /** Returns the ids of the tokens that {@link #removeRevokedTokens} removes from {@code copy}. */
    Set<Long> findRevokedTokenIds(TokenTableCopy copy) {
        Set<TokenTable.Entry> validEntries =
                Set.copyOf(removeRevokedTokens(copy).entries());
        return copy.table().entries().stream()
                .filter(entry -> !validEntries.contains(entry))
                .map(entry -> entry.info().tokenId())
                .collect(Collectors.toUnmodifiableSet());
    }

    /** Starts to upload an object for each token of {@code previous} that {@code table} lacks. */
    void recordRevocations(TokenTableCopy previous, TokenTable table) {
        boolean idle = pendingKeys.isEmpty();
        Set<TokenTable.Entry> validEntries = Set.copyOf(table.entries());
        previous.table().entries().stream()
                .filter(entry -> !validEntries.contains(entry))
                .map(entry -> formatKey(previous.clusterId(), entry))
                .filter(key -> !listedKeys.contains(key))
                .forEach(pendingKeys::add);
        if (idle) {
            uploadPendingKeys();
        }
    }

    void close() {
        closed = true;
    }

    private void listPages(String startAfter, Runnable callback) {
        var _ = bucket.listKeys(PREFIX, startAfter)
                .whenComplete((keys, error) -> loop.execute(() -> {
                    if (closed) {
                        return;
                    }
                    if (error != null) {
                        listingBackoff.scheduleRetry(() -> listPages(startAfter, callback));
                    } else if (keys.isEmpty()) {
                        callback.run();
                    } else {
                        listedKeys.addAll(keys);
                        listPages(keys.getLast(), callback);
                    }
                }));
    }

    private void uploadPendingKeys() {
        if (closed || pendingKeys.isEmpty()) {
            return;
        }
        if (!isUploadAllowed.getAsBoolean()) {
            uploadBackoff.scheduleRetry(this::uploadPendingKeys);
            return;
        }
        var _ = bucket.putObject(pendingKeys.element(), Unpooled.wrappedBuffer(new byte[1]))
                .whenComplete((_, error) -> loop.execute(() -> {
                    if (error != null) {
                        uploadBackoff.scheduleRetry(this::uploadPendingKeys);
                        return;
                    }
                    uploadBackoff.reset();
                    pendingKeys.remove();
                    uploadPendingKeys();
                }));
    }

    /** Includes the hash, since the log of a rolled-back cluster can reuse an id. */
    private static String formatKey(String clusterId, TokenTable.Entry entry) {
        return PREFIX + clusterId + "/" + entry.info().tokenId() + "-"
                + HexFormat.of().formatHex(entry.secretHash().getArray());
    }
}
