package io.tierstream.store.log;

import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.log.ContainerLog;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.store.state.ContainerState;

/** What the parts of one recovered container share. All of it is confined to {@code loop}. */
public record ContainerContext(
        EventLoop loop,
        AppendClock clock,
        StoreConfig config,
        ContainerBudget budget,
        ContainerLog log,
        ContainerState state,
        EntryCache cache,
        LogWriter writer) {}
