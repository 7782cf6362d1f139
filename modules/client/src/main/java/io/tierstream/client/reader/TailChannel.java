package io.tierstream.client.reader;

import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Failures;
import io.tierstream.client.cluster.OwnerConnection;
import io.tierstream.protocol.event.CompactBlocks;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.ReadMessage;
import io.tierstream.protocol.message.ReadMessage.CompactEvents;
import io.tierstream.protocol.message.ReadMessage.CompressedEvents;
import io.tierstream.protocol.message.ReadMessage.CreditNeeded;
import io.tierstream.protocol.message.ReadMessage.DictionaryDefined;
import io.tierstream.protocol.message.ReadMessage.EndTimeReached;
import io.tierstream.protocol.message.ReadMessage.Events;
import io.tierstream.protocol.message.ReadMessage.GrantCredit;
import io.tierstream.protocol.message.ReadMessage.LimitOverdraft;
import io.tierstream.protocol.message.ReadMessage.SegmentEnd;
import io.tierstream.protocol.message.ReadMessage.TieredSlices;
import io.tierstream.protocol.message.ReadMessage.Unsubscribe;
import io.tierstream.protocol.model.TierstreamException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One reader's subscriptions at one container. After a reconnection it subscribes again at each cursor's position. The
 * credit at the container and the bytes queued for the consumer together stay within one window, whatever the number of
 * segments. Confined to its event loop.
 */
final class TailChannel implements OwnerConnection.Listener {
    /** A reader in shared memory reserves it before a push that exceeds its credit by more than this. */
    private static final int MAX_SHARED_OVERDRAFT_BYTES = 128 << 10;

    private final SegmentReader reader;
    private final DecodeQueue input;
    private final OwnerConnection connection;
    private final LongObjectMap<SegmentCursor> cursors = new LongObjectHashMap<>();
    /** Segments for whose ended subscription the present connection may still deliver messages. */
    private final Set<Long> unsubscribedIds = new HashSet<>();
    /** Granted and not yet received. Negative after the container has overdrawn it. */
    private long creditBytes;

    private long queuedBytes;

    private SharedBudget.@Nullable Account pushAccount;

    /** The size of the push that the container holds back, or 0. */
    private int neededBytes;

    /** What {@link #pushAccount} holds for a push that has not arrived. */
    private long reservedBytes;

    private boolean closed;

    TailChannel(ClusterClient cluster, int containerId, SegmentReader reader, DecodeQueue input) {
        this.reader = reader;
        this.input = input;
        this.connection = new OwnerConnection(cluster, containerId, false, this);
    }

    void subscribe(SegmentCursor cursor) {
        boolean wasWaiting = isWaiting();
        cursors.put(cursor.getSegmentId(), cursor);
        if (connection.isConnected() && unsubscribedIds.contains(cursor.getSegmentId())) {
            connection.reconnect("a segment was started again, and its old messages would look like a gap");
        } else if (connection.isConnected()) {
            connection.send(cursor.createSubscription());
            grantCredit();
        }
        if (!wasWaiting) {
            connection.startWaiting();
        }
    }

    /** Ends the subscription of {@code cursor}, if it has one. */
    void unsubscribe(SegmentCursor cursor) {
        if (cursors.remove(cursor.getSegmentId()) != null && connection.isConnected()) {
            unsubscribedIds.add(cursor.getSegmentId());
            connection.send(new Unsubscribe(cursor.getSegmentId()));
        }
    }

    /** Returns whether the container has credit, or will get some, without a release by the consumer. */
    boolean hasFreeWindow() {
        return queuedBytes < reader.getWindowBytes() / 2;
    }

    void close() {
        closed = true;
        cursors.clear();
        input.clear();
        connection.close();
    }

    @Override
    public boolean isWaiting() {
        return !cursors.isEmpty();
    }

    @Override
    public void onConnected() {
        creditBytes = 0;
        unsubscribedIds.clear();
        if (reader.findSharedMemory() != null) {
            connection.send(new LimitOverdraft(MAX_SHARED_OVERDRAFT_BYTES));
        }
        cursors.values().forEach(cursor -> connection.send(cursor.createSubscription()));
        grantCredit();
    }

    @Override
    public void onMessage(Message message) {
        if (message instanceof Events events) {
            input.addBlocks(events.blocks(), false, this::handleBlocks);
        } else if (message instanceof DictionaryDefined defined) {
            input.defineDictionary(defined.slot(), defined.dictionary());
        } else if (message instanceof CompressedEvents events) {
            input.addBlocks(events.payload(), true, this::handleBlocks);
        } else if (message instanceof CompactEvents events) {
            addCompactBlocks(events);
        } else if (message instanceof CreditNeeded needed) {
            input.addTask(() -> {
                neededBytes = needed.byteCount();
                grantCredit();
            });
        } else {
            input.addTask(() -> handleSubscriptionEnd(message));
        }
    }

