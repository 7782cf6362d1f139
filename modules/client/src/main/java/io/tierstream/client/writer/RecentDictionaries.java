package io.tierstream.client.writer;

import io.tierstream.protocol.model.Bytes;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Lets the writers of one client share equal dictionaries, which each receives as its own copy. A thread that appends to several writers
 * then finds its encoder without comparing their bytes. Thread-safe.
 */
public final class RecentDictionaries {
    private static final int MAX_COUNT = 8;

    private final Deque<Bytes> dictionaries = new ArrayDeque<>();

    /** Returns a recent instance that equals {@code dictionary}, or else the argument. */
    synchronized Bytes internDictionary(Bytes dictionary) {
        for (Bytes recent : dictionaries) {
            if (recent.equals(dictionary)) {
                return recent;
            }
        }
        if (dictionaries.size() == MAX_COUNT) {
            dictionaries.removeLast();
        }
        dictionaries.addFirst(dictionary);
        return dictionary;
    }
}
