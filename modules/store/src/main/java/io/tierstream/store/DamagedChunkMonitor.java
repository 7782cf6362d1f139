package io.tierstream.store;

import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.SegmentMessage.CheckSlice;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.rpc.ContainerClient;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.ProblemRegistry.Reporter;
import io.tierstream.store.catalog.ObjectKeys;
import io.tierstream.store.catalog.SliceChecker;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Raises a problem while a chunk whose fetch has failed is missing or corrupt. A fetch can be outdated or invalid, so the
 * chunk's container decides, and is asked again until it finds no damage. Confined to its event loop.
 */
final class DamagedChunkMonitor {
    /** Limits the load of the checks. Further chunks are ignored until a later fetch of them fails. */
    private static final int MAX_CHUNK_COUNT = 16;

    private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long CHECK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final EventLoop loop;
    private final Map<String, Reporter> reportersByKey = new LinkedHashMap<>();
    private @Nullable ContainerClient containers;
    private int containerCount;
    private boolean closed;

    DamagedChunkMonitor(EventLoop loop) {
        this.loop = loop;
    }

    void onViewChanged(ClusterView view) {
        containerCount = view.containers().size();
        if (containers == null) {
            containers = new ContainerClient(loop, view);
        } else {
            containers.onViewChanged(view);
        }
    }

    /** Starts to check {@code slice} if {@code result}, the result of its fetch, indicates damage. */
    void recordResult(Slice slice, Message result) {
        if (result instanceof Failure failure
                && SliceChecker.indicatesDamage(failure.code())
                && reportersByKey.size() < MAX_CHUNK_COUNT
                && !reportersByKey.containsKey(slice.objectKey())) {
            int containerId = ObjectKeys.parseContainerId(slice.objectKey());
            if (containerId >= 0 && containerId < containerCount) {
                Reporter reporter = loop.getProblemRegistry().createReporter(ProblemCode.CHUNK_DAMAGED);
                reportersByKey.put(slice.objectKey(), reporter);
                checkSlice(containerId, slice, reporter);
            }
        }
    }

    void close() {
        closed = true;
        reportersByKey.values().forEach(Reporter::clearProblem);
        if (containers != null) {
            containers.close();
        }
    }

    private void checkSlice(int containerId, Slice slice, Reporter reporter) {
        if (closed || containers == null) {
            return;
        }
        containers.sendRequest(containerId, new CheckSlice(slice), CHECK_TIMEOUT_NANOS, result -> {
            if (result instanceof Failure failure) {
                if (SliceChecker.indicatesDamage(failure.code())) {
                    reporter.raiseProblem(failure.message());
                }
                loop.schedule(CHECK_INTERVAL_NANOS, () -> checkSlice(containerId, slice, reporter));
            } else {
                reporter.clearProblem();
                reportersByKey.remove(slice.objectKey());
            }
        });
    }
}
