package io.tierstream.server.config;

import io.tierstream.protocol.model.Address;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One controller voter, written {@code id@host:port:raftPort}.
 *
 * @param address where the node serves clients and other nodes
 * @param raftAddress where its Raft server listens
 */
public record Voter(int nodeId, Address address, Address raftAddress) {
    private static final Pattern FORMAT = Pattern.compile("([0-9]{1,9})@(.+):([0-9]{1,9}):([0-9]{1,9})");

    static Voter parse(String text) {
        Matcher matcher = FORMAT.matcher(text.strip());
        if (!matcher.matches()) {
            throw new IllegalArgumentException("'%s' does not have the form id@host:port:raftPort".formatted(text));
        }
        return new Voter(
                Integer.parseInt(matcher.group(1)),
                new Address(matcher.group(2), Integer.parseInt(matcher.group(3))),
                new Address(matcher.group(2), Integer.parseInt(matcher.group(4))));
    }

    @Override
    public String toString() {
        return nodeId + "@" + address + ":" + raftAddress.port();
    }
}
