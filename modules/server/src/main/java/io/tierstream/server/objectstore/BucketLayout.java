package io.tierstream.server.objectstore;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.Unpooled;
import io.tierstream.client.cluster.Futures;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocolserver.runtime.ObjectStore;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks that a list of buckets is the one that their objects were written with, since any other list would look for them in
 * the wrong bucket. Each of several buckets holds a marker with its index, their count and a shared random id. A single
 * bucket has none. Markers are created only in unused buckets, and only for the first owner record, since empty buckets may
 * be substitutes for those with the cluster's history. Once all exist, a completion record makes the first bucket count as
 * used, so that no marker is created a second time. It lists the markers, whose nonces tell a bucket from one that only an
 * interrupted claim has marked. The markers of format versions 1 and 2 have no nonce.
 */
final class BucketLayout {
    static final String FIRST_OWNER_KEY = "owner/0";

    private static final String MARKER_KEY = "bucket-layout";
    private static final String COMPLETION_KEY = "bucket-layout-complete";
    private static final String MANIFEST_PREFIX = "manifest/";
    private static final String ID_FIELD = " id=";
    private static final String NONCE_FIELD = " nonce=";
    private static final String NO_MARKER = "none";

    private final List<? extends ObjectStore> buckets;
    private volatile List<String> verifiedMarkers = List.of();

    BucketLayout(List<? extends ObjectStore> buckets) {
        this.buckets = buckets;
    }

    /**
     * Returns the marker of each bucket, or empty if the buckets are unused and not all marked. Makes one attempt, which can fail
     * spuriously while another node creates the markers.
     *
     * @param claiming whether the caller is about to create the first owner record
     */
    CompletableFuture<Optional<List<String>>> verifyLayout(boolean claiming) {
        if (buckets.size() == 1) {
            return readMarker(0)
                    .thenAccept(marker -> checkMarker(0, marker, NO_MARKER))
                    .thenApply(_ -> Optional.of(List.of(NO_MARKER)));
        }
        return readOrCreateMarker(0, UUID.randomUUID().toString(), claiming, false)
                .thenCompose(first -> {
                    if (first.equals(NO_MARKER)) {
                        return CompletableFuture.completedFuture(Optional.empty());
                    }
                    List<String> markers = verifiedMarkers;
                    return markers.indexOf(first) == 0
                            ? CompletableFuture.completedFuture(Optional.of(markers))
                            : verifyExtraBuckets(first, claiming);
                });
    }

    /** Fails unless bucket {@code index} has its element of {@code markers}, which a substitute for it lacks. */
    CompletableFuture<Void> confirmMarker(int index, List<String> markers) {
        return readMarker(index).thenAccept(marker -> {
            if (marker.equals(NO_MARKER)) {
                throw createMissingMarkerError(index);
            }
            checkMarker(index, marker, markers.get(index));
        });
    }

    TierstreamException createMissingMarkerError(int index) {
        return new TierstreamException(ErrorCode.UNAVAILABLE, describeMissingMarker(index));
    }

    private String describeMissingMarker(int index) {
        return "%s is missing (bucket index=%d). If the bucket has been recreated, put all its objects back"
                .formatted(buckets.get(index).getUrl(MARKER_KEY), index);
    }

    private CompletableFuture<Optional<List<String>>> verifyExtraBuckets(String first, boolean claiming) {
        String id = removeNonce(first.substring(Math.min(first.length(), first.indexOf(ID_FIELD) + ID_FIELD.length())));
        checkMarker(0, removeNonce(first), formatMarker(0, id));
        return Futures.collectResults(IntStream.range(1, buckets.size())
                        .mapToObj(index -> readOrCreateMarker(index, id, claiming, !first.contains(NONCE_FIELD)))
                        .toList())
                .thenCompose(extraMarkers -> {
                    if (extraMarkers.contains(NO_MARKER)) {
                        return CompletableFuture.completedFuture(Optional.empty());
                    }
                    List<String> markers = Stream.concat(Stream.of(first), extraMarkers.stream())
                            .toList();
                    for (int index = 1; index < buckets.size(); index++) {
                        checkMarker(index, removeNonce(markers.get(index)), formatMarker(index, id));
                    }
                    return recordCompletion(String.join("\n", markers)).thenApply(content -> {
                        List<String> recordedMarkers =
                                content.lines().limit(markers.size()).toList();
                        for (int index = 0; index < recordedMarkers.size(); index++) {
                            checkMarker(index, markers.get(index), recordedMarkers.get(index));
                        }
                        verifiedMarkers = markers;
                        return Optional.of(markers);
                    });
                });
    }

