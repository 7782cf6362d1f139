package io.tierstream.controller.ratis;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.stream.Stream;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.AtomicFileOutputStream;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Examines a voter's files before Ratis opens them. Ratis truncates the open segment at its first invalid entry, whether
 * or not that was committed, and cannot start after any other damage. Its methods block.
 */
final class RaftDirectory {
    private static final String CORRUPT_DIRECTORY = "corrupt";
    private static final Logger LOG = LoggerFactory.getLogger(RaftDirectory.class);

    private final Path directory;
    private final Path groupDirectory;
    private final RaftMetadataFiles metadataFiles;
    private final List<RaftSegment> segments;
    private final List<RaftSegment> obsoleteSegments = new ArrayList<>();
    private final List<Path> unverifiableSnapshots = new ArrayList<>();
    private @Nullable Path snapshotFile;
    private long snapshotEndIndex;

    /** Reads the files, and changes none. */
    RaftDirectory(Path directory) throws IOException {
        this.directory = directory;
        this.groupDirectory =
                directory.resolve(RatisConsensus.GROUP_ID.getUuid().toString());
        this.metadataFiles = new RaftMetadataFiles(groupDirectory.resolve("current"));
        this.segments = RaftSegment.readSegments(listFiles("current"));
        selectSnapshot();
        // Damage loses nothing in a segment whose entries are all in the snapshot.
        while (findLogDamage() != null && segments.getFirst().closedEndIndex() <= snapshotEndIndex) {
            obsoleteSegments.add(segments.removeFirst());
        }
    }

    /** Sets damaged files aside, after which {@link VoterRecovery} treats the disk as empty. */
    void prepareForSeveralVoters() throws IOException {
        String damage = findDamage();
        if (damage == null) {
            damage = metadataFiles.findDamage();
        }
        if (damage == null) {
            repairFiles();
            return;
        }
        Path destination = directory.resolve(CORRUPT_DIRECTORY);
        LOG.warn(
                "The controller's {}. Moving its files to directory={}, and catching up from the other voters",
                damage,
                destination);
        FileUtils.deleteFully(destination);
        Files.move(groupDirectory, destination, StandardCopyOption.ATOMIC_MOVE);
        syncFile(destination);
    }

    /** Throws if an entry up to {@code syncedIndex} is lost. Only the {@link VoterRecovery} of a restart makes that safe. */
    void prepareForReopening(long syncedIndex) throws IOException {
        String damage = findDamage();
        if (damage == null) {
            damage = metadataFiles.findDamage();
        }
        if (damage == null && Math.max(snapshotEndIndex, getEndIndex()) <= syncedIndex) {
            damage = "log lacks the synced index=" + syncedIndex;
        }
        if (damage != null) {
            throw new IOException("after a failed write, the controller's %s; restart the node".formatted(damage));
        }
        repairFiles();
    }

    /** Throws, without a change, if a committed entry is lost. The caller must save each index before it applies it. */
    CommitIndexFile prepareForSingleVoter() throws IOException {
        verifyCommittedEntries();
        repairFiles();
        var commitIndexFile = new CommitIndexFile(directory);
        commitIndexFile.saveIndex(getEndIndex() - 1); // A single voter commits its whole log.
        syncFile(directory.resolve(CommitIndexFile.NAME));
        return commitIndexFile;
    }

    void verifyCommittedEntries() throws IOException {
        String damage = findDamage();
        if (damage == null) {
            damage = findLostEntries();
        }
        if (damage != null) {
            throw new IOException(("the controller's %s, and the only voter would lose committed entries by starting."
                            + " Its files are unchanged; restore a new cluster from the bucket")
                    .formatted(damage));
        }
    }

    /** Makes the content and the name of {@code file} durable. */
    static void syncFile(Path file) throws IOException {
        for (Path path : List.of(file, Objects.requireNonNull(file.getParent()))) {
            try (FileChannel channel = FileChannel.open(path)) {
                channel.force(true);
            }
        }
    }

    /** Leaves {@code file} unchanged if the write fails. Closing the stream would then rename the partial content to it. */
    static void replaceFile(Path file, byte[] content) throws IOException {
        var output = new AtomicFileOutputStream(file.toFile());
        try {
            output.write(content);
        } catch (IOException exception) {
            output.abort();
            throw exception;
        }
        output.close();
    }

