package io.tierstream.server;

import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.ServiceRegistry;
import io.tierstream.protocolserver.runtime.ConsensusLog;
import io.tierstream.protocolserver.runtime.Disk;
import io.tierstream.protocolserver.runtime.ObjectStore;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Everything through which a {@link NodeAssembly} reaches the outside, real or simulated. Its provider closes it.
 *
 * @param loopFactory creates an event loop with the given name
 * @param disk required by the journal role
 * @param objectStore required by the store role
 * @param consensus required by the controller role
 * @param workers runs the CPU-bound part of tiering
 */
public record NodeResources(
        Function<String, EventLoop> loopFactory,
        ServiceRegistry registry,
        @Nullable Disk disk,
        @Nullable ObjectStore objectStore,
        ConsensusLog.@Nullable Factory consensus,
        Executor workers) {}
