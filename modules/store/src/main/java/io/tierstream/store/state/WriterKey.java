package io.tierstream.store.state;

import io.tierstream.protocol.model.WriterSession;

/** A session, with the cached number of its writer id in one {@link WriterRegistry}, so that a lookup reads no string. */
public class WriterKey {
    private final WriterSession session;
    final int hash;
    int writerNumber;
    long registryVersion;

    public WriterKey(WriterSession session) {
        this.session = session;
        this.hash = WriterIds.computeHash(session.writerId());
    }

    public WriterSession getSession() {
        return session;
    }
}
