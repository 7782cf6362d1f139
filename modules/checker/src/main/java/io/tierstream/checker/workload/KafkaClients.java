package io.tierstream.checker.workload;

import io.tierstream.checker.cluster.Endpoints;
import io.tierstream.checker.cluster.Security;
import io.tierstream.checker.history.Delivery;
import io.tierstream.checker.history.Position;
import io.tierstream.checker.history.Promise;
import io.tierstream.checker.history.ReadHistory;
import io.tierstream.checker.history.RunClock;
import io.tierstream.checker.history.Selection;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.PrefixTopic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Produces and consumes with Apache Kafka's Java client. */
final class KafkaClients {
    static final int REQUEST_TIMEOUT_MILLIS = 5_000;
    static final int MAX_REQUEST_BYTES = 2 << 20;
    static final List<String> COMPRESSION_TYPES = List.of("none", "gzip", "snappy", "lz4", "zstd");

    private static final String TOPIC_KEY_PREFIX = EventSource.COMMON_KEY_PREFIX + "3/";

    private KafkaClients() {}

    /** Returns the prefix topic that each ordered stream has. */
    static PrefixTopic getPrefixTopic(String streamName) {
        return new PrefixTopic(streamName + ".region", Bytes.ofUtf8(TOPIC_KEY_PREFIX));
    }

    /** Runs an idempotent producer. It retries without limit, because Kafka permits a gap after an expired batch. */
    static void runProducer(ClientContext context, double eventsPerSecond) {
        Map<String, Object> settings = createSettings(context.endpoints());
        settings.put("enable.idempotence", true);
        settings.put("compression.type", context.chooseElement(COMPRESSION_TYPES));
        settings.put("max.request.size", MAX_REQUEST_BYTES);
        settings.put("max.block.ms", Integer.MAX_VALUE);
        settings.put("delivery.timeout.ms", Integer.MAX_VALUE);
        var source = new EventSource(context.stream(), context.random(), eventsPerSecond, EventCodec.MetadataKind.FULL);
        try (var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            while (context.isRunning()) {
                source.awaitEvents(10).forEach(event -> sendEvent(context, producer, event));
            }
        }
    }

    /**
     * Runs an idempotent producer whose batches expire during most faults, after which it changes its epoch. It sends one event at
     * a time, and continues with new keys after a failure, so that no key has a gap.
     */
    static void runExpiringProducer(ClientContext context) {
        Map<String, Object> settings = createSettings(context.endpoints());
        settings.put("enable.idempotence", true);
        settings.put("max.request.size", MAX_REQUEST_BYTES);
        settings.put("request.timeout.ms", 500);
        settings.put("delivery.timeout.ms", 1_000);
        try (var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            while (context.isRunning()) {
                var source = new EventSource(context.stream(), context.random(), 1, EventCodec.MetadataKind.FULL);
                EventSource.SentEvent event;
                do {
                    RunClock.sleepMillis(10);
                    event = source.createEvent(RunClock.getMicros());
                    sendEvent(context, producer, event);
                    producer.flush();
                } while (context.isRunning() && event.key().getConfirmedCount() > event.index());
            }
        }
    }

    private static void sendEvent(
            ClientContext context, KafkaProducer<byte[], byte[]> producer, EventSource.SentEvent event) {
        var record = new ProducerRecord<>(
                context.getStreamName(),
                event.getKeyBytes() == null ? Integer.valueOf(0) : null, // Otherwise it is random, and has no order.
                event.metadata().eventTimeMicros() / 1_000,
                event.getKeyBytes(),
                event.value());
        event.metadata().toNativeHeaders().forEach(header -> record.headers().add(header.name(), header.value()));
        producer.send(record, (result, exception) -> {
            if (exception != null) {
                context.recordFailure(exception);
                return;
            }
            event.recordAcknowledgement();
            if (result.hasOffset()) {
                event.key().recordPosition(event.index(), new Position.Kafka(result.partition(), result.offset()));
            }
        });
    }

