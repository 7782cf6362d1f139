package io.tierstream.store.table;

import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.TableMessage;
import io.tierstream.protocol.message.TableMessage.FindTables;
import io.tierstream.protocol.message.TableMessage.FoundTables;
import io.tierstream.protocol.message.TableMessage.GetTable;
import io.tierstream.protocol.message.TableMessage.ScanTables;
import io.tierstream.protocol.message.TableMessage.Table;
import io.tierstream.protocol.message.TableMessage.TableEntry;
import io.tierstream.protocol.message.TableMessage.TableUpdated;
import io.tierstream.protocol.message.TableMessage.TableValues;
import io.tierstream.protocol.message.TableMessage.UpdateTable;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ClusterView.PendingRestore;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.TokenInfo;
import io.tierstream.protocolserver.security.SharedNames;
import io.tierstream.store.group.GroupLog;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.state.StoreRecord;
import io.tierstream.store.state.TableCatalog;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the tables of a recovered container. Confined to the container's event loop.
 *
 * @param restorePending whether tables, or the topics that they name, may yet be restored. A Kafka consumer would take
 *     their absence for "no offset", so only the query for monitoring is answered.
 */
public record KeyValueTableService(ContainerContext context, boolean restorePending) {
    private static final Logger LOGGER = LoggerFactory.getLogger(KeyValueTableService.class);

    /** Every checkpoint repeats the tables. */
    private static final long MAX_CONTAINER_BYTES = 32 << 20;

    private static final long MAX_TABLE_BYTES = 8 << 20;

    /** An owner may hold this multiple of the container's free bytes, so it cannot take the space of the others. */
    private static final int MAX_OWNER_TO_FREE_RATIO = 7;

    /** New tables are refused earlier, so that existing ones can still grow. */
    private static final int MAX_OWNER_TO_FREE_RATIO_AT_CREATION = 3;

    /** In a principal's Kafka group until its next update: a client without a token has since created a group of its name. */
    private static final String SUPERSEDED_KEY = ":superseded";

    /** Returns the result of {@code request}, which the caller sends after an ownership check. */
    public Message executeRequest(TableMessage request) {
        if (restorePending && !(request instanceof FindTables)) {
            throw PendingRestore.createRefusal();
        }
        TableCatalog tables = context.state().getTables();
        return switch (request) {
            case GetTable(String name) -> getTable(tables, name);
            case ScanTables(String namePrefix, String key) -> new TableValues(tables.scanTables(namePrefix, key));
            case FindTables query -> new FoundTables(tables.findTables(query));
            case UpdateTable update -> updateTable(tables, update);
            case Table _, TableUpdated _, TableValues _, FoundTables _ ->
                new Failure(ErrorCode.INVALID_ARGUMENT, request.getClass().getSimpleName() + " is not a request");
        };
    }

    /**
     * Without security, an application continues its Kafka group in a new table without an owner, so the principals' tables of
     * that name become stale. Their versions cannot show this, since a secured cluster may use both kinds of table at once.
     */
    public Message executeUpdateWithoutToken(UpdateTable update) {
        Message result = executeRequest(update);
        if (result instanceof TableUpdated(long version)
                && version != TableMessage.ABSENT_VERSION
                && update.expectedVersion() == TableMessage.ABSENT_VERSION
                && update.name().startsWith(TableMessage.GROUP_TABLE_PREFIX)) {
            TableCatalog tables = context.state().getTables();
            List<TableEntry> marker = List.of(new TableEntry(SUPERSEDED_KEY, Bytes.EMPTY));
            for (String owner : tables.listOwners()) {
                String name = owner + TokenInfo.OWNER_SEPARATOR + update.name();
                long ownVersion = tables.getVersion(name);
                if (ownVersion != TableMessage.ABSENT_VERSION && SharedNames.findSharedTableName(name) != null) {
                    context.writer()
                            .appendRecord(new StoreRecord.TableChanged(
                                    new UpdateTable(name, ownVersion, update.timeToLiveMillis(), marker)));
                }
            }
        }
        return result;
    }

