package io.tierstream.store.retention;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.message.RetentionMessage.DeleteLineageMarks;
import io.tierstream.protocol.message.RetentionMessage.FoundLineageMark;
import io.tierstream.protocol.message.RetentionMessage.MarkedStreams;
import io.tierstream.protocol.model.AncestorEnds;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.store.index.FrameCodec;
import io.tierstream.store.index.Tasks;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The lineage marks in the bucket, one object each. Keys sort from the latest mark to the earliest, so the mark for a time
 * is the first key of one listing, however long the history is. Thread-safe; futures complete on any thread.
 */
public record LineageArchive(ObjectStore objectStore) {
    public static final String PREFIX = "lineage/";

    /** The key of {@link AncestorEnds}, which only format 3 has written, sorts after all marks and ends like that of its own. */
    private static final String ENDS_NAME_PREFIX = "ends-";

    /** More objects for one mark are all ignored, which bounds the requests of a lookup. */
    private static final int MAX_ENDS_PER_MARK = 16;

    private static final int MARKS_PER_CHECK = 16;
    private static final Logger LOGGER = LoggerFactory.getLogger(LineageArchive.class);

    CompletableFuture<Void> saveMark(long streamId, LineageMark mark) {
        ByteBuf content = Unpooled.wrappedBuffer(FrameCodec.encodeFrame(LineageMark.class, mark));
        return objectStore.putObject(
                getTimePrefix(streamId, mark.timeMicros()) + formatInverse(mark.getSegmentIdLimit()), content);
    }

    /**
     * Merges all stored ends of the mark with {@code segmentIdLimit}, since some may be those of a copied cluster. The result has no
     * entries if there are none, or if one object is corrupt or has no entries.
     */
    CompletableFuture<AncestorEnds> findEnds(long streamId, long segmentIdLimit) {
        return listEndsKeys(getEndsPrefix(streamId, segmentIdLimit), List.of())
                .thenCompose(keys -> Tasks.mapInParallel(
                        keys.size() > MAX_ENDS_PER_MARK ? List.<String>of() : keys,
                        key -> objectStore
                                .getObject(key)
                                .thenApply(content -> decodeEnds(key, content, segmentIdLimit))))
                .thenApply(storedEnds -> storedEnds.stream()
                        .reduce(AncestorEnds::mergeEnds)
                        .orElseGet(() -> new AncestorEnds(segmentIdLimit, List.of())));
    }

    /** Continues until an empty page, since a page can end at any key, or until there are too many. */
    private CompletableFuture<List<String>> listEndsKeys(String prefix, List<String> listedKeys) {
        return objectStore
                .listKeys(prefix, listedKeys.isEmpty() ? "" : listedKeys.getLast())
                .thenCompose(page -> {
                    List<String> keys =
                            Stream.concat(listedKeys.stream(), page.stream()).toList();
                    return page.isEmpty() || keys.size() > MAX_ENDS_PER_MARK
                            ? CompletableFuture.completedFuture(keys)
                            : listEndsKeys(prefix, keys);
                });
    }

    /** Returns the latest mark at or before {@code timeMicros}. */
    CompletableFuture<FoundLineageMark> findMark(long streamId, long timeMicros) {
        return objectStore
                .listKeys(getStreamPrefix(streamId), getTimePrefix(streamId, Math.max(timeMicros, 0)))
                .thenCompose(keys -> keys.isEmpty() || !isMarkKey(keys.getFirst())
                        ? CompletableFuture.completedFuture(new FoundLineageMark(null))
                        : objectStore
                                .getObject(keys.getFirst())
                                .thenApply(content -> new FoundLineageMark(decodeMark(keys.getFirst(), content))));
    }

    /**
     * Deletes the marks that {@code request} selects, from the key after {@code startAfter} on. Ancestor ends stay until
     * the marks are deleted without an upper limit, as with their stream.
     */
    CompletableFuture<Void> deleteMarks(DeleteLineageMarks request, String startAfter) {
        return objectStore
                .listKeys(getStreamPrefix(request.streamId()), startAfter)
                .thenCompose(page -> {
                    if (page.isEmpty()) {
                        return CompletableFuture.completedFuture(null);
                    }
                    List<String> keys = page.subList(0, Math.min(page.size(), ObjectStore.MAX_DELETE_KEYS));
                    List<String> selected = keys.stream()
                            .filter(key -> {
                                long limit = Long.MAX_VALUE - Long.parseLong(key.substring(key.lastIndexOf('-') + 1));
                                return limit >= request.fromLimit()
                                        && limit < request.toLimit()
                                        && (isMarkKey(key) || request.toLimit() == Long.MAX_VALUE);
                            })
                            .toList();
                    return deleteKeys(selected).thenCompose(_ -> deleteMarks(request, keys.getLast()));
                });
    }

