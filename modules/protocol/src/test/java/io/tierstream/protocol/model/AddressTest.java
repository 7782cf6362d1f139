package io.tierstream.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Parsing of endpoint lists as users type them. */
class AddressTest {
    @Test
    void parsesListWithSpacesAndTrailingComma() {
        assertThat(Address.parseList(" node-1:1, [::1]:65535,"))
                .containsExactly(new Address("node-1", 1), new Address("[::1]", 65_535));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ",", "node", "7400", ":7400", "node:", "node:0", "node:65536", "node:99999999999"})
    void refusesMalformedList(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Address.parseList(text))
                .withMessageContaining(text);
    }
}
