package io.tierstream.protocol.model;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** A list with one element for each segment of a layout, divided so that each part fits a frame and a controller's command. */
public record LayoutParts<T>(List<List<T>> parts) {
    private static final int PART_BYTES = 1 << 20;

    public static <T> LayoutParts<T> split(List<T> elements, Function<T, SegmentInfo> segmentSelector) {
        List<List<T>> parts = new ArrayList<>();
        long partBytes = PART_BYTES;
        for (T element : elements) {
            if (partBytes >= PART_BYTES) {
                parts.add(new ArrayList<>());
                partBytes = 0;
            }
            parts.get(parts.size() - 1).add(element);
            partBytes += SegmentInfo.estimateBytes(
                    segmentSelector.apply(element).range().start());
        }
        return new LayoutParts<>(parts);
    }

    public static LayoutParts<SegmentInfo> split(List<SegmentInfo> segments) {
        return split(segments, Function.identity());
    }

    /** Passes each part and its index to {@code sender}, after the previous part has succeeded. */
    public CompletableFuture<?> sendInOrder(BiFunction<Integer, List<T>, CompletableFuture<?>> sender) {
        CompletableFuture<?> result = CompletableFuture.completedFuture(null);
        for (int index = 0; index < parts.size(); index++) {
            int partIndex = index;
            result = result.thenCompose(ignored -> sender.apply(partIndex, parts.get(partIndex)));
        }
        return result;
    }
}
