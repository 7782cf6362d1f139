package io.tierstream.store.catalog;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The names of the objects that one owner of a container writes. No two owners can write the same name. */
public final class ObjectKeys {
    static final String MANIFEST_PREFIX = "manifest/container-";

    private static final Pattern OWNED_KEY = Pattern.compile("(?:data|index)/container-\\d+/epoch-(\\d{1,18})/.+");

    private final int containerId;
    private final long ownerEpoch;
    private long nextNumber;

    public ObjectKeys(int containerId, long ownerEpoch) {
        this.containerId = containerId;
        this.ownerEpoch = ownerEpoch;
    }

    public String getChunkPrefix() {
        return getContainerPrefix("data") + "epoch-" + ownerEpoch + "/";
    }

    static String getManifestPrefix(int containerId) {
        return MANIFEST_PREFIX + containerId + "/";
    }

    public int getContainerId() {
        return containerId;
    }

    /** Returns the prefixes of the chunks and packs of all owners. */
    List<String> getContainerPrefixes() {
        return List.of(getContainerPrefix("data"), getContainerPrefix("index"));
    }

    String createChunkKey(long streamId) {
        return getChunkPrefix() + "compacted-" + nextNumber++ + "-stream-" + streamId + ".parquet";
    }

    String createPackKey() {
        return getContainerPrefix("index") + "epoch-" + ownerEpoch + "/" + nextNumber++ + ".pages";
    }

    /** Returns a key that sorts after those of all earlier manifests of the container. */
    String createManifestKey() {
        return getManifestPrefix(containerId) + "%016x-%016x".formatted(ownerEpoch, nextNumber++);
    }

    /** Returns whether a chunk or pack is of this or an earlier owner, and not of a later one or another program. */
    boolean hasKnownEpoch(String objectKey) {
        Matcher matcher = OWNED_KEY.matcher(objectKey);
        return matcher.matches() && Long.parseLong(matcher.group(1)) <= ownerEpoch;
    }

    private String getContainerPrefix(String kind) {
        return kind + "/container-" + containerId + "/";
    }
}
