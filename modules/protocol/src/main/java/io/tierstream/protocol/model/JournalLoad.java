package io.tierstream.protocol.model;

/**
 * The space and the write rate of one node's journal, by which owners choose replicas.
 *
 * @param capacityBytes without the recovery reserve; 0 if the node has no journal in service
 * @param reservedBytes the part of {@code freeBytes} that the logs on this journal need for their truncation
 * @param bytesPerSecond the entry bytes written, averaged over about a second
 */
public record JournalLoad(int nodeId, long capacityBytes, long freeBytes, long reservedBytes, long bytesPerSecond) {
    public static JournalLoad createAbsent(int nodeId) {
        return new JournalLoad(nodeId, 0, 0, 0, 0);
    }
}
