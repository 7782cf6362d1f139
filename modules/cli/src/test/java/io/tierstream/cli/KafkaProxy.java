package io.tierstream.cli;

import io.tierstream.protocol.model.Address;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;

/** Forwards Kafka's requests to one broker, and names itself as every broker in the metadata. Each request must have a response. */
final class KafkaProxy implements AutoCloseable {
    private final Address broker;
    private final ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final Queue<Socket> clients = new ConcurrentLinkedQueue<>();
    private volatile boolean dropping;

    KafkaProxy(Address broker) throws IOException {
        this.broker = broker;
        Thread.ofVirtual().start(this::acceptConnections);
    }

    Address getAddress() {
        return new Address(server.getInetAddress().getHostAddress(), server.getLocalPort());
    }

    /** Drops all responses until {@link #resetConnections}. Requests still reach the broker. */
    void dropResponses() {
        dropping = true;
    }

    /** Closes the open connections. New ones get their responses. */
    void resetConnections() {
        while (!clients.isEmpty()) {
            Utils.closeQuietly(clients.remove(), "a client's connection");
        }
        dropping = false;
    }

    @Override
    public void close() throws IOException {
        server.close();
        resetConnections();
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket client = server.accept();
                clients.add(client);
                Thread.ofVirtual().start(() -> forwardRequests(client));
            }
        } catch (IOException _) {
            // The proxy has been closed.
        }
    }

    private void forwardRequests(Socket client) {
        Queue<RequestHeader> headers = new ConcurrentLinkedQueue<>();
        try (client;
                var upstream = new Socket(broker.host(), broker.port())) {
            Thread.ofVirtual().start(() -> forwardResponses(upstream, client, headers));
            while (true) {
                byte[] request = readFrame(client);
                headers.add(RequestHeader.parse(ByteBuffer.wrap(request)));
                writeFrame(upstream, request);
            }
        } catch (IOException _) {
            // One side has closed the connection.
        }
    }

    private void forwardResponses(Socket upstream, Socket client, Queue<RequestHeader> headers) {
        try (client) {
            while (true) {
                byte[] response = readFrame(upstream);
                RequestHeader header = headers.remove();
                if (!dropping) {
                    writeFrame(
                            client, header.apiKey() == ApiKeys.METADATA ? replaceBrokers(response, header) : response);
                }
            }
        } catch (IOException _) {
            // One side has closed the connection.
        }
    }

    private byte[] replaceBrokers(byte[] frame, RequestHeader header) {
        var response = (MetadataResponse) AbstractResponse.parseResponse(ByteBuffer.wrap(frame), header);
        Address address = getAddress();
        response.data().brokers().forEach(node -> node.setHost(address.host()).setPort(address.port()));
        return Utils.toArray(RequestUtils.serialize(
                header.toResponseHeader().data(),
                header.toResponseHeader().headerVersion(),
                response.data(),
                header.apiVersion()));
    }

    private static byte[] readFrame(Socket socket) throws IOException {
        var input = new DataInputStream(socket.getInputStream());
        byte[] frame = new byte[input.readInt()];
        input.readFully(frame);
        return frame;
    }

    private static void writeFrame(Socket socket, byte[] frame) throws IOException {
        var output = new DataOutputStream(socket.getOutputStream());
        output.writeInt(frame.length);
        output.write(frame);
    }
}
