package io.tierstream.kafka.group;

import static io.tierstream.client.kafka.GroupTables.CONTAINER_ID;
import static io.tierstream.client.kafka.GroupTables.TABLE_PREFIX;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tierstream.kafka.context.TokenContext;
import io.tierstream.protocol.message.TableMessage;
import io.tierstream.protocol.message.TableMessage.FindTables;
import io.tierstream.protocol.message.TableMessage.FoundTables;
import io.tierstream.protocol.message.TableMessage.TableEntry;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.Right;
import io.tierstream.protocol.model.TokenInfo;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The group that a request's group id refers to.
 *
 * @param context addresses the tables of the group's owner
 * @param groupId as the owner knows it
 */
public record ResolvedGroup(TokenContext context, String groupId) {
    /**
     * An id is the caller's own, unless it is an admin's {@code PRINCIPAL/GROUP}: the caller has no group of that id, and the
     * principal's group exists, with an offset in one of the admin's streams.
     */
    public static CompletableFuture<ResolvedGroup> resolveId(TokenContext caller, String requestedId) {
        var own = new ResolvedGroup(caller, requestedId);
        int separatorIndex = requestedId.indexOf(TokenInfo.OWNER_SEPARATOR);
        if (separatorIndex <= 0
                || separatorIndex > Limits.MAX_PRINCIPAL_LENGTH
                || requestedId.length() - separatorIndex - 1 > Limits.MAX_GROUP_NAME_LENGTH
                || !caller.hasToken()
                || !caller.getTokenInfo().allowsAnyStream(Right.ADMIN)) {
            return completedFuture(own);
        }
        var foreign = new ResolvedGroup(
                caller.createAdminScope(requestedId.substring(0, separatorIndex)),
                requestedId.substring(separatorIndex + 1));
        return own.fetchKeys()
                .thenCompose(ownKeys -> ownKeys.isEmpty() ? foreign.fetchKeys() : completedFuture(List.of()))
                .thenApply(keys -> keys.stream().anyMatch(foreign::isAccessibleKey) ? foreign : own);
    }

    /** Only an admin of all streams may see a group without offsets. */
    private boolean isAccessibleKey(String key) {
        String topic = TableMessage.findTopic(key);
        return context.mayRead(topic == null ? "" : topic);
    }

    /** Unlike {@code GetTable}, a search is not refused for a name from before security was enabled. */
    private CompletableFuture<List<String>> fetchKeys() {
        var request = new FindTables(context.getTableName(TABLE_PREFIX + groupId), false, "", "", 1);
        return context.getLoop()
                .submitTableRead(
                        () -> context.getTableCluster().callContainer(CONTAINER_ID, request, FoundTables.class))
                .thenApply(found -> found.tables().stream()
                        .filter(table -> table.name().isEmpty())
                        .flatMap(table -> table.entries().stream().map(TableEntry::key))
                        .toList());
    }
}
