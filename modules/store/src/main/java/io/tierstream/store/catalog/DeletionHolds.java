package io.tierstream.store.catalog;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The objects {@code manifest/container-N/0-ID.hold} that one owner has listed. Each says that a node with another log of this
 * cluster has stopped its containers, and may need any chunk or pack. That node replaces its holds while it runs, so one that
 * stays has expired. Confined to the container's loop.
 */
public final class DeletionHolds {
    public static final long RENEWAL_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

    private static final Logger LOGGER = LoggerFactory.getLogger(DeletionHolds.class);
    private static final long MIN_LIFETIME_NANOS = 5 * RENEWAL_INTERVAL_NANOS;
    private static final String SUFFIX = ".hold";

    private final CatalogContext context;
    private final Map<String, Long> firstListingNanosByKey = new TreeMap<>();

    DeletionHolds(CatalogContext context) {
        this.context = context;
    }

    /** Returns a key that the listing of the container's manifests returns before them. */
    public static String formatKey(int containerId, long holdId) {
        return ManifestKey.getPrefix(containerId) + "0-" + HexFormat.of().toHexDigits(holdId) + SUFFIX;
    }

    static boolean isHoldKey(String key) {
        return key.endsWith(SUFFIX);
    }

    /** {@code keys} are all that have the prefix of the container's manifests. Listings can complete out of order. */
    void recordListing(List<String> keys, long startNanos) {
        List<String> holdKeys = keys.stream().filter(DeletionHolds::isHoldKey).toList();
        if (isEmpty() && !holdKeys.isEmpty()) {
            LOGGER.warn(
                    "containerId={} suspends its deletions, since a node of this cluster or of a copy has reported"
                            + " bucket_diverged and stored key='{}'; see docs/history.md",
                    context.keys().getContainerId(),
                    holdKeys.getFirst());
        }
        firstListingNanosByKey
                .entrySet()
                .removeIf(entry -> startNanos - entry.getValue() > 0 && !holdKeys.contains(entry.getKey()));
        holdKeys.forEach(
                key -> firstListingNanosByKey.putIfAbsent(key, context.getLoop().getNanos()));
    }

    /** An expired hold counts until a listing lacks it. */
    boolean isEmpty() {
        return firstListingNanosByKey.isEmpty();
    }

    List<String> findExpiredKeys() {
        long lifetimeNanos = Math.max(MIN_LIFETIME_NANOS, context.getConfig().deletionDelayNanos());
        return firstListingNanosByKey.entrySet().stream()
                .filter(entry -> context.getLoop().getNanos() - entry.getValue() >= lifetimeNanos)
                .map(Map.Entry::getKey)
                .toList();
    }
}
