package io.tierstream.kafkapeer;

import io.tierstream.client.Event;
import io.tierstream.client.EventReader;
import io.tierstream.client.EventWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** One Kafka consumer that follows some partitions from their start, as a reader of the checker. Not thread-safe. */
final class PartitionReader implements EventReader {
    private final KafkaConsumer<byte[], byte[]> consumer;

    PartitionReader(Map<String, String> settings, List<TopicPartition> partitions) {
        consumer = new KafkaConsumer<>(
                new HashMap<String, Object>(settings), new ByteArrayDeserializer(), new ByteArrayDeserializer());
        consumer.assign(partitions);
        partitions.forEach(consumer::position); // Waits until the partition has a leader.
    }

    @Override
    public List<Event> poll(Duration timeout) {
        List<Event> events = new ArrayList<>();
        for (ConsumerRecord<byte[], byte[]> record : consumer.poll(timeout)) {
            events.add(new Event(
                    record.key(),
                    record.value(),
                    List.of(),
                    EventWriter.NO_EVENT_TIME,
                    0,
                    record.partition(),
                    record.offset()));
        }
        return events;
    }

    @Override
    public boolean isEndOfStream() {
        return false;
    }

    @Override
    public void close() {
        consumer.close();
    }
}
