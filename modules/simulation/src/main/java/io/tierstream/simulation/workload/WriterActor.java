package io.tierstream.simulation.workload;

import io.tierstream.client.WriterOptions;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.simulation.history.AppendOperation;
import io.tierstream.simulation.history.EventContent;
import io.tierstream.simulation.history.Violation;
import io.tierstream.simulation.swarm.Choices;
import io.tierstream.simulation.workload.TestStream.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Appends bursts of events to a few keys. It opens a new session after a failure, after a restart, and now and then while
 * the previous session is still sending.
 */
final class WriterActor implements Actor {
    private static final int MAX_PENDING_EVENTS = 150;
    private static final int MAX_PADDING_BYTES = 6000;
    private static final int MAX_SHORT_WINDOW_SECONDS = 2;

    /** Caller sequences need not be consecutive. */
    private static final int CALLER_SEQUENCE_STEP = 3;

    enum Mode {
        ANONYMOUS,
        NAMED,
        /** Each session resends the actor's input from no later than the first unacknowledged event. */
        CALLER_SEQUENCES
    }

    private final TestStream stream;
    private final Choices choices;
    private final String name;
    private final Mode mode;
    private final List<Bytes> keys = new ArrayList<>();
    private final int meanIntervalMillis;
    private final int maxBurstSize;
    private final int usualPaddingBytes;
    private final boolean templated;
    private final double reopenProbability;

    private final List<AppendOperation> input = new ArrayList<>();
    private final List<Session> openSessions = new ArrayList<>();
    private final List<StreamWriter> reusingWriters = new ArrayList<>();
    private @Nullable Session currentSession;
    private int sessionCount;

    WriterActor(TestStream stream, String name) {
        this.stream = stream;
        this.choices = stream.choices;
        this.name = name;
        this.mode = choices.chooseOne(List.of(Mode.values()));
        this.meanIntervalMillis = choices.chooseMagnitude(8, 80);
        this.maxBurstSize = choices.chooseMagnitude(1, 8);
        this.templated = choices.chooseBoolean(0.1);
        this.usualPaddingBytes = choices.chooseMagnitude(templated ? 500 : 16, 600);
        this.reopenProbability = choices.chooseOne(List.of(0.0, 0.01, 0.05));
        keys.add(choices.chooseOne(stream.keys));
        keys.addAll(choices.chooseSubset(stream.keys, 0.6));
    }

    @Override
    public void start(ClientProcess client) {
        openSessions.clear();
        reusingWriters.clear();
        openSession(client);
    }

    @Override
    public boolean isFinished() {
        return currentSession != null && currentSession.finalEventsSent && currentSession.pendingCount == 0;
    }

    @Override
    public void close() {
        currentSession = null;
        List.copyOf(openSessions).forEach(session -> session.writer.close());
        reusingWriters.forEach(StreamWriter::close);
    }

    @Override
    public String toString() {
        return "%s (%s, pendingCount=%s)"
                .formatted(name, mode, currentSession == null ? "no session" : currentSession.pendingCount);
    }

    private void openSession(ClientProcess client) {
        currentSession = null;
        boolean created = stream.created;
        client.handleOutcome(openWriter(client), writer -> new Session(client, writer).start(), error -> {
            stream.checkError("opening " + name, error, created);
            client.loop().schedule(choices.chooseNanos(5, 50), () -> openSession(client));
        });
    }

    /** A window below the delivery timeout stands for a client whose clock stopped, so that it resends after the window. */
    private CompletableFuture<StreamWriter> openWriter(ClientProcess client) {
        return mode == Mode.ANONYMOUS && stream.phase == Phase.RUNNING && choices.chooseBoolean(0.85)
                ? client.writers()
                        .openWriter(
                                stream.name,
                                chooseOptions(),
                                choices.chooseOne(List.of(1, 1, 1, MAX_SHORT_WINDOW_SECONDS)))
                : client.writers().openWriter(stream.name, chooseOptions());
    }

    /** Sends another value with the key and sequence of an acknowledged event, in a session of its own. */
    private void reuseSequence(ClientProcess client) {
        int inputIndex = choices.chooseInt(0, input.size() - 1);
        if (!input.get(inputIndex).isAcknowledged()) {
            return;
        }
        byte[] record = EventRecord.encode(
                input.get(inputIndex).getContent().key(), null, EventRecord.NO_EVENT_TIME, List.of());
        client.handleOutcome(
                client.writers().openWriter(stream.name, chooseOptions()),
                writer -> {
                    reusingWriters.add(writer);
                    writer.append((long) CALLER_SEQUENCE_STEP * inputIndex, record, (_, _) -> {}, 0);
                    client.handleOutcome(
                            writer.flush(),
                            _ -> {
                                throw new Violation(
                                        Violation.Kind.LOST_EVENT,
                                        "%s got a reused sequence acknowledged".formatted(name));
                            },
                            this::checkReuseError);
                },
                error -> stream.checkError("opening " + name, error, true));
    }

    private void checkReuseError(TierstreamException error) {
        if (error.getCode() == ErrorCode.SEQUENCE_REUSED) {
            stream.coverage.incrementCounter("writer.reusesRefused");
        } else if (error.getCode() != ErrorCode.CLOSED && error.getCode() != ErrorCode.SESSION_SUPERSEDED) {
            stream.checkError("a reused sequence of " + name, error, true);
        }
    }

