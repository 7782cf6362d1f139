package io.tierstream.store.tiering;

import io.tierstream.protocol.runtime.ObjectStore;
import java.util.concurrent.Executor;

/**
 * Where one owner of a container puts its chunks.
 *
 * @param workers the threads that encode chunks
 * @param keyPrefix includes the owner epoch, so that a fenced owner can never overwrite a committed chunk
 */
public record TieringTarget(ObjectStore objectStore, Executor workers, String keyPrefix) {}
