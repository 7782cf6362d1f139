package io.tierstream.client.writer;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.tierstream.protocol.model.SegmentInfo;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Divides a writer's buffer among containers, so that a slow one cannot fill it and block the keys of the others. The first quarter is
 * shared. Beyond it, each event is charged to its container, which may hold four times the free space. So one
 * stalled container leaves at least 15% of the buffer, and ten leave 2%.
 *
 * <p>One thread at a time calls it, and the loop releases bytes concurrently.
 */
final class BufferCredits {
    private static final int SHARED_DIVISOR = 4;
    private static final int FREE_SPACE_FACTOR = 4;

    private final long bufferBytes;
    private final Account total = new Account();
    private final IntObjectMap<Account> accountsByContainerId = new IntObjectHashMap<>(2);

    /** Bytes that the appending thread charges and the loop releases. */
    static final class Account {
        private final AtomicLong releasedBytes = new AtomicLong();
        private long chargedBytes;
        private long observedReleasedBytes;

        void releaseBytes(long byteCount) {
            releasedBytes.setRelease(releasedBytes.getPlain() + byteCount); // Only the loop writes it.
        }

        /** Returns an upper bound, without reading what the loop writes. */
        private long estimateBytes() {
            return chargedBytes - observedReleasedBytes;
        }

        private long readBytes() {
            observedReleasedBytes = releasedBytes.get();
            return estimateBytes();
        }
    }

    BufferCredits(long bufferBytes) {
        this.bufferBytes = bufferBytes;
    }

    /** Returns at least the bytes of the pending events. */
    long estimatePendingBytes() {
        return total.estimateBytes();
    }

    long readPendingBytes() {
        return total.readBytes();
    }

    /** Releases completed events from the whole buffer. Each releases its container's account itself. Called on the loop. */
    void releaseBytes(long byteCount) {
        total.releaseBytes(byteCount);
    }

    /** Returns whether the buffer admits an event. An empty one admits any. */
    boolean hasSpace(EncodedEvent event) {
        int eventBytes = event.getBufferBytes();
        if (isSharedSpace(eventBytes) || total.readBytes() == 0) {
            return true;
        }
        long freeBytes = bufferBytes - total.estimateBytes() - eventBytes;
        if (freeBytes < 0) {
            return false;
        }
        Account account = findAccount(event);
        return account == null || account.readBytes() <= FREE_SPACE_FACTOR * freeBytes;
    }

    /** Charges an admitted event, and returns the account of its container if that was charged too. */
    @Nullable
    Account chargeEvent(EncodedEvent event) {
        Account account = findAccount(event);
        if (account != null) {
            account.chargedBytes += event.getBufferBytes();
        }
        chargeBytes(event.getBufferBytes());
        return account;
    }

    void chargeBytes(int byteCount) {
        total.chargedBytes += byteCount;
    }

    /** Names the range and container of an event that was not admitted, with the bytes that they hold. */
    String describeLimit(EncodedEvent event) {
        SegmentInfo segment = event.getSegment();
        Account account = findAccount(event);
        return "the key is in range=%s of containerId=%d; pendingBytes=%d%s"
                .formatted(
                        segment.range(),
                        segment.containerId(),
                        total.estimateBytes(),
                        account == null ? "" : ", of which that container holds at least " + account.readBytes());
    }

    private boolean isSharedSpace(int eventBytes) {
        return total.estimateBytes() + eventBytes <= bufferBytes / SHARED_DIVISOR;
    }

    private @Nullable Account findAccount(EncodedEvent event) {
        if (isSharedSpace(event.getBufferBytes()) || !event.getSegments().hasSeveralContainers()) {
            return null;
        }
        int containerId = event.getSegment().containerId();
        Account account = accountsByContainerId.get(containerId);
        if (account == null) {
            account = new Account();
            accountsByContainerId.put(containerId, account);
        }
        return account;
    }
}
