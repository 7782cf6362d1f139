package io.tierstream.server;

import io.tierstream.protocol.runtime.EventLoop;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A handle through which other threads use a component that is created on, and confined to, one event loop. */
final class LoopConfined<T> {
    private final EventLoop loop;
    private @Nullable T component;

    LoopConfined(EventLoop loop, Function<EventLoop, T> factory) {
        this.loop = loop;
        loop.execute(() -> component = factory.apply(loop));
    }

    void execute(Consumer<T> action) {
        loop.execute(() -> action.accept(Objects.requireNonNull(component)));
    }
}
