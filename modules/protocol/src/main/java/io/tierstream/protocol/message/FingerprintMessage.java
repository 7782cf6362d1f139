package io.tierstream.protocol.message;

import io.tierstream.protocol.event.EventFingerprinter;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.WriterEntry;
import io.tierstream.protocol.schema.TypeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Queries of the {@linkplain EventFingerprinter fingerprints} that a container keeps of events with caller sequences. */
public sealed interface FingerprintMessage extends Message {
    int MAX_QUERY_FINGERPRINTS = 16 << 10;
    int MAX_LISTED_SEQUENCES = 256 << 10;

    /**
     * Asks which of a writer's events a container has stored. It searches some of the given windows, newest first, which it
     * numbers from 1. The result is {@link FoundFingerprints}.
     *
     * @param range encloses the routing bytes of the events, as the two sequences enclose theirs
     * @param fingerprints 8 bytes for each event
     */
    @TypeId(940)
    record FindFingerprints(
            long streamId,
            String writerId,
            KeyRange range,
            long minSequence,
            long maxSequence,
            Bytes fingerprints,
            long minWindowNumber,
            long maxWindowNumber)
            implements FingerprintMessage {
        public FindFingerprints withWriterId(String id) {
            return new FindFingerprints(
                    streamId, id, range, minSequence, maxSequence, fingerprints, minWindowNumber, maxWindowNumber);
        }

        public FindFingerprints withWindows(long minNumber, long maxNumber) {
            return new FindFingerprints(
                    streamId, writerId, range, minSequence, maxSequence, fingerprints, minNumber, maxNumber);
        }
    }

    /**
     * The committed events in the windows after {@code nextWindowNumber}.
     *
     * @param foundIndexes a {@code BitSet} of indexes into the request's fingerprints
     * @param nextWindowNumber the newest window that remains to be searched, or 0 if none does
     * @param lastFoundWindowNumber the newest window with one of the events, or 0
     */
    @TypeId(941)
    record FoundFingerprints(Bytes foundIndexes, long nextWindowNumber, long lastFoundWindowNumber)
            implements FingerprintMessage {}

    /**
     * Asks for the events of a writer that a container has stored under at most {@link #MAX_LISTED_SEQUENCES} consecutive sequences. It
     * searches some windows from {@code maxWindowNumber} back. The result is {@link ListedFingerprints}.
     */
    @TypeId(1350)
    record ListFingerprints(long streamId, String writerId, long minSequence, long maxSequence, long maxWindowNumber)
            implements FingerprintMessage {
        public ListFingerprints withWriterId(String id) {
            return new ListFingerprints(streamId, id, minSequence, maxSequence, maxWindowNumber);
        }
    }

    /**
     * The committed events in the windows after {@code nextWindowNumber}.
     *
     * @param events for each event, 8 bytes of its sequence and 8 of its fingerprint
     * @param nextWindowNumber the newest window that remains to be searched, or 0 if none does
     * @param untieredWindowsRemain whether that window is still in the journal
     */
    @TypeId(1351)
    record ListedFingerprints(Bytes events, long nextWindowNumber, boolean untieredWindowsRemain)
            implements FingerprintMessage {}

    /**
     * Asks a restored container for the writer entries that follow from a stream's tiered fingerprints, in the order of their
     * writer ids. The result is {@link RebuiltWriterEntries}.
     */
    @TypeId(942)
    record RebuildWriterEntries(long streamId, String afterWriterId) implements FingerprintMessage {}

    /** One page. {@code lastWriterId} continues the listing, and is null at its end. */
    @TypeId(943)
    record RebuiltWriterEntries(
            List<WriterEntry> entries, @Nullable String lastWriterId) implements FingerprintMessage {}
}
