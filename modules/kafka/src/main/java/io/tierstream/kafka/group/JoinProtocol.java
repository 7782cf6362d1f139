package io.tierstream.kafka.group;

import io.tierstream.kafka.context.ClientKind;

/**
 * What the sender of a JoinGroup request understands.
 *
 * @param offersId whether a new member first receives its id, so that a lost response leaves no member behind
 * @param skipsAssignment whether a member can be told that it leads, and must compute no assignment
 * @param watchesOnlyAsLeader whether a member notices new topics and partitions only if it knows that it leads
 */
public record JoinProtocol(boolean offersId, boolean skipsAssignment, boolean watchesOnlyAsLeader) {
    private static final short FIRST_VERSION_WITH_ID_OFFER = 4;
    private static final short FIRST_VERSION_WITH_SKIP_ASSIGNMENT = 9;

    static JoinProtocol of(short version, ClientKind clientKind) {
        return new JoinProtocol(
                version >= FIRST_VERSION_WITH_ID_OFFER,
                version >= FIRST_VERSION_WITH_SKIP_ASSIGNMENT,
                clientKind == ClientKind.JAVA);
    }
}
