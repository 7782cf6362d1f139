package io.tierstream.protocol.model;

import static io.tierstream.protocol.model.DeclaredColumn.parseDeclaration;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeclaredColumnTest {
    @Test
    void parsesAndFormatsEscapesAndEmptyNames() {
        DeclaredColumn column = parseDeclaration("speed:Double=/a~1b/~01/:=/");

        assertThat(column.type()).isEqualTo(DeclaredColumn.Type.DOUBLE);
        assertThat(column.path()).containsExactly("a/b", "~1", ":=", "");
        assertThat(column).hasToString("speed:double=/a~1b/~01/:=/");
    }

    @ParameterizedTest
    @CsvSource({
        "speed, NAME:TYPE=JSON_POINTER",
        "speed:float=/speed, type='float'",
        "speed:double=gps.speed, pointer='gps.speed'",
        "speed:double=/a~2, pointer='/a~2'",
        "a b:long=/a, name='a b'",
        "Event_Time:long=/a, reserved"
    })
    void rejectsInvalidDeclaration(String declaration, String expectedMessage) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parseDeclaration(declaration))
                .withMessageContaining(expectedMessage);
    }

    @Test
    void appendsOnlyNewColumnsAndRejectsChanges() {
        StreamConfig config = addColumns(addColumns(StreamConfig.DEFAULT, "b:long=/b"), "a:long=/a", "b:long=/b");

        assertThat(config.columns()).extracting(DeclaredColumn::name).containsExactly("b", "a");
        for (String change : List.of("b:double=/b", "B:long=/c", "c:long=/b")) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> addColumns(config, change))
                    .withMessageContaining("b:long=/b");
        }
    }

    @Test
    void limitsColumnCount() {
        StreamConfig full = addColumns(
                StreamConfig.DEFAULT,
                IntStream.range(0, DeclaredColumn.MAX_COUNT)
                        .mapToObj(index -> "c" + index + ":long=/" + index)
                        .toArray(String[]::new));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> addColumns(full, "a:long=/a"))
                .withMessageContaining("columnCount=129");
    }

    private static StreamConfig addColumns(StreamConfig config, String... declarations) {
        return config.withColumns(
                Stream.of(declarations).map(DeclaredColumn::parseDeclaration).toList(), Storage.ROWS);
    }
}
