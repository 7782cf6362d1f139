package io.tierstream.controller.ratis;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** Hands a {@link RaftTransport} to Ratis, which creates an instance of this class from its name. */
public final class RaftTransportType implements RpcType {
    private static final String TRANSPORT_KEY = "tierstream.transport";

    static Parameters createParameters(RaftTransport transport) {
        var parameters = new Parameters();
        parameters.put(TRANSPORT_KEY, transport, RaftTransport.class);
        return parameters;
    }

    @Override
    public String name() {
        return RaftTransportType.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
        return parameters.getNonNull(TRANSPORT_KEY, RaftTransport.class);
    }
}
