package io.tierstream.controller.retention;

import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.Topic.ExpiredEnd;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Lets the filtered reader groups and the prefix topics of a stream pass the excluded events that are about to expire. That needs a client. */
@FunctionalInterface
public interface GroupScanner {
    /**
     * The events before {@code timeMicros} must not expire until the result has succeeded. It completes on any thread, on which
     * {@code groupListener} also receives the name of each group before its scan.
     */
    CompletableFuture<Void> scanGroups(Layout start, long timeMicros, Consumer<String> groupListener);

    /** Returns the ends of the records that the stream's prefix topics have before {@code timeMicros}. It completes on any thread. */
    default CompletableFuture<List<ExpiredEnd>> scanPrefixTopics(Layout start, Layout latest, long timeMicros) {
        return CompletableFuture.completedFuture(List.of());
    }
}
