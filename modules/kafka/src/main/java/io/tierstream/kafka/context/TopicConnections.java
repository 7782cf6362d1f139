package io.tierstream.kafka.context;

import io.tierstream.protocol.message.TopicMessage.TopicUsage;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The topics that the connections of one event loop have produced to or fetched from. Confined to that loop. */
public final class TopicConnections {
    /** Clients reconnect sooner after a single failure. */
    private static final long RECONNECTION_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** The greatest default backoff of a client, which it reaches while a node is down. */
    private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final EventLoop loop;
    private final long startNanos;
    private final Set<Entry> entries = new HashSet<>();

    /** The topics of one connection. Only those that exist are kept, so a client cannot fill the heap with names. */
    public final class Entry {
        private final Set<String> producedTopics = new HashSet<>();
        private final Set<String> fetchedTopics = new HashSet<>();
        private boolean closed;

        public void recordProduce(TokenContext context, String topic) {
            recordTopic(context, topic, producedTopics);
        }

        public void recordFetch(TokenContext context, String topic) {
            recordTopic(context, topic, fetchedTopics);
        }

        public void close() {
            closed = true;
            if (entries.contains(this)) {
                loop.schedule(RECONNECTION_NANOS, () -> entries.remove(this));
            }
        }

        private void recordTopic(TokenContext context, String topic, Set<String> topics) {
            if (!topics.contains(topic)) {
                var _ = context.getLayouts().getLayout(topic).thenAccept(layout -> {
                    topics.add(layout.stream().name());
                    if (entries.add(this) && closed) {
                        close();
                    }
                });
            }
        }

        private TopicUsage getUsage(Set<String> topics) {
            int producerCount = Collections.disjoint(producedTopics, topics) ? 0 : 1;
            int consumerCount = Collections.disjoint(fetchedTopics, topics) ? 0 : 1;
            return closed
                    ? new TopicUsage(0, 0, 0, 0, producerCount + consumerCount > 0)
                    : new TopicUsage(producerCount, consumerCount, 0, 0, false);
        }
    }

    TopicConnections(EventLoop loop) {
        this.loop = loop;
        this.startNanos = loop.getNanos();
    }

    public Entry createEntry() {
        return new Entry();
    }

    public TopicUsage getUsage(Set<String> topics) {
        return entries.stream()
                .map(entry -> entry.getUsage(topics))
                .reduce(
                        new TopicUsage(0, 0, 0, 0, loop.getNanos() - startNanos < MAX_BACKOFF_NANOS),
                        TopicUsage::addUsage);
    }
}