    /** Selects the latest snapshot. One without a checksum can be partial, so it counts only if the log cannot replace it. */
    private void selectSnapshot() throws IOException {
        Map<Path, Long> uncheckedEndIndexes = new HashMap<>();
        for (Path file : listFiles("sm")) {
            Matcher name = SimpleStateMachineStorage.SNAPSHOT_REGEX.matcher(
                    file.getFileName().toString());
            if (name.matches()) {
                long endIndex = Long.parseLong(name.group(2)) + 1;
                if (MD5FileUtil.getDigestFileForFile(file.toFile()).length() == 0) {
                    uncheckedEndIndexes.put(file, endIndex);
                } else {
                    selectIfLater(file, endIndex);
                }
            }
        }
        long replayEndIndex = findLogDamage() == null ? getEndIndex() : 0;
        uncheckedEndIndexes.forEach((file, endIndex) -> {
            if (endIndex <= replayEndIndex) {
                unverifiableSnapshots.add(file);
            } else {
                selectIfLater(file, endIndex);
            }
        });
    }

    private void selectIfLater(Path file, long endIndex) {
        if (endIndex > snapshotEndIndex) {
            snapshotFile = file;
            snapshotEndIndex = endIndex;
        }
    }

    /** Describes any damage except that of the open segment, or returns null. */
    private @Nullable String findDamage() throws IOException {
        if (snapshotFile != null) {
            MD5Hash expectedHash;
            try {
                expectedHash = MD5FileUtil.readStoredMd5ForFile(snapshotFile.toFile());
            } catch (IOException | IllegalArgumentException exception) {
                return "snapshot file=%s has no readable checksum: %s".formatted(snapshotFile, exception);
            }
            if (expectedHash != null && !expectedHash.equals(MD5FileUtil.computeMd5ForFile(snapshotFile.toFile()))) {
                return "snapshot file=%s is corrupt".formatted(snapshotFile);
            }
        }
        return findLogDamage();
    }

    private @Nullable String findLogDamage() {
        long expectedIndex = segments.isEmpty()
                ? 0
                : Math.min(snapshotEndIndex, segments.getFirst().firstIndex());
        for (RaftSegment segment : segments) {
            if (segment.firstIndex() != expectedIndex) {
                return "log file=%s does not start at the expected index=%d".formatted(segment.file(), expectedIndex);
            }
            if (segment.closedEndIndex() != RaftSegment.OPEN && segment.endIndex() < segment.closedEndIndex()) {
                return describeCorruption(segment);
            }
            expectedIndex = Math.min(segment.endIndex(), segment.closedEndIndex());
        }
        return null;
    }

    /** Without a commit index, invalid bytes may have been a committed entry. */
    private @Nullable String findLostEntries() throws IOException {
        OptionalLong commitIndex = new CommitIndexFile(directory).readIndex();
        boolean incomplete = getEndIndex() < Math.max(snapshotEndIndex, commitIndex.orElse(-1) + 1);
        if (!segments.isEmpty() && segments.getLast().hasInvalidBytes() && (incomplete || commitIndex.isEmpty())) {
            return describeCorruption(segments.getLast());
        }
        return incomplete ? "log in directory=%s lacks index=%d".formatted(groupDirectory, getEndIndex()) : null;
    }

    private long getEndIndex() {
        return segments.isEmpty() ? snapshotEndIndex : segments.getLast().endIndex();
    }

    /** After a failed sync, the last entries can be in the page cache only, so their segment is written again. */
    private void repairFiles() throws IOException {
        metadataFiles.repairFiles();
        FileUtils.deleteFully(groupDirectory.resolve("tmp")); // Parts of snapshots whose transfer has failed.
        for (Path file : unverifiableSnapshots) {
            Files.deleteIfExists(MD5FileUtil.getDigestFileForFile(file.toFile()).toPath());
            Files.deleteIfExists(file);
        }
        for (RaftSegment segment : obsoleteSegments) {
            Files.delete(segment.file());
        }
        if (!segments.isEmpty()) {
            Path file = segments.getLast().file();
            Files.write(file, Files.readAllBytes(file), StandardOpenOption.WRITE);
            syncFile(file);
        }
    }

    private static String describeCorruption(RaftSegment segment) {
        return "log file=%s is corrupt at offset=%d".formatted(segment.file(), segment.endOffset());
    }

    private List<Path> listFiles(String subdirectory) throws IOException {
        Path path = groupDirectory.resolve(subdirectory);
        try (Stream<Path> files = Files.exists(path) ? Files.list(path) : Stream.empty()) {
            return files.toList();
        }
    }
}
