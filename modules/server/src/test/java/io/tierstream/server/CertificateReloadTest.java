package io.tierstream.server;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocolserver.netty.LoopbackPorts;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.List;
import javax.net.ssl.SSLSocket;
import org.apache.kafka.clients.admin.AdminClient;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class CertificateReloadTest {
    /** Exceeds two polls of the files. */
    private static final long REFUSAL_WAIT_MILLIS = 2500;

    @Test
    void everyPortTakesARenewedCertificateButNoMismatchedOne(@TempDir Path directory) throws Exception {
        int kafkaPort = LoopbackPorts.reserveRange(1);
        try (var secured = new SecuredCluster(directory, 1, "kafka.port=" + kafkaPort, "external.host=localhost")) {
            var admin = secured.connectAdmin().getAdmin();
            List<Integer> ports = List.of(secured.cluster.getPort(1), secured.cluster.getHttpPort(1), kafkaPort);
            Path installed = secured.authority.getNodeDirectory(SecuredCluster.HOST);
            Certificate original = readCertificate(installed);
            secured.authority.generateFiles(List.of("other-host", "renewed+127.0.0.1"));
            Path otherHost = secured.authority.getNodeDirectory("other-host");
            Path renewed = secured.authority.getNodeDirectory("renewed");

            copyFile(otherHost, installed, "node.pem");
            copyFile(otherHost, installed, "node.key");
            Thread.sleep(REFUSAL_WAIT_MILLIS);
            assertThat(fetchCertificate(secured, ports.getFirst())).isEqualTo(original);

            copyFile(renewed, installed, "node.pem");
            Thread.sleep(REFUSAL_WAIT_MILLIS);
            assertThat(fetchCertificate(secured, ports.getFirst())).isEqualTo(original);

            copyFile(renewed, installed, "node.key");
            for (int port : ports) {
                while (fetchCertificate(secured, port).equals(original)) {
                    Thread.sleep(100);
                }
                assertThat(fetchCertificate(secured, port)).isEqualTo(readCertificate(renewed));
            }
            admin.createStream("on-the-open-connection");
            try (var kafka = AdminClient.create(secured.getKafkaSettings(kafkaPort, secured.adminToken))) {
                assertThat(kafka.describeCluster().nodes().get())
                        .extracting(Node::host)
                        .containsExactly("localhost");
            }
        }
    }

    private static void copyFile(Path sourceDirectory, Path targetDirectory, String name) throws IOException {
        Files.copy(sourceDirectory.resolve(name), targetDirectory.resolve(name), REPLACE_EXISTING);
    }

    private static Certificate readCertificate(Path nodeDirectory) throws Exception {
        try (InputStream input = Files.newInputStream(nodeDirectory.resolve("node.pem"))) {
            return CertificateFactory.getInstance("X.509").generateCertificate(input);
        }
    }

    private static Certificate fetchCertificate(SecuredCluster secured, int port) throws IOException {
        try (var socket = (SSLSocket) secured.connectTls(port)) {
            return socket.getSession().getPeerCertificates()[0];
        }
    }
}