    private void addCompactBlocks(CompactEvents events) {
        try {
            input.addBlocks(CompactBlocks.expandPayload(events.payload()), false, this::handleBlocks);
        } catch (TierstreamException exception) {
            input.addTask(() -> reader.fail(exception));
        } finally {
            events.release();
        }
    }

    private void handleSubscriptionEnd(Message message) {
        releasePushMemory(takeReservation());
        if (message instanceof TieredSlices tiered) {
            SegmentCursor cursor = cursors.remove(tiered.segmentId());
            if (cursor != null) {
                cursor.raiseStartTime(tiered.startMicros());
                reader.readSlices(cursor, tiered.slices());
            }
        } else if (message instanceof EndTimeReached reached) {
            SegmentCursor cursor = cursors.remove(reached.segmentId());
            if (cursor != null) {
                reader.handleEndTime(cursor, reached.offset());
            }
        } else if (message instanceof SegmentEnd end) {
            SegmentCursor cursor = cursors.remove(end.segmentId());
            if (cursor != null) {
                reader.handleSegmentEnd(cursor, end);
            }
        } else {
            onRejected(Failures.convertResult(message, ReadMessage.class));
        }
    }

    @Override
    public void onDisconnected() {
        input.clear();
        neededBytes = 0;
        releasePushMemory(takeReservation());
    }

    @Override
    public void onRejected(TierstreamException error) {
        reader.fail(error);
    }

    private void handleBlocks(DecodedBlocks decoded) {
        creditBytes -= decoded.getPayloadBytes();
        neededBytes = 0;
        List<SegmentCursor> endedCursors = new ArrayList<>();
        TierstreamException failure = decoded.getFailure();
        try {
            selectEvents(decoded, endedCursors);
        } catch (TierstreamException exception) {
            failure = exception;
        }
        long byteCount = decoded.getByteCount();
        queuedBytes += byteCount;
        // The listener counts the events once it has them, which for paced ones is later.
        long pacedBytes = reader.isPaced() ? takeReservation() : 0;
        long unpacedBytes = takeReservation();
        reader.deliverEvents(decoded.finishSelection(), byteCount, () -> {
            queuedBytes -= byteCount;
            releasePushMemory(pacedBytes);
            grantCredit();
        });
        releasePushMemory(unpacedBytes);
        if (failure == null) {
            endedCursors.forEach(reader::continueSegment);
        } else {
            reader.fail(failure);
        }
    }

    private void selectEvents(DecodedBlocks decoded, List<SegmentCursor> endedCursors) {
        for (DecodedBlocks.Block block : decoded.getBlocks()) {
            SegmentCursor cursor = cursors.get(block.segmentId());
            if (cursor != null) {
                decoded.selectEvents(block, cursor);
                if (cursor.isAtEnd()) {
                    unsubscribe(cursor);
                    endedCursors.add(cursor);
                }
            }
        }
    }

    /** Refills the window in steps of at least a quarter, so that grants are rare. */
    private void grantCredit() {
        long windowBytes = reader.getWindowBytes();
        if (neededBytes > Math.max(0, creditBytes + MAX_SHARED_OVERDRAFT_BYTES)
                && queuedBytes < windowBytes
                && !closed) {
            grantNeededCredit();
        }
        long grantBytes = windowBytes - queuedBytes - creditBytes;
        if (grantBytes > windowBytes / 4 && connection.isConnected()) {
            creditBytes += grantBytes;
            connection.send(new GrantCredit(grantBytes));
        }
    }

    private void grantNeededCredit() {
        if (pushAccount == null) {
            pushAccount = Objects.requireNonNull(reader.findSharedMemory()).openPushAccount();
        }
        if (pushAccount.tryReserve(neededBytes, this::grantCredit)) {
            reservedBytes += neededBytes;
            connection.send(new GrantCredit(neededBytes - creditBytes));
            creditBytes = neededBytes;
        }
    }

    private long takeReservation() {
        long byteCount = reservedBytes;
        reservedBytes = 0;
        return byteCount;
    }

    /** A reader that has closed has already emptied the account. */
    private void releasePushMemory(long byteCount) {
        if (byteCount > 0 && pushAccount != null) {
            pushAccount.addBytes(-Math.min(byteCount, pushAccount.getHeldBytes()));
        }
    }
}
