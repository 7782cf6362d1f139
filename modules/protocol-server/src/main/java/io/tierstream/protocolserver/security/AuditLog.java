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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each administrative change that succeeds, with its principal. A request that is repeated is logged again. */
public final class AuditLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);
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

    private AuditLog() {}

    /** Returns {@code reply}, preceded by the logging of a success if {@code request} is an administrative change. */
    public static Consumer<Message> wrapReply(Connection connection, Message request, Consumer<Message> reply) {
        Message body = request instanceof DeadlineMessage.ExpiringRequest expiring ? expiring.body() : request;
        if (!CHANGE_TYPES.contains(body.getClass())) {
            return reply;
        }
        return result -> {
            if (!REFUSAL_TYPES.contains(result.getClass())) {
                LOGGER.info("principal='{}' change={}", connection.getPrincipal(), describeChange(body));
            }
            reply.accept(result);
        };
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
