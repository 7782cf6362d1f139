package io.tierstream.store.container;

import io.tierstream.protocol.runtime.ServiceRegistry;
import io.tierstream.protocolserver.log.ContainerLog;
import io.tierstream.store.append.WriterMemory;
import io.tierstream.store.catalog.BucketAccess;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.store.group.GroupMemory;
import io.tierstream.store.log.LoadShares;
import io.tierstream.store.read.SubscriptionLimit;
import io.tierstream.store.throttle.BacklogMemory;
import io.tierstream.store.throttle.SteadyRates;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** What all containers of a node share. Every component is thread-safe. */
public record StoreEnvironment(
        StoreConfig config,
        LongSupplier memoryBytes,
        WriterMemory writerMemory,
        GroupMemory groupMemory,
        SubscriptionLimit subscriptionLimit,
        LoadShares loadShares,
        SteadyRates steadyRates,
        BacklogMemory backlogMemory,
        ServiceRegistry registry,
        ContainerLog.Factory logFactory,
        BucketAccess bucketAccess,
        Executor workers,
        Executor lookupExecutor) {}
