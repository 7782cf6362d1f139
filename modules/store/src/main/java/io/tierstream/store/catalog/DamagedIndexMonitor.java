package io.tierstream.store.catalog;

import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.runtime.ProblemRegistry;
import io.tierstream.store.index.IndexKey;
import io.tierstream.store.index.PageReference;
import io.tierstream.store.index.Tasks;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Raises a problem while a page of a container's index is missing or corrupt. A failed read may have used a replaced tree, so
 * the path to the page's first key is read again from the current root. Confined to the container's loop.
 */
final class DamagedIndexMonitor {
    /** Further pages are ignored until a later read of them fails. */
    private static final int MAX_KEY_COUNT = 16;

    private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final CatalogContext context;
    private final ProblemRegistry.Reporter reporter;

    /** The first is being checked. */
    private final SequencedSet<IndexKey> suspectKeys = new LinkedHashSet<>();

    DamagedIndexMonitor(CatalogContext context) {
        this.context = context;
        this.reporter = context.getLoop().getProblemRegistry().createReporter(ProblemCode.CHUNK_DAMAGED);
    }

    void recordFailure(PageReference page, ErrorCode code) {
        if (SliceChecker.indicatesDamage(code)
                && suspectKeys.size() < MAX_KEY_COUNT
                && suspectKeys.add(page.firstKey())
                && suspectKeys.size() == 1) {
            scheduleCheck(0);
        }
    }

    void close() {
        reporter.clearProblem();
    }

    private void scheduleCheck(long delayNanos) {
        Tasks.handleOutcome(
                context.getLoop(),
                context.bucket()
                        .awaitDelay(delayNanos)
                        .thenCompose(_ -> loadPath(context.getCatalogState().getRoot(), suspectKeys.getFirst())),
                _ -> {
                    suspectKeys.removeFirst();
                    if (suspectKeys.isEmpty()) {
                        reporter.clearProblem();
                    } else {
                        scheduleCheck(0);
                    }
                },
                error -> {
                    if (SliceChecker.indicatesDamage(error.getCode())) {
                        reporter.raiseProblem("the index of containerId=%d is damaged: %s"
                                .formatted(context.keys().getContainerId(), error.getMessage()));
                    }
                    scheduleCheck(CHECK_INTERVAL_NANOS);
                });
    }

    private CompletableFuture<Void> loadPath(@Nullable PageReference reference, IndexKey key) {
        if (reference == null || key.compareTo(reference.firstKey()) < 0 || key.compareTo(reference.lastKey()) > 0) {
            return CompletableFuture.completedFuture(null);
        }
        return context.pages()
                .loadPage(reference)
                .thenCompose(page -> loadPath(
                        page.children().isEmpty() ? null : page.children().get(page.findChildIndex(key)), key));
    }
}
