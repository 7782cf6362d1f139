package io.tierstream.protocol.model;

/** A voter as the consensus log knows it. {@code address} is that of its Raft port, not the node's main address. */
public record RaftVoter(int nodeId, Address address) {}
