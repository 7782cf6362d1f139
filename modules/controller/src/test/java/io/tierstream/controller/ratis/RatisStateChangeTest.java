package io.tierstream.controller.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.server.RaftServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ratis changes its state on its own threads, between any two reads of it. Reflection makes those races deterministic. */
class RatisStateChangeTest {
    @TempDir
    Path directory;

    private RatisCluster cluster;
    private RatisCluster.Voter leader;

    @BeforeEach
    void startLeader() throws IOException {
        cluster = new RatisCluster(directory, 1);
        cluster.startVoters(1);
        cluster.commitEntries("a");
        leader = cluster.awaitLeader();
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    /** A reader that has seen the leader's role and state can see the term that has just ended that leadership. */
    @Test
    void listsSilentVotersWhileALaterTermEndsTheLeadership() throws Exception {
        RaftServer.Division division = getDivision();
        var term = (AtomicLong) readField(readField(division, "state"), "currentTerm");
        synchronized (division) {
            term.incrementAndGet();
            try {
                assertThat(leader.log.getSilentVoterIds()).isEmpty();
            } finally {
                term.decrementAndGet();
            }
        }
    }

    /** A leader's failed append closes only its log, and a failure to apply an entry closes the server. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reopensAServerThatAFailedWriteClosesDuringAPoll(boolean closesServer) throws Exception {
        RaftServer.Division division = getDivision();
        var logFailure = (LogFailureRecovery) readField(leader.consensus, "logFailure");
        var closed = new AtomicBoolean();
        Object closingDivision = Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {RaftServer.Division.class}, (_, method, arguments) -> {
                    if (method.getName().equals("getRaftLog") && !closed.getAndSet(true)) {
                        logFailure.recordFailure(new IOException("injected write failure"));
                        (closesServer ? division : division.getRaftLog()).close();
                    }
                    return method.invoke(division, arguments);
                });
        int changeCount = leader.leaderChangeCount;
        findField(leader.consensus, "openDivision").set(leader.consensus, closingDivision);

        cluster.waitUntil("the leadership ends", () -> leader.leaderChangeCount > changeCount);
        cluster.commitEntries("b");
        cluster.awaitEntries(List.of("a", "b"));
        assertThat(closed).isTrue();
        assertThat(cluster.fatalErrors).isEmpty();
    }

    private RaftServer.Division getDivision() throws ReflectiveOperationException {
        return (RaftServer.Division) readField(leader.consensus, "openDivision");
    }

    private static Object readField(Object target, String name) throws ReflectiveOperationException {
        return findField(target, name).get(target);
    }

    private static Field findField(Object target, String name) throws NoSuchFieldException {
        Field field = target.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
