package io.tierstream.protocol.message;

import io.tierstream.protocol.schema.TypeId;
import java.util.Set;

/**
 * Keeps the controller from starting a user's change after its client has timed out. A kernel retransmits the data of a closed
 * socket for minutes, and a request token recognizes only the repeat of an attempt that has arrived.
 */
public sealed interface DeadlineMessage extends Message {
    /**
     * A request that the node handles only if it has {@code clockId}, and that clock is before {@code deadlineNanos}. Otherwise
     * the result is {@link ClockReading}, from which a client that still waits derives a new deadline.
     *
     * @param readingNanos the reading from which the deadline was derived. The client still waited after that time.
     */
    @TypeId(6)
    record ExpiringRequest(long clockId, long readingNanos, long deadlineNanos, Message body)
            implements DeadlineMessage {
        private static final Set<Class<?>> BODY_TYPES = Set.of(
                ControllerMessage.CreateStream.class,
                ControllerMessage.ConfigureStream.class,
                ControllerMessage.ScaleStream.class,
                ControllerMessage.DeclareNodeLost.class,
                ControllerMessage.SetNodeDraining.class,
                ControllerMessage.RemoveNode.class,
                ControllerMessage.ChangeVoters.class,
                ControllerMessage.FinalizeUpgrade.class,
                RetentionMessage.TruncateStream.class,
                RetentionMessage.DeleteStream.class,
                ClockMessage.ConfirmClocks.class,
                SecurityMessage.CreateToken.class);

        public static boolean needsDeadline(Message request) {
            return BODY_TYPES.contains(request.getClass());
        }

        @Override
        public void release() {
            body.release();
        }
    }

    /** A reading of one process's monotonic clock. {@code clockId} is random, and not 0. */
    @TypeId(7)
    record ClockReading(long clockId, long nanos) implements DeadlineMessage {}
}
