package io.tierstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierstream.protocol.model.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;

/** Sends single requests to a chosen node, to repeat and reorder batches as a producer does after a failure. */
record RawKafkaClient(Address address) {
    private static final short PRODUCE_VERSION = 8;
    private static final List<Errors> TEMPORARY_ERRORS =
            List.of(Errors.REQUEST_TIMED_OUT, Errors.NOT_LEADER_OR_FOLLOWER, Errors.UNKNOWN_TOPIC_OR_PARTITION);

    long initProducerId() {
        var request = new InitProducerIdRequestData().setTransactionalId(null).setTransactionTimeoutMs(1000);
        return ((InitProducerIdResponse) sendRequest(new InitProducerIdRequest.Builder(request).build((short) 4)))
                .data()
                .producerId();
    }

    /** Repeats {@link #produceOnce} until the answer is not a retryable error. A node that has paused closes the connection instead. */
    PartitionProduceResponse produce(String topic, long producerId, int epoch, int firstSequence, int recordCount) {
        var result = new AtomicReference<PartitionProduceResponse>();
        KafkaClients.waitUntil("an answer from " + address, () -> {
            try {
                result.set(produceOnce(topic, producerId, epoch, firstSequence, recordCount));
            } catch (DisconnectException _) {
                return false;
            }
            return result.get().errorCode() != Errors.NOT_LEADER_OR_FOLLOWER.code()
                    && result.get().errorCode() != Errors.REQUEST_TIMED_OUT.code();
        });
        return result.get();
    }

    /** Sends a batch whose keys and values are its sequences. */
    PartitionProduceResponse produceOnce(String topic, long producerId, int epoch, int firstSequence, int recordCount) {
        SimpleRecord[] records = IntStream.range(firstSequence, firstSequence + recordCount)
                .mapToObj(sequence -> String.valueOf(sequence).getBytes(UTF_8))
                .map(text -> new SimpleRecord(text, text))
                .toArray(SimpleRecord[]::new);
        return produce(
                topic,
                MemoryRecords.withIdempotentRecords(
                        Compression.NONE, producerId, (short) epoch, firstSequence, records));
    }

    PartitionProduceResponse produce(String topic, MemoryRecords records) {
        var response = (ProduceResponse) sendRequest(createProduceRequest(topic, records));
        return response.data()
                .responses()
                .iterator()
                .next()
                .partitionResponses()
                .getFirst();
    }

    PartitionProduceResponse produceUntilFinal(String topic, MemoryRecords records) {
        var response = new AtomicReference<PartitionProduceResponse>();
        KafkaClients.waitUntil("a final answer from " + address, () -> {
            response.set(produce(topic, records));
            return !TEMPORARY_ERRORS.contains(Errors.forCode(response.get().errorCode()));
        });
        return response.get();
    }

    Socket openSocket() throws IOException {
        var socket = new Socket(address.host(), address.port());
        socket.setSoTimeout((int) KafkaClients.TIMEOUT.toMillis());
        return socket;
    }

    /** Returns a request with its length. Its client id is {@code topic}, since Kafka's quotas apply to client ids. */
    static byte[] encodeBatch(String topic, int acks, MemoryRecords records) {
        ProduceRequestData request = createProduceRequest(topic, records).data().setAcks((short) acks);
        return encodeRequest(new ProduceRequest(request, PRODUCE_VERSION), topic);
    }

    static byte[] encodeMetadataRequest() {
        return encodeRequest(MetadataRequest.Builder.allTopics().build((short) 8), "raw");
    }

    private static byte[] encodeRequest(AbstractRequest request, String clientId) {
        ByteBuffer frame =
                request.serializeWithHeader(new RequestHeader(request.apiKey(), request.version(), clientId, 1));
        return ByteBuffer.allocate(Integer.BYTES + frame.remaining())
                .putInt(frame.remaining())
                .put(frame)
                .array();
    }

    /** Sends a batch, and closes the connection without waiting for the answer, as a producer does at its timeout. */
    void abandonBatch(String topic, MemoryRecords records) {
        try (Socket socket = openSocket()) {
            socket.getOutputStream().write(encodeBatch(topic, -1, records));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static ProduceRequest createProduceRequest(String topic, MemoryRecords records) {
        var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs((int) KafkaClients.TIMEOUT.toMillis());
        request.topicData()
                .add(new TopicProduceData()
                        .setName(topic)
                        .setPartitionData(List.of(new PartitionProduceData().setRecords(records))));
        return new ProduceRequest(request, PRODUCE_VERSION);
    }

    /** Sends {@code frame} after its length, and returns the response, or null if the node closes the connection. */
    ByteBuffer sendFrame(int length, byte[] frame) {
        try (Socket socket = openSocket()) {
            writeFrame(socket, length, frame);
            byte[] prefix = socket.getInputStream().readNBytes(Integer.BYTES);
            return prefix.length == 0
                    ? null
                    : ByteBuffer.wrap(socket.getInputStream()
                            .readNBytes(ByteBuffer.wrap(prefix).getInt()));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static void writeFrame(Socket socket, int length, byte[] frame) throws IOException {
        socket.getOutputStream()
                .write(ByteBuffer.allocate(Integer.BYTES + frame.length)
                        .putInt(length)
                        .put(frame)
                        .array());
    }

    private static RequestHeader createHeader(AbstractRequest request) {
        return new RequestHeader(request.apiKey(), request.version(), "raw", 1);
    }

    AbstractResponse sendRequest(AbstractRequest request) {
        RequestHeader header = createHeader(request);
        byte[] frame = Utils.toArray(request.serializeWithHeader(header));
        ByteBuffer response = sendFrame(frame.length, frame);
        if (response == null) {
            throw new DisconnectException("address=" + address + " closed the connection without an answer");
        }
        return AbstractResponse.parseResponse(response, header);
    }
}
