package io.tierstream.kafka.group;

import static io.tierstream.client.kafka.GroupTables.CONTAINER_ID;
import static io.tierstream.client.kafka.GroupTables.TABLE_PREFIX;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tierstream.kafka.context.TokenContext;
import io.tierstream.protocol.message.TableMessage.FindTables;
import io.tierstream.protocol.message.TableMessage.FoundTables;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.TokenInfo;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;

/**
 * A group id always names a group of the token's own principal. A cluster admin's group list has names of the form
 * {@code PRINCIPAL/GROUP}, and a request with one of them would succeed on a new, empty group.
 */
final class GroupIdCheck {
    private GroupIdCheck() {}

    /** Fails with {@code GROUP_AUTHORIZATION_FAILED} if {@code groupId} is such a name, and no group of the caller's principal. */
    static CompletableFuture<Void> refuseQualifiedName(TokenContext caller, String groupId) {
        int separatorIndex = groupId.indexOf(TokenInfo.OWNER_SEPARATOR);
        if (separatorIndex <= 0
                || separatorIndex == groupId.length() - 1
                || groupId.length() > Limits.MAX_GROUP_NAME_LENGTH
                || !caller.hasToken()
                || !caller.getTokenInfo().isClusterAdmin()) {
            return completedFuture(null);
        }
        String owner = groupId.substring(0, separatorIndex);
        var ownerSearch =
                new FindTables(TABLE_PREFIX + groupId.substring(separatorIndex + 1), true, "", "", Integer.MAX_VALUE);
        String ownerPrefix = owner.equals(TokenInfo.SHARED_PRINCIPAL) ? "" : owner + TokenInfo.OWNER_SEPARATOR;
        return hasTable(caller, ownerSearch, ownerPrefix).thenCompose(ownerHasGroup -> {
            if (!ownerHasGroup) {
                return completedFuture(null);
            }
            return hasTable(caller, new FindTables(TABLE_PREFIX + groupId, false, "", "", 1), "")
                    .thenAccept(callerHasGroup -> {
                        if (!callerHasGroup) {
                            throw Errors.GROUP_AUTHORIZATION_FAILED.exception();
                        }
                    });
        });
    }

    /** {@code name} lacks the prefix of {@code search}, as the names of its result do. */
    private static CompletableFuture<Boolean> hasTable(TokenContext caller, FindTables search, String name) {
        return caller.getLoop()
                .submitTableRead(() -> caller.getCluster().callContainer(CONTAINER_ID, search, FoundTables.class))
                .thenApply(found ->
                        found.tables().stream().anyMatch(table -> table.name().equals(name)));
    }
}
