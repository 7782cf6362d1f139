package io.tierstream.bench.payload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PayloadFileTest {
    private static final long SEED = 7;

    @TempDir
    Path directory;

    @Test
    void sendsEachLineInTurnWithAStampThatDetectsAnyChangedByte() throws IOException {
        String longMember = "\"b\":\"" + "é".repeat(10_000) + "\"";
        PayloadFile file = readFile("\uFEFF{\"a\":1}\r\n\r\n{" + longMember + "}\n{\"base64\":\"YmluYXJ5\"}");
        var encoder = file.createEncoder(SEED);
        List<String> expectedContents = List.of("\",\"a\":1,\"crc\"", longMember, "binary", "\"a\":1");

        for (int sequence = 0; sequence < expectedContents.size(); sequence++) {
            var stamp = new EventStamp(0, sequence, 1234);
            byte[] value = encoder.apply(stamp);

            assertThat(new String(value, UTF_8)).contains(expectedContents.get(sequence));
            assertThat(PayloadFormat.FILE.verifyValue(SEED, ByteBuffer.wrap(value)))
                    .isEqualTo(stamp);
            for (int index = 0; index < value.length; index += 1 + index / 100) {
                value[index] ^= 1;
                assertThat(PayloadFormat.FILE.verifyValue(SEED, ByteBuffer.wrap(value)))
                        .isNull();
                value[index] ^= 1;
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"'', has no event", "'{\"a\":1}\ntext', line=2: expected a JSON object", "'{\"base64\":\"A\"}', line=1"
    })
    void namesTheProblemOfAnInvalidFile(String content, String expectedMessage) {
        assertThatThrownBy(() -> readFile(content)).hasMessageContainingAll("events.jsonl", expectedMessage);
    }

    private PayloadFile readFile(String content) throws IOException {
        return PayloadFile.readFile(Files.writeString(directory.resolve("events.jsonl"), content));
    }
}
