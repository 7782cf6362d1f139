package io.tierstream.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierstream.chunk.PositionDeleteWriter;
import io.tierstream.protocol.message.IcebergMessage.TableVersion;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.DeclaredColumn;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.util.JsonUtil;

/**
 * One version of a table in the bucket, and the commit of the next. Its current snapshot has one manifest list, so that neither its size nor
 * its validity depends on earlier ones.
 */
final class StoredTable implements TableOperations {
    private final BlockingBucket bucket;
    private final TableKeys keys;
    private final int version;
    private final TableMetadata metadata;

    /** The manifests, manifest lists and excerpts that were written for the next version, and that no stored version names. */
    private final Set<String> stagedKeys;

    private StoredTable(BlockingBucket bucket, TableKeys keys, int version, TableMetadata metadata) {
        this(bucket, keys, version, metadata, ConcurrentHashMap.newKeySet());
    }

    private StoredTable(
            BlockingBucket bucket, TableKeys keys, int version, TableMetadata metadata, Set<String> stagedKeys) {
        this.stagedKeys = stagedKeys;
        this.bucket = bucket;
        this.keys = keys;
        this.version = version;
        this.metadata = metadata;
    }

    /** Returns the newest version, or one without a snapshot if there is none. */
    static StoredTable loadNewest(BlockingBucket bucket, TableKeys keys) {
        return bucket.listKeys(keys.getVersionPrefix(), "")
                .reduce((_, later) -> later)
                .map(key -> loadVersion(bucket, keys, TableKeys.parseVersion(key)))
                .orElseGet(() -> createEmpty(bucket, keys, TableKeys.FIRST_VERSION - 1));
    }

    /** A version that was copied from another bucket names that bucket's files, and is returned without its snapshot. */
    static StoredTable loadVersion(BlockingBucket bucket, TableKeys keys, int version) {
        TableMetadata metadata =
                TableMetadataParser.fromJson(new String(bucket.readObject(keys.getMetadataKey(version)), UTF_8));
        return metadata.location().equals(bucket.getUrl(keys.getLocationKey()))
                ? new StoredTable(bucket, keys, version, metadata)
                : createEmpty(bucket, keys, version);
    }

    /** Returns this version as if it had no files and no progress. */
    StoredTable withoutSnapshot() {
        return new StoredTable(bucket, keys, version, copyDefinition().build());
    }

    /** Returns this version with a current schema that has {@code columns}, in memory only. */
    StoredTable withColumns(List<DeclaredColumn> columns) {
        Schema schema = TableSchema.createSchema(columns);
        if (schema.sameSchema(metadata.schema())) {
            return new StoredTable(bucket, keys, version, metadata);
        }
        int lastColumnId = Math.max(metadata.lastColumnId(), schema.highestFieldId());
        // Modifying the stored metadata would compare its snapshot log with the wall clock.
        TableMetadata.Builder builder =
                copyDefinition().setCurrentSchema(schema, lastColumnId).setProperties(metadata.properties());
        return new StoredTable(bucket, keys, version, addHistory(builder, metadata.snapshots()));
    }

    boolean hasSnapshot() {
        return metadata.currentSnapshot() != null;
    }

    int getVersion() {
        return version;
    }

    TableProgress getProgress() {
        return TableProgress.parseProperties(metadata.properties());
    }

    Table openTable() {
        return new BaseTable(this, keys.streamName(), _ -> {});
    }

    TableVersion describeVersion() {
        return new TableVersion(bucket.getUrl(keys.getMetadataKey(version)), Bytes.wrap(encodeMetadata()));
    }

    /** Stores a file that hides {@code hiddenRows} of {@code chunk}, for the next version. */
    DeleteFile writeDeletes(DataFile chunk, PositionDeleteWriter hiddenRows) {
        String key = keys.createDeleteFileKey(version + 1);
        byte[] content = hiddenRows.encodeDeletes();
        bucket.writeObject(key, content);
        return TableSchema.describeDeletes(bucket.getUrl(key), content.length, hiddenRows.getRowCount(), chunk);
    }

