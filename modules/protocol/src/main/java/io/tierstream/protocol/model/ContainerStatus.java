package io.tierstream.protocol.model;

/**
 * An owner's report on one container.
 *
 * @param ready whether recovery has finished
 * @param segmentCount the number of active segments
 * @param untieredBytes the size of the events that are only in the journal
 * @param awaited what blocks recovery or commits, and the command that resolves it; empty when nothing does
 */
public record ContainerStatus(
        int containerId, long epoch, boolean ready, int segmentCount, long untieredBytes, String awaited) {}
