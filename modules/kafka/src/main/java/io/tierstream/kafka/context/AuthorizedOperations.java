package io.tierstream.kafka.context;

import io.tierstream.protocol.model.Right;
import io.tierstream.protocol.model.TokenInfo;
import java.util.Arrays;
import org.apache.kafka.common.acl.AclOperation;

/** Encodes a token's rights as the bit fields in which Kafka lists the operations that a caller may run. */
public final class AuthorizedOperations {
    /** A token without the read right gets no description of a group. */
    public static final int GROUP_OPERATIONS =
            encodeOperations(AclOperation.READ, AclOperation.DESCRIBE, AclOperation.DELETE);

    private AuthorizedOperations() {}

    public static int encodeForCluster(TokenInfo token) {
        return encodeOperations(AclOperation.DESCRIBE, AclOperation.DESCRIBE_CONFIGS)
                | (token.allowsAnyStream(Right.APPEND) ? encodeOperations(AclOperation.IDEMPOTENT_WRITE) : 0)
                | (token.isClusterAdmin() ? encodeOperations(AclOperation.CREATE) : 0);
    }

    public static int encodeForTopic(TokenInfo token, String topic) {
        int operations = (token.allows(Right.READ, topic) ? encodeOperations(AclOperation.READ) : 0)
                | (token.allows(Right.APPEND, topic) ? encodeOperations(AclOperation.WRITE) : 0)
                | (token.allows(Right.ADMIN, topic)
                        ? encodeOperations(
                                AclOperation.CREATE,
                                AclOperation.DELETE,
                                AclOperation.ALTER,
                                AclOperation.ALTER_CONFIGS)
                        : 0);
        return operations == 0
                ? 0
                : operations | encodeOperations(AclOperation.DESCRIBE, AclOperation.DESCRIBE_CONFIGS);
    }

    private static int encodeOperations(AclOperation... operations) {
        return Arrays.stream(operations)
                .mapToInt(operation -> 1 << operation.code())
                .sum();
    }
}
