package io.tierstream.protocol.model;

import io.tierstream.protocol.schema.Since;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The identity and settings of a stream.
 *
 * @param streamId never reused
 * @param configVersion increases with each update, so that a delayed message cannot restore older settings
 * @param nonce a random number that distinguishes the stream from those with its id in other clusters, and that a restore
 *     keeps. It is positive if the stream was created with format version 3 or later, and otherwise negative, or 0 if unknown.
 * @param storedTopic null before format version 4
 * @param truncationMicros the latest start time that a truncation has set before its events could expire, or 0
 */
public record StreamInfo(
        long streamId,
        String name,
        StreamConfig config,
        long configVersion,
        @Since(3) long nonce,
        @Since(4) @Nullable Topic storedTopic,
        @Since(value = 5, ignorable = true) long truncationMicros) {

    /** Sorts the states of one stream by age. Retention keeps the version, on which updates are conditional, and only raises values. */
    public static final Comparator<StreamInfo> VERSION_ORDER = Comparator.comparingLong(StreamInfo::configVersion)
            .thenComparingLong(info -> info.getTopic().expiredEnds().stream()
                    .mapToLong(Topic.ExpiredEnd::endOffset)
                    .sum())
            .thenComparingLong(StreamInfo::truncationMicros);

    /** Describes a stream for which no truncation has waited. */
    public StreamInfo(
            long streamId,
            String name,
            StreamConfig config,
            long configVersion,
            long nonce,
            @Nullable Topic storedTopic) {
        this(streamId, name, config, configVersion, nonce, storedTopic, 0);
    }

    /** Describes a stream from before format version 4. */
    public StreamInfo(long streamId, String name, StreamConfig config, long configVersion, long nonce) {
        this(streamId, name, config, configVersion, nonce, null);
    }

    /** Describes a stream whose nonce is unknown. */
    public StreamInfo(long streamId, String name, StreamConfig config, long configVersion) {
        this(streamId, name, config, configVersion, 0);
    }

    public StreamInfo withNonce(long newNonce) {
        return new StreamInfo(streamId, name, config, configVersion, newNonce, storedTopic, truncationMicros);
    }

    /** Returns the number of partitions that Kafka clients see. */
    public int countPartitions() {
        return config.isPartitioned() ? config.partitionCount() : getTopic().countPartitions(getTopicKeys());
    }

    /** Returns how Kafka clients see a prefix topic of this stream: with its name in place of the stream's. */
    public StreamInfo asPrefixTopic(PrefixTopic topic) {
        return new StreamInfo(streamId, topic.name(), config, configVersion, nonce, storedTopic, truncationMicros);
    }

    /** Returns this stream and its prefix topics. */
    public List<StreamInfo> listTopics() {
        return Stream.concat(Stream.of(this), getTopic().prefixTopics().stream().map(this::asPrefixTopic))
                .toList();
    }

    /** Returns null unless this is a result of {@link #asPrefixTopic}. */
    public @Nullable PrefixTopic findOwnPrefixTopic() {
        return getTopic().findPrefixTopic(name);
    }

    /** Returns the routing bytes of the events that Kafka clients see. */
    public KeyRange getTopicKeys() {
        PrefixTopic topic = findOwnPrefixTopic();
        return topic == null ? KeyRange.ALL : KeyRange.ofPrefix(topic.keyPrefix());
    }

    public Topic getTopic() {
        return Objects.requireNonNullElse(storedTopic, Topic.LEGACY);
    }

    /** Returns the next version of the settings. */
    public StreamInfo withSettings(StreamConfig newConfig, Topic newTopic) {
        return new StreamInfo(streamId, name, newConfig, configVersion + 1, nonce, newTopic, truncationMicros);
    }

    public StreamInfo withExpiredEnds(List<Topic.ExpiredEnd> changes) {
        return new StreamInfo(
                streamId, name, config, configVersion, nonce, getTopic().withExpiredEnds(changes), truncationMicros);
    }

    public StreamInfo withTruncation(long timeMicros) {
        return new StreamInfo(
                streamId, name, config, configVersion, nonce, storedTopic, Math.max(timeMicros, truncationMicros));
    }

    /** Returns whether {@code otherNonce} can be this stream's. Only a stream that precedes version 3 can have an unknown one. */
    public boolean matchesNonce(long otherNonce) {
        return nonce == otherNonce || Math.max(nonce, otherNonce) == 0;
    }

    public TierstreamException createDeletedException() {
        return new TierstreamException(
                ErrorCode.STREAM_NOT_FOUND, "stream='%s' with streamId=%d has been deleted".formatted(name, streamId));
    }
}
