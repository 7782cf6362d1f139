package io.tierstream.controller;

import io.tierstream.controller.state.Command;
import io.tierstream.controller.state.MetadataState;
import io.tierstream.controller.state.Proposer;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.SecurityMessage.GetTokenTable;
import io.tierstream.protocol.message.SecurityMessage.TokenTableCopy;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.TokenTable;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.List;
import java.util.Set;

/**
 * Commits the token changes that only the nodes' copies have after the loss of a log. Before the first new change, it also
 * skips the versions that the lost log can have used. A copy that returns later can then revoke earlier tokens, but neither
 * add a token nor remove a new one. Serves one leadership. Confined to its event loop.
 */
final class TokenSalvager {
    /** Keeps a command with the largest tokens below the size limit of {@link Proposer}. */
    private static final int MAX_ADDED_ENTRY_COUNT = 64;

    private final EventLoop loop;
    private final MetadataState state;
    private final Proposer proposer;
    private final TokenTablePoller poller;
    private TokenTable mergedTable = TokenTable.INITIAL;
    private boolean pollingStarted;
    private boolean pollingFinished;
    private boolean committing;
    private boolean closed;

    TokenSalvager(EventLoop loop, MetadataState state, Proposer proposer) {
        this.loop = loop;
        this.state = state;
        this.proposer = proposer;
        this.poller = new TokenTablePoller(loop);
    }

    void offerCopy(TokenTableCopy copy) {
        if (copy.clusterId().equals(state.getView().clusterId())) {
            mergedTable = mergedTable.mergeTable(copy.table());
            commitDifference();
        }
    }

    /** Throws a retryable failure until the versions are skipped. Only a change starts that, so nodes have until then to return. */
    void prepareChange() {
        if (state.getTokens().version() < computeMinVersion()) {
            if (!pollingStarted) {
                pollingStarted = true;
                pollNodes(loop.getNanos() + TokenTablePoller.TIMEOUT_NANOS);
            }
            throw new TierstreamException(
                    ErrorCode.UNAVAILABLE,
                    "after a declared loss, the controller has yet to collect the nodes' token tables");
        }
    }

    void close() {
        closed = true;
        poller.close();
    }

    private long computeMinVersion() {
        return state.getLeaderships().countDeclaredLosses() * Generations.LOST_ID_COUNT;
    }

    private void pollNodes(long endNanos) {
        if (closed || state.getTokens().version() >= computeMinVersion()) {
            return;
        }
        var request =
                new GetTokenTable(ClusterView.NO_NODE, TokenTablePoller.computeFingerprint(mergedTable), null, null);
        for (NodeInfo node : TokenTablePoller.listNodes(state.getView())) {
            poller.pollNode(node.address(), request, status -> {
                TokenTable table = status.table();
                if (table != null) {
                    offerCopy(new TokenTableCopy(status.clusterId(), table));
                }
            });
        }
        pollingFinished = loop.getNanos() - endNanos >= 0;
        commitDifference();
        loop.schedule(TokenTablePoller.INTERVAL_NANOS, () -> pollNodes(endNanos));
    }

    private void commitDifference() {
        TokenTable committed = state.getTokens();
        mergedTable = mergedTable.mergeTable(committed);
        TokenTable target = pollingFinished && mergedTable.version() < computeMinVersion()
                ? new TokenTable(computeMinVersion(), mergedTable.entries())
                : mergedTable;
        if (!committing && !target.equals(committed)) {
            committing = true;
            proposer.submitCommand(createCommand(committed, target), result -> {
                committing = false;
                if (result instanceof Success) {
                    commitDifference();
                }
            });
        }
    }

    /** The revocations follow the last addition, so that every table has an admin token. */
    private static Command createCommand(TokenTable committed, TokenTable target) {
        List<TokenTable.Entry> addedEntries = target.entries().stream()
                .filter(entry -> entry.info().tokenId() > committed.version())
                .toList();
        if (addedEntries.size() > MAX_ADDED_ENTRY_COUNT) {
            List<TokenTable.Entry> page = addedEntries.subList(0, MAX_ADDED_ENTRY_COUNT);
            return new Command.SalvageTokens(
                    committed.version(), page.getLast().info().tokenId(), List.of(), page);
        }
        Set<TokenTable.Entry> validEntries = Set.copyOf(target.entries());
        List<Long> revokedIds = committed.entries().stream()
                .filter(entry -> !validEntries.contains(entry))
                .map(entry -> entry.info().tokenId())
                .toList();
        return new Command.SalvageTokens(committed.version(), target.version(), revokedIds, addedEntries);
    }
}
