package io.tierstream.protocolserver.security;

import io.tierstream.protocol.message.ClockMessage;
import io.tierstream.protocol.message.ControllerMessage;
import io.tierstream.protocol.message.DeadlineMessage;
import io.tierstream.protocol.message.GroupMessage;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.RestoreMessage;
import io.tierstream.protocol.message.RetentionMessage;
import io.tierstream.protocol.message.SecurityMessage;
import io.tierstream.protocol.runtime.Connection;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs one attempt of an administrative change with its principal: as a request before it can take effect, since the node can
 * die before it learns the outcome, and as a change once it has. It ignores other requests. Confined to its event loop.
 */
public final class AuditLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);
    public static final AuditLog NONE = new AuditLog();

    private static final int MAX_DESCRIPTION_LENGTH = 1000;

    private static final Set<Class<?>> CHANGE_TYPES = Set.of(
            ControllerMessage.CreateStream.class,
            ControllerMessage.ConfigureStream.class,
            ControllerMessage.ScaleStream.class,
            RetentionMessage.TruncateStream.class,
            RetentionMessage.DeleteStream.class,
            GroupMessage.ResetGroup.class,
            GroupMessage.DeleteGroup.class,
            ControllerMessage.DeclareNodeLost.class,
            ControllerMessage.SetNodeDraining.class,
            ControllerMessage.RemoveNode.class,
            ControllerMessage.ChangeVoters.class,
            ControllerMessage.FinalizeUpgrade.class,
            ClockMessage.ConfirmClocks.class,
            RestoreMessage.BeginRestore.class,
            SecurityMessage.CreateToken.class,
            SecurityMessage.RevokeToken.class);

    private static final Set<Class<?>> REFUSAL_TYPES =
            Set.of(Message.Failure.class, ControllerMessage.Redirect.class, DeadlineMessage.ClockReading.class);

    private final @Nullable String principal;

    /** Null for another kind of request, and once the change has been logged. */
    private @Nullable Message change;

    private AuditLog() {
        principal = null;
    }

    public AuditLog(Connection connection, Message request) {
        Message body = request instanceof DeadlineMessage.ExpiringRequest expiring ? expiring.body() : request;
        change = CHANGE_TYPES.contains(body.getClass()) ? body : null;
        principal = change == null ? null : connection.getPrincipal();
    }

    /** Logs {@code request} if it is an administrative change, and returns {@code reply}, preceded by the logging of a success. */
    public static Consumer<Message> wrapReply(Connection connection, Message request, Consumer<Message> reply) {
        var audit = new AuditLog(connection, request);
        audit.logRequest();
        return audit.wrapReply(reply);
    }

    /** Returns {@code reply}, preceded by the logging of a success. */
    public Consumer<Message> wrapReply(Consumer<Message> reply) {
        if (change == null) {
            return reply;
        }
        return result -> {
            if (!REFUSAL_TYPES.contains(result.getClass())) {
                logChange();
            }
            reply.accept(result);
        };
    }

    public void logRequest() {
        if (change != null) {
            LOGGER.info("principal='{}' request={}", principal, describeChange(change));
        }
    }

    /** Logs that the change has taken effect, unless it has done so before. */
    public void logChange() {
        if (change != null) {
            LOGGER.info("principal='{}' change={}", principal, describeChange(change));
            change = null;
        }
    }

    /** Returns one line of a bounded length, without the hash of a secret. */
    private static String describeChange(Message change) {
        String text = change instanceof SecurityMessage.CreateToken create
                ? "CreateToken[principal=%s, permissions=%s]".formatted(create.principal(), create.permissions())
                : change.toString().replaceFirst("requestToken=-?[0-9]+, ", "");
        return text.substring(0, Math.min(text.length(), MAX_DESCRIPTION_LENGTH))
                .replaceAll("\\p{Cntrl}", "?");
    }
}
