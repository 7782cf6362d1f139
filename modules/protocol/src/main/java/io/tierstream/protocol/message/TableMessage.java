package io.tierstream.protocol.message;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.schema.TypeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Small named maps in a container's state, with compare-and-set. They hold the Kafka listener's groups, offsets and
 * producer progress.   Each request is answered after a journal commit that follows its arrival.
 */
public sealed interface TableMessage extends Message {
    /** The version of a table that does not exist. */
    long ABSENT_VERSION = 0;

    /** Precedes the group id in the name of a group's table, whose offsets have the keys {@code TOPIC/PARTITION}. */
    String GROUP_TABLE_PREFIX = "kafka-group/";

    /** Precedes {@code STREAM_ID/} in the name of a table of producer progress. */
    String PRODUCER_TABLE_PREFIX = "kafka-producer/";

    /** An empty table that any writer may read, to find whether a container answers. */
    String PROBE_TABLE_NAME = PRODUCER_TABLE_PREFIX + "probe";

    /** Returns the topic of a key in a group's table, or null if the key is not that of an offset. */
    static @Nullable String findTopic(String key) {
        int separatorIndex = key.indexOf('/');
        return separatorIndex < 0 ? null : key.substring(0, separatorIndex);
    }

    /** The result is {@link Table}, without entries if the table does not exist. */
    @TypeId(192)
    record GetTable(String name) implements TableMessage {}

    @TypeId(193)
    record Table(long version, List<TableEntry> entries) implements TableMessage {}

    /**
     * Changes entries. A table without entries ceases to exist. The result is {@link TableUpdated}, or {@code FENCED}
     * unless the table has {@code expectedVersion}, which is also the answer to a repeat.
     *
     * @param timeToLiveMillis the time without an update after which the table may be dropped
     */
    @TypeId(194)
    record UpdateTable(String name, long expectedVersion, long timeToLiveMillis, List<TableEntry> entries)
            implements TableMessage {}

    @TypeId(195)
    record TableUpdated(long version) implements TableMessage {}

    /** The result is {@link TableValues}: the value at {@code key} of each table whose name has {@code namePrefix}. */
    @TypeId(196)
    record ScanTables(String namePrefix, String key) implements TableMessage {}

    /** The keys of {@code values} are table names without the prefix. */
    @TypeId(197)
    record TableValues(List<TableEntry> values) implements TableMessage {}

    /**
     * The result is {@link FoundTables}: the first {@code maxCount} tables whose name has {@code namePrefix} and that have a key with
     * {@code keyPrefix}. Of each it has those entries, and the one at {@code extraKey}.
     *
     * @param allPrincipals whether to search the tables of every principal, which only a cluster administrator's request does
     */
    @TypeId(198)
    record FindTables(String namePrefix, boolean allPrincipals, String keyPrefix, String extraKey, int maxCount)
            implements TableMessage {}

    @TypeId(199)
    record FoundTables(List<NamedTable> tables) implements TableMessage {}

    /** {@code name} lacks the prefix. With {@code allPrincipals} on a secured cluster, it starts with the principal and a slash. */
    record NamedTable(String name, List<TableEntry> entries) {}

    /** A null {@code value} is absent, or an offset that the client may not read; in an update, it removes the entry. */
    record TableEntry(String key, @Nullable Bytes value) {}
}