    /** Runs the only member of a consumer group, so that no replaced member can return a committed record. */
    static void runGroupMember(ClientContext context, ReadHistory group) {
        Map<String, ReadHistory.IndexRange> uncommittedRanges = new HashMap<>();
        try (var consumer = createConsumer(context, createGroupSettings(context))) {
            var progress = new KafkaMemberProgress(context.history(), group, uncommittedRanges);
            consumer.subscribe(List.of(context.getStreamName()), progress);
            GroupMembers.consumeEvents(
                    context,
                    group,
                    () -> pollRecords(context, consumer, group, Map.of(), progress::recordPoll),
                    () -> progress.commitOffsets(consumer),
                    uncommittedRanges);
        } finally {
            group.recordUncommittedEvents(uncommittedRanges); // It leaves without committing its last polls.
        }
    }

    /**
     * Runs one of several members, whose joins and departures rebalance the group. Its commits are not recorded, because a replaced
     * member can still return a record that another has committed.
     */
    static void runRebalancingMember(ClientContext context, ReadHistory group) {
        group.recordMemberFailure();
        try (var consumer = createConsumer(context, createGroupSettings(context))) {
            consumer.subscribe(List.of(context.getStreamName()));
            long leaveMicros = context.chooseDeadlineMicros(Duration.ofSeconds(40));
            while (context.isRunning() ? RunClock.getMicros() < leaveMicros : !group.hasReachedTail()) {
                if (!pollRecords(context, consumer, group, Map.of()).isEmpty()
                        && context.random().nextInt(20) == 0) {
                    context.tryOperation(consumer::commitSync);
                }
            }
        }
    }

    private static Map<String, Object> createGroupSettings(ClientContext context) {
        return Map.of(
                "group.id",
                context.getStreamName() + "-" + context.name(),
                "auto.offset.reset",
                "earliest",
                "session.timeout.ms",
                4_000,
                "heartbeat.interval.ms",
                1_000,
                "max.poll.interval.ms",
                20_000);
    }

    /** Reads up to the latest offsets, from the earliest ones or from the latest ones of a second before. */
    static ReadHistory readToLatestOffsets(ClientContext context, boolean isFromTail) {
        return readToLatestOffsets(context, isFromTail ? Selection.ALL.withFromTail() : Selection.ALL, 0);
    }

    /** Does {@link #readToLatestOffsets} on the prefix topic. The stream must have one partition, so that both number it equally. */
    static void readPrefixTopic(ClientContext context, boolean isFromTail) {
        Selection selection = Selection.ALL.withKeys(TOPIC_KEY_PREFIX, false);
        readToLatestOffsets(context, isFromTail ? selection.withFromTail() : selection, 0);
    }

    /** Reads a stream that has been restored once. Each partition skips the same number of offsets, which depends on {@code clusterId}. */
    static ReadHistory readRestoredPartitions(ClientContext context, String clusterId) {
        long clusterHash = (Generations.computeFirstSegmentId(1, clusterId) >> 24) & 0xFFFF;
        return readToLatestOffsets(context, Selection.ALL, (1L << 47) + (clusterHash << 30));
    }

    private static ReadHistory readToLatestOffsets(
            ClientContext context, Selection selection, long skippedOffsetCount) {
        var attempt = new ReadAttempt(context, selection);
        boolean isFromTail = selection.isFromTail();
        boolean hasAllKeys = selection.keyText().isEmpty();
        String topicName = hasAllKeys
                ? context.getStreamName()
                : getPrefixTopic(context.getStreamName()).name();
        try (var consumer = createConsumer(context, Map.of("auto.offset.reset", "none"))) {
            List<TopicPartition> partitions = consumer.partitionsFor(topicName).stream()
                    .map(partition -> new TopicPartition(partition.topic(), partition.partition()))
                    .toList();
            consumer.assign(partitions);
            long requestMicros = RunClock.getMicros();
            Map<TopicPartition, Long> startOffsets =
                    isFromTail ? consumer.endOffsets(partitions) : consumer.beginningOffsets(partitions);
            startOffsets.forEach(consumer::seek);
            ReadHistory read = attempt.getOrAddRead(ReadHistory.Kind.READER, RunClock.getIntervalSince(requestMicros));
            RunClock.sleepMillis(isFromTail ? 1_000 : 0);
            requestMicros = RunClock.getMicros();
            Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
            pollToOffsets(context, consumer, read, endOffsets);
            if (hasAllKeys) {
                context.history()
                        .recordObservation(
                                Promise.SAME_POSITION,
                                "record count from offsets=%s to offsets=%s".formatted(startOffsets, endOffsets),
                                partitions.stream()
                                        .mapToLong(partition -> endOffsets.getOrDefault(partition, 0L)
                                                - startOffsets.getOrDefault(partition, 0L)
                                                - skippedOffsetCount)
                                        .sum(),
                                read.getDeliveryCount());
            }
            read.recordEnd(RunClock.getIntervalSince(requestMicros));
            return read;
        } catch (RequestException exception) {
            throw attempt.recordExpiry(exception);
        }
    }

