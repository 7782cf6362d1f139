package io.tierstream.server;

import io.tierstream.controller.ratis.ChecksummedFile;
import io.tierstream.controller.state.MetadataFormat;
import io.tierstream.protocol.message.ControllerMessage.StatePosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Saves the controller's latest position in the background, at a rate that does not delay the journal's syncs, or on request. Thread-safe. */
final class PositionWriter implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(PositionWriter.class);
    private static final long INTERVAL_MILLIS = 200;

    private final ChecksummedFile file;
    private final @Nullable StatePosition initialPosition;
    private final AtomicReference<@Nullable StatePosition> unsavedPosition = new AtomicReference<>();
    private final ScheduledExecutorService executor = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().daemon().name("position-writer").factory(), new ThreadPoolExecutor.DiscardPolicy());
    /** Confined to the executor's thread. */
    private final List<Runnable> flushCallbacks = new ArrayList<>();

    PositionWriter(Path path) throws IOException {
        this.file = new ChecksummedFile(path);
        byte[] content = file.readContent();
        this.initialPosition = content == null ? null : MetadataFormat.decode(StatePosition.class, content);
        var _ = executor.scheduleWithFixedDelay(this::savePosition, 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Returns the position that an earlier process has saved, or null if the file is absent or corrupt. */
    @Nullable
    StatePosition getInitialPosition() {
        return initialPosition;
    }

    void submitPosition(StatePosition position) {
        unsavedPosition.set(position);
    }

    /** Runs {@code callback} on the writer's thread once the submitted position is saved, which a failing disk postpones. */
    void flushPosition(Runnable callback) {
        executor.execute(() -> {
            flushCallbacks.add(callback);
            savePosition();
        });
    }

    /** Saves the last position, unless the disk hangs. */
    @Override
    public void close() {
        executor.execute(this::savePosition);
        executor.shutdown();
        try {
            executor.awaitTermination(1, TimeUnit.SECONDS);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    private void savePosition() {
        StatePosition position = unsavedPosition.getAndSet(null);
        if (position != null) {
            try {
                file.writeContent(MetadataFormat.encode(StatePosition.class, position));
            } catch (IOException exception) {
                LOGGER.debug("Cannot save the controller's position; the next attempt follows", exception);
                unsavedPosition.compareAndSet(null, position);
                return;
            }
        }
        flushCallbacks.forEach(Runnable::run);
        flushCallbacks.clear();
    }
}
