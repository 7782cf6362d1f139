package io.tierstream.protocolserver.security;

import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.TableMessage;
import io.tierstream.protocol.message.TableMessage.FindTables;
import io.tierstream.protocol.message.TableMessage.FoundTables;
import io.tierstream.protocol.message.TableMessage.GetTable;
import io.tierstream.protocol.message.TableMessage.NamedTable;
import io.tierstream.protocol.message.TableMessage.ScanTables;
import io.tierstream.protocol.message.TableMessage.Table;
import io.tierstream.protocol.message.TableMessage.TableEntry;
import io.tierstream.protocol.message.TableMessage.UpdateTable;
import io.tierstream.protocol.model.Right;
import io.tierstream.protocol.model.TokenInfo;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The part of {@link AccessRules} for tables. Each principal has its own, and a cluster administrator may search all. A Kafka
 * group needs the read right on some stream, and each of its offsets that on its topic. A producer's progress needs the
 * append right.
 */
final class TableRules {
    private static final Pattern PRODUCER_TABLE =
            Pattern.compile(TableMessage.PRODUCER_TABLE_PREFIX + "([0-9]{1,19})/");

    private TableRules() {}

    static Message authorizeGet(GetTable request, Authorizer access) {
        if (request.name().equals(TableMessage.PROBE_TABLE_NAME)) {
            access.checkAnyStream(Right.APPEND);
            return new GetTable(access.qualifyTable(request.name()));
        }
        return new GetTable(qualifyName(request.name(), access));
    }

    static Message authorizeScan(ScanTables request, Authorizer access) {
        checkKey(request.key(), access);
        return new ScanTables(qualifyName(request.namePrefix(), access), request.key());
    }

    static Message authorizeFind(FindTables request, Authorizer access) {
        return request.allPrincipals() && access.isClusterAdmin()
                ? request
                : new FindTables(
                        qualifyName(request.namePrefix(), access),
                        false,
                        request.keyPrefix(),
                        request.extraKey(),
                        request.maxCount());
    }

    static Message authorizeUpdate(UpdateTable request, Authorizer access) {
        request.entries().forEach(entry -> checkKey(entry.key(), access));
        return new UpdateTable(
                qualifyName(request.name(), access),
                request.expectedVersion(),
                request.timeToLiveMillis(),
                request.entries());
    }

    /** Removes the values of the offsets that {@code token} may not read. Their keys stay, since a coordinator must know them. */
    static Message filterResult(Message result, TokenInfo token) {
        if (result instanceof Table table) {
            return new Table(table.version(), hideOffsets(table.entries(), token));
        } else if (result instanceof FoundTables found) {
            return new FoundTables(found.tables().stream()
                    .map(table -> new NamedTable(table.name(), hideOffsets(table.entries(), token)))
                    .toList());
        }
        return result;
    }

    private static List<TableEntry> hideOffsets(List<TableEntry> entries, TokenInfo token) {
        return entries.stream()
                .map(entry -> {
                    String topic = TableMessage.findTopic(entry.key());
                    return topic == null || token.allows(Right.READ, topic) ? entry : new TableEntry(entry.key(), null);
                })
                .toList();
    }

    private static String qualifyName(String name, Authorizer access) {
        Matcher producer = PRODUCER_TABLE.matcher(name);
        if (name.startsWith(TableMessage.GROUP_TABLE_PREFIX)) {
            access.checkAnyStream(Right.READ);
        } else if (producer.lookingAt()) {
            access.checkStreamId(Right.APPEND, Long.parseUnsignedLong(producer.group(1)));
        } else {
            access.checkClusterAdmin();
        }
        return access.qualifyTable(name);
    }

    private static void checkKey(String key, Authorizer access) {
        String topic = TableMessage.findTopic(key);
        if (topic != null) {
            access.checkStream(Right.READ, topic);
        }
    }
}
