package io.tierstream.client.writer;

import io.tierstream.protocol.codec.AttemptBackoff;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.message.AppendMessage.DictionaryOffered;
import io.tierstream.protocol.model.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * Compresses one writer's values with the newest dictionary that a container has offered. Any thread may pack; a race
 * changes only which values are compressed.
 */
final class ValuePacker {
    private final long streamId;
    private final AttemptBackoff backoff = new AttemptBackoff();
    private volatile @Nullable Bytes dictionary;
    private long dictionaryTimeMicros = Long.MIN_VALUE;

    ValuePacker(long streamId) {
        this.streamId = streamId;
    }

    /**
     * Writes the packed form of {@code value} as {@link PackedValue#packValue(Bytes, byte[], byte[], int)} does, and returns its length.
     * Returns -1 if the value is to be sent plain.
     */
    int packValue(Bytes packDictionary, byte[] value, byte[] output, int outputIndex) {
        if (!PackedValue.isPackable(value.length) || backoff.skipInput()) {
            return -1;
        }
        int length = PackedValue.packValue(packDictionary, value, output, outputIndex);
        boolean useful = length <= value.length * PackedValue.MAX_USEFUL_FRACTION;
        backoff.recordAttempt(useful);
        return useful ? length : -1;
    }

    @Nullable
    Bytes getDictionary() {
        return dictionary;
    }

    /** Takes the newest offer, so that all writers of a stream converge on one dictionary. Called on the loop. */
    void acceptOffer(DictionaryOffered offer, RecentDictionaries recentDictionaries) {
        // A late offer can be meant for the previous user of the handle.
        if (offer.streamId() == streamId && offer.timeMicros() > dictionaryTimeMicros) {
            dictionaryTimeMicros = offer.timeMicros();
            dictionary = recentDictionaries.internDictionary(offer.dictionary());
            backoff.recordAttempt(true); // The failures were those of the previous dictionary.
        }
    }
}
