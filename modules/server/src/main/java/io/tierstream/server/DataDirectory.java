package io.tierstream.server;

import io.tierstream.controller.config.ControllerConfig.Voter;
import io.tierstream.controller.ratis.ChecksummedFile;
import io.tierstream.controller.ratis.SpaceReserve;
import io.tierstream.controller.state.MetadataFormat;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.codec.VersionedCodec;
import io.tierstream.protocol.message.SecurityMessage.TokenTableCopy;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Release;
import io.tierstream.protocol.model.TierstreamException;
import java.io.IOException;
import java.io.Reader;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's data directory, locked against other processes until it is closed. Thread-safe.
 *
 * <pre>
 * lock      empty; locked while a node runs
 * identity  format.version, node.id and, once the node has joined, cluster.id and the voters; replaced atomically
 * position  the latest position of the controller's state that the node has seen
 * secured   empty; exists once the node has run with security
 * journal/  the journal replica
 * raft/     a voter's log and snapshots
 * </pre>
 */
public final class DataDirectory implements AutoCloseable {

    /** The space that the journal leaves for the Raft log, without which a voter cannot start. */
    private static final long HEADROOM_BYTES = 256 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
    private static final VersionedCodec TOKEN_CODEC = new VersionedCodec(2);
    private static final String IDENTITY_FILE = "identity";
    private static final String TOKEN_FILE = "tokens";
    private static final String VOTER_PREFIX = "voter.";

    private final Path path;
    private final int nodeId;
    private final FileChannel lockFile;
    private volatile int formatVersion = RecordCodec.MIN_VERSION;
    private String clusterId = "";
    private List<Voter> voters = List.of();

    private DataDirectory(Path path, int nodeId, FileChannel lockFile) {
        this.path = path;
        this.nodeId = nodeId;
        this.lockFile = lockFile;
    }

    /**
     * Locks the directory, and creates it if it is absent.
     *
     * @throws TierstreamException when it is in use, or belongs to another node or format version
     */
    static DataDirectory open(Path path, int nodeId) throws IOException {
        Path absolutePath = Files.createDirectories(path).toAbsolutePath();
        var directory = new DataDirectory(
                absolutePath,
                nodeId,
                FileChannel.open(absolutePath.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE));
        try {
            directory.acquireLock();
            directory.loadIdentity();
            return directory;
        } catch (IOException | RuntimeException exception) {
            directory.close();
            throw exception;
        }
    }

    Path getJournalPath() {
        return path.resolve("journal");
    }

    /** Returns the size that the journal can reach at present without filling its file system. */
    long measureJournalSpace() throws IOException {
        long journalBytes = 0;
        if (Files.isDirectory(getJournalPath())) {
            try (DirectoryStream<Path> files = Files.newDirectoryStream(getJournalPath())) {
                for (Path file : files) {
                    journalBytes += Files.size(file);
                }
            }
        }
        long usableBytes = Files.getFileStore(Files.exists(getJournalPath()) ? getJournalPath() : path)
                .getUsableSpace();
        long reservedBytes = new SpaceReserve(getRaftPath()).getReservedBytes();
        return journalBytes + Math.max(0, usableBytes + reservedBytes - HEADROOM_BYTES);
    }

    Path getPositionPath() {
        return path.resolve("position");
    }

    Path getRaftPath() {
        return path.resolve("raft");
    }

    /** Returns the cluster that the data belongs to, or an empty string before the node has joined one. */
    synchronized String getClusterId() {
        return clusterId;
    }

    /** Records {@code newClusterId} durably. */
    synchronized void saveClusterId(String newClusterId) throws IOException {
        clusterId = newClusterId;
        writeIdentity(voters);
    }

    /** Returns the cluster's feature level as the node last learned it. A release that lacks it refuses the directory. */
    int getFormatVersion() {
        return formatVersion;
    }

    synchronized void saveFormatVersion(int featureLevel) throws IOException {
        formatVersion = Math.max(formatVersion, featureLevel);
        writeIdentity(voters);
    }

    /** Returns the controller voters that the node last learned. They are only a hint where to ask. */
    synchronized List<Voter> getVoters() {
        return voters;
    }

    synchronized void saveVoters(List<Voter> newVoters) throws IOException {
        if (!newVoters.equals(voters)) {
            writeIdentity(newVoters);
            voters = newVoters;
        }
    }

    /**
     * Records that the node runs with security, or throws if it has and now would not. Clients would lose their principals, and
     * silently start new writer ids and groups. Before format version 4, only a node with security saved a token file.
     */
    void recordSecurity(boolean enabled) throws IOException {
        Path file = path.resolve("secured");
        if (enabled && Files.notExists(file)) {
            replaceFile(file, new byte[0]);
        } else if (!enabled && (Files.exists(file) || Files.exists(path.resolve(TOKEN_FILE)))) {
            throw createRefusal(
                    "has run with security, without which applications would lose their writer ids and groups."
                            + " Set security.directory, or follow 'Disabling security' in docs/security.md");
        }
    }

    /** Returns the token table that a release before format version 4 has saved, or null if its file is missing or corrupt. */
    synchronized @Nullable TokenTableCopy loadLegacyTokenFile() throws IOException {
        Path file = path.resolve(TOKEN_FILE);
        if (!Files.exists(file)) {
            return null;
        }
        byte[] content = new ChecksummedFile(file).readContent();
        TokenTableCopy copy = content != null
                ? TOKEN_CODEC.decode(TokenTableCopy.class, content, file.toString())
                : decodeUncheckedTokenFile(Files.readAllBytes(file));
        if (copy == null) {
            LOGGER.warn("Ignoring the corrupt file={}; the node fetches the token table from the cluster", file);
        }
        return copy;
    }

