package io.tierstream.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.kafkabatch.KafkaBatches;
import java.nio.ByteBuffer;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.Crc32C;
import org.junit.jupiter.api.Test;

class HeaderNameTest {
    private final ByteBuf output = Unpooled.buffer();

    @Test
    void refusesANameThatIsNotUtf8UnlessTheJournalHasIt() {
        MemoryRecords records = createRecords("cafe");
        ByteBuffer bytes = records.buffer();
        bytes.put(bytes.limit() - 2, (byte) 0xe9); // The last byte is the length of the header's value.
        int checkedIndex = DefaultRecordBatch.CRC_OFFSET + Integer.BYTES;
        bytes.putInt(
                DefaultRecordBatch.CRC_OFFSET, (int) Crc32C.compute(bytes, checkedIndex, bytes.limit() - checkedIndex));

        assertThatThrownBy(() -> KafkaBatches.convertBatch(records, output))
                .isInstanceOf(InvalidRecordException.class)
                .hasMessageContaining("UTF-8");

        KafkaBatches.convertStoredBatch(bytes, output.clear());
        assertThat(output.isReadable()).isTrue();
    }

    @Test
    void acceptsAnEncodedReplacementCharacter() {
        assertThat(KafkaBatches.convertBatch(createRecords("caf\uFFFD"), output).countOrNull())
                .isEqualTo(1);
    }

    private static MemoryRecords createRecords(String headerName) {
        Header[] headers = {new RecordHeader(headerName, null)};
        return MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(1, new byte[1], new byte[1], headers));
    }
}