    /**
     * Returns the completion record, which is {@code content} unless one exists. A manifest has the same effect as the record, so
     * a bucket with a history is readable without an upload.
     */
    private CompletableFuture<String> recordCompletion(String content) {
        ObjectStore bucket = buckets.getFirst();
        return readText(0, COMPLETION_KEY)
                .thenCompose(stored -> stored.equals(NO_MARKER)
                        ? bucket.listKeys(MANIFEST_PREFIX, "")
                                .thenCompose(keys -> keys.isEmpty()
                                        ? bucket.createObject(COMPLETION_KEY, Unpooled.copiedBuffer(content, US_ASCII))
                                        : CompletableFuture.completedFuture(false))
                                .thenCompose(_ -> readText(0, COMPLETION_KEY))
                        : CompletableFuture.completedFuture(stored))
                .thenApply(stored -> stored.equals(NO_MARKER) ? content : stored);
    }

    /**
     * An owner record in otherwise unused buckets counts as a claim, since an operator stores one for an upgrade.
     *
     * @param markedByEarlierRelease whether the first marker is of a release that stored its owner record after all markers
     */
    private CompletableFuture<String> readOrCreateMarker(
            int index, String id, boolean claiming, boolean markedByEarlierRelease) {
        return readMarker(index).thenCompose(marker -> {
            if (!marker.equals(NO_MARKER)) {
                return CompletableFuture.completedFuture(marker);
            }
            return Futures.collectResults(IntStream.range(0, buckets.size())
                            .mapToObj(bucketIndex -> checkUnused(bucketIndex, "", index))
                            .toList())
                    .thenCompose(ownersFound -> {
                        if (markedByEarlierRelease && ownersFound.getFirst()) {
                            throw createMissingMarkerError(index);
                        }
                        String content = formatMarker(index, id) + NONCE_FIELD + UUID.randomUUID();
                        return claiming || ownersFound.getFirst()
                                ? buckets.get(index)
                                        .createObject(MARKER_KEY, Unpooled.copiedBuffer(content, US_ASCII))
                                        .thenCompose(_ -> readMarker(index))
                                : CompletableFuture.completedFuture(NO_MARKER);
                    });
        });
    }

    /** Returns whether the bucket has the first owner record, which only the first bucket may. A page may end at any key. */
    private CompletableFuture<Boolean> checkUnused(int index, String startAfter, int unmarkedIndex) {
        ObjectStore bucket = buckets.get(index);
        return bucket.listKeys("", startAfter).thenCompose(keys -> {
            if (!keys.stream().allMatch(key -> key.equals(MARKER_KEY) || (index == 0 && key.equals(FIRST_OWNER_KEY)))) {
                throw createMismatch(
                        bucket.getUrl("") + " already has objects, but " + describeMissingMarker(unmarkedIndex));
            }
            return keys.isEmpty()
                    ? CompletableFuture.completedFuture(false)
                    : checkUnused(index, keys.getLast(), unmarkedIndex)
                            .thenApply(ownerFound -> ownerFound || keys.contains(FIRST_OWNER_KEY));
        });
    }

    private CompletableFuture<String> readMarker(int index) {
        return readText(index, MARKER_KEY);
    }

    /** Returns {@link #NO_MARKER} if bucket {@code index} lacks {@code key}. */
    private CompletableFuture<String> readText(int index, String key) {
        return buckets.get(index).getObject(key).handle((content, failure) -> {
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

    private static String removeNonce(String marker) {
        int nonceIndex = marker.indexOf(NONCE_FIELD);
        return nonceIndex < 0 ? marker : marker.substring(0, nonceIndex);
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