    /** Returns whether {@code update} only removes entries, of which some exist. A full journal admits it. */
    public static boolean isRemoval(TableCatalog tables, UpdateTable update) {
        return update.entries().stream().allMatch(entry -> entry.value() == null) && tables.computeGrowth(update) < 0;
    }

    private static Message getTable(TableCatalog tables, String name) {
        String sharedName = SharedNames.findSharedTableName(name);
        if (sharedName != null
                && (tables.getVersion(name) == TableMessage.ABSENT_VERSION || tables.hasEntry(name, SUPERSEDED_KEY))
                && tables.getVersion(sharedName) != TableMessage.ABSENT_VERSION) {
            TierstreamException refusal = SharedNames.createRefusal(
                    "group.id", sharedName.substring(TableMessage.GROUP_TABLE_PREFIX.length()));
            LOGGER.warn("Refusing table='{}': {}", name, refusal.getMessage()); // Kafka's response has only a code.
            return Failure.of(refusal);
        }
        return tables.getTable(name);
    }

    private Message updateTable(TableCatalog tables, UpdateTable update) {
        long version = tables.getVersion(update.name());
        if (version != update.expectedVersion()) {
            return new Failure(
                    ErrorCode.FENCED,
                    "table='%s' has version=%d, expected %d"
                            .formatted(update.name(), version, update.expectedVersion()));
        }
        Failure excess = findExceededLimit(tables, update);
        if (excess != null) {
            return new Failure(excess.code(), "table='%s' %s".formatted(update.name(), excess.message()));
        }
        if (!isRemoval(tables, update)) {
            new GroupLog(context).checkSpace();
        }
        context.writer()
                .appendRecord(new StoreRecord.TableChanged(
                        tables.hasEntry(update.name(), SUPERSEDED_KEY) ? addMarkerRemoval(update) : update));
        return new TableUpdated(tables.getVersion(update.name()));
    }

    private static UpdateTable addMarkerRemoval(UpdateTable update) {
        return new UpdateTable(
                update.name(),
                update.expectedVersion(),
                update.timeToLiveMillis(),
                Stream.concat(update.entries().stream(), Stream.of(new TableEntry(SUPERSEDED_KEY, null)))
                        .toList());
    }

    /** A refusal is retryable if the growth fits without a tiering backlog and the reservations of other containers. */
    private @Nullable Failure findExceededLimit(TableCatalog tables, UpdateTable update) {
        long growthBytes = tables.computeGrowth(update);
        if (growthBytes <= 0) {
            return null;
        }
        long tableBytes = tables.getTableBytes(update.name());
        if (tableBytes + growthBytes > MAX_TABLE_BYTES) {
            return new Failure(
                    ErrorCode.EVENT_TOO_LARGE,
                    "would have %d bytes, over the limit of %d".formatted(tableBytes + growthBytes, MAX_TABLE_BYTES));
        }
        long ownerBytes = tables.getOwnerBytes(update.name());
        long limitBytes = MAX_CONTAINER_BYTES - tables.getByteCount() + ownerBytes;
        Failure checkpointRefusal = null;
        if (growthBytes
                > (long) Long.BYTES * update.entries().size()) { // Offsets that only get longer may use all space.
            checkpointRefusal = context.budget()
                    .findGrowthRefusal(context.state().getGroupAndTableBytes(), growthBytes, ErrorCode.EVENT_TOO_LARGE);
            int ratio = tableBytes == 0 ? MAX_OWNER_TO_FREE_RATIO_AT_CREATION : MAX_OWNER_TO_FREE_RATIO;
            limitBytes = limitBytes * ratio / (ratio + 1);
        }
        return ownerBytes + growthBytes <= limitBytes
                ? checkpointRefusal
                : new Failure(
                        ErrorCode.EVENT_TOO_LARGE,
                        "would raise the tables of owner='%s' to %d bytes, over the limit of %d"
                                .formatted(TableCatalog.getOwner(update.name()), ownerBytes + growthBytes, limitBytes));
    }
}
