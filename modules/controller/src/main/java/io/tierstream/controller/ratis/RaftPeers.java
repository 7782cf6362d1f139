package io.tierstream.controller.ratis;

import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.RaftVoter;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.apache.ratis.protocol.RaftPeer;

/** Converts between voters and the peers of a Ratis configuration, which is what stores their Raft addresses. */
final class RaftPeers {
    private RaftPeers() {}

    static List<RaftPeer> toPeers(List<RaftVoter> voters) {
        return voters.stream()
                .map(voter -> RaftPeer.newBuilder()
                        .setId(Integer.toString(voter.nodeId()))
                        .setAddress(voter.address().toString())
                        .build())
                .toList();
    }

    /** Returns the voters in id order. */
    static List<RaftVoter> toVoters(Collection<RaftPeer> peers) {
        return peers.stream()
                .map(peer -> new RaftVoter(Integer.parseInt(peer.getId().toString()), Address.parse(peer.getAddress())))
                .sorted(Comparator.comparingInt(RaftVoter::nodeId))
                .toList();
    }
}
