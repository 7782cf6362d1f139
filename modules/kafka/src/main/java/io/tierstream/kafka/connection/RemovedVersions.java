package io.tierstream.kafka.connection;

import java.nio.ByteBuffer;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * Converts version 1 of OffsetCommit and CreateTopics to and from version 2. Kafka's library has removed them, but clients that
 * do not negotiate versions, such as Sarama, send them.
 */
final class RemovedVersions {
    private static final short REMOVED_VERSION = 1;
    private static final short CONVERTED_VERSION = 2;

    private RemovedVersions() {}

    static boolean isRemoved(RequestHeader header) {
        return header.apiVersion() == REMOVED_VERSION
                && (header.apiKey() == ApiKeys.OFFSET_COMMIT || header.apiKey() == ApiKeys.CREATE_TOPICS);
    }

    static AbstractRequest parseRequest(RequestHeader header, ByteBuffer body) {
        return header.apiKey() == ApiKeys.OFFSET_COMMIT
                ? new OffsetCommitRequest(parseCommit(body), CONVERTED_VERSION)
                : AbstractRequest.parseRequest(header.apiKey(), CONVERTED_VERSION, new ByteBufferAccessor(body))
                        .request;
    }

    /** Returns the body of the response to {@code request}. */
    static ByteBuffer encodeResponse(RequestHeader request, ApiMessage response) {
        ByteBuffer body =
                MessageUtil.toByteBufferAccessor(response, CONVERTED_VERSION).buffer();
        // Version 2 of CreateTopics has added the leading field throttle_time_ms.
        return request.apiKey() == ApiKeys.CREATE_TOPICS ? body.position(Integer.BYTES) : body;
    }

    private static OffsetCommitRequestData parseCommit(ByteBuffer body) {
        var request = new OffsetCommitRequestData()
                .setGroupId((String) Type.STRING.read(body))
                .setGenerationIdOrMemberEpoch(body.getInt())
                .setMemberId((String) Type.STRING.read(body));
        for (int topicCount = body.getInt(); topicCount > 0; topicCount--) {
            var topic = new OffsetCommitRequestTopic().setName((String) Type.STRING.read(body));
            for (int partitionCount = body.getInt(); partitionCount > 0; partitionCount--) {
                var partition = new OffsetCommitRequestPartition()
                        .setPartitionIndex(body.getInt())
                        .setCommittedOffset(body.getLong());
                body.getLong(); // The commit's timestamp is ignored, like the retention time that replaces it in
                // version 2.
                topic.partitions().add(partition.setCommittedMetadata((String) Type.NULLABLE_STRING.read(body)));
            }
            request.topics().add(topic);
        }
        return request;
    }
}
