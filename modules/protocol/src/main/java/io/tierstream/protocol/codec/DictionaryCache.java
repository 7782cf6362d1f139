package io.tierstream.protocol.codec;

import io.tierstream.protocol.model.Bytes;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A zstd context, or parsed templates, for each recent dictionary. Not thread-safe. */
final class DictionaryCache<T> {
    private static final int CAPACITY = 16;

    private final Map<Bytes, T> contexts = new LinkedHashMap<>(2 * CAPACITY, 0.75f, true);
    private final Function<Bytes, T> factory;
    private final Consumer<T> closer;
    private @Nullable Bytes lastDictionary;
    private @Nullable T lastContext;

    DictionaryCache(Supplier<T> factory, BiConsumer<T, byte[]> loader, Consumer<T> closer) {
        this(dictionary -> loadDictionary(factory.get(), dictionary, loader, closer), closer);
    }

    DictionaryCache(Function<Bytes, T> factory, Consumer<T> closer) {
        this.factory = factory;
        this.closer = closer;
    }

    /** Returns a context that is valid until the next call, or throws what the loader throws. */
    @SuppressWarnings("ReferenceEquality") // The usual case needs no comparison of content.
    T getContext(Bytes dictionary) {
        if (lastContext != null && dictionary == lastDictionary) {
            return lastContext;
        }
        if (lastContext == null || !Objects.equals(dictionary, lastDictionary)) {
            lastContext = contexts.computeIfAbsent(dictionary, factory);
            if (contexts.size() > CAPACITY) {
                Iterator<T> eldest = contexts.values().iterator();
                closer.accept(eldest.next());
                eldest.remove();
            }
        }
        lastDictionary = dictionary;
        return lastContext;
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
