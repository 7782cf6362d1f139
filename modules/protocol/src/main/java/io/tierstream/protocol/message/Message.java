package io.tierstream.protocol.message;

import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.schema.TypeId;

/**
 * A wire message, encoded by {@code RecordCodec}. Type ids: 1-9 here and deadlines, 10-19 append, 20-39 read, 40-69 journal, 70-99
 * segment administration, 100-159 controller, 160-189 reader groups, 190-199 partitions and tables, 200-229 retention and restore, 240-259 security,
 * 280-289 clocks, 340-359 Iceberg tables, 940-959 fingerprints, 1380-1389 latest events, 1420-1429 topics.
 */
public sealed interface Message
        permits Message.Request,
                Message.Response,
                Message.Success,
                Message.Failure,
                Message.ExpectCluster,
                AppendMessage,
                FingerprintMessage,
                LatestMessage,
                ReadMessage,
                JournalMessage,
                SegmentMessage,
                GroupMessage,
                RetentionMessage,
                ClockMessage,
                DeadlineMessage,
                RestoreMessage,
                PartitionMessage,
                TableMessage,
                TopicMessage,
                IcebergMessage,
                FenceMessage,
                MetricsMessage,
                SecurityMessage,
                ControllerMessage {
    /** Releases the payload, if the message has one. */
    default void release() {}

    /** Asks for exactly one {@link Response} with the same {@code requestId}. Responses may be reordered. */
    @TypeId(1)
    record Request(long requestId, Message body) implements Message {
        @Override
        public void release() {
            body.release();
        }
    }

    /** Answers a {@link Request} with its documented result, or with a {@link Failure}. */
    @TypeId(2)
    record Response(long requestId, Message body) implements Message {
        @Override
        public void release() {
            body.release();
        }
    }

    /** The result of a request that returns no value. */
    @TypeId(3)
    record Success() implements Message {}

    /** The result of a failed request. Outside a {@link Response}, the reason for closing the connection. */
    @TypeId(4)
    record Failure(ErrorCode code, String message) implements Message {
        public static Failure of(TierstreamException exception) {
            return new Failure(exception.getCode(), String.valueOf(exception.getMessage()));
        }

        public TierstreamException toException() {
            return new TierstreamException(code, message);
        }
    }

    /**
     * Tells a container or a controller the cluster that the sender's ids and epochs belong to. A node of another cluster,
     * which may have taken over the address, acts on no later message of the connection. It has no response.
     */
    @TypeId(5)
    record ExpectCluster(String clusterId) implements Message {
        /** Returns the refusal. It is retryable, because the expected cluster may still run at other addresses. */
        public TierstreamException createMismatchException(String actualClusterId) {
            return new TierstreamException(
                    ErrorCode.UNAVAILABLE,
                    "the node belongs to clusterId=%s, expected clusterId=%s".formatted(actualClusterId, clusterId));
        }
    }
}
