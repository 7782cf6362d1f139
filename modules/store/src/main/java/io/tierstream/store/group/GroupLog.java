package io.tierstream.store.group;

import io.tierstream.protocol.message.GroupMessage.GroupKey;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.state.GroupCatalog;
import io.tierstream.store.state.GroupRecord;
import io.tierstream.store.state.StoreRecord.GroupChanged;

/** The groups' access to their container's log and state. */
public record GroupLog(ContainerContext context) {
    GroupCatalog getCatalog() {
        return context.state().getGroups();
    }

    /** Returns whether groups may write. They stop with high priority appends, and never use the journal's reserves. */
    boolean hasSpace() {
        return context.writer().getUncommittedBytes() < context.budget().getAdmissibleBytes(Priority.HIGH);
    }

    boolean hasCheckpointSpace() {
        return context.budget()
                .describeCheckpointOverflow(context.state().getGroupAndTableBytes())
                .isEmpty();
    }

    /** Throws a retryable failure unless {@link #hasSpace}. */
    public void checkSpace() {
        if (!hasSpace()) {
            throw new TierstreamException(
                    ErrorCode.THROTTLED, "the journal is too full to change a group until tiering catches up");
        }
    }

    void appendRecord(GroupKey key, GroupRecord record) {
        context.writer().appendRecord(new GroupChanged(key, record));
    }

    /** Sends {@code message} when every change so far is committed. Messages keep their order. */
    void sendAfterCommit(Connection connection, Message message) {
        context.writer().runAfterCommit(() -> connection.send(message));
    }

    /** Like {@link #sendAfterCommit}, but also proves that no later owner had changed the group before this call. */
    void sendAfterOwnershipCheck(Connection connection, Message message) {
        context.writer().runAfterOwnershipCheck(() -> connection.send(message));
    }
}
