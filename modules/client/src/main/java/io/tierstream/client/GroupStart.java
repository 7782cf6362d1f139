package io.tierstream.client;

import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.model.SegmentPosition;
import java.time.Instant;
import java.util.Base64;
import java.util.List;

/** Where a new or reset reader group starts. It is resolved to positions once. */
public sealed interface GroupStart {
    /** An end of the stream. */
    enum Boundary implements GroupStart {
        /** The oldest event of each key. */
        START,
        /** After every event that has been acknowledged. */
        TAIL
    }

    /** The first event of each key that was appended at or after {@code time}, or the tail if there is none yet. */
    record Time(Instant time) implements GroupStart {}

    /** Positions that cover all keys of a stream, as in {@link GroupDescription#getCut}. Any group of it can start there. */
    record Cut(long streamId, List<SegmentPosition> positions) implements GroupStart {
        /** Holds the format version. */
        private static final String TEXT_PREFIX = "cut1-";

        public Cut {
            positions = List.copyOf(positions);
        }

        /** Parses the result of {@link #encodeText}, or throws {@code INVALID_ARGUMENT}. */
        public static Cut decodeText(String text) {
            if (!text.startsWith(TEXT_PREFIX)) {
                throw OptionChecks.createError("a cut must start with '%s'".formatted(TEXT_PREFIX));
            }
            try {
                return RecordCodec.decode(
                        Cut.class, Base64.getUrlDecoder().decode(text.substring(TEXT_PREFIX.length())));
            } catch (IllegalArgumentException exception) {
                throw OptionChecks.createError("the cut is not Base64: " + exception.getMessage());
            }
        }

        /** Returns the cut as one word of ASCII, for storage by an application. */
        public String encodeText() {
            return TEXT_PREFIX
                    + Base64.getUrlEncoder()
                            .withoutPadding()
                            .encodeToString(RecordCodec.encodeToArray(Cut.class, this));
        }
    }
}
