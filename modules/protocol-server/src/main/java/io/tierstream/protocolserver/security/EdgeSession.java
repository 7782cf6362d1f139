package io.tierstream.protocolserver.security;

import io.tierstream.protocol.model.Permission;
import io.tierstream.protocol.model.TokenInfo;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The identity of a client of an edge listener. Thread-safe. */
public final class EdgeSession {
    /** The session of every client while security is disabled. */
    static final EdgeSession ANONYMOUS =
            new EdgeSession(new TokenInfo(-1, "anonymous", List.of(Permission.CLUSTER_ADMIN)), loop -> loop, null);

    private final TokenInfo info;
    private final UnaryOperator<EventLoop> loopWrapper;
    private final @Nullable AccessControl accessControl;

    EdgeSession(TokenInfo info, UnaryOperator<EventLoop> loopWrapper, @Nullable AccessControl accessControl) {
        this.info = info;
        this.loopWrapper = loopWrapper;
        this.accessControl = accessControl;
    }

    /** Returns the key under which sessions may share client state machines. */
    public long getTokenId() {
        return info.tokenId();
    }

    /** Returns false while security is disabled. */
    public boolean hasToken() {
        return accessControl != null;
    }

    /** Returns the principal and its rights, for what a listener serves from its own state, such as metrics. */
    public TokenInfo getTokenInfo() {
        return info;
    }

    /** Returns a view of a node's {@code loop} whose connections have only this session's rights. */
    public EventLoop wrapLoop(EventLoop loop) {
        return loopWrapper.apply(loop);
    }

    /** Returns whether the token has been revoked. The node has then closed the connections of its wrapped loops. */
    public boolean isRevoked() {
        return accessControl != null && accessControl.isRevoked(info.tokenId());
    }

    /** Throws {@code UNAVAILABLE} while the node cannot tell whether the token has been revoked. */
    public void checkLease() {
        if (accessControl != null) {
            accessControl.checkLease();
        }
    }
}
