package io.tierstream.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tierstream.protocol.message.PartitionMessage.PartitionBatch;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.KeyRouter;
import io.tierstream.protocol.model.Partitions;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamConfig;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.apache.kafka.common.utils.Utils;

/** Compares the routing and sequence arithmetic of the native side with Kafka's. */
class PartitioningTest {
    @Property(seed = "1")
    void routesAKeyToThePartitionOfTheJavaProducer(
            @ForAll byte[] key, @ForAll @IntRange(min = 1, max = Partitions.MAX_COUNT) int partitionCount) {
        byte[] routingBytes = new byte[Routing.MAX_ROUTING_BYTES];
        int length = KeyRouter.of(StreamConfig.DEFAULT.withPartitions(partitionCount))
                .copyRoutingBytes(Unpooled.wrappedBuffer(key), 0, key.length, routingBytes);

        int expectedPartition = Utils.toPositive(Utils.murmur2(key)) % partitionCount;
        var range = new KeyRange(Partitions.getStart(expectedPartition), Partitions.getStart(expectedPartition + 1));
        assertThat(range.contains(routingBytes, length)).isTrue();
        assertThat(Partitions.getPartition(new SegmentInfo(1, range, 0))).isEqualTo(expectedPartition);
    }

    @Property(seed = "1")
    void unwrapsSequencesOnBothSidesOfAnOverflow(
            @ForAll @LongRange(min = 1, max = 5) long overflowCount,
            @ForAll @IntRange(min = -1000, max = 1000) int nextDistance,
            @ForAll @IntRange(min = -1000, max = 1000) int distance) {
        long sequence = (overflowCount << 31) + distance;
        assertThat(PartitionBatch.unwrapSequence(
                        (int) sequence & Integer.MAX_VALUE, (overflowCount << 31) + nextDistance))
                .isEqualTo(sequence);
    }

    @Example
    void takesALargeFirstSequenceForAGap() {
        assertThat(PartitionBatch.unwrapSequence(Integer.MAX_VALUE, 0)).isEqualTo(Integer.MAX_VALUE);
    }
}
