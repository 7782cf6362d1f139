package io.tierstream.controller;

import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Response;
import io.tierstream.protocol.message.SecurityMessage.CheckRevocationRecords;
import io.tierstream.protocol.message.SecurityMessage.FirstTokenTable;
import io.tierstream.protocol.message.SecurityMessage.GetFirstTokenTable;
import io.tierstream.protocol.message.SecurityMessage.GetTokenTable;
import io.tierstream.protocol.message.SecurityMessage.RecordRevocations;
import io.tierstream.protocol.message.SecurityMessage.TokenTableCopy;
import io.tierstream.protocol.message.SecurityMessage.TokenTableStatus;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.model.TokenTable;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.ProblemRegistry;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.ServiceRegistry;
import io.tierstream.protocolserver.security.AccessControl;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one process's copy of the token table, which is only in memory. The first copy comes from the leader's
 * {@link TokenAuthority}. Later ones come from any node, so a running node needs no quorum. Their answers also renew the lease
 * on the copy, on which {@link RevocationWaiter} relies. Confined to the agent's loop, construction included.
 */
public final class TokenSynchronizer implements ConnectionHandler {
    static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Allows for a monotonic clock that is a sixth slower than this node's. */
    static final long LEASE_WAIT_NANOS = LEASE_NANOS * 6 / 5;

    private static final long UNLIMITED_LEASE_NANOS = Long.MAX_VALUE / 2;
    private static final int VOTER_POLLS_PER_MEMBER_POLL = 10;

    private final EventLoop loop;
    private final Address ownAddress;
    private final NodeAgent agent;
    private final @Nullable Controller controller;
    private final AccessControl accessControl;
    private final @Nullable RevocationRecords records;
    private final @Nullable LegacyFile legacyFile;
    private final ServiceRegistry.Registration registration;
    private final TokenTablePoller poller;
    private final ProblemRegistry.Reporter problemReporter;
    private final Map<Integer, Long> grantNanosByHolder = new TreeMap<>();
    private @Nullable TokenTable table;
    private long fingerprint = TokenTablePoller.NO_FINGERPRINT;

    /** The revocations that this process has confirmed without a table. An answer to an earlier request may lack them. */
    private long earlyConfirmationCount;

    /** Until then, the reported problem is the one that the leader has named. */
    private long leaderCauseEndNanos;

    private long pollCount;
    private long leaseEndNanos;
    private boolean closed;

    /**
     * The table that a release before format version 4 has saved. After a loss of its log, only this has some revocations.
     *
     * @param deleter runs once the controller's log has them all
     */
    public record LegacyFile(TokenTableCopy copy, Runnable deleter) {}

    /**
     * Starts to poll, to serve {@link Service#TOKEN_TABLE}, and to update {@code accessControl}.
     *
     * @param records null on a node without the store role
     */
    public TokenSynchronizer(
            EventLoop loop,
            ServiceRegistry registry,
            Address ownAddress,
            NodeAgent agent,
            @Nullable Controller controller,
            AccessControl accessControl,
            @Nullable RevocationRecords records,
            @Nullable LegacyFile legacyFile) {
        this.loop = loop;
        this.ownAddress = ownAddress;
        this.agent = agent;
        this.controller = controller;
        this.accessControl = accessControl;
        this.records = records;
        this.legacyFile = legacyFile;
        this.poller = new TokenTablePoller(loop);
        this.problemReporter = loop.getProblemRegistry().createReporter(ProblemCode.TOKENS_UNAVAILABLE);
        this.leaseEndNanos = loop.getNanos();
        this.leaderCauseEndNanos = loop.getNanos();
        // Stands for the holders of the leases that this node has granted before its restart. It never confirms.
        grantNanosByHolder.put(ClusterView.NO_NODE, loop.getNanos());
        this.registration = registry.register(Service.TOKEN_TABLE, loop, _ -> this);
        pollTables();
    }

    public void close() {
        closed = true;
        registration.cancel();
        poller.close();
        problemReporter.clearProblem();
    }

    @Override
    public void onMessage(Connection connection, Message message) {
        message.release();
        if (message instanceof Request(long requestId, Message request)) {
            handleRequest(request, result -> connection.send(new Response(requestId, result)));
        }
    }

    @Override
    public void onClosed(Connection connection) {}

    /** A cluster with a single voter may have no second node. */
    static boolean usesLeases(List<Address> voters) {
        return voters.size() > 1;
    }

    private void handleRequest(Message request, Consumer<Message> reply) {
        TokenAuthority authority = findAuthority();
        switch (request) {
            case GetTokenTable get -> reply.accept(createStatus(get));
            case GetFirstTokenTable get
            when authority != null -> {
                grantNanosByHolder.put(get.nodeId(), loop.getNanos());
                authority.releaseTable(get, reply);
            }
            case CheckRevocationRecords(TokenTableCopy copy) when records != null -> records.checkRecords(copy, reply);
            case RecordRevocations record when records != null -> records.createRecords(record, reply);
            default ->
                reply.accept(new Failure(
                        ErrorCode.UNAVAILABLE,
                        "nodeId=%d lacks the role for type=%s"
                                .formatted(agent.getNodeId(), request.getClass().getSimpleName())));
        }
    }

