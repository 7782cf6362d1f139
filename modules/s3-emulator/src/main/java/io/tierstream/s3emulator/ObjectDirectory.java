package io.tierstream.s3emulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.regex.Pattern;

/**
 * Maps buckets and keys to files, and makes the changes to the directory tree. Thread-safe.
 *
 * <p>An upload is written under {@code .uploads} and then renamed, so a bucket directory holds only complete objects.
 */
final class ObjectDirectory {
    private static final Pattern BUCKET_NAME = Pattern.compile("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]");
    private static final int MAX_KEY_BYTES = 1024;
    private static final int MAX_KEY_SEGMENT_BYTES = 255;

    private final Path dataDirectory;
    private final Path uploadDirectory;

    /** Commits hold the read lock, and the removal of empty directories holds the write lock. */
    private final ReadWriteLock directoryLock = new ReentrantReadWriteLock();

    /** Deletes the incomplete uploads of an earlier process. */
    ObjectDirectory(Path dataDirectory) throws IOException {
        this.dataDirectory = dataDirectory.toAbsolutePath();
        uploadDirectory = Files.createDirectories(this.dataDirectory.resolve(".uploads"));
        try (DirectoryStream<Path> uploads = Files.newDirectoryStream(uploadDirectory)) {
            for (Path upload : uploads) {
                Files.deleteIfExists(upload);
            }
        }
    }

    void createBucket(String bucket) throws IOException {
        Files.createDirectories(resolveBucket(bucket));
        syncDirectory(dataDirectory);
    }

    /** Returns the directory of an existing bucket. */
    Path getBucketDirectory(String bucket) {
        Path directory = resolveBucket(bucket);
        if (!Files.isDirectory(directory)) {
            throw new S3Exception(S3Error.NO_SUCH_BUCKET, "bucket=%s does not exist".formatted(bucket));
        }
        return directory;
    }

    List<Path> listBucketDirectories() throws IOException {
        List<Path> directories = new ArrayList<>();
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(
                dataDirectory, path -> Files.isDirectory(path) && !path.equals(uploadDirectory))) {
            entries.forEach(directories::add);
        }
        return directories;
    }

    private Path resolveBucket(String bucket) {
        if (!BUCKET_NAME.matcher(bucket).matches()) {
            throw new S3Exception(
                    S3Error.INVALID_BUCKET_NAME, "bucket=%s does not match %s".formatted(bucket, BUCKET_NAME));
        }
        return dataDirectory.resolve(bucket);
    }

    /** Returns the file of an object, which need not exist. Refuses a key that is not a normalized relative path. */
    Path resolveObject(String bucket, String key) {
        Path bucketDirectory = getBucketDirectory(bucket);
        if (key.getBytes(UTF_8).length > MAX_KEY_BYTES) {
            throw createKeyError(key, "it is longer than %d bytes".formatted(MAX_KEY_BYTES));
        }
        if (key.chars().anyMatch(Character::isISOControl)) {
            throw createKeyError(key, "it contains a control character");
        }
        for (String segment : key.split("/", -1)) {
            if (segment.isEmpty() || segment.equals(".") || segment.equals("..")) {
                throw createKeyError(key, "a path segment is empty, '.' or '..'");
            }
            if (segment.getBytes(UTF_8).length > MAX_KEY_SEGMENT_BYTES) {
                throw createKeyError(key, "a path segment is longer than %d bytes".formatted(MAX_KEY_SEGMENT_BYTES));
            }
        }
        try {
            return bucketDirectory.resolve(key);
        } catch (InvalidPathException e) {
            throw createKeyError(key, "the file name encoding of the locale cannot represent it");
        }
    }

    private static S3Exception createKeyError(String key, String reason) {
        return new S3Exception(
                S3Error.INVALID_ARGUMENT, "key=%s cannot be stored as a file: %s".formatted(key, reason));
    }

    /** Returns an unused path for the temporary file of an upload. */
    Path createUploadPath() {
        return uploadDirectory.resolve(UUID.randomUUID().toString());
    }

    /** Atomically and durably makes the synced {@code uploadFile} the object. The caller then deletes that path. */
    void commitUpload(Path uploadFile, String bucket, String key, boolean onlyIfAbsent) throws IOException {
        Path file = resolveObject(bucket, key);
        List<Path> parents = listParents(file, dataDirectory);
        directoryLock.readLock().lock();
        try {
            for (Path parent : parents) {
                if (Files.isRegularFile(parent)) {
                    throw createKeyError(key, "its prefix %s is an object".formatted(dataDirectory.relativize(parent)));
                }
            }
            if (Files.isDirectory(file)) {
                throw createKeyError(key, "it is the directory of other objects");
            }
            Files.createDirectories(parents.getFirst());
            if (onlyIfAbsent) {
                linkIfAbsent(uploadFile, file, key);
            } else {
                Files.move(uploadFile, file, StandardCopyOption.ATOMIC_MOVE);
            }
            for (Path parent : parents) {
                syncDirectory(parent);
            }
        } finally {
            directoryLock.readLock().unlock();
        }
    }

    private static void linkIfAbsent(Path uploadFile, Path file, String key) throws IOException {
        try {
            Files.createLink(file, uploadFile);
        } catch (FileAlreadyExistsException e) {
            throw new S3Exception(S3Error.PRECONDITION_FAILED, "key=%s exists, and If-None-Match is *".formatted(key));
        }
    }

    /** Deletes an object if it exists, and the directories that this leaves empty. */
    void deleteObject(String bucket, String key) throws IOException {
        Path file = resolveObject(bucket, key);
        if (!Files.isRegularFile(file) || !Files.deleteIfExists(file)) {
            return;
        }
        directoryLock.writeLock().lock();
        try {
            for (Path parent : listParents(file, resolveBucket(bucket))) {
                if (Files.isDirectory(parent)) {
                    Files.delete(parent);
                }
            }
        } catch (DirectoryNotEmptyException e) {
            // The remaining directories hold other objects.
        } finally {
            directoryLock.writeLock().unlock();
        }
    }

    /** Returns the directories between {@code file} and {@code ancestor}, innermost first. */
    private static List<Path> listParents(Path file, Path ancestor) {
        List<Path> parents = new ArrayList<>();
        for (Path parent = file.getParent(); parent != null && !parent.equals(ancestor); parent = parent.getParent()) {
            parents.add(parent);
        }
        return parents;
    }

    private static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }
}