    /** Stores a data file of the next version's {@code append}, and returns its key. */
    String writeExcerpt(byte[] content) {
        String key = keys.createExcerptKey(version + 1);
        stagedKeys.add(key);
        bucket.writeObject(key, content);
        return key;
    }

    /** Passes on the delete files of the current snapshot, which must exist. */
    void visitDeleteFiles(Consumer<DeleteFile> visitor) {
        visitDeleteFiles(metadata.currentSnapshot().deleteManifests(io()), visitor);
    }

    /** Returns the keys of the manifest lists, the manifests, the delete files and the excerpts of all snapshots. */
    Set<String> collectUsedKeys() {
        Set<String> usedKeys = new HashSet<>();
        // A snapshot caches its manifests, so copies are read.
        for (Snapshot stored : metadata.snapshots()) {
            Snapshot snapshot = SnapshotParser.fromJson(SnapshotParser.toJson(stored));
            usedKeys.add(BlockingBucket.getKey(snapshot.manifestListLocation()));
            for (ManifestFile manifest : snapshot.allManifests(io())) {
                if (snapshot.summary().containsKey(AppendBuilder.HAS_EXCERPTS)
                        && manifest.snapshotId() == snapshot.snapshotId()) {
                    addDataKeys(manifest, usedKeys);
                }
                if (usedKeys.add(BlockingBucket.getKey(manifest.path()))
                        && manifest.content() == ManifestContent.DELETES) {
                    visitDeleteFiles(List.of(manifest), file -> usedKeys.add(BlockingBucket.getKey(file.location())));
                }
            }
        }
        return usedKeys;
    }

