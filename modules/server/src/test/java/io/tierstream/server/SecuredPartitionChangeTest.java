package io.tierstream.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.Admin;
import io.tierstream.client.StreamUpdate;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Permission;
import io.tierstream.protocol.model.Right;
import io.tierstream.protocol.model.Token;
import io.tierstream.protocol.model.TopicOptions;
import io.tierstream.protocolserver.netty.LoopbackPorts;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecuredPartitionChangeTest {
    @Test
    void commitOfAnotherPrincipalRefusesTheChangeOfAStreamAdmin(@TempDir Path directory) throws Exception {
        int port = LoopbackPorts.reserveRange(1);
        try (var secured = new SecuredCluster(directory, 1, "kafka.port=" + port)) {
            secured.connectAdmin().getAdmin().createStream("fleet");
            Token reader = secured.createToken("reader", new Permission(Right.READ, "fleet"));
            Map<String, Object> settings = secured.getKafkaSettings(port, reader);
            settings.put("group.id", "dispatch");
            try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
                consumer.commitSync(Map.of(new TopicPartition("fleet", 0), new OffsetAndMetadata(0)));
            }
            Admin owner = secured.connectClient(secured.createToken("owner", new Permission(Right.ADMIN, "fleet")))
                    .getAdmin();

            assertThatThrownBy(() -> owner.updateStream(
                            "fleet",
                            new StreamUpdate(null, null, null),
                            TopicOptions.ofBoundaries(List.of(Bytes.ofUtf8("us/")))))
                    .hasMessageContaining("groups with commits: 1")
                    .hasMessageNotContaining("dispatch");
        }
    }
}
