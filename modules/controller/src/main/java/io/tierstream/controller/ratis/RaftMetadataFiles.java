package io.tierstream.controller.ratis;

import java.io.IOException;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;

/**
 * Repairs the two files of Ratis that have no checksum, from a copy of the last applied configuration entry that has one.
 * Ratis takes the founding voters if it cannot parse {@code raft-meta.conf}, and any that it can parse. Its methods block.
 */
final class RaftMetadataFiles {
    private final Path logDirectory;
    private final ChecksummedFile copy;
    private long savedIndex;

    RaftMetadataFiles(Path logDirectory) {
        this.logDirectory = logDirectory;
        this.copy = new ChecksummedFile(logDirectory.resolve("configuration"));
    }

    /** Ignores an earlier entry, which Ratis can still be applying while a snapshot is installed. */
    synchronized void saveConfiguration(LogEntryProto entry) throws IOException {
        if (entry.getIndex() >= savedIndex) {
            copy.writeContent(entry.toByteArray());
            savedIndex = entry.getIndex();
        }
    }

    @Nullable
    String findDamage() throws IOException {
        return Files.exists(copy.path()) && copy.readContent() == null
                ? "configuration file=%s is corrupt".formatted(copy.path())
                : null;
    }

    /** A later configuration is still in the log, and {@link VoterRecovery} tolerates a forgotten term and vote. */
    void repairFiles() throws IOException {
        byte[] entry = copy.readContent();
        long minTerm = 0;
        if (entry != null) {
            Files.write(logDirectory.resolve("raft-meta.conf"), entry);
            minTerm = LogEntryProto.parseFrom(entry).getTerm();
        }
        Path termFile = logDirectory.resolve("raft-meta");
        if (Files.exists(termFile) && !hasValidTerm(termFile, minTerm)) {
            Files.writeString(termFile, "term=%d\nvotedFor=\n".formatted(minTerm));
        }
    }

    private static boolean hasValidTerm(Path termFile, long minTerm) throws IOException {
        var properties = new Properties();
        try (Reader reader = Files.newBufferedReader(termFile)) {
            properties.load(reader);
            return properties.containsKey("votedFor") && Long.parseLong(properties.getProperty("term", "")) >= minTerm;
        } catch (CharacterCodingException | IllegalArgumentException malformed) {
            return false;
        }
    }
}
