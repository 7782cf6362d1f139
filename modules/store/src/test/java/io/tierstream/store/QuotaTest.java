package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.message.AppendMessage.BatchPaced;
import io.tierstream.protocol.message.PartitionMessage;
import io.tierstream.protocol.message.PartitionMessage.AppendToPartitions;
import io.tierstream.protocol.message.PartitionMessage.PartitionBatch;
import io.tierstream.protocol.message.PartitionMessage.PartitionResult;
import io.tierstream.protocol.message.PartitionMessage.PartitionResults;
import io.tierstream.protocol.message.SegmentMessage.GetLoad;
import io.tierstream.protocol.message.SegmentMessage.QuotaReserved;
import io.tierstream.protocol.message.SegmentMessage.ReserveQuota;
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

    @Test
    void admitsOnlyTheReservedBytesOfASessionBeyondTheLimit() {
        createSegments(new StreamInfo(2, "limited", LIMITED.withQuota(1), 0), true, SEGMENT);
        assertThat(reserveQuota(SESSION, Long.MAX_VALUE, true).addedBytes()).isEqualTo(4 << 10);
        assertThat(reserveQuota(SESSION, Long.MAX_VALUE, true).addedBytes()).isZero();
        TestConnection writer = connect().openWriter(SESSION);

        assertThat(connect().openWriter(new WriterSession("other", 1, true)).append(SEGMENT.segmentId(), "a:0"))
                .isEqualTo(ErrorCode.THROTTLED);
        assertThat(writer.append(SEGMENT.segmentId(), "a:0")).isNull();
        assertThat(writer.received.getMessages(BatchPaced.class)).isEmpty();
        assertThat(writer.append(
                        SEGMENT.segmentId(),
                        IntStream.range(1, 150)
                                .mapToObj(sequence -> "a:" + sequence)
                                .toArray(String[]::new)))
                .isEqualTo(ErrorCode.THROTTLED);
    }

    @Test
    void passesOnlyChargedBytesToAnotherSessionUntilTheyExpire() {
        createSegments(new StreamInfo(2, "limited", LIMITED.withQuota(1), 0), true, SEGMENT);
        var otherSession = new WriterSession("other", 1, true);
        assertThat(reserveQuota(SESSION, 3_000, true).addedBytes()).isEqualTo(3_000);
        assertThat(reserveQuota(otherSession, 9_000, true).addedBytes()).isZero();

        reserveQuota(SESSION, Long.MIN_VALUE, false);
        reserveQuota(SESSION, -3_000, false);
        assertThat(reserveQuota(otherSession, 9_000, false).addedBytes()).isZero();
        QuotaReserved result = reserveQuota(otherSession, 9_000, true);
        assertThat(result.addedBytes()).isEqualTo(3_000);
        assertThat(connect().openWriter(SESSION).append(SEGMENT.segmentId(), "a:0"))
                .isEqualTo(ErrorCode.THROTTLED);

        world.runFor(Duration.ofSeconds(121));
        connect().sendRequest(new GetLoad());
        assertThat(reserveQuota(otherSession, 0, false).creditId()).isNotEqualTo(result.creditId());
        assertThat(connect().openWriter(otherSession).append(SEGMENT.segmentId(), "a:0"))
                .isEqualTo(ErrorCode.THROTTLED);
    }

    private QuotaReserved reserveQuota(WriterSession session, long byteCount, boolean takesReturnedBytes) {
        return (QuotaReserved) connect().sendRequest(new ReserveQuota(2, session, byteCount, takesReturnedBytes));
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
