package io.tierstream.store.restore;

import io.tierstream.protocol.message.TableMessage;
import io.tierstream.store.catalog.CatalogManifest;
import io.tierstream.store.index.BucketClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The object which records that a bucket's writer ids and groups belong to principals. */
public final class SecuredMarker {
    public static final String KEY = "secured";

    /** Records that {@link #migrateBucket} has stored the marker, so that an operator's deletion of the marker lasts. */
    private static final String MIGRATED_KEY = "secured-migrated";

    private SecuredMarker() {}

    /** Stores the marker once, if a manifest from before format version 4, which had no marker, has a group of a principal. */
    static CompletableFuture<Void> migrateBucket(BucketClient bucket, List<CatalogManifest> manifests) {
        if (manifests.stream().noneMatch(manifest -> manifest.containerCount() == 0 && hasPrincipalGroup(manifest))) {
            return CompletableFuture.completedFuture(null);
        }
        return bucket.listKeys(MIGRATED_KEY, "")
                .thenCompose(keys -> keys.isEmpty()
                        ? bucket.writeObject(KEY, new byte[1])
                                .thenCompose(_ -> bucket.writeObject(MIGRATED_KEY, new byte[1]))
                        : CompletableFuture.completedFuture(null));
    }

    private static boolean hasPrincipalGroup(CatalogManifest manifest) {
        return manifest.checkpoint().groups().groups().stream()
                        .anyMatch(group -> group.group().name().contains("/"))
                || manifest.checkpoint().tables().tables().stream()
                        .anyMatch(table -> table.name().indexOf(TableMessage.GROUP_TABLE_PREFIX) > 0);
    }
}
