package io.tierstream.journal.replica;

import io.netty.buffer.ByteBuf;
import io.tierstream.journal.EntryChecks;
import io.tierstream.protocol.message.JournalMessage.EntryInfo;
import io.tierstream.protocol.message.JournalMessage.IndexRange;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.log.StoredLog;
import io.tierstream.protocolserver.runtime.Disk;
import io.tierstream.protocolserver.runtime.Disk.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The journal of a stopped node, which is only read. Confined to its event loop. */
public final class StoppedReplica {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoppedReplica.class);

    private final String name;
    private final Disk disk;
    private final EntryIndex entryIndex = new EntryIndex();
    private String clusterId = "";

    private StoppedReplica(String name, Disk disk) {
        this.name = name;
        this.disk = disk;
    }

    /**
     * Loads the index of the journal on {@code disk}.
     *
     * @param name identifies the journal in messages
     * @param onFailure receives the first I/O error, after which no future of this replica completes
     */
    public static CompletableFuture<StoppedReplica> open(
            EventLoop loop, String name, Disk disk, Consumer<String> onFailure) {
        var replica = new StoppedReplica(name, disk);
        var result = new CompletableFuture<StoppedReplica>();
        Consumer<StoreLoader.Result> onLoaded = loaded -> {
            replica.clusterId = loaded.manifest().clusterId();
            if (replica.clusterId.isEmpty()) {
                LOGGER.warn("The journal of {} is empty, or has no intact manifest file", name);
            } else if (loaded.damaged()) {
                LOGGER.warn(
                        "The journal of {} has lost entries to corruption; only other directories can supply them",
                        name);
            }
            result.complete(replica);
        };
        new StoreLoader(disk, replica.entryIndex, false, onLoaded, onFailure).start(loop);
        return result;
    }

    public String getName() {
        return name;
    }

    /** Returns an empty string if the journal has never been used, or both copies of its manifest are corrupt. */
    public String getClusterId() {
        return clusterId;
    }

    List<Integer> listContainerIds() {
        return entryIndex.getContainerStates().stream()
                .map(Manifest.ContainerState::containerId)
                .toList();
    }

    ContainerEntries getContainer(int containerId) {
        return entryIndex.getContainer(containerId);
    }

    /** Like {@link StoredLog#readEntries}, for this replica alone. */
    CompletableFuture<List<ByteBuf>> readEntries(int containerId, long writerEpoch, IndexRange range, int maxBytes) {
        EpochEntries epoch = getContainer(containerId).findEpoch(writerEpoch);
        List<Span> spans = new ArrayList<>();
        List<EntryInfo> infos = epoch == null
                ? List.of()
                : epoch.selectEntries(range, maxBytes, spans).stream()
                        .map(StoredEntry::getInfo)
                        .toList();
        if (infos.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        var result = new CompletableFuture<List<ByteBuf>>();
        disk.read(spans, content -> {
            List<ByteBuf> entries = new ArrayList<>();
            for (EntryInfo info : infos.subList(0, EntryChecks.countIntactEntries(infos, content))) {
                entries.add(content.readRetainedSlice(info.length()));
            }
            content.release();
            result.complete(entries);
        });
        return result;
    }
}
