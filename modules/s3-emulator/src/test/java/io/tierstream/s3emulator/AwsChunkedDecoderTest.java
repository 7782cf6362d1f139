package io.tierstream.s3emulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.io.IOException;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.CharRange;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.constraints.StringLength;

class AwsChunkedDecoderTest {
    @Property(seed = "1", tries = 200)
    void decodesTheSameDataForEveryReadSize(
            @ForAll @Size(max = 5) List<@StringLength(min = 1, max = 40) @CharRange(to = 'z') String> chunks,
            @ForAll @IntRange(min = 1, max = 100) int readSize)
            throws IOException {
        var body = new StringBuilder();
        chunks.forEach(
                chunk -> body.append(Integer.toHexString(chunk.length()) + ";chunk-signature=00\r\n" + chunk + "\r\n"));
        ByteBuf encoded = Unpooled.copiedBuffer(body + "0\r\nname:value\r\n\r\n", ISO_8859_1);
        var decoded = new StringBuilder();
        var trailers = new DefaultHttpHeaders();
        var decoder = new AwsChunkedDecoder(data -> decoded.append(data.toString(ISO_8859_1)), trailers);

        while (encoded.isReadable()) {
            decoder.decodeContent(encoded.readSlice(Math.min(readSize, encoded.readableBytes())));
        }

        assertThat(decoded).hasToString(String.join("", chunks));
        assertThat(trailers.get("name")).isEqualTo("value");
        assertThat(decoder.isComplete()).isTrue();
    }
}
