package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.event.AppendBatch;
import io.tierstream.protocol.event.EventFingerprinter;
import io.tierstream.protocol.message.FingerprintMessage.ListFingerprints;
import io.tierstream.protocol.message.FingerprintMessage.ListedFingerprints;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.store.config.StoreConfig;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FingerprintGroupTest extends StoreFixture {
    private static final List<String> WRITER_IDS = List.of("a", "b");

    /** More than a group holds. A batch straddles the end of the first group. */
    private static final int EVENT_COUNT = 9000;

    private static final int EVENTS_PER_BATCH = 300;
    private static final int SEQUENCE_STEP = 3;

    @Override
    StoreConfig getConfig() {
        return StoreConfig.createDefault(1L << 30).withCatalog(CONFIG.catalog());
    }

    @Test
    void listsEveryFingerprintOfInterleavedWritersFromTheJournalAndFromTheBucket() {
        List<TestConnection> writers = WRITER_IDS.stream()
                .map(writerId -> connect().openWriter(WriterSession.createFingerprinted(writerId, 1)))
                .toList();
        for (int firstIndex = 0; firstIndex < EVENT_COUNT; firstIndex += EVENTS_PER_BATCH) {
            for (int writerIndex = 0; writerIndex < writers.size(); writerIndex++) {
                String key = WRITER_IDS.get(writerIndex);
                String[] events = LongStream.range(firstIndex, firstIndex + EVENTS_PER_BATCH)
                        .mapToObj(index -> key + ":" + SEQUENCE_STEP * index)
                        .toArray(String[]::new);
                assertThat(writers.get(writerIndex).append(ROOT, events)).isNull();
            }
        }

        WRITER_IDS.forEach(writerId -> assertThat(listFingerprints(writerId)).isEqualTo(computeFingerprints(writerId)));
        flushStream();
        WRITER_IDS.forEach(writerId -> assertThat(listFingerprints(writerId)).isEqualTo(computeFingerprints(writerId)));
    }

    private Map<Long, Long> listFingerprints(String writerId) {
        Map<Long, Long> fingerprintsBySequence = new HashMap<>();
        for (long windowNumber = Long.MAX_VALUE; windowNumber > 0; ) {
            var listed = (ListedFingerprints) awaitResult(
                    new ListFingerprints(STREAM.streamId(), writerId, 0, SEQUENCE_STEP * EVENT_COUNT, windowNumber));
            for (var events = ByteBuffer.wrap(listed.events().getArray()); events.hasRemaining(); ) {
                fingerprintsBySequence.put(events.getLong(), events.getLong());
            }
            windowNumber = listed.nextWindowNumber();
        }
        return fingerprintsBySequence;
    }

    private static Map<Long, Long> computeFingerprints(String key) {
        var fingerprinter = new EventFingerprinter();
        Map<Long, Long> fingerprintsBySequence = new HashMap<>();
        for (long sequence = 0; sequence < SEQUENCE_STEP * EVENT_COUNT; sequence += SEQUENCE_STEP) {
            ByteBuf batch = TestConnection.encodeBatch(ROOT, 1, 0, 0, key + ":" + sequence);
            fingerprintsBySequence.put(
                    sequence,
                    fingerprinter.computeFingerprint(
                            sequence, batch.nioBuffer().slice(), AppendBatch.getRecordsIndex(batch, 0)));
        }
        return fingerprintsBySequence;
    }
}
