package io.tierstream.controller.membership;

import io.tierstream.controller.state.MetadataState;
import io.tierstream.controller.state.Proposer;
import io.tierstream.protocol.message.ClockMessage.ConfirmClocks;
import io.tierstream.protocol.message.ControllerMessage.ChangeVoters;
import io.tierstream.protocol.message.ControllerMessage.ConfigureStream;
import io.tierstream.protocol.message.ControllerMessage.CreateStream;
import io.tierstream.protocol.message.ControllerMessage.DeclareNodeLost;
import io.tierstream.protocol.message.ControllerMessage.RemoveNode;
import io.tierstream.protocol.message.ControllerMessage.SavePosition;
import io.tierstream.protocol.message.ControllerMessage.ScaleStream;
import io.tierstream.protocol.message.ControllerMessage.SetNodeDraining;
import io.tierstream.protocol.message.ControllerMessage.StatePosition;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.RestoreMessage.FinishRestore;
import io.tierstream.protocol.message.RetentionMessage.DeleteStream;
import io.tierstream.protocol.message.RetentionMessage.TruncateStream;
import io.tierstream.protocol.message.SecurityMessage.CreateToken;
import io.tierstream.protocol.message.SecurityMessage.RevokeToken;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Timer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Delays the confirmation of an administrative change until every live node has saved a position after it, so that each of them
 * makes a {@link RollbackGuard} refuse a log without the change. One round runs at a time, and the confirmations that arrive
 * meanwhile share the next. Confined to its event loop.
 */
public final class PositionBarrier {
    /**
     * After this time, a majority of the live nodes suffices. A node that needs longer is not awaited again until it has answered, so
     * a hung disk delays one round.
     */
    private static final long SAVE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final EventLoop loop;
    private final MetadataState state;
    private final FailureDetector detector;
    private final Map<Connection, StatePosition> unansweredPositions = new HashMap<>();
    private final Set<Connection> awaitedConnections = new HashSet<>();
    private final Set<Connection> savedConnections = new HashSet<>();
    private final List<Confirmation> round = new ArrayList<>();
    private final List<Confirmation> queue = new ArrayList<>();
    private @Nullable StatePosition roundPosition;
    private @Nullable Timer roundTimer;

    private record Confirmation(Consumer<Message> reply, Message result) {}

    public PositionBarrier(EventLoop loop, MetadataState state, FailureDetector detector) {
        this.loop = loop;
        this.state = state;
        this.detector = detector;
    }

    /** Returns the callback for a leader's result of {@code request}. */
    public Consumer<Message> wrapReply(Message request, Consumer<Message> reply) {
        if (!isAdministrativeChange(request)) {
            return reply;
        }
        return result -> {
            if (result instanceof Failure) {
                reply.accept(result);
            } else {
                queue.add(new Confirmation(reply, result));
                if (round.isEmpty()) {
                    startRound();
                }
            }
        };
    }

    public void recordSave(Connection connection, StatePosition position) {
        if (position.equals(unansweredPositions.get(connection))) {
            if (position.equals(roundPosition)) {
                savedConnections.add(connection);
            }
            removeConnection(connection);
        }
    }

    public void removeConnection(Connection connection) {
        unansweredPositions.remove(connection);
        awaitedConnections.remove(connection);
        tryFinishRound();
    }

    /** Ends a leadership. The clients repeat their requests on the next leader. */
    public void failReplies() {
        List<Confirmation> unconfirmed = endRound();
        unconfirmed.addAll(queue);
        queue.clear();
        unconfirmed.forEach(confirmation -> confirmation.reply.accept(Proposer.createNotLeaderFailure()));
    }

    private void startRound() {
        round.addAll(queue);
        queue.clear();
        roundPosition = state.getLeaderships().getPosition();
        awaitedConnections.addAll(requestSaves());
        roundTimer = loop.schedule(awaitedConnections.isEmpty() ? 0 : SAVE_TIMEOUT_NANOS, this::onRoundTimeout);
    }

    /** Returns the connections that it has asked. A node has one request at a time. */
    private List<Connection> requestSaves() {
        StatePosition position = roundPosition;
        List<Connection> asked = new ArrayList<>();
        for (Connection connection : listWitnesses()) {
            if (position != null
                    && !savedConnections.contains(connection)
                    && unansweredPositions.putIfAbsent(connection, position) == null) {
                asked.add(connection);
                connection.send(new SavePosition(position));
            }
        }
        return asked;
    }

    private List<Connection> listWitnesses() {
        return detector.selectWitnessSessions(state.getView()).values().stream()
                .filter(session -> !session.heartbeat.clusterId().isEmpty())
                .map(session -> session.connection)
                .toList();
    }

    private void onRoundTimeout() {
        awaitedConnections.clear();
        if (!tryFinishRound()) {
            requestSaves();
            roundTimer = loop.schedule(SAVE_TIMEOUT_NANOS, this::onRoundTimeout);
        }
    }

    private boolean tryFinishRound() {
        if (round.isEmpty() || !awaitedConnections.isEmpty()) {
            return false;
        }
        List<Connection> witnesses = roundPosition == null ? List.of() : listWitnesses();
        if (!witnesses.isEmpty()
                && witnesses.stream().filter(savedConnections::contains).count() <= witnesses.size() / 2) {
            return false;
        }
        endRound().forEach(confirmation -> confirmation.reply.accept(confirmation.result));
        if (!queue.isEmpty() && round.isEmpty()) {
            startRound();
        }
        return true;
    }

    private List<Confirmation> endRound() {
        if (roundTimer != null) {
            roundTimer.cancel();
            roundTimer = null;
        }
        awaitedConnections.clear();
        savedConnections.clear();
        roundPosition = null;
        List<Confirmation> ended = new ArrayList<>(round);
        round.clear();
        return ended;
    }

    private static boolean isAdministrativeChange(Message request) {
        return switch (request) {
            case CreateStream _, ScaleStream _, ConfigureStream _, TruncateStream _, DeleteStream _ -> true;
            case CreateToken _, RevokeToken _, ConfirmClocks _, FinishRestore _ -> true;
            case DeclareNodeLost _, SetNodeDraining _, RemoveNode _, ChangeVoters _ -> true;
            default -> false;
        };
    }
}
