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
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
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
    private final Int2ObjectMap<NumberedSession> sessionsByWriterNumber = new Int2ObjectOpenHashMap<>();
    private final ByteBuf output = Unpooled.buffer();
    private final byte[] slotStart = new byte[WriterSlots.MAX_BOUNDS_BYTES];
    private final byte[] slotEnd = new byte[WriterSlots.MAX_BOUNDS_BYTES];
    private byte[] segmentStart = {};
    private int entryCount;

    private record NumberedSession(WriterSession session, int index) {}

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

    /** Returns the number of entries that were packed so far. */
    int getEntryCount() {
        return entryCount;
    }

    /** Precedes the entries of a segment whose range starts at {@code start}. */
    void startSegment(Bytes start) {
        segmentStart = start.getArray();
        output.clear();
    }

    /** Returns the entries since {@link #startSegment}. */
    Bytes finishSegment() {
        return Bytes.wrap(ByteBufUtil.getBytes(output));
    }

    void addEntry(WriterEntry entry) {
        Varints.writeUnsigned(getSessionIndex(entry.session()), output);
        byte[] start = entry.range().start().getArray();
        Bytes end = entry.range().end();
        writeKey(start, start.length, segmentStart, segmentStart.length);
        if (end == null) {
            Varints.writeUnsigned(0, output);
        } else {
            writeKey(end.getArray(), end.getLength(), start, start.length);
        }
        writeProgress(entry.session(), entry.lastSequence(), entry.digest(), entry.idleMillis(), entry.stamp());
    }

    /** Like {@link #addEntry}, for a writer's only entry, whose range is in its slot. Only a new session causes an allocation. */
    void addSlotEntry(SegmentWriter writer, byte[] slots, int slotIndex, long nowMillis) {
        NumberedSession known = sessionsByWriterNumber.get(writer.getWriterNumber());
        if (known == null || !writer.hasSession(known.session)) {
            WriterSession session = writer.getSession();
            known = new NumberedSession(session, getSessionIndex(session));
            sessionsByWriterNumber.put(writer.getWriterNumber(), known);
        }
        Varints.writeUnsigned(known.index, output);
        int startLength = WriterSlots.copyStart(slots, slotIndex, slotStart);
        writeKey(slotStart, startLength, segmentStart, segmentStart.length);
        writeKey(slotEnd, WriterSlots.copyEnd(slots, slotIndex, slotEnd), slotStart, startLength);
        long idleMillis = Math.max(0, nowMillis - writer.getLastAppendMillis());
        writeProgress(known.session, writer.getOwnSequence(), null, idleMillis, writer.getOwnStamp());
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

    private int getSessionIndex(WriterSession session) {
        int index = sessionIndexes.getOrDefault(session, sessionIndexes.size());
        sessionIndexes.putIfAbsent(session, index);
        return index;
    }

    private void writeProgress(
            WriterSession session, long lastSequence, @Nullable EventDigest digest, long idleMillis, int stamp) {
        Varints.writeSigned(lastSequence, output);
        if (digest != null) {
            Varints.writeSigned(DIGEST_MARKER, output);
            Varints.writeSigned(digest.sequence(), output);
            Varints.writeSigned(digest.checksum(), output);
        }
        Varints.writeSigned(idleMillis, output);
        if (session.isAnonymous()) {
            Varints.writeUnsigned(stamp, output);
        }
        entryCount++;
    }

    private void writeKey(byte[] key, int length, byte[] precedingKey, int precedingLength) {
        int sharedLength = countSharedBytes(key, length, precedingKey, precedingLength);
        Varints.writeUnsigned(1L + sharedLength, output);
        Varints.writeUnsigned(length - sharedLength, output);
        output.writeBytes(key, sharedLength, length - sharedLength);
    }

    private static int countSharedBytes(Bytes key, Bytes precedingKey) {
        return countSharedBytes(key.getArray(), key.getLength(), precedingKey.getArray(), precedingKey.getLength());
    }

    private static int countSharedBytes(byte[] key, int length, byte[] precedingKey, int precedingLength) {
        int mismatchIndex = Arrays.mismatch(key, 0, length, precedingKey, 0, precedingLength);
        return mismatchIndex < 0 ? length : mismatchIndex;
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
