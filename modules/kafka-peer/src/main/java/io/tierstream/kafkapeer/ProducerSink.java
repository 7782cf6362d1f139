package io.tierstream.kafkapeer;

import io.tierstream.bench.load.EventSink;
import io.tierstream.client.AppendCallback;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** One Kafka producer, as a writer of the generator. */
final class ProducerSink implements EventSink {
    private final KafkaProducer<byte[], byte[]> producer;
    private final String topic;

    ProducerSink(Map<String, String> settings, String topic) {
        this.producer = new KafkaProducer<>(
                new HashMap<String, Object>(settings), new ByteArraySerializer(), new ByteArraySerializer());
        this.topic = topic;
        producer.partitionsFor(topic); // Fetches the metadata before the run.
    }

    @Override
    public void append(byte[] key, byte[] value, AppendCallback callback, long context) {
        // The producer copies the value into a batch before it returns.
        producer.send(
                new ProducerRecord<>(topic, key, value),
                (_, failure) -> callback.onComplete(
                        context,
                        failure == null
                                ? null
                                : new TierstreamException(ErrorCode.INTERNAL, failure.toString(), failure)));
    }

    @Override
    public void flush() {
        producer.flush();
    }

    void close() {
        producer.close(Duration.ZERO);
    }
}
