package io.tierstream.journal.replica;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocolserver.runtime.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;

/**
 * Keeps two copies of the {@link Manifest}, written one after the other. A power loss can tear only one, and damage to one
 * loses nothing that a caller has relied on. Confined to the replica's event loop.
 */
final class ManifestWriter {
    static final List<String> FILE_NAMES = List.of("manifest-0", "manifest-1");

    private final Disk disk;
    private final LongFunction<Manifest> manifestFactory;
    private List<Runnable> waiters = new ArrayList<>();

    /** The waiters of the write in progress. */
    private List<Runnable> coveredWaiters = new ArrayList<>();

    private long version;
    private int newestCopyIndex;
    private boolean writing;
    private boolean closed;

    /** {@code manifestFactory} returns the current state under the version that it is given. */
    ManifestWriter(Disk disk, LongFunction<Manifest> manifestFactory) {
        this.disk = disk;
        this.manifestFactory = manifestFactory;
    }

    /** Names the copy that start-up chose. It may be the only intact one, so it is overwritten last. */
    void resumeFrom(int copyIndex, long storedVersion) {
        newestCopyIndex = copyIndex;
        version = storedVersion;
    }

    /** Runs {@code onDurable} once both copies hold the current state, or a later one. */
    void writeManifest(Runnable onDurable) {
        waiters.add(onDurable);
        startWrite();
    }

    /** Runs {@code task}, possibly inside this call, once the writes of all earlier {@link #writeManifest} calls are durable. */
    void runAfterRequestedWrites(Runnable task) {
        if (writing) {
            (waiters.isEmpty() ? coveredWaiters : waiters).add(task);
        } else if (!closed) {
            task.run();
        }
    }

    void close() {
        closed = true;
    }

    private void startWrite() {
        if (writing || closed || waiters.isEmpty()) {
            return;
        }
        writing = true;
        List<Runnable> covered = waiters;
        coveredWaiters = covered;
        waiters = new ArrayList<>();
        Manifest manifest = manifestFactory.apply(++version);
        writeCopy(
                1 - newestCopyIndex,
                manifest,
                () -> writeCopy(newestCopyIndex, manifest, () -> {
                    writing = false;
                    startWrite();
                    covered.forEach(Runnable::run);
                }));
    }

    private void writeCopy(int copyIndex, Manifest manifest, Runnable onSynced) {
        ByteBuf content = manifest.encode(disk);
        disk.write(FILE_NAMES.get(copyIndex), 0, content, () -> {
            if (!closed) {
                onSynced.run();
            }
        });
    }
}
