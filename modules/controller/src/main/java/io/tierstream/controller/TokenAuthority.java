package io.tierstream.controller;

import io.tierstream.controller.state.Command;
import io.tierstream.controller.state.MetadataState;
import io.tierstream.controller.state.Proposer;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.SecurityMessage.CreateToken;
import io.tierstream.protocol.message.SecurityMessage.FirstTokenTable;
import io.tierstream.protocol.message.SecurityMessage.GetFirstTokenTable;
import io.tierstream.protocol.message.SecurityMessage.TokenTableCopy;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TokenTable;
import io.tierstream.protocol.rpc.ContainerClient;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.security.AuditLog;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Changes the token table for one leadership, and releases it to the nodes once {@link TokenTableVerifier} has shown that the
 * log lacks no completed revocation. Confined to its event loop.
 */
final class TokenAuthority {
    private final EventLoop loop;
    private final MetadataState state;
    private final Proposer proposer;
    private final TokenTableVerifier verifier;
    private final RevocationRecorder recorder;
    private boolean clearing;

    TokenAuthority(EventLoop loop, MetadataState state, Proposer proposer, ContainerClient containers) {
        this.loop = loop;
        this.state = state;
        this.proposer = proposer;
        this.verifier = new TokenTableVerifier(loop, state);
        this.recorder = new RevocationRecorder(loop, state, containers);
    }

    void createToken(CreateToken request, Consumer<Message> reply) {
        // A secret is random, and belongs to one request.
        long requestToken = ByteBuffer.wrap(Arrays.copyOf(request.secretHash().getArray(), Long.BYTES))
                .getLong();
        clearTokensForRestore();
        proposer.submitCommand(
                new Command.ApplyOnce(
                        requestToken,
                        new Command.AddToken(request.principal(), request.permissions(), request.secretHash())),
                reply);
    }

    void revokeToken(long tokenId, AuditLog audit, Consumer<Message> reply) {
        proposer.submitCommand(new Command.RemoveToken(tokenId), Replies.continueAfterChange(audit, reply, () -> {
            recorder.addRevocation(tokenId);
            new RevocationWaiter(loop, state, recorder, tokenId, reply).pollNodes();
        }));
    }

    /** A cluster without security has not reconciled its table, which takes effect if security is enabled later. */
    void finishRestore(long generation, Consumer<Message> reply) {
        clearTokensForRestore();
        proposer.submitCommand(new Command.RecordRestoreFinished(generation), reply);
    }

    /** Called periodically, and only in a secured cluster. */
    void reconcileTable() {
        clearTokensForRestore();
        if (!verifier.isVerified()) {
            verifier.pollWitnesses();
        }
        recorder.pollStores();
    }

    /** Returns the table as far as this voter has applied the log, or null while no node may use it. */
    @Nullable
    TokenTable findVerifiedTable() {
        return verifier.isVerified() && !hasTokensFromBeforeRestore() ? state.getTokens() : null;
    }

    /**
     * Answers after a barrier, and only a member. So each revocation either is in the answer, or follows it and awaits the node.
     */
    void releaseTable(GetFirstTokenTable request, Consumer<Message> reply) {
        if (!request.clusterId().equals(state.getView().clusterId())) {
            reply.accept(new Failure(
                    ErrorCode.UNAVAILABLE, "clusterId=%s is not the leader's".formatted(request.clusterId())));
            return;
        }
        List<Long> legacyRevokedIds = listLegacyRevocations(request.legacyCopy());
        if (!legacyRevokedIds.isEmpty()) {
            revokeLegacyTokens(legacyRevokedIds, reply);
        } else if (!createAnswer(request).isReleased()) {
            reply.accept(createAnswer(request));
        } else {
            proposer.submitCommand(
                    new Command.Barrier(), Replies.continueOnSuccess(reply, () -> reply.accept(createAnswer(request))));
        }
    }

    void close() {
        verifier.close();
        recorder.close();
    }

    private FirstTokenTable createAnswer(GetFirstTokenTable request) {
        if (TokenTablePoller.listNodes(state.getView()).stream()
                .noneMatch(node ->
                        node.nodeId() == request.nodeId() && node.address().equals(request.address()))) {
            return new FirstTokenTable(null, "it is not a member of the cluster yet");
        } else if (hasTokensFromBeforeRestore()) {
            return new FirstTokenTable(null, "the controller is removing the tokens, since it awaits a restore");
        }
        return verifier.isVerified()
                ? new FirstTokenTable(state.getTokens(), "")
                : new FirstTokenTable(null, verifier.getCause());
    }

    private List<Long> listLegacyRevocations(@Nullable TokenTableCopy legacyCopy) {
        return legacyCopy != null
                        && legacyCopy.clusterId().equals(state.getView().clusterId())
                ? state.getTokens().listTokenIdsRevokedIn(legacyCopy.table())
                : List.of();
    }

    private void revokeLegacyTokens(List<Long> tokenIds, Consumer<Message> reply) {
        tokenIds.subList(1, tokenIds.size())
                .forEach(tokenId -> proposer.submitCommand(new Command.RemoveToken(tokenId), _ -> {}));
        proposer.submitCommand(
                new Command.RemoveToken(tokenIds.getFirst()),
                result -> reply.accept(new FirstTokenTable(
                        null,
                        "its file 'tokens' of an earlier release has revocations that the controller's log lacks%s"
                                .formatted(result instanceof Failure failure ? ": " + failure.message() : ""))));
    }

    /** The lost cluster may have revoked token 0, whose secret is the same in all clusters of a security directory. */
    private boolean hasTokensFromBeforeRestore() {
        return state.getView().pendingRestore() != null && state.getTokens().hasInitialToken();
    }

    private void clearTokensForRestore() {
        if (hasTokensFromBeforeRestore() && !clearing) {
            clearing = true;
            proposer.submitCommand(new Command.ClearTokens(), _ -> clearing = false);
        }
    }
}
