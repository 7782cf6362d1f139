package io.tierstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.cli.cluster.TemporaryCluster;
import io.tierstream.client.EventWriter;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamConfig;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Automatic scaling of real nodes under keys that defeat a simple policy. The streams share one cluster and one period. */
class AwkwardKeysIT {
    private static final StreamConfig CONFIG = new StreamConfig(Routing.ORDERED, 20_000, 0, Priority.NORMAL);
    private static final int EVENT_COUNT = 4000;
    private static final String HOT_KEY = "truck-50";

    @Test
    void isolatesAHotKeyBoundsGrowingKeysAndSplitsBehindALongPrefix() throws IOException, InterruptedException {
        try (TemporaryCluster cluster = TemporaryCluster.start(1, Map.of("journal.capacity", "128MiB"));
                TierstreamClient client =
                        TierstreamClient.connect(cluster.getCluster().getEndpoints())) {
            EventWriter hotWriter = createStream(client, "hot");
            EventWriter growingWriter = createStream(client, "growing");
            EventWriter prefixWriter = createStream(client, "prefix");
            String prefix = "p".repeat(Limits.MAX_KEY_BYTES - 2);
            var value = new byte[500];
            for (int index = 0; index < EVENT_COUNT; index++) {
                String key = index % 100 == 0 ? "truck-" + index / 100 * 7 % 100 : HOT_KEY;
                hotWriter.append(key.getBytes(UTF_8), value);
                growingWriter.append("order-%08d".formatted(index).getBytes(UTF_8), value);
                prefixWriter.append((prefix + index % 100).getBytes(UTF_8), value);
                Thread.sleep(2);
            }
            List.of(hotWriter, growingWriter, prefixWriter).forEach(EventWriter::close);

            Layout hot = client.getAdmin().getLayout("hot");
            assertThat(hot.epoch()).isEqualTo(1);
            assertThat(hot.segments()).map(SegmentInfo::range).contains(KeyRange.ofKey(Bytes.ofUtf8(HOT_KEY)));
            assertThat(client.getAdmin().getLayout("growing").epoch()).isLessThanOrEqualTo(1);
            assertThat(client.getAdmin().getLayout("prefix").segments()).hasSizeGreaterThan(10);
            for (String name : List.of("hot", "growing", "prefix")) {
                assertThat(client.getAdmin().describeStream(name).eventCount()).isEqualTo(EVENT_COUNT);
            }
        }
    }

    private static EventWriter createStream(TierstreamClient client, String name) {
        client.getAdmin().createStream(name, CONFIG, List.of());
        return client.createWriter(name);
    }
}
