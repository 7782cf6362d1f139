package io.tierstream.controller;

import static java.util.Objects.requireNonNullElse;

import io.tierstream.controller.state.Command;
import io.tierstream.controller.state.Command.ChangeStreamConfig;
import io.tierstream.controller.state.Proposer;
import io.tierstream.controller.state.StreamCatalog;
import io.tierstream.controller.state.StreamState;
import io.tierstream.controller.state.Validation;
import io.tierstream.protocol.message.ControllerMessage.ConfigureStream;
import io.tierstream.protocol.message.ControllerMessage.PrepareUpdate;
import io.tierstream.protocol.message.ControllerMessage.UpdatePrepared;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.model.CleanupPolicy;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.Topic;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Lets concurrent updates of a stream succeed, although each is conditional on its {@code configVersion}. The lookups of a
 * round are answered at one instant, so none of its updates is what the client of another did after giving that one up. They
 * may thus apply in any order, and get consecutive versions. The next round waits for them, up to a timeout; an update that
 * misses its round, or was computed from a layout, keeps the version of its lookup. Confined to its event loop.
 */
final class UpdateRounds {
    /** The longest delay that an abandoned update causes for the next ones. */
    private static final long ROUND_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final EventLoop loop;
    private final StreamCatalog catalog;
    private final Proposer proposer;
    private final Map<String, Round> roundsByName = new LinkedHashMap<>();

    private static final class Round {
        /** The lookups for the next round. A repeat replaces the attempt that its client has abandoned. */
        final Map<Long, Consumer<Message>> nextRepliesByLookupToken = new LinkedHashMap<>();

        /** The updates of this round that have not arrived. */
        final Map<Long, Long> lookupTokensByRequestToken = new HashMap<>();

        long nextConfigVersion;
    }

    UpdateRounds(EventLoop loop, StreamCatalog catalog, Proposer proposer) {
        this.loop = loop;
        this.catalog = catalog;
        this.proposer = proposer;
    }

    void prepareUpdate(PrepareUpdate request, Consumer<Message> reply) {
        Validation.checkStreamName(request.name());
        Round round = roundsByName.get(request.name());
        if (round == null) {
            startRound(request.name(), Map.of(request.lookupToken(), reply));
        } else {
            round.nextRepliesByLookupToken.put(request.lookupToken(), reply);
        }
    }

    void submitUpdate(ConfigureStream request, Consumer<Message> callback) {
        Validation.checkStreamName(request.name());
        Round round = roundsByName.get(request.name());
        Long lookupToken = round == null ? null : round.lookupTokensByRequestToken.remove(request.requestToken());
        ChangeStreamConfig change = createChange(request, request.configVersion());
        if (round != null && lookupToken != null) {
            round.nextRepliesByLookupToken.remove(lookupToken);
            if (round.lookupTokensByRequestToken.isEmpty()) {
                loop.execute(() -> finishRound(request.name(), round));
            }
            Validation.checkSettings(change); // A refused command would leave a gap in the versions.
            checkCleanupPolicy(change, round.nextConfigVersion);
            change = createChange(request, round.nextConfigVersion++);
        } else {
            checkCleanupPolicy(change, change.configVersion());
            if (round != null && request.configVersion() == round.nextConfigVersion) {
                finishRound(request.name(), round); // Its remaining updates must not get versions after this one's.
            }
        }
        proposer.submitCommand(new Command.ApplyOnce(request.requestToken(), change), callback);
    }

    void close() {
        roundsByName.values().stream()
                .flatMap(round -> round.nextRepliesByLookupToken.values().stream())
                .forEach(reply -> reply.accept(Proposer.createNotLeaderFailure()));
        roundsByName.clear();
    }

    /** The barrier also follows the updates of the previous round. */
    private void startRound(String name, Map<Long, Consumer<Message>> repliesByLookupToken) {
        var round = new Round();
        roundsByName.put(name, round);
        Consumer<Message> failRound = failure -> {
            repliesByLookupToken.values().forEach(reply -> reply.accept(failure));
            finishRound(name, round);
        };
        proposer.submitCommand(new Command.Barrier(), Replies.continueOnSuccess(failRound, () -> {
            StreamInfo stream = catalog.getStream(name).getInfo();
            round.nextConfigVersion = stream.configVersion();
            repliesByLookupToken.forEach((lookupToken, reply) -> {
                long requestToken = loop.getRandom().nextLong();
                round.lookupTokensByRequestToken.put(requestToken, lookupToken);
                reply.accept(new UpdatePrepared(requestToken, stream.streamId(), stream.configVersion()));
            });
            loop.schedule(ROUND_TIMEOUT_NANOS, () -> finishRound(name, round));
        }));
    }

    private void finishRound(String name, Round round) {
        if (roundsByName.remove(name, round) && !round.nextRepliesByLookupToken.isEmpty()) {
            startRound(name, round.nextRepliesByLookupToken);
        }
    }

    /** A compacted topic must keep the last record of each key. A change for an earlier {@code configVersion} is fenced instead. */
    private void checkCleanupPolicy(ChangeStreamConfig change, long configVersion) {
        StreamState stream = catalog.findStream(change.streamId());
        if (stream == null
                || configVersion < stream.getInfo().configVersion()
                || (requireNonNullElse(change.retentionMillis(), 0L) == 0
                        && requireNonNullElse(change.retentionBytes(), 0L) == 0)) {
            return;
        }
        Topic topic = stream.getInfo().getTopic();
        if (!CleanupPolicy.isExpiring(
                change.topic() == null
                        ? topic
                        : topic.withSettings(change.topic().settings()))) {
            throw Validation.createError(
                    "stream name='%s' has cleanup.policy=compact, whose records do not expire; first set cleanup.policy=compact,delete with a Kafka client"
                            .formatted(change.name()));
        }
    }

    private static ChangeStreamConfig createChange(ConfigureStream request, long configVersion) {
        return new ChangeStreamConfig(
                request.name(),
                request.segmentTargetBytesPerSecond(),
                request.retentionMillis(),
                request.priority(),
                request.retentionBytes(),
                request.quotaBytesPerSecond(),
                request.streamId(),
                configVersion,
                request.addedColumns(),
                request.storage(),
                request.topic());
    }
}
