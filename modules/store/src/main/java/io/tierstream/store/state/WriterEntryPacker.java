package io.tierstream.store.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.codec.Varints;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.EventDigest;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.WriterEntry;
import io.tierstream.protocol.model.WriterSession;
import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Packs the writer entries of one page of a checkpoint. They number segments times writers, so each session is stated once, and a
 * key only where it differs from the preceding one. Not thread-safe.
 *
 * <pre>
 * entry: sessionIndex, key (start), key (end), lastSequence, idle, stamp if the session is anonymous
 * idle:  idleMillis; or, since format 3, -1, the digest's sequence and checksum, and idleMillis
 * key:   0 for null, or 1 + sharedLength, suffixLength, suffix
 * </pre>
 *
 * Integers are varints. A start shares its prefix with the segment's start, and an end with the entry's start.
 */
final class WriterEntryPacker {
    static final int MAX_DIGEST_BYTES = 16;

    /** About the most that the integers of an entry and of its session take. */
    private static final int MAX_INTEGER_BYTES = 40;

    private static final int DIGEST_MARKER = -1;

    private final Object2IntMap<WriterSession> sessionIndexes = new Object2IntLinkedOpenHashMap<>();
    private final ByteBuf output = Unpooled.buffer();

    /** Returns the size of an entry without its keys and digest, if no other entry of its page has {@code session}. */
    static int estimateEntryBytes(WriterSession session) {
        return MAX_INTEGER_BYTES + ByteBufUtil.utf8Bytes(session.writerId());
    }

    /** Returns the length of the key suffixes that an entry stores for {@code range}. */
    static int countSuffixBytes(Bytes segmentStart, KeyRange range) {
        Bytes start = range.start();
        Bytes end = range.end();
        return start.getLength()
                - countSharedBytes(start, segmentStart)
                + (end == null ? 0 : end.getLength() - countSharedBytes(end, start));
    }

    /** Returns the sessions to which the entries that were packed so far refer. */
    List<WriterSession> getSessions() {
        return List.copyOf(sessionIndexes.keySet());
    }

    Bytes packEntries(Bytes segmentStart, List<WriterEntry> entries) {
        output.clear();
        for (WriterEntry entry : entries) {
            int sessionIndex = sessionIndexes.getOrDefault(entry.session(), sessionIndexes.size());
            if (sessionIndex == sessionIndexes.size()) {
                sessionIndexes.put(entry.session(), sessionIndex);
            }
            Varints.writeUnsigned(sessionIndex, output);
            writeKey(entry.range().start(), segmentStart);
            writeKey(entry.range().end(), entry.range().start());
            Varints.writeSigned(entry.lastSequence(), output);
            EventDigest digest = entry.digest();
            if (digest != null) {
                Varints.writeSigned(DIGEST_MARKER, output);
                Varints.writeSigned(digest.sequence(), output);
                Varints.writeSigned(digest.checksum(), output);
            }
            Varints.writeSigned(entry.idleMillis(), output);
            if (entry.session().isAnonymous()) {
                Varints.writeUnsigned(entry.stamp(), output);
            }
        }
        return Bytes.wrap(ByteBufUtil.getBytes(output));
    }

    static List<WriterEntry> unpackEntries(Bytes segmentStart, Bytes packed, List<WriterSession> sessions) {
        List<WriterEntry> entries = new ArrayList<>();
        ByteBuf input = Unpooled.wrappedBuffer(packed.getArray());
        while (input.isReadable()) {
            WriterSession session = sessions.get((int) Varints.readUnsigned(input));
            Bytes start = Objects.requireNonNull(readKey(input, segmentStart));
            var range = new KeyRange(start, readKey(input, start));
            long lastSequence = Varints.readSigned(input);
            long idleMillis = Varints.readSigned(input);
            EventDigest digest = null;
            if (idleMillis == DIGEST_MARKER) {
                digest = new EventDigest(Varints.readSigned(input), (int) Varints.readSigned(input));
                idleMillis = Varints.readSigned(input);
            }
            int stamp = session.isAnonymous() ? (int) Varints.readUnsigned(input) : 0;
            entries.add(new WriterEntry(session, range, lastSequence, idleMillis, stamp, digest));
        }
        return entries;
    }

    private void writeKey(@Nullable Bytes key, Bytes precedingKey) {
        if (key == null) {
            Varints.writeUnsigned(0, output);
            return;
        }
        int sharedLength = countSharedBytes(key, precedingKey);
        Varints.writeUnsigned(1L + sharedLength, output);
        Varints.writeUnsigned(key.getLength() - sharedLength, output);
        output.writeBytes(key.getArray(), sharedLength, key.getLength() - sharedLength);
    }

    private static int countSharedBytes(Bytes key, Bytes precedingKey) {
        int mismatchIndex = Arrays.mismatch(key.getArray(), precedingKey.getArray());
        return mismatchIndex < 0 ? key.getLength() : mismatchIndex;
    }

    private static @Nullable Bytes readKey(ByteBuf input, Bytes precedingKey) {
        int sharedLength = (int) Varints.readUnsigned(input) - 1;
        if (sharedLength < 0) {
            return null;
        }
        int suffixLength = (int) Varints.readUnsigned(input);
        byte[] key = Arrays.copyOf(precedingKey.getArray(), sharedLength + suffixLength);
        input.readBytes(key, sharedLength, suffixLength);
        return Bytes.wrap(key);
    }
}
