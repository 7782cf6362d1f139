package io.tierstream.iceberg;

import io.tierstream.protocol.model.TierstreamException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.iceberg.exceptions.NotFoundException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the tables' own files, never a chunk. A pass notes the newest version of each table, and the next pass deletes what
 * only earlier versions need. The caller lets the deletion delay elapse between passes, so no wall clock is involved.
 */
final class TableCleaner {
    private static final Logger LOGGER = LoggerFactory.getLogger(TableCleaner.class);

    private final BlockingBucket bucket;
    private final TableLocks locks;
    private Map<TableKeys, Observation> observations = Map.of();

    /** What a pass has seen of one table. */
    private record Observation(int newestVersion, int versionCount, boolean deleted) {
        Observation combineWith(Observation other) {
            return new Observation(
                    Math.max(newestVersion, other.newestVersion),
                    versionCount + other.versionCount,
                    deleted || other.deleted);
        }
    }

    TableCleaner(BlockingBucket bucket, TableLocks locks) {
        this.bucket = bucket;
        this.locks = locks;
    }

    void runPass() {
        observations.forEach((keys, observation) -> {
            try {
                locks.runExclusively(
                        keys,
                        () -> observation.deleted
                                ? deleteTable(keys)
                                : deleteUnusedFiles(keys, observation.newestVersion));
            } catch (NotFoundException | TierstreamException exception) {
                LOGGER.warn("Cannot delete the old files of {}: {}", keys.getLocationKey(), exception.getMessage());
            }
        });
        observations = Map.of();
        Map<TableKeys, Observation> listed = new HashMap<>();
        bucket.listKeys(TableKeys.ROOT_PREFIX, "")
                .forEach(key -> TableKeys.findTable(key).ifPresent(keys -> {
                    if (key.startsWith(keys.getVersionPrefix())) {
                        listed.merge(
                                keys, new Observation(TableKeys.parseVersion(key), 1, false), Observation::combineWith);
                    } else if (key.equals(keys.getTombstoneKey())) {
                        listed.merge(keys, new Observation(0, 0, true), Observation::combineWith);
                    }
                }));
        listed.values().removeIf(observation -> observation.versionCount < 2 && !observation.deleted);
        observations = listed;
    }

    /** Deletes the tombstone last, so that an interrupted deletion is repeated. The writer may have deleted that of a copied cluster. */
    private boolean deleteTable(TableKeys keys) {
        return bucket.listKeys(keys.getTombstoneKey(), "").findAny().isPresent()
                && deleteFiles(keys, key -> !key.equals(keys.getTombstoneKey()))
                && bucket.deleteObjects(List.of(keys.getTombstoneKey()));
    }

    /** Every later version has only files of {@code version} and files that are named after a later one. */
    private boolean deleteUnusedFiles(TableKeys keys, int version) {
        StoredTable table = StoredTable.loadVersion(bucket, keys, version);
        if (!table.hasSnapshot()) {
            return false;
        }
        Set<String> usedKeys = table.collectUsedKeys();
        StoredTable.loadNewest(bucket, keys).writeVersionHint(); // A late write may have moved it back.
        Predicate<String> isMetadata = key -> key.startsWith(keys.getVersionPrefix());
        // The old versions go last, since they are what makes a later pass return.
        return deleteFiles(
                        keys,
                        isMetadata
                                .negate()
                                .and(key -> TableKeys.parseVersion(key) <= version && !usedKeys.contains(key)))
                && deleteFiles(keys, isMetadata.and(key -> TableKeys.parseVersion(key) < version));
    }

    private boolean deleteFiles(TableKeys keys, Predicate<String> filter) {
        return bucket.deleteObjects(
                bucket.listKeys(keys.getLocationKey() + "/", "").filter(filter).toList());
    }
}
