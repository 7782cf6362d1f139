package io.tierstream.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.GroupReader;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class FinalCommitTest {
    @Test
    void commitAndCloseFailsEachTimeAfterTheReaderOrItsClientHasClosed(@TempDir Path directory) throws IOException {
        try (var cluster = new InProcessCluster(directory, 1)) {
            cluster.startNode(1);
            TierstreamClient client = cluster.connectClient(1);
            client.getAdmin().createStream("orders");
            GroupReader closedReader = client.joinReaderGroup("orders", "audit");
            GroupReader openReader = client.joinReaderGroup("orders", "audit");

            closedReader.close();
            client.close();

            for (GroupReader reader : List.of(openReader, closedReader)) {
                for (int attempt = 0; attempt < 2; attempt++) {
                    assertThatThrownBy(reader::commitAndClose)
                            .isInstanceOfSatisfying(
                                    TierstreamException.class,
                                    error -> assertThat(error.getCode()).isEqualTo(ErrorCode.CLOSED));
                }
                reader.close();
            }
        }
    }
}
