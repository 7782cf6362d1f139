package io.tierstream.kafka;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tierstream.kafka.connection.KafkaConnection;
import io.tierstream.kafka.context.KafkaLoop;
import io.tierstream.kafka.group.GroupRequests;
import io.tierstream.protocolserver.security.EdgeSecurity;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/** Connections to a simulated listener, without sockets. */
final class KafkaChannels {
    private KafkaChannels() {}

    static EmbeddedChannel openChannel(KafkaLoop loop, GroupRequests groups) {
        return openChannel(loop, groups, EdgeSecurity.DISABLED);
    }

    static EmbeddedChannel openChannel(KafkaLoop loop, GroupRequests groups, EdgeSecurity security) {
        var channel = new EmbeddedChannel() {
            @Override
            public SocketAddress remoteAddress() {
                return new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
            }
        };
        channel.pipeline().addLast(new KafkaConnection(loop, channel, security, groups));
        return channel;
    }

    static void writeRequest(EmbeddedChannel channel, ApiMessage request) {
        RequestHeader header = createHeader(request);
        ByteBuffer body = RequestUtils.serialize(header.data(), header.headerVersion(), request, header.apiVersion());
        channel.writeInbound(Unpooled.wrappedBuffer(body));
    }

    static RequestHeader createHeader(ApiMessage request) {
        ApiKeys api = ApiKeys.forId(request.apiKey());
        return new RequestHeader(
                api,
                (short)
                        (api == ApiKeys.DELETE_GROUPS || api == ApiKeys.SASL_AUTHENTICATE
                                ? 1
                                : api == ApiKeys.JOIN_GROUP ? 5 : 3),
                "",
                1);
    }
}
