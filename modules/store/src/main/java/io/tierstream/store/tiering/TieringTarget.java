package io.tierstream.store.tiering;

import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.store.catalog.ObjectKeys;
import java.util.concurrent.Executor;

/**
 * Where one owner of a container puts its chunks.
 *
 * @param workers the threads that encode chunks
 */
public record TieringTarget(ObjectStore objectStore, Executor workers, ObjectKeys keys) {}
