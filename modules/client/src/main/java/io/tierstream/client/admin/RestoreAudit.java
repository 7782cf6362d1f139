package io.tierstream.client.admin;

import io.tierstream.client.RestoreResult;
import io.tierstream.client.RestoreResult.MissingChunks;
import io.tierstream.client.RestoreResult.RestoredStream;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.GetClusterStatus;
import io.tierstream.protocol.message.RestoreMessage.AuditChunks;
import io.tierstream.protocol.message.RestoreMessage.ChunkAudit;
import io.tierstream.protocol.message.RestoreMessage.MissingPart;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/** Finds the objects that a restore's bucket lacks. It is used once. Confined to its cluster client's loop. */
final class RestoreAudit {
    private static final BinaryOperator<Instant> EARLIER = BinaryOperator.minBy(Comparator.naturalOrder());

    private final ClusterClient cluster;
    private final Map<String, Instant> firstMissingTimes = new HashMap<>();
    private final Set<String> missingKeys = new TreeSet<>();
    private long missingEventCount;

    RestoreAudit(ClusterClient cluster) {
        this.cluster = cluster;
    }

    /** Corrects {@code result} for the missing objects. */
    CompletableFuture<RestoreResult> auditChunks(RestoreResult result) {
        return auditContainers(false).thenApply(ignored -> correctResult(result));
    }

    /** Fails if a fingerprint object is missing. A stream derives its writer entries only once, so a later copy would be too late. */
    CompletableFuture<Void> requireFingerprints() {
        return auditContainers(true).thenRun(() -> {
            if (!missingKeys.isEmpty()) {
                throw new TierstreamException(
                        ErrorCode.OBJECT_NOT_FOUND,
                        ("fingerprint objects are missing or damaged, so resends could be stored twice; copy them into the"
                                        + " bucket, or store one byte under each key that is lost for good, and run the"
                                        + " restore again; up to %d keys: %s")
                                .formatted(MissingChunks.MAX_KEY_COUNT, String.join(" ", missingKeys)));
            }
        });
    }

    private CompletableFuture<?> auditContainers(boolean fingerprintsOnly) {
        return cluster.callController(new GetClusterStatus(), ClusterStatus.class)
                .thenCompose(status -> Futures.collectResults(status.view().containers().stream()
                        .map(container -> {
                            var finished = new CompletableFuture<Void>();
                            auditPage(
                                    container.containerId(), new AuditChunks(fingerprintsOnly, Bytes.EMPTY), finished);
                            return finished;
                        })
                        .toList()));
    }

    /** Composing the futures of many pages would overflow the stack when the last completes. */
    private void auditPage(int containerId, AuditChunks request, CompletableFuture<Void> finished) {
        CompletableFuture<?> unused = cluster.callContainer(containerId, request, ChunkAudit.class)
                .thenAccept(page -> {
                    page.missingParts().forEach(this::addMissingPart);
                    Bytes next = page.nextCursor();
                    if (next == null) {
                        finished.complete(null);
                    } else {
                        auditPage(containerId, new AuditChunks(request.fingerprintsOnly(), next), finished);
                    }
                })
                .exceptionally(failure -> {
                    finished.completeExceptionally(failure);
                    return null;
                });
    }

    private void addMissingPart(MissingPart part) {
        firstMissingTimes.merge(
                part.streamName(), Instant.EPOCH.plus(part.firstAppendTimeMicros(), ChronoUnit.MICROS), EARLIER);
        missingEventCount += part.eventCount();
        if (missingKeys.size() < MissingChunks.MAX_KEY_COUNT) {
            missingKeys.add(part.objectKey());
        }
    }

    private RestoreResult correctResult(RestoreResult result) {
        List<RestoredStream> streams = result.streams().stream()
                .map(stream -> new RestoredStream(
                        stream.name(),
                        EARLIER.apply(
                                stream.completeBefore(), firstMissingTimes.getOrDefault(stream.name(), Instant.MAX))))
                .toList();
        Instant completeBefore = Stream.concat(
                        Stream.ofNullable(result.completeBefore()), firstMissingTimes.values().stream())
                .reduce(EARLIER)
                .orElse(null);
        return new RestoreResult(
                completeBefore,
                streams,
                result.omittedStreamNames(),
                new MissingChunks(missingEventCount, List.copyOf(missingKeys)),
                result.missingContainerIds());
    }
}
