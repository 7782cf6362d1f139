package io.tierstream.journal.replica;

import io.netty.buffer.ByteBuf;
import io.tierstream.journal.replica.BatchFormat.Batch;
import io.tierstream.journal.replica.Manifest.ContainerState;
import io.tierstream.journal.replica.Manifest.FileState;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.runtime.Disk;
import io.tierstream.protocolserver.runtime.Disk.FileInfo;
import io.tierstream.protocolserver.runtime.Disk.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds the {@link EntryIndex} at start-up from the manifest and the footers, and scans only the files that have no
 * intact footer. Confined to the replica's event loop.
 *
 * <p>After a failed sync, the page cache can hold bytes that are not on the disk, and that no later sync writes. So the
 * loader writes the manifest and each last batch again, unchanged, before the replica relies on them.
 */
final class StoreLoader {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreLoader.class);

    /**
     * The state of the directory.
     *
     * @param files the files with content, in write order. A {@code full} one without a footer still needs one.
     * @param damaged whether entries of unknown identity were lost
     */
    record Result(
            Manifest manifest,
            int manifestCopyIndex,
            List<DataFile> files,
            Map<String, Long> lengthsByName,
            boolean damaged) {}

    private final Disk disk;
    private final BatchFormat format;
    private final EntryIndex entryIndex;
    private final boolean writable;
    private final Consumer<Result> onLoaded;
    private final Consumer<String> onFailure;
    private final Map<String, Long> lengthsByName = new TreeMap<>();
    private final List<DataFile> files = new ArrayList<>();
    private Manifest manifest = Manifest.EMPTY;
    private int manifestCopyIndex;
    private boolean damaged;

    /** Unless {@code writable}, the loader changes no file, and nothing may be written after it. */
    StoreLoader(
            Disk disk, EntryIndex entryIndex, boolean writable, Consumer<Result> onLoaded, Consumer<String> onFailure) {
        this.disk = disk;
        this.format = new BatchFormat(disk.getBlockBytes());
        this.entryIndex = entryIndex;
        this.writable = writable;
        this.onLoaded = onLoaded;
        this.onFailure = onFailure;
    }

    /** Opens the disk, whose later I/O errors also go to the failure callback. */
    void start(EventLoop loop) {
        disk.open(loop, this::handleListing, onFailure);
    }

    private void handleListing(List<FileInfo> listing) {
        listing.forEach(file -> lengthsByName.put(file.name(), file.length()));
        loadManifestCopy(0);
    }

    private void loadManifestCopy(int copyIndex) {
        readWholeFile(ManifestWriter.FILE_NAMES.get(copyIndex), content -> {
            try {
                adoptIfNewer(copyIndex, Manifest.decode(content));
            } catch (TierstreamException exception) {
                onFailure.accept(String.valueOf(exception.getMessage()));
                return;
            }
            if (copyIndex == 0) {
                loadManifestCopy(1);
            } else {
                manifest.containers().forEach(this::restoreContainer);
                rewriteManifest(() -> loadFile(0));
            }
        });
    }

    private void adoptIfNewer(int copyIndex, @Nullable Manifest copy) {
        if (copy != null && copy.version() > manifest.version()) {
            manifest = copy;
            manifestCopyIndex = copyIndex;
        }
    }

    private void rewriteManifest(Runnable onSynced) {
        if (!writable || manifest.equals(Manifest.EMPTY)) {
            onSynced.run();
        } else {
            disk.write(ManifestWriter.FILE_NAMES.get(manifestCopyIndex), 0, manifest.encode(disk), onSynced);
        }
    }

    private void restoreContainer(ContainerState state) {
        ContainerEntries container = entryIndex.getContainer(state.containerId());
        container.fenceEpoch = state.fenceEpoch();
        container.durableFenceEpoch = state.fenceEpoch();
        container.advanceStart(state.start());
    }

    private void loadFile(int listIndex) {
        if (listIndex == manifest.files().size()) {
            onLoaded.accept(new Result(manifest, manifestCopyIndex, files, lengthsByName, damaged));
            return;
        }
        FileState state = manifest.files().get(listIndex);
        var file = new DataFile(state.fileIndex(), state.generation());
        file.registered = true;
        file.full = state.footerBytes() > 0;
        Runnable loadNextFile = () -> loadFile(listIndex + 1);
        if (!file.full) {
            scanFile(file, state, loadNextFile);
            return;
        }
        readSpan(new Span(file.name, state.syncedBytes(), state.footerBytes()), content -> {
            Batch footer =
                    format.parseBatch(content, 0, BatchFormat.FOOTER_MAGIC, state.generation(), state.syncedBytes());
            if (footer == null) {
                scanFile(file, state, loadNextFile);
            } else {
                file.footerBytes = state.footerBytes();
                addFile(file, footer.fragments(), state.syncedBytes());
                releaseUnusedSpace(file, loadNextFile);
            }
        });
    }

    /** After the capacity was raised, preallocation has extended a full file to a size that it will never use. */
    private void releaseUnusedSpace(DataFile file, Runnable onReleased) {
        if (writable && lengthsByName.getOrDefault(file.name, 0L) >= 2L * file.getLength()) {
            disk.truncate(file.name, file.getLength(), onReleased);
        } else {
            onReleased.run();
        }
    }

    private void scanFile(DataFile file, FileState state, Runnable onScanned) {
        if (file.full) {
            scanBatches(file, state.syncedBytes(), onScanned);
        } else {
            SyncMarks.readMark(
                    disk,
                    file,
                    markedBytes -> scanBatches(file, Math.max(state.syncedBytes(), markedBytes), onScanned));
        }
    }

    private void scanBatches(DataFile file, int syncedBytes, Runnable onScanned) {
        readWholeFile(file.name, content -> {
            FileScan scan = FileScan.scanFile(format, file.generation, syncedBytes, content);
            if (scan.damaged()) {
                LOGGER.warn(
                        "journal file={} is corrupt or incomplete; other replicas will supply its entries", file.name);
                damaged = true;
                file.full = true; // A footer hides the damage from later starts.
            }
            if (!scan.fragments().isEmpty()) {
                file.fragments = scan.fragments();
                addFile(file, scan.fragments(), scan.endPosition());
            }
            rewriteLastBatch(file, scan, content, onScanned);
        });
    }

    private void rewriteLastBatch(DataFile file, FileScan scan, ByteBuf content, Runnable onSynced) {
        int position = scan.syncedPosition();
        int length = scan.endPosition() - position;
        if (!writable || length == 0) {
            onSynced.run();
            return;
        }
        int storedLength = Math.min(length, content.writerIndex() - position); // The file can end in the padding.
        ByteBuf batch = disk.allocateBuffer(length).writeBytes(content, position, storedLength);
        disk.write(file.name, position, batch.writeZero(length - storedLength), onSynced);
    }

    private void addFile(DataFile file, List<Fragment> fragments, int endPosition) {
        if (!files.isEmpty()) {
            files.getLast().full = true;
        }
        file.assignedBytes = endPosition;
        file.syncedBytes = endPosition;
        files.add(file);
        fragments.forEach(fragment -> entryIndex.addFragment(file, fragment));
    }

    private void readWholeFile(String fileName, Consumer<ByteBuf> parser) {
        readSpan(new Span(fileName, 0, Math.toIntExact(lengthsByName.getOrDefault(fileName, 0L))), parser);
    }

    private void readSpan(Span span, Consumer<ByteBuf> parser) {
        disk.read(List.of(span), content -> {
            parser.accept(content);
            content.release();
        });
    }
}
