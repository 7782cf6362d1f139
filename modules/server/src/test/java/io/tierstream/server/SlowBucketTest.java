package io.tierstream.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.EventReader;
import io.tierstream.client.EventWriter;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.s3emulator.S3Emulator;
import io.tierstream.s3emulator.S3EmulatorClient;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SlowBucketTest {
    @Test
    void tiersToTheOtherBucketWhileOneCompletesNoUpload(@TempDir Path directory) throws Exception {
        List<String> values = IntStream.range(0, 30).mapToObj(String::valueOf).toList();
        try (S3Emulator secondEmulator = S3Emulator.start("127.0.0.1", 0, directory.resolve("second"));
                var cluster = new InProcessCluster(directory, 1)) {
            URI secondUrl = URI.create("http://127.0.0.1:" + secondEmulator.getPort());
            var secondClient = new S3EmulatorClient(secondUrl);
            secondClient.createBucket("second");
            cluster.startNode(1, "object-store.extra-buckets=" + secondUrl + "/second");
            TierstreamClient client = cluster.connectClient(1);
            client.getAdmin().createStream("fleet");

            try (EventWriter writer = client.createWriter("fleet")) {
                for (String value : values) {
                    writer.append("key", value.getBytes(UTF_8)).join();
                    client.getAdmin().flushStream("fleet");
                    secondClient.setPutLatency(Duration.ofMinutes(10));
                }
            }

            assertThat(InProcessCluster.waitForProblem(client, ProblemCode.BUCKET_SLOW)
                            .message())
                    .contains("s3://second/");
            List<String> readValues = new ArrayList<>();
            try (EventReader reader = client.createReader("fleet", ReaderOptions.DEFAULT)) {
                while (!reader.isEndOfStream()) {
                    reader.poll(Duration.ofSeconds(1))
                            .forEach(event -> readValues.add(new String(event.value(), UTF_8)));
                }
            }
            assertThat(readValues).isEqualTo(values);
        }
    }

    @Test
    void tiersToTheOtherBucketWhileTheFirstFails(@TempDir Path directory) throws Exception {
        try (S3Emulator firstEmulator = S3Emulator.start("127.0.0.1", 0, directory.resolve("first"));
                var cluster = new InProcessCluster(directory, 1)) {
            URI firstUrl = URI.create("http://127.0.0.1:" + firstEmulator.getPort());
            var firstClient = new S3EmulatorClient(firstUrl);
            firstClient.createBucket("bucket");
            cluster.startNode(
                    1,
                    "object-store.endpoint=" + firstUrl,
                    "object-store.extra-buckets=" + cluster.createBucket("second"),
                    "tiering.window-age=1s");
            TierstreamClient client = cluster.connectClient(1);
            client.getAdmin().createStream("fleet");
            try (EventWriter writer = client.createWriter("fleet")) {
                writer.append("key", new byte[1]).join();
                client.getAdmin().flushStream("fleet");
                firstClient.setErrorRate(1);
                for (int index = 0; index < 3; index++) {
                    writer.append("key", new byte[1]).join();
                    while (client.getAdmin().describeStream("fleet").untieredBytes()
                            > 0) { // Until the timeout of the test.
                        Thread.sleep(100);
                    }
                }
            }

            assertThat(client.getAdmin().describeStream("fleet").eventCount()).isEqualTo(4);
        }
    }
}
