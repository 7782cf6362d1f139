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
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.LocationProviders;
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
 * One version of a table in the bucket, and the commit of the next. A version has one manifest list, so that neither its size nor
 * its validity depends on earlier ones.
 */
final class StoredTable implements TableOperations {
    private final BlockingBucket bucket;
    private final TableKeys keys;
    private final int version;
    private final TableMetadata metadata;

    /** The manifests and manifest lists that were written for the next version, and that no stored version names. */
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
        int lastColumnId = Math.max(metadata.lastColumnId(), schema.highestFieldId());
        return new StoredTable(
                bucket,
                keys,
                version,
                TableMetadata.buildFrom(metadata)
                        .setCurrentSchema(schema, lastColumnId)
                        .build());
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

    /** Passes on the delete files of the snapshot, which must exist. */
    void visitDeleteFiles(Consumer<DeleteFile> visitor) {
        for (ManifestFile manifest : metadata.currentSnapshot().deleteManifests(io())) {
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
     * Stores the next version and points the version hint at it.
     *
     * @throws TierstreamException with {@code UNAVAILABLE} if this is no longer the newest version
     */
    StoredTable commitSnapshot(Snapshot snapshot, TableProgress progress) {
        stagedKeys.clear();
        var next = new StoredTable(bucket, keys, version + 1, createStoredMetadata(snapshot, progress));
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
        throw new UnsupportedOperationException("a version is stored with commitSnapshot");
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

    /**
     * Makes {@code snapshot} an {@code overwrite} of a parent with the same files. An incremental reader takes a lone snapshot for
     * the whole history and returns only its added files, if any, whereas it refuses to pass from a parent to an overwrite.
     */
    private TableMetadata createStoredMetadata(Snapshot snapshot, TableProgress progress) {
        long parentId = snapshot.snapshotId() ^ 1;
        Snapshot parent = editSnapshot(snapshot, json -> {
            json.put("snapshot-id", parentId).put("sequence-number", snapshot.sequenceNumber() - 1);
            json.remove("parent-snapshot-id");
            json.putObject("summary").put("operation", DataOperations.OVERWRITE);
        });
        Snapshot overwrite = editSnapshot(snapshot, json -> {
            json.put("parent-snapshot-id", parentId);
            json.withObjectProperty("summary").put("operation", DataOperations.OVERWRITE);
        });
        return copyDefinition()
                .setProperties(progress.formatProperties())
                .addSnapshot(parent)
                .setBranchSnapshot(overwrite, SnapshotRef.MAIN_BRANCH)
                .build();
    }

    private static Snapshot editSnapshot(Snapshot snapshot, Consumer<ObjectNode> editor) {
        return JsonUtil.parse(SnapshotParser.toJson(snapshot), json -> {
            editor.accept((ObjectNode) json);
            return SnapshotParser.fromJson(json.toString());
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
