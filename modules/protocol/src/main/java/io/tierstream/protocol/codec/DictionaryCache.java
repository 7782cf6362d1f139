package io.tierstream.protocol.codec;

import io.tierstream.protocol.model.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** A zstd context, or parsed templates, for each recent dictionary. Not thread-safe. */
public final class DictionaryCache<T> {
    private static final int CAPACITY = 16;

    /** The most recently used first. Different dictionaries differ early, so a search is faster than hashing one. */
    private final List<Entry<T>> entries = new ArrayList<>();

    private final Function<Bytes, T> factory;
    private final Consumer<T> closer;

    private record Entry<T>(Bytes dictionary, T context) {}

    DictionaryCache(Supplier<T> factory, BiConsumer<T, byte[]> loader, Consumer<T> closer) {
        this(dictionary -> loadDictionary(factory.get(), dictionary, loader, closer), closer);
    }

    public DictionaryCache(Function<Bytes, T> factory, Consumer<T> closer) {
        this.factory = factory;
        this.closer = closer;
    }

    /** Returns a context that is valid until the next call, or throws what the loader throws. */
    @SuppressWarnings("ReferenceEquality")
    public T getContext(Bytes dictionary) {
        int index = 0;
        while (index < entries.size() && !entries.get(index).dictionary.equals(dictionary)) {
            index++;
        }
        if (index == entries.size()) {
            entries.add(0, new Entry<>(dictionary, factory.apply(dictionary)));
            if (entries.size() > CAPACITY) {
                closer.accept(entries.remove(CAPACITY).context);
            }
        } else if (index > 0 || entries.get(0).dictionary != dictionary) {
            // The caller's copy replaces an equal one, so that its next call compares no bytes.
            entries.add(0, new Entry<>(dictionary, entries.remove(index).context));
        }
        return entries.get(0).context;
    }

    private static <T> T loadDictionary(T context, Bytes dictionary, BiConsumer<T, byte[]> loader, Consumer<T> closer) {
        try {
            loader.accept(context, dictionary.getArray());
            return context;
        } catch (RuntimeException exception) {
            closer.accept(context);
            throw exception;
        }
    }
}
