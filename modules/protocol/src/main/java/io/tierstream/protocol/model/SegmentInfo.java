package io.tierstream.protocol.model;

/**
 * The immutable identity of a segment.
 *
 * @param segmentId unique in the cluster and increasing with creation, so of two overlapping segments of one stream, the
 *     one with the smaller id is an ancestor of the other
 */
public record SegmentInfo(long segmentId, KeyRange range, int containerId) {}
