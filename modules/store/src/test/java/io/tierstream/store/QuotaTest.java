package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.message.AppendMessage.BatchPaced;
import io.tierstream.protocol.message.PartitionMessage;
import io.tierstream.protocol.message.PartitionMessage.AppendToPartitions;
import io.tierstream.protocol.message.PartitionMessage.PartitionBatch;
import io.tierstream.protocol.message.PartitionMessage.PartitionResult;
import io.tierstream.protocol.message.PartitionMessage.PartitionResults;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.WriterSession;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Native appends and those of the Kafka listener are refused while a stream is over its quota. */
class QuotaTest extends StoreFixture {
    private static final SegmentInfo SEGMENT = new SegmentInfo(9, KeyRange.ALL, 0);
    private static final StreamConfig LIMITED = StreamConfig.DEFAULT.withQuota(10_000);

    @Test
    void chargesNoQuotaForDuplicates() {
        createSegments(new StreamInfo(2, "limited", LIMITED, 0), true, SEGMENT);
        String[] events =
                IntStream.range(0, 150).mapToObj(sequence -> "a:" + sequence).toArray(String[]::new);
        assertThat(connect().openWriter(new WriterSession("import", 1, true)).append(SEGMENT.segmentId(), events))
                .isNull();
        world.runFor(Duration.ofSeconds(4));
        TestConnection repeat = connect().openWriter(new WriterSession("import", 2, true));

        assertThat(repeat.append(SEGMENT.segmentId(), events)).isNull();
        assertThat(repeat.append(SEGMENT.segmentId(), "a:150")).isNull();
        assertThat(repeat.append(SEGMENT.segmentId(), events)).isNull();
        assertThat(repeat.append(SEGMENT.segmentId(), "a:151")).isNull();
    }

    @Test
    void reportsAQuotaRefusalAsPacing() {
        createSegments(new StreamInfo(2, "limited", LIMITED, 0), true, SEGMENT);
        TestConnection writer = connect().openWriter(SESSION);
        writer.append(
                SEGMENT.segmentId(),
                IntStream.range(0, 150).mapToObj(sequence -> "a:" + sequence).toArray(String[]::new));

        assertThat(writer.append(SEGMENT.segmentId(), "a:150")).isEqualTo(ErrorCode.THROTTLED);

        assertThat(writer.received.getMessages(BatchPaced.class))
                .extracting(BatchPaced::batchNumber)
                .containsExactly(0L, 1L);
    }

    @Test
    void refusesNativeBatchesUntilTheRateHasCoveredTheEarlierOnes() {
        createSegments(new StreamInfo(2, "limited", LIMITED, 0), true, SEGMENT);
        TestConnection writer = connect().openWriter(SESSION);
        String[] events =
                IntStream.range(0, 150).mapToObj(sequence -> "a:" + sequence).toArray(String[]::new);
        assertThat(writer.append(SEGMENT.segmentId(), events)).isNull();
        assertThat(writer.append(SEGMENT.segmentId(), "a:150")).isEqualTo(ErrorCode.THROTTLED);
        assertThat(writer.append(ROOT, "a:0")).isNull();
        world.runFor(Duration.ofSeconds(4));
        assertThat(writer.append(SEGMENT.segmentId(), "a:150")).isNull();
        assertThat(readEvents(ROOT)).containsExactly("a:0");
    }

    @Test
    void refusesPartitionBatchesUntilTheRateHasCoveredTheEarlierOnes() {
        createSegments(new StreamInfo(2, "limited", LIMITED.withPartitions(1), 0), true, SEGMENT);
        assertThat(appendToPartition(0).offset()).isZero();
        assertThat(appendToPartition(1).failure().toString()).contains("THROTTLED", "quota");
        world.runFor(Duration.ofSeconds(4));
        assertThat(appendToPartition(1).offset()).isOne();
    }

    private PartitionResult appendToPartition(int sequence) {
        var batch = new PartitionBatch(
                SEGMENT.segmentId(),
                new WriterSession(PartitionMessage.WRITER_ID_PREFIX + 1, 0, false),
                sequence,
                false,
                0,
                Bytes.wrap(EventRecord.encode(null, new byte[30_000], EventRecord.NO_EVENT_TIME, List.of())),
                false,
                null);
        return ((PartitionResults) connect().sendRequest(new AppendToPartitions(2, List.of(batch))))
                .results()
                .getFirst();
    }
}
