package io.tierstream.protocol.model;

import java.util.Arrays;
import java.util.List;

/** The host and port of a node. */
public record Address(String host, int port) {
    public Address {
        if (host.isEmpty() || port < 1 || port > 65_535) {
            throw new IllegalArgumentException(
                    "address=%s:%d needs a host and a port in [1, 65535]".formatted(host, port));
        }
    }

    /** Parses {@code host:port}. */
    public static Address parse(String text) {
        String address = text.strip();
        int separatorIndex = address.lastIndexOf(':');
        String port = address.substring(separatorIndex + 1);
        if (separatorIndex < 0 || !port.matches("[0-9]{1,9}")) {
            throw new IllegalArgumentException("address='%s' does not have the form host:port".formatted(text));
        }
        return new Address(address.substring(0, separatorIndex), Integer.parseInt(port));
    }

    /** Parses {@code host:port,host:port,...}. */
    public static List<Address> parseList(String text) {
        String[] addresses = text.split(",");
        if (addresses.length == 0) {
            throw new IllegalArgumentException("addresses='%s' must contain at least one host:port".formatted(text));
        }
        return Arrays.stream(addresses).map(Address::parse).toList();
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