    private TokenTableStatus createStatus(GetTokenTable request) {
        boolean leader = copyOwnAuthorityTable();
        grantNanosByHolder.values().removeIf(grantNanos -> loop.getNanos() - grantNanos >= LEASE_WAIT_NANOS);
        if (table != null && request.leaseHolderId() != ClusterView.NO_NODE) {
            grantNanosByHolder.put(request.leaseHolderId(), loop.getNanos());
        }
        Long tokenId = request.revokedTokenId();
        boolean confirmed = tokenId != null && (table == null || table.isRevoked(tokenId));
        if (confirmed && table == null) {
            earlyConfirmationCount++;
        }
        Long knownFingerprint = request.knownFingerprint();
        return new TokenTableStatus(
                agent.getNodeId(),
                getClusterId(),
                table != null,
                knownFingerprint != null && knownFingerprint != fingerprint ? table : null,
                leader,
                confirmed,
                confirmed ? List.copyOf(grantNanosByHolder.keySet()) : List.of());
    }

    private @Nullable TokenAuthority findAuthority() {
        return controller == null ? null : controller.findTokenAuthority();
    }

    private String getClusterId() {
        ClusterView view = agent.getView();
        return view == null ? "" : view.clusterId();
    }

    /** Returns whether this node leads with a verified log, and its copy now equals that log's table. */
    private boolean copyOwnAuthorityTable() {
        TokenAuthority authority = findAuthority();
        TokenTable verified = authority == null ? null : authority.findVerifiedTable();
        return verified != null && offerTable(verified) && verified.equals(table);
    }

    private void pollTables() {
        if (closed) {
            return;
        }
        TokenAuthority authority = findAuthority();
        if (authority != null) {
            authority.reconcileTable();
        }
        ClusterView view = agent.getView();
        if (table == null) {
            if (loop.getNanos() - leaderCauseEndNanos >= 0) {
                reportCause("no controller leader has answered since its start");
            }
            if (view != null) {
                view.voters().forEach(this::requestFirstTable);
            }
        } else if (view != null) {
            copyOwnAuthorityTable();
            publishLease();
            view.voters().forEach(this::pollNode);
            if (pollCount++ % VOTER_POLLS_PER_MEMBER_POLL == 0) {
                TokenTablePoller.listNodes(view).forEach(node -> pollNode(node.address()));
            }
        }
        loop.schedule(TokenTablePoller.INTERVAL_NANOS, this::pollTables);
    }

    private void requestFirstTable(Address address) {
        long confirmationCount = earlyConfirmationCount;
        long endNanos = loop.getNanos() + LEASE_NANOS;
        var request = new GetFirstTokenTable(
                getClusterId(), agent.getNodeId(), ownAddress, legacyFile == null ? null : legacyFile.copy());
        poller.sendRequest(address, request, TokenTablePoller.TIMEOUT_NANOS, result -> {
            if (table != null || !(result instanceof FirstTokenTable(TokenTable firstTable, String cause))) {
                return;
            }
            if (firstTable == null) {
                leaderCauseEndNanos = loop.getNanos() + TokenTablePoller.TIMEOUT_NANOS;
                reportCause(cause);
            } else if (confirmationCount == earlyConfirmationCount) {
                setTable(firstTable);
                renewLease(endNanos);
                problemReporter.clearProblem();
                if (legacyFile != null) {
                    legacyFile.deleter().run();
                }
            }
        });
    }

    private void reportCause(String cause) {
        problemReporter.raiseProblem("the node refuses all tokens: " + cause);
    }

    /** The lease counts from the request, since the answer may have been delayed for any time. */
    private void pollNode(Address address) {
        long requestNanos = loop.getNanos();
        poller.pollNode(address, new GetTokenTable(agent.getNodeId(), fingerprint, null), status -> {
            TokenTable offered = status.table();
            if (status.hasTable()
                    && status.clusterId().equals(getClusterId())
                    && (offered == null || offerTable(offered))) {
                if (status.leader()) {
                    accessControl.onLeaderAnswered(requestNanos);
                }
                if (status.nodeId() != agent.getNodeId()) {
                    renewLease(requestNanos + LEASE_NANOS);
                }
            }
        });
    }

    /** Adopts a later version of the copy. Returns whether the copy now has all changes of {@code offered}. */
    private boolean offerTable(TokenTable offered) {
        if (table == null) {
            return false;
        }
        if (offered.version() > table.version() && offered.continuesTable(table)) {
            setTable(offered);
            return true;
        }
        return table.continuesTable(offered);
    }

    private void setTable(TokenTable newTable) {
        table = newTable;
        fingerprint = TokenTablePoller.computeFingerprint(newTable);
        accessControl.setTokenTable(newTable);
    }

    private void renewLease(long endNanos) {
        if (endNanos - leaseEndNanos > 0) {
            leaseEndNanos = endNanos;
        }
        publishLease();
    }

    private void publishLease() {
        ClusterView view = agent.getView();
        accessControl.setLeaseEnd(
                view == null || usesLeases(view.voters()) ? leaseEndNanos : loop.getNanos() + UNLIMITED_LEASE_NANOS);
    }
}
