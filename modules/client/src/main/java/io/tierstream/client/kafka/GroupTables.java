package io.tierstream.client.kafka;

import io.tierstream.protocol.message.TableMessage;
import io.tierstream.protocol.message.TableMessage.TableEntry;
import java.util.List;
import java.util.stream.Stream;

/** The layout of the table of a Kafka consumer group: one {@link GroupSnapshot}, and a {@link CommittedOffset} for each partition. */
public final class GroupTables {
    public static final int CONTAINER_ID = 0;
    public static final String TABLE_PREFIX = TableMessage.GROUP_TABLE_PREFIX;

    private GroupTables() {}

    public static String formatKey(String topic, int partition) {
        return formatKeyPrefix(topic) + partition;
    }

    static String formatKeyPrefix(String topic) {
        return topic + "/";
    }

    /** Omits the offsets that the token may not read, and those under another key than their own, whose right was not checked. */
    public static List<CommittedOffset> decodeOffsets(List<TableEntry> entries) {
        return entries.stream()
                .filter(entry -> entry.value() != null && TableMessage.findTopic(entry.key()) != null)
                .flatMap(entry -> Stream.of(TableCodec.decode(CommittedOffset.class, entry))
                        .filter(offset -> entry.key().equals(formatKey(offset.topic(), offset.partition()))))
                .toList();
    }

    static int countMembers(List<TableEntry> entries) {
        return entries.stream()
                .filter(entry -> entry.key().equals(GroupSnapshot.TABLE_KEY))
                .mapToInt(entry ->
                        TableCodec.decode(GroupSnapshot.class, entry).members().size())
                .sum();
    }
}
