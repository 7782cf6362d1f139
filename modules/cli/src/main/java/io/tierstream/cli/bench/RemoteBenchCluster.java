package io.tierstream.cli.bench;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.FaultControl;
import io.tierstream.client.ClientOptions;
import io.tierstream.client.Credentials;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A cluster that the user runs, of which a benchmark knows only the endpoints. */
public record RemoteBenchCluster(String endpoints, @Nullable Credentials credentials) implements BenchCluster {
    @Override
    public ClientOptions getClientOptions() {
        return ClientOptions.DEFAULT.withCredentials(credentials);
    }

    @Override
    public String getEndpoints() {
        return endpoints;
    }

    @Override
    public List<ProcessHandle> getNodeProcesses() {
        return List.of();
    }

    @Override
    public String describeStorage() {
        return "unknown";
    }

    @Override
    public Optional<FaultControl> findFaultControl() {
        return Optional.empty();
    }

    @Override
    public void close() {}
}
