package io.tierstream.protocolserver.security;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Token;
import io.tierstream.protocol.model.TokenTable;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells a token of another cluster from one that is newer than a node's table. A token exists before it is presented, so a
 * leader whose table lacks it afterwards has never issued it. Thread-safe.
 */
final class UnknownTokens {
    private static final int MAX_TOKEN_COUNT = TokenTable.MAX_TOKEN_COUNT;

    /** A deposed leader can still answer as the leader, but not twice at this interval. */
    private static final long CONFIRMATION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Map<Key, Entry> entries = new LinkedHashMap<>();

    private record Key(long tokenId, Bytes secretHash) {}

    private static final class Entry {
        private final long presentedNanos;
        private @Nullable Long firstAnswerNanos;
        private boolean foreign;

        Entry(long presentedNanos) {
            this.presentedNanos = presentedNanos;
        }
    }

    /** Registers {@code token}, which is newer than the table, and returns whether it is known to be of another cluster. */
    synchronized boolean registerToken(Token token, long nowNanos) {
        Entry entry = entries.computeIfAbsent(
                new Key(token.tokenId(), Token.hashSecret(token.secret())), key -> new Entry(nowNanos));
        if (entries.size() > MAX_TOKEN_COUNT) {
            entries.remove(entries.keySet().iterator().next());
        }
        return entry.foreign;
    }

    synchronized void onLeaderAnswered(long requestNanos, long answerNanos) {
        for (Entry entry : entries.values()) {
            if (entry.firstAnswerNanos != null) {
                entry.foreign |= requestNanos - entry.firstAnswerNanos >= CONFIRMATION_INTERVAL_NANOS;
            } else if (requestNanos - entry.presentedNanos > 0) {
                entry.firstAnswerNanos = answerNanos;
            }
        }
    }
}
