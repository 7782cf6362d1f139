package io.tierstream.store.state;

import static java.util.Objects.requireNonNull;

import io.tierstream.protocol.message.TableMessage;
import io.tierstream.protocol.message.TableMessage.FindTables;
import io.tierstream.protocol.message.TableMessage.NamedTable;
import io.tierstream.protocol.message.TableMessage.Table;
import io.tierstream.protocol.message.TableMessage.TableEntry;
import io.tierstream.protocol.message.TableMessage.UpdateTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The tables of a container, as a part of its state. They change only by applying updates, and by expiry. */
public final class TableCatalog {
    /** What an entry or a table counts for besides its key and value. */
    private static final int OVERHEAD_BYTES = 16;

    private final NavigableMap<String, StoredTable> tables = new TreeMap<>();

    private final Map<String, Long> bytesByOwner = new HashMap<>();

    /** Shared by all tables, so that a version is not repeated after a table is dropped and created again. */
    private long lastVersion;

    private long byteCount;

    /** The catalog's part of a checkpoint. Each table is the update that recreates it, with its own version. */
    public record Snapshot(long lastVersion, List<UpdateTable> tables) {}

    private static final class StoredTable {
        final Map<String, TableEntry> entries = new TreeMap<>();
        long version;
        long byteCount;
        long updateNanos;
        long timeToLiveMillis;
    }

    public void applyUpdate(UpdateTable update, long nowNanos) {
        putEntries(update, ++lastVersion, nowNanos);
    }

    /** Drops the expired tables, and returns the others. */
    public Snapshot createSnapshot(long nowNanos) {
        List<UpdateTable> snapshots = new ArrayList<>(tables.size());
        for (String name : List.copyOf(tables.keySet())) {
            StoredTable table = requireNonNull(tables.get(name));
            long remainingMillis = table.timeToLiveMillis - TimeUnit.NANOSECONDS.toMillis(nowNanos - table.updateNanos);
            if (remainingMillis > 0) {
                snapshots.add(
                        new UpdateTable(name, table.version, remainingMillis, List.copyOf(table.entries.values())));
            } else {
                removeTable(name);
            }
        }
        return new Snapshot(lastVersion, snapshots);
    }

    /** Restores a checkpoint into an empty catalog. */
    public void restoreSnapshot(Snapshot snapshot, long nowNanos) {
        lastVersion = snapshot.lastVersion();
        snapshot.tables().forEach(table -> putEntries(table, table.expectedVersion(), nowNanos));
    }

    public long getByteCount() {
        return byteCount;
    }

    public long getTableBytes(String name) {
        StoredTable table = tables.get(name);
        return table == null ? 0 : table.byteCount;
    }

    /** Returns the bytes of all tables that have the owner of the table {@code name}. */
    public long getOwnerBytes(String name) {
        return bytesByOwner.getOrDefault(getOwner(name), 0L);
    }

    /** Returns the first component of a table's name: its principal, or without security, the kind of table. */
    public static String getOwner(String name) {
        return name.substring(0, Math.max(name.indexOf('/'), 0));
    }

    public List<String> listOwners() {
        return bytesByOwner.keySet().stream().sorted().toList();
    }

    public boolean hasEntry(String name, String key) {
        return findEntry(name, key) != null;
    }

    public long getVersion(String name) {
        StoredTable table = tables.get(name);
        return table == null ? TableMessage.ABSENT_VERSION : table.version;
    }

    public Table getTable(String name) {
        StoredTable table = tables.get(name);
        return new Table(getVersion(name), table == null ? List.of() : List.copyOf(table.entries.values()));
    }

    public List<TableEntry> scanTables(String namePrefix, String key) {
        return tables.tailMap(namePrefix).keySet().stream()
                .takeWhile(name -> name.startsWith(namePrefix))
                .map(name -> {
                    TableEntry entry = findEntry(name, key);
                    return new TableEntry(name.substring(namePrefix.length()), entry == null ? null : entry.value());
                })
                .toList();
    }

    public List<NamedTable> findTables(FindTables query) {
        List<NamedTable> found = new ArrayList<>();
        tables.forEach((name, table) -> {
            int prefixIndex = query.allPrincipals() && !name.startsWith(query.namePrefix())
                    ? getOwner(name).length() + 1
                    : 0;
            if (found.size() < query.maxCount()
                    && name.startsWith(query.namePrefix(), prefixIndex)
                    && table.entries.keySet().stream().anyMatch(key -> key.startsWith(query.keyPrefix()))) {
                found.add(new NamedTable(
                        name.substring(0, prefixIndex)
                                + name.substring(
                                        prefixIndex + query.namePrefix().length()),
                        table.entries.values().stream()
                                .filter(entry -> entry.key().startsWith(query.keyPrefix())
                                        || entry.key().equals(query.extraKey()))
                                .toList()));
            }
        });
        return found;
    }

    /** Returns the bytes that the entries of {@code update} would add, which can be negative. */
    public long computeGrowth(UpdateTable update) {
        return update.entries().stream()
                .mapToLong(entry -> countBytes(entry) - countBytes(findEntry(update.name(), entry.key())))
                .sum();
    }

    private @Nullable TableEntry findEntry(String name, String key) {
        StoredTable table = tables.get(name);
        return table == null ? null : table.entries.get(key);
    }

    private void putEntries(UpdateTable update, long version, long nowNanos) {
        StoredTable table = tables.computeIfAbsent(update.name(), name -> {
            var created = new StoredTable();
            addBytes(name, created, (long) OVERHEAD_BYTES + name.length());
            return created;
        });
        for (TableEntry entry : update.entries()) {
            TableEntry previous =
                    entry.value() == null ? table.entries.remove(entry.key()) : table.entries.put(entry.key(), entry);
            addBytes(update.name(), table, countBytes(entry) - countBytes(previous));
        }
        table.version = version;
        table.updateNanos = nowNanos;
        table.timeToLiveMillis = update.timeToLiveMillis();
        if (table.entries.isEmpty()) {
            removeTable(update.name());
        }
    }

    private void removeTable(String name) {
        StoredTable table = requireNonNull(tables.remove(name));
        addBytes(name, table, -table.byteCount);
    }

    private void addBytes(String name, StoredTable table, long growthBytes) {
        if (growthBytes != 0) {
            byteCount += growthBytes;
            table.byteCount += growthBytes;
            bytesByOwner.merge(getOwner(name), growthBytes, Long::sum);
            bytesByOwner.remove(getOwner(name), 0L);
        }
    }

    private static long countBytes(@Nullable TableEntry entry) {
        return entry == null || entry.value() == null
                ? 0
                : (long) OVERHEAD_BYTES + entry.key().length() + entry.value().getLength();
    }
}
