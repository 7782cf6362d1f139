package io.tierstream.controller.ratis;

import io.tierstream.protocol.runtime.ConsensusLog;
import io.tierstream.protocol.runtime.EventLoop;
import java.io.IOException;
import java.util.function.Consumer;

/** The consensus log on Apache Ratis. */
@SuppressWarnings("UnusedVariable")
public final class RatisConsensus implements ConsensusLog.Factory, AutoCloseable {
    public RatisConsensus(RatisConfig config, Consumer<Throwable> fatalErrorHandler) throws IOException {}

    @Override
    public ConsensusLog openLog(EventLoop loop, ConsensusLog.Listener listener) {
        throw new IllegalStateException("the Raft server has not started");
    }

    @Override
    public void close() {}
}
