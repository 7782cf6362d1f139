package io.tierstream.client.group;

import io.tierstream.client.GroupOptions;
import io.tierstream.client.cluster.Failures;
import io.tierstream.client.cluster.OwnerConnection;
import io.tierstream.protocol.message.GroupMessage.Assignment;
import io.tierstream.protocol.message.GroupMessage.AttachMember;
import io.tierstream.protocol.message.GroupMessage.GroupKey;
import io.tierstream.protocol.message.GroupMessage.MemberHeartbeat;
import io.tierstream.protocol.message.GroupMessage.MemberInfo;
import io.tierstream.protocol.message.GroupMessage.Progress;
import io.tierstream.protocol.message.GroupMessage.ProgressResult;
import io.tierstream.protocol.message.GroupMessage.ReportProgress;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member's conversation with its coordinator, across connections and owners. One message at a time awaits an answer: the
 * attachment, then each report. After an expiry it drops its segments and joins under a new id. Confined to its event loop.
 *
 * <p>Each answer extends a lease to one session timeout after its message was sent, which is before the coordinator can
 * expire the member; a closed connection shortens both. The lease only limits duplicates; generations keep the positions correct without it.
 */
final class MemberSession implements OwnerConnection.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(MemberSession.class);

    private final EventLoop loop;
    private final GroupKey key;
    private final MemberAssignment assignment;
    private final Listener listener;
    private final OwnerConnection connection;
    /** Commits that wait for the next report, and for the one in flight. */
    private final List<CompletableFuture<Void>> queuedCommits = new ArrayList<>();

    private final List<CompletableFuture<Void>> reportedCommits = new ArrayList<>();
    private MemberInfo member;
    private State state = State.DISCONNECTED;
    private List<Progress> report = List.of();
    private long sendNanos;
    private long leaseEndNanos;
    private boolean joined;
    private boolean reportRequested;
    private boolean suspended;
    private @Nullable TierstreamException lostProgress;
    private @Nullable TierstreamException lastExpiry;

    private enum State {
        DISCONNECTED,
        ATTACHING,
        IDLE,
        REPORTING
    }

    /** The owner of the session. Called on the loop. */
    interface Listener {
        void onLeaseExtended();

        /** The coordinator has refused the member for good. */
        void onRefused(TierstreamException error);
    }

    MemberSession(
            StreamGroups stream, GroupKey key, GroupOptions options, MemberAssignment assignment, Listener listener) {
        this.loop = stream.cluster().getLoop();
        this.key = key;
        this.assignment = assignment;
        this.listener = listener;
        this.member = new MemberInfo(
                createMemberId(), options.memberName(), options.sessionTimeout().toMillis());
        this.leaseEndNanos = loop.getNanos();
        this.connection = new OwnerConnection(stream.cluster(), stream.getContainerId(), false, this);
    }

    long getMemberId() {
        return member.memberId();
    }

    boolean hasLease() {
        return loop.getNanos() - leaseEndNanos < 0;
    }

    void start() {
        connection.startWaiting();
    }

    /** Stops or resumes all messages. A session that is suspended for its timeout expires. */
    void setSuspended(boolean newSuspended) {
        boolean resumed = suspended && !newSuspended;
        suspended = newSuspended;
        if (resumed) {
            connection.startWaiting();
            requestReport();
        }
    }

    /** Sends the changed positions if no message awaits an answer, and otherwise a heartbeat. Called periodically. */
    void sendHeartbeat() {
        if (suspended || state == State.DISCONNECTED) {
            return;
        }
        if (state == State.IDLE) {
            sendReport();
        } else {
            connection.send(new MemberHeartbeat());
        }
    }

    /** Reports as soon as possible. All requests of one loop iteration, or of one round trip, share a report. */
    void requestReport() {
        if (!reportRequested) {
            reportRequested = true;
            loop.execute(this::sendRequestedReport);
        }
    }

    /** Completes when everything processed so far is saved. Fails if an expiry has lost progress since the last call. */
    CompletableFuture<Void> commit() {
        var result = new CompletableFuture<Void>();
        if (lostProgress == null) {
            queuedCommits.removeIf(CompletableFuture::isDone);
            queuedCommits.add(result);
            requestReport();
        } else {
            result.completeExceptionally(lostProgress);
            lostProgress = null;
        }
        return result;
    }

    /** Returns the expiry that would fail the next {@link #commit}, which it then does not, or null. */
    @Nullable
    TierstreamException takeLostProgress() {
        TierstreamException expiry = lostProgress;
        lostProgress = null;
        return expiry;
    }

    /** Returns the last expiry that lost progress, even if a commit has reported it, or null. */
    @Nullable
    TierstreamException getLastExpiry() {
        return lastExpiry;
    }

    /** Closes the connection, and fails the pending commits with {@code error}. */
    void close(TierstreamException error) {
        connection.close();
        state = State.DISCONNECTED;
        failCommits(error);
    }

    @Override
    public boolean isWaiting() {
        return !suspended;
    }

    @Override
    public void onConnected() {
        state = State.ATTACHING;
        sendNanos = loop.getNanos();
        connection.send(new AttachMember(key, member, !joined, assignment.getFilter()));
    }

    @Override
    public void onMessage(Message message) {
        if (message instanceof Assignment change) {
            assignment.applyAssignment(change);
            if (state == State.ATTACHING) {
                joined = true;
                reportRequested = true;
                handleAnswer();
            }
        } else if (message instanceof ProgressResult result && state == State.REPORTING) {
            List<CompletableFuture<Void>> savedCommits = result.saved() ? List.copyOf(reportedCommits) : List.of();
            finishReport(result.saved());
            handleAnswer();
            savedCommits.forEach(commit -> commit.complete(null));
        } else {
            listener.onRefused(Failures.convertResult(message, ProgressResult.class));
        }
    }

    @Override
    public void onDisconnected() {
        finishReport(false);
        state = State.DISCONNECTED;
        long reconnectEndNanos = loop.getNanos()
                + TimeUnit.MILLISECONDS.toNanos(Limits.computeReconnectTimeoutMillis(member.sessionTimeoutMillis()));
        if (reconnectEndNanos - leaseEndNanos < 0) {
            leaseEndNanos = reconnectEndNanos;
        }
    }

    @Override
    public void onRejected(TierstreamException error) {
        if (error.getCode() != ErrorCode.MEMBER_EXPIRED) {
            listener.onRefused(error);
            return;
        }
        LOGGER.warn("Joining again; uncommitted events will be delivered again: {}", error.getMessage());
        member = new MemberInfo(createMemberId(), member.name(), member.sessionTimeoutMillis());
        joined = false;
        if (assignment.removeAllSegments()) {
            lostProgress = error;
            lastExpiry = error;
            failCommits(error);
        }
    }

    private long createMemberId() {
        return loop.getRandom().nextLong(1L << 53); // Exact as a JSON number.
    }

    private void handleAnswer() {
        state = State.IDLE;
        leaseEndNanos = sendNanos + TimeUnit.MILLISECONDS.toNanos(member.sessionTimeoutMillis());
        sendRequestedReport();
        listener.onLeaseExtended();
    }

    private void sendRequestedReport() {
        if (reportRequested && state == State.IDLE && !suspended) {
            sendReport();
        }
    }

    private void sendReport() {
        state = State.REPORTING;
        sendNanos = loop.getNanos();
        reportRequested = false;
        report = assignment.startReport();
        reportedCommits.addAll(queuedCommits);
        queuedCommits.clear();
        connection.send(new ReportProgress(report, assignment.isBacklogged()));
    }

    private void finishReport(boolean saved) {
        assignment.finishReport(report, saved);
        report = List.of();
        if (!saved) {
            queuedCommits.addAll(reportedCommits);
        }
        reportedCommits.clear();
    }

    private void failCommits(TierstreamException error) {
        finishReport(false);
        List<CompletableFuture<Void>> commits = List.copyOf(queuedCommits);
        queuedCommits.clear();
        for (CompletableFuture<Void> commit : commits) {
            if (commit.completeExceptionally(error)) {
                lostProgress = null;
            }
        }
    }
}
