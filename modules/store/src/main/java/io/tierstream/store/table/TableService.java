package io.tierstream.store.table;

import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.TableMessage;
import io.tierstream.protocol.message.TableMessage.GetTable;
import io.tierstream.protocol.message.TableMessage.ScanTables;
import io.tierstream.protocol.message.TableMessage.Table;
import io.tierstream.protocol.message.TableMessage.TableUpdated;
import io.tierstream.protocol.message.TableMessage.TableValues;
import io.tierstream.protocol.message.TableMessage.UpdateTable;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.store.group.GroupLog;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.state.StoreRecord;

/** Serves the tables of a recovered container. Confined to the container's event loop. */
public record TableService(ContainerContext context) {
    /** Every checkpoint repeats the tables, and a table must fit in one message. */
    private static final long MAX_CONTAINER_BYTES = 32 << 20;

    /** Returns the result of {@code request}, which the caller sends after an ownership check. */
    public Message executeRequest(TableMessage request) {
        TableCatalog tables = context.state().getTables();
        return switch (request) {
            case GetTable(String name) -> tables.getTable(name);
            case ScanTables(String namePrefix, String key) -> new TableValues(tables.scanTables(namePrefix, key));
            case UpdateTable update -> updateTable(tables, update);
            case Table _, TableUpdated _, TableValues _ ->
                new Failure(ErrorCode.INVALID_ARGUMENT, request.getClass().getSimpleName() + " is not a request");
        };
    }

    private Message updateTable(TableCatalog tables, UpdateTable update) {
        long version = tables.getVersion(update.name());
        if (version != update.expectedVersion()) {
            return new Failure(
                    ErrorCode.FENCED,
                    "table='%s' has version=%d, expected %d"
                            .formatted(update.name(), version, update.expectedVersion()));
        }
        long growthBytes = tables.computeGrowth(update);
        if (growthBytes > 0 && tables.getByteCount() + growthBytes > MAX_CONTAINER_BYTES) {
            return new Failure(
                    ErrorCode.EVENT_TOO_LARGE,
                    "table='%s' would raise the container's tables to %d bytes, over the limit of %d"
                            .formatted(update.name(), tables.getByteCount() + growthBytes, MAX_CONTAINER_BYTES));
        }
        new GroupLog(context).checkSpace();
        context.writer().appendRecord(new StoreRecord.TableChanged(update));
        return new TableUpdated(tables.getVersion(update.name()));
    }
}
