package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.RetentionMessage.ExpireStream;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.SegmentInfo;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpiryTest extends StoreFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesExpiredEventsThatAreStillStored(boolean tiered) {
        TestConnection writer = connect().openWriter(SESSION);
        writer.append(ROOT, "a:0");
        ByteBuf block =
                connect().subscribe(ROOT, 0, UNLIMITED_CREDIT).getBlocks().getFirst();
        var start = new LineageMark(
                EventBlock.getAppendTimeMicros(block, 0) + 1, List.of(new SegmentInfo(ROOT, KeyRange.ALL, 0)));
        if (tiered) {
            flushStream();
        }
        writer.append(ROOT, "a:1");

        connect().sendRequest(new ExpireStream(STREAM.streamId(), start, 0));

        assertThat(connect().subscribe(ROOT, 0, UNLIMITED_CREDIT).received.getMessages())
                .singleElement()
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.code()).isEqualTo(ErrorCode.DATA_EXPIRED));
        assertThat(connect().subscribe(ROOT, 1, UNLIMITED_CREDIT).getEvents()).containsExactly("a:1");
    }
}
