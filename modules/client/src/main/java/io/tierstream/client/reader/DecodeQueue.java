package io.tierstream.client.reader;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.CompressedPayload;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one connection's pushes on its loop, and on worker threads once the loop falls behind, at about a gigabyte a second.
 * The connection's input is still handled in order, as if the network had delayed it. Confined to its event loop.
 */
final class DecodeQueue {
    /** Below this, waking a worker costs more than decoding. */
    private static final int MIN_OFFLOADED_BYTES = 64 << 10;

    /** Limits one step of the loop to about a millisecond. */
    static final int MAX_INLINE_BYTES = 1 << 20;

    private static final Bytes[] NO_DICTIONARIES = {};

    private final EventLoop loop;
    private final Executor workers;
    private final EventFilter filter;
    private final BooleanSupplier isDeferred;
    private final Deque<Input> inputs = new ArrayDeque<>(1);

    /** Replaced on each change, since workers read it. */
    private @Nullable Bytes[] dictionariesBySlot = NO_DICTIONARIES;

    private static final class Input {
        /** Null while the input is being decoded. */
        @Nullable
        Runnable handler;
    }

    /** {@code isDeferred} returns whether the next push may stay {@link EncodedEvents}. */
    DecodeQueue(EventLoop loop, Executor workers, EventFilter filter, BooleanSupplier isDeferred) {
        this.isDeferred = isDeferred;
        this.loop = loop;
        this.workers = workers;
        this.filter = filter;
    }

    /** Sets a dictionary for the blocks that are added from now on. */
    void defineDictionary(int slot, Bytes dictionary) {
        dictionariesBySlot = Arrays.copyOf(dictionariesBySlot, PackedValue.SLOT_COUNT);
        if (slot >= 0 && slot < PackedValue.SLOT_COUNT) { // A value that names another slot fails the reader.
            dictionariesBySlot[slot] = dictionary;
        }
    }

    /** Takes ownership of {@code blocks}, and passes them to {@code consumer} after all earlier input. */
    void addBlocks(ByteBuf blocks, boolean compressed, Consumer<DecodedBlocks> consumer) {
        @Nullable Bytes[] dictionaries = dictionariesBySlot;
        boolean deferred = isDeferred.getAsBoolean();
        if ((deferred && !compressed)
                || isDecodedInline(blocks.readableBytes(), compressed || dictionaries.length > 0)) {
            var decoded = new DecodedBlocks(blocks, compressed, dictionaries, filter, deferred);
            addTask(() -> consumer.accept(decoded));
            return;
        }
        var input = new Input();
        inputs.add(input);
        var decoding = CompletableFuture.supplyAsync(
                () -> new DecodedBlocks(blocks, compressed, dictionaries, filter, deferred), workers);
        var unused = decoding.whenComplete((decoded, error) -> loop.execute(() -> {
            input.handler = () -> consumer.accept(decoding.join()); // A defect of the worker is thrown on the loop.
            runReadyHandlers();
        }));
    }

    /** Runs {@code task} after all earlier input, which may be now. */
    void addTask(Runnable task) {
        var input = new Input();
        input.handler = task;
        inputs.add(input);
        runReadyHandlers();
    }

    /** Forgets the input that has not been handled, and the dictionaries. */
    void clear() {
        dictionariesBySlot = NO_DICTIONARIES;
        inputs.clear();
    }

    private boolean isDecodedInline(int byteCount, boolean compressed) {
        long plainBytes = compressed ? (long) byteCount * CompressedPayload.MAX_RATIO : byteCount;
        return plainBytes < (loop.getInputDelayNanos() == 0 ? MAX_INLINE_BYTES : MIN_OFFLOADED_BYTES);
    }

    private void runReadyHandlers() {
        for (Input input = inputs.peek(); input != null && input.handler != null; input = inputs.peek()) {
            inputs.remove();
            input.handler.run();
        }
    }
}