    /** Deletes the latest marks, for as long as some name a descendant of {@code frontier}. With an empty one, all do. */
    public CompletableFuture<Void> deleteMarksAfter(long streamId, List<SegmentInfo> frontier) {
        if (frontier.isEmpty()) {
            return deleteMarks(new DeleteLineageMarks(streamId, 0, Long.MAX_VALUE), "");
        }
        NavigableMap<Bytes, Long> idsByStart = new TreeMap<>();
        frontier.forEach(segment -> idsByStart.put(segment.range().start(), segment.segmentId()));
        var range = new KeyRange(
                frontier.getFirst().range().start(), frontier.getLast().range().end());
        Predicate<SegmentInfo> isDescendant =
                segment -> range.contains(segment.range().start())
                        && segment.segmentId()
                                > idsByStart.floorEntry(segment.range().start()).getValue();
        return objectStore
                .listKeys(getStreamPrefix(streamId), "")
                .thenCompose(page -> Tasks.mapInParallel(
                        page.stream()
                                .filter(LineageArchive::isMarkKey)
                                .limit(MARKS_PER_CHECK)
                                .toList(),
                        key -> objectStore
                                .getObject(key)
                                .thenApply(content -> Optional.of(key)
                                        .filter(_ -> decodeMark(key, content).segments().stream()
                                                .anyMatch(isDescendant)))))
                .thenApply(results -> results.stream().flatMap(Optional::stream).toList())
                .thenCompose(keys -> keys.isEmpty()
                        ? CompletableFuture.completedFuture(null)
                        : deleteKeys(keys).thenCompose(_ -> deleteMarksAfter(streamId, frontier)));
    }

    CompletableFuture<MarkedStreams> listStreams(@Nullable Long afterStreamId) {
        return objectStore
                .listKeys(PREFIX, afterStreamId == null ? "" : getStreamPrefix(afterStreamId) + "~")
                .thenApply(keys -> new MarkedStreams(keys.stream()
                        .map(key -> Long.valueOf(key.substring(key.indexOf('-') + 1, key.lastIndexOf('/'))))
                        .distinct()
                        .toList()));
    }

    /** Returns a key that sorts before the marks at or before {@code timeMicros}, and after all later ones. */
    static String getTimePrefix(long streamId, long timeMicros) {
        return getStreamPrefix(streamId) + formatInverse(timeMicros) + "-";
    }

    private CompletableFuture<Void> deleteKeys(List<String> keys) {
        return keys.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : objectStore.deleteObjects(keys).thenAccept(failedKeys -> {
                    if (!failedKeys.isEmpty()) {
                        throw new TierstreamException(
                                ErrorCode.UNAVAILABLE, "key='%s' was not deleted".formatted(failedKeys.getFirst()));
                    }
                });
    }

    private static LineageMark decodeMark(String key, ByteBuf content) {
        return decodeObject(LineageMark.class, key, content);
    }

    private static AncestorEnds decodeEnds(String key, ByteBuf content, long segmentIdLimit) {
        try {
            return decodeObject(AncestorEnds.class, key, content);
        } catch (TierstreamException exception) {
            LOGGER.warn(
                    "Positions in removed segments expire, also those with a key filter: {}", exception.getMessage());
            return new AncestorEnds(segmentIdLimit, List.of());
        }
    }

    private static <T> T decodeObject(Class<T> type, String key, ByteBuf content) {
        try {
            return FrameCodec.decodeFrame(type, content, "the lineage mark with objectKey=" + key);
        } finally {
            content.release();
        }
    }

    private static String getEndsPrefix(long streamId, long segmentIdLimit) {
        return getStreamPrefix(streamId) + ENDS_NAME_PREFIX + formatInverse(segmentIdLimit) + "-";
    }

    private static boolean isMarkKey(String key) {
        return !key.contains(ENDS_NAME_PREFIX);
    }

    private static String getStreamPrefix(long streamId) {
        return PREFIX + "stream-" + streamId + "/";
    }

    private static String formatInverse(long value) {
        return String.format(Locale.ROOT, "%019d", Long.MAX_VALUE - value);
    }
}
