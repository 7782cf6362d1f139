package io.tierstream.cli.bench;

import io.tierstream.bench.BenchCluster;
import java.util.List;

/** A cluster that the user runs, of which a benchmark knows only the endpoints. */
public record RemoteBenchCluster(String endpoints) implements BenchCluster {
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
    public void close() {}
}
