package io.tierstream.controller.membership;

import io.tierstream.controller.state.Command.Assignment;
import io.tierstream.protocol.message.SegmentMessage.WriteCheckpoint;
import io.tierstream.protocol.rpc.ContainerClient;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Has running containers write a checkpoint before they move, while they still accept appends, so that their next owners
 * replay almost nothing. It only shortens the stall: a move goes ahead after a failure or a timeout too. Confined to its
 * event loop.
 */
public final class MovePreparer {
    private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    private final ContainerClient containers;
    private @Nullable Preparation preparation;

    private record Preparation(long viewVersion, List<Assignment> moves, Set<Integer> pendingContainerIds) {}

    public MovePreparer(ContainerClient containers) {
        this.containers = containers;
    }

    /**
     * Starts to prepare {@code moves} unless the previous call named them too, and returns whether they may go ahead.
     *
     * @param onPrepared runs, never inside this call, when the preparation that this call starts has ended
     */
    boolean prepareMoves(long viewVersion, List<Assignment> moves, Runnable onPrepared) {
        if (preparation == null || preparation.viewVersion != viewVersion || !preparation.moves.equals(moves)) {
            Set<Integer> pendingIds = new HashSet<>();
            preparation = new Preparation(viewVersion, moves, pendingIds);
            for (Assignment move : moves) {
                int containerId = move.containerId();
                pendingIds.add(containerId);
                containers.sendRequest(containerId, new WriteCheckpoint(), TIMEOUT_NANOS, _ -> {
                    if (pendingIds.remove(containerId) && pendingIds.isEmpty()) {
                        onPrepared.run();
                    }
                });
            }
        }
        return preparation.pendingContainerIds.isEmpty();
    }
}
