package io.tierstream.store.catalog;

import io.tierstream.chunk.ChunkMetadata;
import io.tierstream.store.index.PageReference;
import io.tierstream.store.state.Incarnations;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The keys of the objects that one owner of a container writes. Each has the id of one of its {@link Incarnations}, so no
 * other owner, in any cluster, writes the same key. Confined to the container's loop.
 *
 * <pre>
 * data/stream-ID/container-N/INCARNATION/NAME.parquet   the chunks of one stream
 * data/shared/container-N/INCARNATION/NAME.parquet      the chunks of several streams
 * index/container-N/INCARNATION/NUMBER.pages
 * index/container-N/INCARNATION/NUMBER.fingerprints
 * </pre>
 */
public final class ObjectKeys {
    static final String CONTAINER_LABEL = "container-";
    static final String INDEX_PREFIX = "index/";
    /** Matches {@code data/shared/} and {@code data/stream-ID/}, but not {@code data/container-N/} of format version 1. */
    static final String CHUNK_PREFIX = "data/s";

    private static final Pattern VERSION_1_PACK =
            Pattern.compile("index/container-\\d+/epoch-(\\d{1,18})/(\\d{1,18})\\.pages");

    private static final Pattern CONTAINER_ID = Pattern.compile("/container-(\\d{1,9})/");
    private static final Pattern STREAM_ID = Pattern.compile("data/stream-(\\d{1,18})/");

    private final int containerId;
    private final long ownerEpoch;
    private long incarnationId;
    private long nextNumber;

    public ObjectKeys(int containerId, long ownerEpoch, long incarnationId) {
        this.containerId = containerId;
        this.ownerEpoch = ownerEpoch;
        this.incarnationId = incarnationId;
    }

    /** Returns the prefix of the chunks that hold only events of {@code streamId}, from all containers. */
    public static String getStreamPrefix(long streamId) {
        return "data/stream-" + streamId + "/";
    }

    /** Returns the id of the container that has written the object with {@code key}, or -1 if the key has none. */
    public static int parseContainerId(String key) {
        return (int) parseId(CONTAINER_ID, key);
    }

    /** Returns a key that follows all those that equal {@code key} up to its container id, or {@code key} if it has none. */
    public static String getEndOfContainer(String key) {
        Matcher matcher = CONTAINER_ID.matcher(key);
        return matcher.find() ? key.substring(0, matcher.end()) + "~" : key;
    }

    /** Returns the id of the only stream of the chunk with {@code key}, or -1 if the key has none. */
    static long parseStreamId(String key) {
        return parseId(STREAM_ID, key);
    }

    private static long parseId(Pattern pattern, String key) {
        Matcher matcher = pattern.matcher(key);
        return matcher.find() ? Long.parseLong(matcher.group(1)) : -1;
    }

    /** Returns whether {@code root} is of format version 1, and was written after {@code otherRoot}. */
    static boolean isLaterVersion1Root(@Nullable PageReference root, @Nullable PageReference otherRoot) {
        long[] position = getVersion1Position(root);
        return position[0] != Long.MAX_VALUE && Arrays.compare(position, getVersion1Position(otherRoot)) > 0;
    }

    /** Returns the epoch and the number of a root's pack. No root sorts first, and one of a later format last. */
    private static long[] getVersion1Position(@Nullable PageReference root) {
        if (root == null) {
            return new long[] {0};
        }
        Matcher matcher = VERSION_1_PACK.matcher(root.objectKey());
        return matcher.matches()
                ? new long[] {Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2))}
                : new long[] {Long.MAX_VALUE};
    }

    public int getContainerId() {
        return containerId;
    }

    /** Returns the key of a stream's chunk in the window that starts at the log entry {@code firstIndex}. */
    public String getWindowChunkKey(long streamId, long firstIndex) {
        return getStreamPrefix(streamId) + getIncarnationPath(incarnationId) + firstIndex + ".parquet";
    }

    public String getSharedChunkKey(long firstIndex) {
        return "data/shared/" + getIncarnationPath(incarnationId) + firstIndex + "-shared.parquet";
    }

    public String getFingerprintsKey(long firstIndex) {
        return INDEX_PREFIX + getIncarnationPath(incarnationId) + firstIndex + ".fingerprints";
    }

    public long getOwnerEpoch() {
        return ownerEpoch;
    }

    long getIncarnationId() {
        return incarnationId;
    }

    /** A stored manifest must have the incarnation, so that a restored cluster knows its objects. */
    void setIncarnationId(long id) {
        incarnationId = id;
    }

    String createChunkKey(long streamId) {
        return createChunkKey(streamId, "compacted-");
    }

    /** Returns the key for slices that were all in shared chunks. */
    String createUnsharedChunkKey(long streamId) {
        return createChunkKey(streamId, ChunkMetadata.UNSHARED_NAME_PREFIX);
    }

    private String createChunkKey(long streamId, String namePrefix) {
        return getStreamPrefix(streamId) + getIncarnationPath(incarnationId) + namePrefix + nextNumber++ + ".parquet";
    }

    String createPackKey() {
        return INDEX_PREFIX + getIncarnationPath(incarnationId) + nextNumber++ + ".pages";
    }

    /** Returns a key that sorts after those of all earlier manifests of the container. */
    String createManifestKey(long lastIncarnationId, long logEndIndex, long completeBeforeMicros) {
        return ManifestKey.formatKey(
                containerId, ownerEpoch, nextNumber++, lastIncarnationId, logEndIndex, completeBeforeMicros);
    }

    String getIncarnationPath(long id) {
        return getContainerPath(containerId) + HexFormat.of().toHexDigits(id) + "/";
    }

    static String getContainerPath(int containerId) {
        return CONTAINER_LABEL + containerId + "/";
    }
}
