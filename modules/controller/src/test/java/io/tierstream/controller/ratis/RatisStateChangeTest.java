package io.tierstream.controller.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.testkit.ExpectedFailure;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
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

    /** {@link RaftCallHandler} holds this lock so that the term does not change while it installs a snapshot. */
    @Test
    @ExpectedFailure(bug = "ratis-election-ignores-division-lock", message = "the state of the election's thread")
    void electionWaitsForTheLockOfTheDivision() throws Exception {
        RaftServer.Division division = getDivision();
        Class<?> electionClass = Class.forName("org.apache.ratis.server.impl.LeaderElection");
        Method newInstance = electionClass.getDeclaredMethod("newInstance", division.getClass(), boolean.class);
        Class<?> phaseClass = Class.forName(electionClass.getName() + "$Phase");
        Method askForVotes = electionClass.getDeclaredMethod("askForVotes", phaseClass, int.class);
        newInstance.setAccessible(true);
        askForVotes.setAccessible(true);
        Object election = newInstance.invoke(null, division, false);
        // The election has not been started, so it returns at its first check inside the lock.
        var round =
                new FutureTask<>(() -> askForVotes.invoke(election, phaseClass.getEnumConstants()[0], 0));
        var thread = new Thread(round);

        Thread.State state;
        synchronized (division) {
            thread.start();
            cluster.waitUntil("the election waits or ends", () -> !thread.isAlive() || isWaitingFor(thread, division));
            state = thread.getState();
        }

        assertThat(round.get()).isEqualTo(false);
        assertThat(state).as("the state of the election's thread").isEqualTo(Thread.State.BLOCKED);
    }

    private static boolean isWaitingFor(Thread thread, Object monitor) {
        ThreadInfo info = ManagementFactory.getThreadMXBean().getThreadInfo(thread.threadId());
        return info != null
                && info.getLockInfo() != null
                && info.getLockInfo().getIdentityHashCode() == System.identityHashCode(monitor);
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
