package io.tierstream.simulation.workload;

import io.tierstream.client.ReaderOptions;
import io.tierstream.client.latest.LatestReader;
import io.tierstream.client.partition.LayoutCache;
import io.tierstream.client.reader.EventBatch;
import io.tierstream.client.reader.StreamReader;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.simulation.history.LatestRead;
import io.tierstream.simulation.swarm.Choices;
import io.tierstream.simulation.workload.TestStream.Phase;
import java.util.List;

/** Looks up the latest events of seeded keys and prefixes, one lookup at a time. At the end, one of all keys must complete. */
final class LatestActor implements Actor {
    private final TestStream stream;
    private final Choices choices;

    /** A late first lookup meets tiered events without a key index. */
    private final int maxDelayMillis;

    private boolean finished;

    LatestActor(TestStream stream) {
        this.stream = stream;
        this.choices = stream.choices;
        this.maxDelayMillis = choices.chooseOne(List.of(50, 300, 5000));
    }

    @Override
    public void start(ClientProcess client) {
        scheduleLookup(client, new LayoutCache(client.cluster()));
    }

    @Override
    public boolean isFinished() {
        return stream.phase != Phase.FINISHING_READS || finished;
    }

    @Override
    public void close() {
        finished = true;
    }

    @Override
    public String toString() {
        return "the latest events of " + stream.name;
    }

    private void scheduleLookup(ClientProcess client, LayoutCache layouts) {
        client.loop().schedule(choices.chooseNanos(10, maxDelayMillis), () -> {
            if (!finished) {
                new Lookup(client, layouts).start();
            }
        });
    }

    private final class Lookup implements StreamReader.Listener {
        final ClientProcess client;
        final LayoutCache layouts;
        final boolean last = stream.phase == Phase.FINISHING_READS;
        final boolean created = stream.created;
        final ReaderOptions options = chooseOptions();
        final LatestRead read = stream.history.startLatestRead(options);

        Lookup(ClientProcess client, LayoutCache layouts) {
            this.client = client;
            this.layouts = layouts;
        }

        void start() {
            if (!options.exactKey()) {
                client.handleOutcome(
                        LatestReader.open(client.cluster(), layouts, stream.name, options, this),
                        _ -> {},
                        this::onFailure);
                return;
            }
            client.handleOutcome(
                    LatestReader.findEvent(client.cluster(), layouts, stream.name, options.keyPrefix()),
                    found -> {
                        found.ifPresent(read::recordEvent);
                        onEnd();
                    },
                    this::onFailure);
        }

        @Override
        public void onEvents(EventBatch batch) {
            batch.events().forEach(read::recordEvent);
            client.loop().schedule(choices.chooseNanos(0, 20), batch.releaseAction());
        }

        @Override
        public void onEnd() {
            read.recordEnd();
            stream.coverage.incrementCounter(options.exactKey() ? "latest.key" : "latest.prefix");
            finished |= last;
            scheduleLookup(client, layouts);
        }

        @Override
        public void onFailure(TierstreamException error) {
            stream.checkError("the lookup of latest events", error, created);
            scheduleLookup(client, layouts);
        }

        private ReaderOptions chooseOptions() {
            Bytes key = choices.chooseOne(stream.keys);
            if (!last && choices.chooseBoolean(0.6)) {
                return ReaderOptions.DEFAULT.withKey(key);
            }
            return ReaderOptions.DEFAULT
                    .withBufferBytes(choices.chooseMagnitude(64, 1 << 20))
                    .withKeyPrefix(Bytes.copyOf(key.getArray(), last ? 0 : choices.chooseInt(0, key.getLength())));
        }
    }
}
