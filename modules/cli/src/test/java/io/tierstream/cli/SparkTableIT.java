package io.tierstream.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tierstream.cli.cluster.TemporaryCluster;
import io.tierstream.client.Admin;
import io.tierstream.client.EventWriter;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.testkit.MinioServer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SparkTableIT extends IcebergTableContract {
    @Override
    TableReader.Engine getEngine() {
        return TableReader.Engine.SPARK;
    }

    @Test
    void readsChunksFromABucketAtAnotherEndpoint() throws Exception {
        assumeTrue(MinioServer.isInstalled() && getEngine().isInstalled(), "minio or Spark is not on PATH");
        var firstMinio = new MinioServer(directory.resolve("first"), List.of("tierstream"));
        var secondMinio = new MinioServer(directory.resolve("second"), List.of("second"));
        try {
            firstMinio.start();
            secondMinio.start();
            Map<String, String> settings = createSettings(firstMinio);
            settings.put("compaction.max-age", "1h");
            settings.put("object-store.extra-buckets", secondMinio.endpoint + "/second");
            try (var reader = new TableReader(getEngine(), firstMinio, directory);
                    var temporary = TemporaryCluster.start(1, settings);
                    var client = TierstreamClient.connect(temporary.getCluster().getEndpoints())) {
                Admin admin = client.getAdmin();
                admin.createStream("fleet", CONFIG, List.of());
                int eventCount = 0;
                try (EventWriter writer = client.createWriter("fleet")) {
                    // A hash of its key selects a chunk's bucket.
                    while (admin.listChunkUrls("fleet", Bytes.EMPTY, null, null).stream()
                            .noneMatch(url -> url.startsWith("s3://second/"))) {
                        writer.append("key", new byte[] {(byte) eventCount++}).join();
                        admin.flushTable("fleet");
                    }
                }

                assertThat(reader.readSnapshot(getCatalogUrl(temporary.getCluster(), 1) + " fleet")
                                .rows())
                        .hasSize(eventCount);
            }
        } finally {
            firstMinio.kill();
            secondMinio.kill();
        }
    }
}
