package io.tierstream.server.objectstore;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.Unpooled;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocol.runtime.ObjectStore;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;

/**
 * Checks that a list of buckets is the one that their objects were written with, since any other list would look for them in
 * the wrong bucket. Each of several buckets holds a marker with its index, their count and a shared random id. A single
 * bucket has none. Markers are created only while all buckets are unused.
 */
final class BucketLayout {
    static final String FIRST_OWNER_KEY = "owner/0";

    private static final String MARKER_KEY = "bucket-layout";
    private static final String ID_FIELD = " id=";
    private static final String NO_MARKER = "none";

    private final List<? extends ObjectStore> buckets;

    BucketLayout(List<? extends ObjectStore> buckets) {
        this.buckets = buckets;
    }

    /** Makes one attempt. It can fail spuriously while another node creates the markers. */
    CompletableFuture<Void> verifyLayout() {
        if (buckets.size() == 1) {
            return readMarker(0).thenAccept(marker -> checkMarker(0, marker, NO_MARKER));
        }
        return readOrCreateMarker(0, UUID.randomUUID().toString()).thenCompose(first -> {
            String id = first.substring(Math.min(first.length(), first.indexOf(ID_FIELD) + ID_FIELD.length()));
            checkMarker(0, first, formatMarker(0, id));
            return CompletableFuture.allOf(IntStream.range(1, buckets.size())
                    .mapToObj(index -> readOrCreateMarker(index, id)
                            .thenAccept(marker -> checkMarker(index, marker, formatMarker(index, id))))
                    .toArray(CompletableFuture<?>[]::new));
        });
    }

    /** Fails if an upload that has just ended may have reached an empty substitute for the extra bucket {@code index}. */
    CompletableFuture<Void> confirmUpload(int index) {
        return readMarker(index).thenAccept(marker -> {
            if (marker.equals(NO_MARKER)) {
                throw new TierstreamException(
                        ErrorCode.UNAVAILABLE,
                        "%s is missing. If the bucket has been recreated, put all its objects back"
                                .formatted(buckets.get(index).getUrl(MARKER_KEY)));
            }
        });
    }

    private CompletableFuture<String> readOrCreateMarker(int index, String id) {
        return readMarker(index)
                .thenCompose(marker -> !marker.equals(NO_MARKER)
                        ? CompletableFuture.completedFuture(marker)
                        : CompletableFuture.allOf(IntStream.range(0, buckets.size())
                                        .mapToObj(bucketIndex -> checkUnused(bucketIndex, ""))
                                        .toArray(CompletableFuture<?>[]::new))
                                .thenCompose(_ -> buckets.get(index)
                                        .createObject(
                                                MARKER_KEY, Unpooled.copiedBuffer(formatMarker(index, id), US_ASCII)))
                                .thenCompose(_ -> readMarker(index)));
    }

    /** The first bucket may have the owner record that an operator stores for an upgrade. A page may end at any key. */
    private CompletableFuture<Void> checkUnused(int index, String startAfter) {
        ObjectStore bucket = buckets.get(index);
        return bucket.listKeys("", startAfter).thenCompose(keys -> {
            if (!keys.stream().allMatch(key -> key.equals(MARKER_KEY) || (index == 0 && key.equals(FIRST_OWNER_KEY)))) {
                throw createMismatch(bucket.getUrl("") + " already has objects");
            }
            return keys.isEmpty() ? CompletableFuture.completedFuture(null) : checkUnused(index, keys.getLast());
        });
    }

    private CompletableFuture<String> readMarker(int index) {
        return buckets.get(index).getObject(MARKER_KEY).handle((content, failure) -> {
            if (failure == null) {
                String marker = content.toString(US_ASCII);
                content.release();
                return marker;
            }
            if (Completions.hasCode(failure, ErrorCode.OBJECT_NOT_FOUND)) {
                return NO_MARKER;
            }
            throw new CompletionException(failure);
        });
    }

    private String formatMarker(int index, String id) {
        return "version=1 index=%d count=%d%s%s".formatted(index, buckets.size(), ID_FIELD, id);
    }

    private void checkMarker(int index, String actual, String expected) {
        if (!actual.equals(expected)) {
            throw createMismatch(
                    "%s is '%s', expected '%s'".formatted(buckets.get(index).getUrl(MARKER_KEY), actual, expected));
        }
    }

    /** Retryable, so that data waits in the journal until an operator has corrected the setting. */
    private static TierstreamException createMismatch(String detail) {
        return new TierstreamException(
                ErrorCode.UNAVAILABLE,
                "object-store.extra-buckets must list the buckets of the first start, in the same order: " + detail);
    }
}