    /** Returns null unless {@code stored} is a token file of a format version without a checksum. */
    private static @Nullable TokenTableCopy decodeUncheckedTokenFile(byte[] stored) {
        try {
            return MetadataFormat.decode(TokenTableCopy.class, stored);
        } catch (RuntimeException exception) {
            return null;
        }
    }

    /** The next start repeats a deletion that has failed. */
    synchronized void deleteLegacyTokenFile() {
        try {
            Files.deleteIfExists(path.resolve(TOKEN_FILE));
        } catch (IOException exception) {
            LOGGER.warn("Cannot delete the obsolete file={}: {}", path.resolve(TOKEN_FILE), exception.toString());
        }
    }

    @Override
    public void close() throws IOException {
        lockFile.close();
    }

    private void acquireLock() throws IOException {
        try {
            if (lockFile.tryLock() == null) {
                throw createRefusal("is in use by another process");
            }
        } catch (OverlappingFileLockException exception) {
            throw createRefusal("is in use by another node of this process");
        }
    }

    private synchronized void loadIdentity() throws IOException {
        if (Files.notExists(getIdentityPath())) {
            if (Files.exists(getJournalPath()) || Files.exists(getRaftPath())) {
                throw createRefusal("has a journal or raft directory, but no identity file");
            }
            writeIdentity(voters);
            Path parent = path.getParent();
            if (parent != null && Files.isReadable(parent)) {
                syncDirectory(parent);
            }
            return;
        }
        Properties identity = readIdentity(path);
        int storedVersion = parseFormatVersion(path, identity);
        formatVersion = Math.max(storedVersion, RecordCodec.MIN_VERSION);
        checkProperty(identity, "node.id", nodeId);
        clusterId = identity.getProperty("cluster.id", "");
        try {
            voters = identity.stringPropertyNames().stream()
                    .filter(name -> name.startsWith(VOTER_PREFIX))
                    .map(name -> new Voter(
                            Integer.parseInt(name.substring(VOTER_PREFIX.length())),
                            Address.parse(identity.getProperty(name))))
                    .sorted(Comparator.comparingInt(Voter::nodeId))
                    .toList();
        } catch (IllegalArgumentException exception) {
            throw createRefusal("has an invalid voter in its identity file: " + exception.getMessage());
        }
        if (storedVersion < formatVersion) {
            // An earlier release must refuse the directory before this one writes any record to it.
            writeIdentity(voters);
        }
    }

    /**
     * Returns the format version of the directory {@code path}, which may be in use, or 0 if it has no identity yet.
     *
     * @throws TierstreamException when this release cannot open it
     */
    public static int readFormatVersion(Path path) throws IOException {
        return Files.exists(path.resolve(IDENTITY_FILE)) ? parseFormatVersion(path, readIdentity(path)) : 0;
    }

    private static Properties readIdentity(Path path) throws IOException {
        var identity = new Properties();
        try (Reader reader = Files.newBufferedReader(path.resolve(IDENTITY_FILE))) {
            identity.load(reader);
        }
        return identity;
    }

    private static int parseFormatVersion(Path path, Properties identity) {
        String text = identity.getProperty("format.version", "(missing)");
        return IntStream.rangeClosed(1, RecordCodec.FORMAT_VERSION)
                .filter(version -> text.equals(String.valueOf(version)))
                .findAny()
                .orElseThrow(() -> new TierstreamException(
                        ErrorCode.INVALID_ARGUMENT,
                        "data.directory=%s has format.version=%s, but this node has format.version=%d (version=%s); use a later release"
                                .formatted(path, text, RecordCodec.FORMAT_VERSION, Release.CURRENT.version())));
    }

    private void checkProperty(Properties identity, String name, int expectedValue) {
        String value = identity.getProperty(name, "(missing)");
        if (!value.equals(String.valueOf(expectedValue))) {
            throw createRefusal("has %s=%s, but this node has %s=%d".formatted(name, value, name, expectedValue));
        }
    }

    private void writeIdentity(List<Voter> savedVoters) throws IOException {
        String voterLines = savedVoters.stream()
                .map(voter -> VOTER_PREFIX + voter.nodeId() + "=" + voter.address() + "\n")
                .collect(Collectors.joining());
        replaceFile(
                getIdentityPath(),
                ("format.version=" + formatVersion + "\nnode.id=" + nodeId + "\ncluster.id=" + clusterId + "\n"
                                + voterLines)
                        .getBytes(StandardCharsets.UTF_8));
    }

    private void replaceFile(Path file, byte[] content) throws IOException {
        Path temporaryPath = path.resolve(file.getFileName() + ".tmp");
        Files.write(
                temporaryPath,
                content,
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.SYNC);
        Files.move(temporaryPath, file, StandardCopyOption.ATOMIC_MOVE);
        syncDirectory(path);
    }

    private Path getIdentityPath() {
        return path.resolve(IDENTITY_FILE);
    }

    private static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }

    private TierstreamException createRefusal(String problem) {
        return new TierstreamException(ErrorCode.INVALID_ARGUMENT, "data.directory=" + path + " " + problem);
    }
}
