package io.tierstream.protocol.netty;

import static io.tierstream.protocol.netty.TransportFixture.assertPayload;
import static io.tierstream.protocol.netty.TransportFixture.createPayload;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.message.AppendMessage.Append;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Response;
import io.tierstream.protocol.message.SegmentMessage.ChunkUrls;
import io.tierstream.protocol.model.Limits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameCodecTest {
    private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
    private final LoopBuffers buffers = new LoopBuffers(allocator);
    private final long loopBytes = allocator.metric().usedDirectMemory();
    private final FrameEncoder encoder = new FrameEncoder(allocator);

    @AfterEach
    void checkThatAllBuffersWereReleased() {
        buffers.release();
        assertThat(allocator.metric().usedDirectMemory()).isZero();
    }

    @Test
    void smallMessagesShareOneBufferAndALargePayloadIsNotCopied() {
        ByteBuf largePayload = createPayload(FrameEncoder.MIN_GATHERED_PAYLOAD_BYTES);
        for (int index = 0; index < 100; index++) {
            encoder.addMessage(new Append(createPayload(100)));
        }
        encoder.addMessage(new Append(largePayload));
        List<ByteBuf> output = new ArrayList<>();

        encoder.drainBuffers(output::add);

        assertThat(output).hasSize(2);
        largePayload.setZero(0, largePayload.capacity());
        assertThat(output.get(1)).as("shares the payload's memory").isEqualTo(largePayload);
        output.forEach(ByteBuf::release);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void decodesTheSameMessagesWhereverReadsEnd(boolean preallocationExhausted) {
        buffers.tryReserve(preallocationExhausted ? LoopBuffers.MAX_PREALLOCATED_BYTES : 0);
        var random = new Random(2);
        int[] lengths =
                random.ints(1_000, 0, 19).map(bits -> random.nextInt(1 << bits)).toArray();

        List<Message> messages =
                decodeInput(new FrameDecoder(buffers), encodeFrames(lengths), () -> 1 << random.nextInt(18));

        assertThat(messages).hasSize(lengths.length);
        for (int index = 0; index < lengths.length; index++) {
            assertPayload(messages.get(index), lengths[index]);
        }
    }

    @Test
    void retainedPayloadPinsOnlyItsOwnFrame() {
        List<Message> messages =
                decodeInput(new FrameDecoder(buffers), encodeFrames(1 << 20, 10, 1 << 20), () -> Integer.MAX_VALUE);

        messages.get(0).release();
        messages.get(2).release();

        assertThat(getAllocatedBytes()).isLessThan(20);
        assertPayload(messages.get(1), 10);
    }

    @Test
    void onlyThePayloadsOfOneReadPinABufferOfTheLoop() {
        var decoder = new FrameDecoder(buffers);
        Message borrowing = decodeInput(decoder, encodeFrames(1000), () -> Integer.MAX_VALUE)
                .get(0);
        assertThat(getAllocatedBytes()).isZero();

        Message copied = decodeInput(decoder, encodeFrames(2000), () -> Integer.MAX_VALUE)
                .get(0);
        assertThat(getAllocatedBytes()).isBetween(2000L, 2020L);
        assertPayload(borrowing, 1000);
        assertPayload(copied, 2000);

        Message borrowingAgain = decodeInput(decoder, encodeFrames(3000), () -> Integer.MAX_VALUE)
                .get(0);
        assertThat(getAllocatedBytes()).isZero();
        assertPayload(borrowingAgain, 3000);
    }

    @Test
    void readsTheRestOfALargeFrameIntoItsOwnBuffer() {
        var decoder = new FrameDecoder(buffers);
        decodeInput(decoder, Unpooled.copyInt(1 << 20, 0), () -> 8);

        ByteBuf readBuffer = decoder.retainReadBuffer();

        assertThat(readBuffer.writableBytes()).isEqualTo((1 << 20) - Integer.BYTES);
        readBuffer.release();
        decoder.releaseFrame();
    }

    @Test
    void declaredLengthsAllocateNoMoreThanTheLoopBudget() {
        List<FrameDecoder> decoders = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            decoders.add(new FrameDecoder(buffers));
            decodeInput(decoders.get(index), Unpooled.copyInt(Limits.MAX_FRAME_BYTES), () -> 4);
        }

        assertThat(getAllocatedBytes()).isLessThan(LoopBuffers.MAX_PREALLOCATED_BYTES);
        decoders.forEach(FrameDecoder::releaseFrame);
        assertThat(buffers.tryReserve(LoopBuffers.MAX_PREALLOCATED_BYTES)).isTrue();
    }

    private long getAllocatedBytes() {
        return allocator.metric().usedDirectMemory() - loopBytes;
    }

    private ByteBuf encodeFrames(int... payloadLengths) {
        for (int length : payloadLengths) {
            encoder.addMessage(new Append(createPayload(length)));
        }
        ByteBuf frames = Unpooled.buffer((int) encoder.getQueuedBytes());
        encoder.drainBuffers(buffer -> {
            frames.writeBytes(buffer);
            buffer.release();
        });
        return frames;
    }

    /** Passes {@code input} to {@code decoder} as a socket does, at most {@code readLimit} bytes at a time. */
    private static List<Message> decodeInput(FrameDecoder decoder, ByteBuf input, IntSupplier readLimit) {
        List<Message> messages = new ArrayList<>();
        while (input.isReadable()) {
            ByteBuf buffer = decoder.retainReadBuffer();
            buffer.writeBytes(
                    input, Math.min(readLimit.getAsInt(), Math.min(input.readableBytes(), buffer.writableBytes())));
            for (Message message = decoder.readMessage(buffer);
                    message != null;
                    message = decoder.readMessage(buffer)) {
                messages.add(message);
            }
            buffer.release();
        }
        return messages;
    }

    @Test
    void replacesAResponseBeyondTheFrameLimitWithAFailure() {
        encoder.addMessage(new Response(
                7, new ChunkUrls(Collections.nCopies(Limits.MAX_FRAME_BYTES >> 10, "u".repeat(1 << 10)), null, 0)));
        ByteBuf output = Unpooled.buffer();
        encoder.drainBuffers(buffer -> {
            output.writeBytes(buffer);
            buffer.release();
        });

        var response = (Response) RecordCodec.decode(Message.class, output.skipBytes(FrameEncoder.LENGTH_BYTES));

        assertThat(response.requestId()).isEqualTo(7);
        assertThat(response.body())
                .isInstanceOfSatisfying(
                        Failure.class,
                        failure -> assertThat(failure.message())
                                .contains("ChunkUrls", String.valueOf(Limits.MAX_FRAME_BYTES)));
    }
}