    private WriterOptions chooseOptions() {
        WriterOptions options = switch (mode) {
            case ANONYMOUS -> WriterOptions.DEFAULT;
            case NAMED -> WriterOptions.DEFAULT.withWriterId(name);
            case CALLER_SEQUENCES -> WriterOptions.DEFAULT.withCallerSequences(name);
        };
        boolean shortTimeout = stream.phase == Phase.RUNNING && choices.chooseBoolean(0.2);
        return options.withDedicatedConnections(choices.chooseBoolean(0.3))
                .withDeliveryTimeout(shortTimeout ? choices.chooseDuration(50, 2000) : Duration.ofHours(1));
    }

    private final class Session {
        private final ClientProcess client;
        private final StreamWriter writer;
        private final int index = sessionCount++;
        private long nextGeneratedSequence;
        private int pendingCount;
        private boolean finalEventsSent;

        Session(ClientProcess client, StreamWriter writer) {
            this.client = client;
            this.writer = writer;
        }

        void start() {
            currentSession = this;
            openSessions.add(this);
            stream.coverage.incrementCounter("writer.sessions." + mode);
            client.handleOutcome(writer.getTermination(), this::handleTermination, this::handleTermination);
            int resendIndex = 0;
            while (resendIndex < input.size() && input.get(resendIndex).isAcknowledged()) {
                resendIndex++;
            }
            resendIndex = Math.max(0, resendIndex - choices.chooseOne(List.of(0, 3, 40)));
            for (; resendIndex < input.size(); resendIndex++) {
                sendEvent((long) CALLER_SEQUENCE_STEP * resendIndex, input.get(resendIndex));
            }
            appendBurst();
        }

        private void appendBurst() {
            if (currentSession != this) {
                return;
            }
            if (stream.phase != Phase.RUNNING) {
                keys.forEach(this::appendEvent);
                finalEventsSent = true;
            } else if (choices.chooseBoolean(reopenProbability)) {
                if (choices.chooseBoolean(0.5)) {
                    writer.close();
                }
                openSession(client);
            } else {
                if (!input.isEmpty() && choices.chooseBoolean(0.02)) {
                    reuseSequence(client);
                }
                for (int count = choices.chooseInt(1, maxBurstSize);
                        count > 0 && pendingCount < MAX_PENDING_EVENTS;
                        count--) {
                    appendEvent(keys.get(choices.chooseMagnitude(1, keys.size() + 1) - 1));
                }
                client.loop()
                        .schedule(choices.getRandom().nextLong(2_000_000L * meanIntervalMillis), this::appendBurst);
            }
        }

        private void appendEvent(Bytes key) {
            int eventId = stream.history.getNextEventId();
            EventContent content = EventContent.create(
                    eventId,
                    key.getLength() == 0 && choices.chooseBoolean(0.5) ? null : key.getArray(),
                    choices.chooseInt(0, choices.chooseBoolean(0.01) ? MAX_PADDING_BYTES : usualPaddingBytes),
                    choices.getRandom());
            if (templated) {
                content.applyTemplate(eventId);
            }
            String writerName = mode == Mode.ANONYMOUS ? name + "#" + index : name;
            if (mode == Mode.CALLER_SEQUENCES) {
                input.add(stream.history.startAppend(eventId, content, writerName, 0));
                sendEvent(CALLER_SEQUENCE_STEP * (input.size() - 1L), input.getLast());
            } else {
                sendEvent(nextGeneratedSequence++, stream.history.startAppend(eventId, content, writerName, index));
            }
        }

        private void sendEvent(long sequence, AppendOperation append) {
            EventContent content = append.getContent();
            int recordBytes = EventRecord.encode(
                            content.key(), content.value(), content.eventTimeMicros(), content.headers())
                    .length;
            pendingCount++;
            writer.append(
                    sequence,
                    writer.getIntake()
                            .encodeEvent(content.key(), content.value(), content.eventTimeMicros(), content.headers()),
                    (_, error) -> {
                        if (error == null) {
                            pendingCount--;
                            recordAcknowledgement(append, recordBytes);
                        }
                    },
                    0);
        }

        private void recordAcknowledgement(AppendOperation append, int recordBytes) {
            if (!append.isAcknowledged()) {
                append.recordAcknowledgement();
                stream.acknowledgedBytes += recordBytes;
                stream.coverage.incrementCounter("writer.acknowledged." + stream.phase);
            }
        }

        private void handleTermination(TierstreamException error) {
            openSessions.remove(this);
            boolean replaced = currentSession != this;
            if (error.getCode() == ErrorCode.BATCH_EXPIRED
                    && writer.getSession().isAnonymous()
                    && writer.getSession().windowSeconds() <= MAX_SHORT_WINDOW_SECONDS) {
                stream.coverage.incrementCounter("writer.expiredResends");
            } else if (!replaced
                    || (error.getCode() != ErrorCode.CLOSED && error.getCode() != ErrorCode.SESSION_SUPERSEDED)) {
                stream.checkError("a session of " + name, error, true);
            }
            if (!replaced) {
                openSession(client);
            }
        }
    }
}
