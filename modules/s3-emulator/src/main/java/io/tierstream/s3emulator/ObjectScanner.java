package io.tierstream.s3emulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Visits the objects of a bucket in key order, skipping the directories outside the requested range. Objects that are
 * created or deleted during a scan may or may not be visited.
 *
 * @param prefix only keys that start with it are visited
 * @param startAfter only keys greater than it are visited
 * @param visitor returns false to stop the scan
 */
record ObjectScanner(String prefix, String startAfter, Predicate<StoredObject> visitor) {
    /** S3 orders keys by their UTF-8 bytes. */
    private static final Comparator<String> KEY_ORDER =
            Comparator.comparing(key -> key.getBytes(UTF_8), Arrays::compareUnsigned);

    /** Returns false if the visitor stopped the scan. */
    boolean scanBucket(Path bucketDirectory) throws IOException {
        return scanDirectory(bucketDirectory, "");
    }

    private boolean scanDirectory(Path directory, String directoryKey) throws IOException {
        for (var entry : readEntries(directory, directoryKey).entrySet()) {
            String key = entry.getKey();
            boolean inRange = key.startsWith(prefix) && KEY_ORDER.compare(key, startAfter) > 0;
            if (entry.getValue().isDirectory()) {
                boolean containsBound = prefix.startsWith(key) || startAfter.startsWith(key);
                if ((inRange || containsBound)
                        && !scanDirectory(directory.resolve(key.substring(directoryKey.length())), key)) {
                    return false;
                }
            } else if (inRange && !visitor.test(StoredObject.fromAttributes(key, entry.getValue()))) {
                return false;
            }
        }
        return true;
    }

    /** Returns the entries by key. The key of a directory ends with a slash, so that it sorts like its contents. */
    private static Map<String, BasicFileAttributes> readEntries(Path directory, String directoryKey)
            throws IOException {
        Map<String, BasicFileAttributes> entries = new TreeMap<>(KEY_ORDER);
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
            for (Path path : paths) {
                try {
                    BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
                    entries.put(directoryKey + path.getFileName() + (attributes.isDirectory() ? "/" : ""), attributes);
                } catch (NoSuchFileException e) {
                    // The entry was deleted during the scan.
                }
            }
        } catch (NoSuchFileException | NotDirectoryException e) {
            // The directory was deleted during the scan.
        }
        return entries;
    }
}
