package io.keylane.coordinator.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** Selects {@link TransportRpc}. Ratis instantiates this class by name. */
public final class TransportRpcType implements RpcType {
    private static final String PARAMETER_KEY = "keylane.rpc";

    static Parameters createParameters(TransportRpc rpc) {
        Parameters parameters = new Parameters();
        parameters.put(PARAMETER_KEY, rpc, TransportRpc.class);
        return parameters;
    }

    @Override
    public String name() {
        return TransportRpcType.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
        return parameters.getNonNull(PARAMETER_KEY, TransportRpc.class);
    }
}
