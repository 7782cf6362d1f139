package io.tierstream.client;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.TierstreamException;
import java.util.Optional;

/**
 * The entry point of the Java API. Thread-safe. All its writers and readers share a few daemon threads.
 *
 * <p>Every expected failure in this package is a {@link TierstreamException}, whose code says whether the operation may be
 * retried. A method that blocks must not be called from an append callback. When a blocked thread is interrupted, the
 * method fails with {@code INTERRUPTED} and keeps the interrupt status.
 */
public interface TierstreamClient extends AutoCloseable {
    /** Connects with {@link ClientOptions#DEFAULT}. */
    static TierstreamClient connect(String endpoints) {
        return connect(endpoints, ClientOptions.DEFAULT);
    }

    /**
     * Connects to a cluster, and blocks until one of its nodes has answered. While the nodes run but none knows
     * the cluster's members, it returns after the connect timeout, so that {@link Admin#declareNodeLost} can be called.
     *
     * @param endpoints {@code host:port,host:port,...} of any nodes of the cluster
     */
    static TierstreamClient connect(String endpoints, ClientOptions options) {
        return NetworkClient.connect(endpoints, options);
    }

    /** Opens an anonymous writer with {@link WriterOptions#DEFAULT}. */
    default EventWriter createWriter(String streamName) {
        return createWriter(streamName, WriterOptions.DEFAULT);
    }

    /** Opens a writer, and blocks until the stream's layout is known. */
    EventWriter createWriter(String streamName, WriterOptions options);

    /** Opens a reader, and blocks until its start and end are resolved. */
    ResumableReader createReader(String streamName, ReaderOptions options);

    /**
     * Opens a reader of the events that are not in the object store yet, which it does not need. It salvages the journals of a
     * cluster that has lost its bucket. Of {@code options}, only the selection by key and time and the buffer size may be set.
     */
    EventReader createUntieredReader(String streamName, ReaderOptions options);

    /**
     * Returns the last event that was appended under {@code key}, or nothing if the stream retains none. The result is not older
     * than any event that was acknowledged before the call.
     */
    Optional<Event> findLatestEvent(String streamName, Bytes key);

    default Optional<Event> findLatestEvent(String streamName, String key) {
        return findLatestEvent(streamName, Bytes.ofUtf8(key));
    }

    /**
     * Opens a reader of what {@link #findLatestEvent} returns for each selected key, in key order. Of {@code options}, only the
     * selection by key and the buffer size may be set.
     */
    EventReader createLatestReader(String streamName, ReaderOptions options);

    /** Joins a reader group with {@link GroupOptions#DEFAULT}. */
    default GroupReader joinReaderGroup(String streamName, String groupName) {
        return joinReaderGroup(streamName, groupName, GroupOptions.DEFAULT);
    }

    /** Creates the reader group if it does not exist, and blocks until the returned reader is one of its members. */
    GroupReader joinReaderGroup(String streamName, String groupName, GroupOptions options);

    Admin getAdmin();

    /** Replaces the observer of the append requests of all this client's writers. */
    void setAppendObserver(AppendObserver observer);

    /** Stops the threads without flushing: pending appends and reads fail with {@code CLOSED}. Idempotent. */
    @Override
    void close();
}