    private void addDataKeys(ManifestFile manifest, Set<String> usedKeys) {
        try (var files = ManifestFiles.read(manifest, io(), metadata.specsById())) {
            files.forEach(file -> usedKeys.add(BlockingBucket.getKey(file.location())));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void visitDeleteFiles(List<ManifestFile> manifests, Consumer<DeleteFile> visitor) {
        for (ManifestFile manifest : manifests) {
            try (var deleteFiles = ManifestFiles.readDeleteManifest(manifest, io(), metadata.specsById())) {
                deleteFiles.forEach(visitor);
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }
    }

    /** Returns the keys of the manifest list and the manifests of the snapshot, which must exist. */
    Set<String> collectManifestKeys() {
        Snapshot snapshot = metadata.currentSnapshot();
        return Stream.concat(
                        Stream.of(snapshot.manifestListLocation()),
                        snapshot.allManifests(io()).stream().map(ManifestFile::path))
                .map(BlockingBucket::getKey)
                .collect(Collectors.toSet());
    }

    /** Returns this version with {@code snapshot}, in memory only. Deletes the files that only earlier staged ones need. */
    StoredTable stageSnapshot(Snapshot snapshot) {
        var staged = new StoredTable(bucket, keys, version, createStagedMetadata(snapshot), stagedKeys);
        deleteStagedFilesExcept(staged.collectManifestKeys());
        return staged;
    }

    /** Deletes the manifests of a failed update, which every retry would otherwise add to the bucket again. */
    void deleteStagedFiles() {
        deleteStagedFilesExcept(Set.of());
    }

    /**
     * Stores the next version with a {@link SnapshotHistory}, and points the version hint at it.
     *
     * @throws TierstreamException with {@code UNAVAILABLE} if this is no longer the newest version
     */
    StoredTable commitSnapshots(List<Snapshot> history, TableProgress progress) {
        stagedKeys.clear();
        var next = new StoredTable(bucket, keys, version + 1, createStoredMetadata(history, progress));
        String key = keys.getMetadataKey(next.version);
        // A writer that has paused can create a version that was deleted meanwhile. A later one then exists.
        if (!bucket.createObject(key, next.encodeMetadata())
                || bucket.listKeys(keys.getVersionPrefix(), key).findAny().isPresent()) {
            throw new TierstreamException(
                    ErrorCode.UNAVAILABLE, "another node has written " + bucket.getUrl(key) + " or a later version");
        }
        next.writeVersionHint();
        return next;
    }

    void writeVersionHint() {
        bucket.writeObject(keys.getVersionHintKey(), Integer.toString(version).getBytes(UTF_8));
    }

    @Override
    public TableMetadata current() {
        return metadata;
    }

    @Override
    public TableMetadata refresh() {
        return metadata;
    }

    @Override
    public void commit(TableMetadata base, TableMetadata updated) {
        throw new UnsupportedOperationException("a version is stored with commitSnapshots");
    }

    @Override
    public FileIO io() {
        return new BucketFileIo(bucket);
    }

    @Override
    public String metadataFileLocation(String fileName) {
        String key = keys.getManifestKey(version + 1, fileName);
        stagedKeys.add(key);
        return bucket.getUrl(key);
    }

    @Override
    public LocationProvider locationProvider() {
        return LocationProviders.locationsFor(metadata.location(), metadata.properties());
    }

    private void deleteStagedFilesExcept(Set<String> usedKeys) {
        List<String> unusedKeys =
                stagedKeys.stream().filter(key -> !usedKeys.contains(key)).toList();
        stagedKeys.retainAll(usedKeys);
        try {
            bucket.deleteObjects(unusedKeys);
        } catch (TierstreamException _) {
            // TableCleaner deletes them after the next commit.
        }
    }

    private TableMetadata createStoredMetadata(List<Snapshot> history, TableProgress progress) {
        return addHistory(copyDefinition().setProperties(progress.formatProperties()), history);
    }

    /** The builder would take the time of the update from the wall clock, and refuse a snapshot that is later. */
    private static TableMetadata addHistory(TableMetadata.Builder builder, List<Snapshot> history) {
        if (history.isEmpty()) {
            return builder.build();
        }
        history.forEach(builder::addSnapshot);
        Snapshot current = history.getLast();
        return JsonUtil.parse(TableMetadataParser.toJson(builder.build()), node -> {
            var json = (ObjectNode) node;
            json.put("last-updated-ms", current.timestampMillis()).put("current-snapshot-id", current.snapshotId());
            json.putObject("refs")
                    .putObject(SnapshotRef.MAIN_BRANCH)
                    .put("snapshot-id", current.snapshotId())
                    .put("type", "branch");
            json.putArray("snapshot-log")
                    .addObject()
                    .put("timestamp-ms", current.timestampMillis())
                    .put("snapshot-id", current.snapshotId());
            return TableMetadataParser.fromJson(json);
        });
    }

    private TableMetadata createStagedMetadata(Snapshot snapshot) {
        return copyDefinition()
                .setProperties(TableProgress.NONE.formatProperties())
                .setBranchSnapshot(snapshot, SnapshotRef.MAIN_BRANCH)
                .build();
    }

    private byte[] encodeMetadata() {
        return TableMetadataParser.toJson(metadata).getBytes(UTF_8);
    }

    private static StoredTable createEmpty(BlockingBucket bucket, TableKeys keys, int version) {
        return new StoredTable(
                bucket,
                keys,
                version,
                startMetadata(
                                bucket,
                                keys,
                                UUID.randomUUID().toString(),
                                List.of(),
                                TableSchema.createSchema(List.of()))
                        .build());
    }

    /** Returns a builder with this version's id and schemas. */
    private TableMetadata.Builder copyDefinition() {
        return startMetadata(bucket, keys, metadata.uuid(), metadata.schemas(), metadata.schema());
    }

    /** Adding {@code allSchemas} in their order keeps their ids. */
    private static TableMetadata.Builder startMetadata(
            BlockingBucket bucket, TableKeys keys, String tableUuid, List<Schema> allSchemas, Schema schema) {
        TableMetadata.Builder builder = TableMetadata.buildFromEmpty(2);
        allSchemas.forEach(builder::addSchema);
        int lastColumnId = Stream.concat(allSchemas.stream(), Stream.of(schema, TableSchema.CHUNK_SCHEMA))
                .mapToInt(Schema::highestFieldId)
                .max()
                .orElseThrow();
        builder.assignUUID(tableUuid)
                .setLocation(bucket.getUrl(keys.getLocationKey()))
                .setCurrentSchema(schema, lastColumnId)
                .setDefaultSortOrder(SortOrder.unsorted())
                .setProperties(TableSchema.PROPERTIES);
        TableSchema.SPECS.forEach(builder::addPartitionSpec);
        return builder.setDefaultPartitionSpec(0);
    }
}
