package io.tierstream.iceberg;

import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The object keys of one stream's table. Every file but the version hint is named after the version that it was written for,
 * and never changes.
 */
record TableKeys(String streamName, long streamId) {
    static final String ROOT_PREFIX = "table/";

    /** All versions have ten digits, so they sort as text and still parse as the integer that readers expect. */
    static final int FIRST_VERSION = 1_000_000_001;

    private static final Pattern TABLE_KEY = Pattern.compile(ROOT_PREFIX + "([^/]+)/stream-(\\d{1,18})/.+");
    private static final Pattern VERSIONED_KEY = Pattern.compile(".+/v?(1\\d{9})[-.][^/]+");

    /** Returns the table to which {@code key} belongs. */
    static Optional<TableKeys> findTable(String key) {
        Matcher matcher = TABLE_KEY.matcher(key);
        return matcher.matches()
                ? Optional.of(new TableKeys(matcher.group(1), Long.parseLong(matcher.group(2))))
                : Optional.empty();
    }

    /** Returns the version in {@code key}, or {@link Integer#MAX_VALUE} if it has none. */
    static int parseVersion(String key) {
        Matcher matcher = VERSIONED_KEY.matcher(key);
        return matcher.matches() ? Integer.parseInt(matcher.group(1)) : Integer.MAX_VALUE;
    }

    String getLocationKey() {
        return ROOT_PREFIX + streamName + "/stream-" + streamId;
    }

    /** Returns the prefix of the metadata files, and of no other file. */
    String getVersionPrefix() {
        return getLocationKey() + "/metadata/v1";
    }

    String getMetadataKey(int version) {
        return getLocationKey() + "/metadata/v" + version + ".metadata.json";
    }

    String getVersionHintKey() {
        return getLocationKey() + "/metadata/version-hint.text";
    }

    /** {@code fileName} has a random part. */
    String getManifestKey(int version, String fileName) {
        return getLocationKey() + "/metadata/" + version + "-" + fileName;
    }

    String createDeleteFileKey(int version) {
        return getLocationKey() + "/deletes/" + version + "-" + UUID.randomUUID() + ".parquet";
    }

    String createExcerptKey(int version) {
        return getLocationKey() + "/excerpts/" + version + "-" + UUID.randomUUID() + ".parquet";
    }

    /** Returns the key of the object that says that the stream has been deleted. */
    String getTombstoneKey() {
        return getLocationKey() + "/deleted";
    }
}
