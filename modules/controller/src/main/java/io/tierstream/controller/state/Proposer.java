package io.tierstream.controller.state;

import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.runtime.ConsensusLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Commits the commands of one leadership, in submission order. One entry is in flight at a time, and the commands that
 * arrive meanwhile share the next one. A command beyond the feature level is refused, since a voter of the previous release
 * could not apply it. Confined to its event loop.
 */
public final class Proposer {
    /** Leaves space for the entry's header and the length prefixes. */
    private static final int MAX_BATCH_BYTES = ConsensusLog.MAX_ENTRY_BYTES / 2;

    /** Bounds the time for which applying one entry occupies the loop. */
    private static final int MAX_BATCH_COMMANDS = 2048;

    private static final long MAX_QUEUED_BYTES = 64 << 20;

    /** An estimate of the memory that a queued command needs besides its encoding. */
    private static final int QUEUE_OVERHEAD_BYTES = 256;

    private final EventLoop loop;
    private final ConsensusLog log;
    private final IntSupplier featureLevel;
    private final Queue<Proposal> queue = new ArrayDeque<>();
    private List<Proposal> batch = List.of();
    private long entryId;
    private long proposalNanos;
    private long queuedBytes;
    private boolean closed;

    private record Proposal(Bytes command, Consumer<Message> callback) {}

    public Proposer(EventLoop loop, ConsensusLog log, IntSupplier featureLevel) {
        this.featureLevel = featureLevel;
        this.loop = loop;
        this.log = log;
    }

    public int getFeatureLevel() {
        return featureLevel.getAsInt();
    }

    /**
     * Queues {@code command}. {@code callback} runs once, never inside this call: with the result after the command is
     * applied, or with a failure. After {@code NOT_LEADER}, the outcome is unknown.
     */
    public void submitCommand(Command command, Consumer<Message> callback) {
        Bytes encoded = Bytes.wrap(RecordCodec.encodeToArray(Command.class, command));
        Failure refusal = findRefusal(command, encoded.getLength());
        if (refusal != null) {
            loop.execute(() -> callback.accept(refusal));
            return;
        }
        if (queue.isEmpty()) {
            loop.execute(this::proposeBatch);
        }
        queue.add(new Proposal(encoded, callback));
        queuedBytes += encoded.getLength() + QUEUE_OVERHEAD_BYTES;
    }

    /** Returns the age of the entry in flight, or 0. */
    public long getPendingNanos() {
        return batch.isEmpty() ? 0 : loop.getNanos() - proposalNanos;
    }

    /** Delivers the results of an applied entry, if it is the one in flight. */
    public void onEntryApplied(long appliedEntryId, List<Message> results) {
        if (batch.isEmpty() || appliedEntryId != entryId) {
            return;
        }
        List<Proposal> applied = batch;
        batch = List.of();
        for (int index = 0; index < applied.size(); index++) {
            applied.get(index).callback.accept(results.get(index));
        }
        loop.execute(this::proposeBatch);
    }

    /** Fails all unfinished commands with {@code NOT_LEADER}, before returning. */
    public void close() {
        closed = true;
        List<Proposal> unfinished = new ArrayList<>(batch);
        unfinished.addAll(queue);
        batch = List.of();
        queue.clear();
        unfinished.forEach(proposal -> proposal.callback.accept(createNotLeaderFailure()));
    }

    public static Failure createNotLeaderFailure() {
        return new Failure(ErrorCode.NOT_LEADER, "this voter no longer leads the controller");
    }

    private @Nullable Failure findRefusal(Command command, int commandBytes) {
        int level = featureLevel.getAsInt();
        int requiredLevel =
                level < RecordCodec.FORMAT_VERSION ? RecordCodec.computeVersion(Command.class, command) : level;
        if (closed) {
            return createNotLeaderFailure();
        } else if (requiredLevel > level) {
            return new Failure(
                    ErrorCode.UNSUPPORTED_VERSION,
                    "the change needs featureLevel=%d, but the cluster has featureLevel=%d; upgrade every node, and run `tierstream cluster finalize-upgrade`"
                            .formatted(requiredLevel, level));
        } else if (commandBytes > MAX_BATCH_BYTES) {
            return new Failure(
                    ErrorCode.INVALID_ARGUMENT,
                    "the command has %d bytes, over the limit of %d".formatted(commandBytes, MAX_BATCH_BYTES));
        } else if (queuedBytes > MAX_QUEUED_BYTES) {
            return new Failure(
                    ErrorCode.THROTTLED,
                    "the controller has queuedBytes=%d, over the limit of %d".formatted(queuedBytes, MAX_QUEUED_BYTES));
        }
        return null;
    }

    private void proposeBatch() {
        if (!batch.isEmpty() || queue.isEmpty()) {
            return;
        }
        batch = new ArrayList<>();
        int batchBytes = 0;
        while (!queue.isEmpty()
                && batch.size() < MAX_BATCH_COMMANDS
                && batchBytes + queue.element().command.getLength() <= MAX_BATCH_BYTES) {
            Proposal proposal = queue.remove();
            batch.add(proposal);
            batchBytes += proposal.command.getLength();
            queuedBytes -= proposal.command.getLength() + QUEUE_OVERHEAD_BYTES;
        }
        proposalNanos = loop.getNanos();
        entryId = loop.getRandom().nextLong();
        List<Bytes> commands = batch.stream().map(Proposal::command).toList();
        log.propose(MetadataFormat.encode(MetadataFormat.Entry.class, new MetadataFormat.Entry(entryId, commands)));
    }
}
