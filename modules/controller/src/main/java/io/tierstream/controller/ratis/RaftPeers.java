package io.tierstream.controller.ratis;

import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.RaftVoter;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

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

    /** In a joint configuration, the current voters are the new ones. */
    static boolean isCurrentVoter(RaftConfiguration configuration, RaftPeerId peerId) {
        return configuration.getCurrentPeers().stream()
                .anyMatch(peer -> peer.getId().equals(peerId));
    }

    static RaftRpcRequestProto createHeader(int senderId, int recipientId) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(ByteString.copyFromUtf8(Integer.toString(senderId)))
                .setReplyId(ByteString.copyFromUtf8(Integer.toString(recipientId)))
                .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(RatisConsensus.GROUP_ID.toByteString()))
                .build();
    }

    /** Returns the voters in id order. */
    static List<RaftVoter> toVoters(Collection<RaftPeer> peers) {
        return peers.stream()
                .map(peer -> new RaftVoter(Integer.parseInt(peer.getId().toString()), Address.parse(peer.getAddress())))
                .sorted(Comparator.comparingInt(RaftVoter::nodeId))
                .toList();
    }
}