    private static void pollToOffsets(
            ClientContext context,
            KafkaConsumer<byte[], byte[]> consumer,
            ReadHistory read,
            Map<TopicPartition, Long> endOffsets) {
        try {
            while (endOffsets.entrySet().stream().anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
                pollRecords(context, consumer, read, endOffsets);
            }
        } catch (OffsetOutOfRangeException exception) {
            Map<TopicPartition, Long> startOffsets = consumer.beginningOffsets(exception.partitions());
            boolean haveExpired = exception.offsetOutOfRangePartitions().entrySet().stream()
                    .allMatch(offset -> offset.getValue() < startOffsets.getOrDefault(offset.getKey(), 0L));
            throw haveExpired
                    ? new RequestException(ErrorCode.DATA_EXPIRED.name(), false, exception.toString())
                    : exception;
        }
    }

    static Map<String, Object> createSettings(Endpoints endpoints) {
        Map<String, Object> settings = new HashMap<>(Security.getKafkaSettings(endpoints.credentials()));
        settings.put("bootstrap.servers", endpoints.kafkaEndpoints());
        settings.put("request.timeout.ms", REQUEST_TIMEOUT_MILLIS);
        return settings;
    }

    private static KafkaConsumer<byte[], byte[]> createConsumer(
            ClientContext context, Map<String, Object> extraSettings) {
        Map<String, Object> settings = createSettings(context.endpoints());
        settings.putAll(extraSettings);
        settings.put("enable.auto.commit", false);
        return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    /** Polls once, and records the events, except those at or after an entry of {@code endOffsets}. */
    private static List<Delivery> pollRecords(
            ClientContext context,
            KafkaConsumer<byte[], byte[]> consumer,
            ReadHistory read,
            Map<TopicPartition, Long> endOffsets) {
        return pollRecords(context, consumer, read, endOffsets, _ -> {});
    }

    private static List<Delivery> pollRecords(
            ClientContext context,
            KafkaConsumer<byte[], byte[]> consumer,
            ReadHistory read,
            Map<TopicPartition, Long> endOffsets,
            Consumer<ConsumerRecords<byte[], byte[]>> pollListener) {
        long requestMicros = RunClock.getMicros();
        ConsumerRecords<byte[], byte[]> records = consumer.poll(Duration.ofMillis(100));
        pollListener.accept(records);
        List<Delivery> deliveries = new ArrayList<>();
        for (ConsumerRecord<byte[], byte[]> record : records) {
            if (record.offset()
                    < endOffsets.getOrDefault(new TopicPartition(record.topic(), record.partition()), Long.MAX_VALUE)) {
                deliveries.add(decodeRecord(context, record));
                read.recordDelivery(deliveries.getLast(), RunClock.getIntervalSince(requestMicros));
            }
        }
        return deliveries;
    }

    private static Delivery decodeRecord(ClientContext context, ConsumerRecord<byte[], byte[]> record) {
        List<Map.Entry<String, String>> headers = Arrays.stream(record.headers().toArray())
                .map(header -> Map.entry(header.key(), EventCodec.decodeText(header.value())))
                .toList();
        var metadata = new EventCodec.Metadata(record.timestamp() * 1_000, headers);
        return EventCodec.decodeDelivery(
                context.getStreamName(),
                EventCodec.decodeText(record.key()),
                record.value(),
                metadata,
                new Position.Kafka(record.partition(), record.offset()));
    }
}
