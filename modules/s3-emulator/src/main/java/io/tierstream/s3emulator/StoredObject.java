package io.tierstream.s3emulator;

import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;

/** The metadata of one object. */
record StoredObject(String key, long sizeBytes, Instant lastModified) {
    static StoredObject fromAttributes(String key, BasicFileAttributes attributes) {
        return new StoredObject(
                key, attributes.size(), attributes.lastModifiedTime().toInstant());
    }

    /** The suffix marks the entity tag of a multipart upload, which clients do not compare with an MD5 digest. */
    String getEntityTag() {
        return "\"%08x%08x%016x-1\"".formatted(lastModified.getEpochSecond(), lastModified.getNano(), sizeBytes);
    }
}
