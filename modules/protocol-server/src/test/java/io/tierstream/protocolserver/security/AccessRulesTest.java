package io.tierstream.protocolserver.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.SecurityMessage;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.Token;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class AccessRulesTest {
    @Example
    void everyMessageTypeHasARuleOrIsListedAsNodeOnly() {
        assertThat(streamTypes(Message.class)
                        .filter(type -> AccessRules.hasRule(type)
                                == AccessRules.NODE_ONLY_TYPES.stream()
                                        .anyMatch(listed -> listed.isAssignableFrom(type))))
                .as("types that AccessRules lists in neither way, or in both")
                .isEmpty();
    }

    @Property(tries = 500, seed = "1")
    void parsesOnlyWellFormedTokensAndNeverPrintsTheSecret(@ForAll long seed) {
        var random = new Random(seed);
        var token = new Token(
                random.nextInt(1000), "%016x".formatted(random.nextLong()).repeat(4));
        var text = new StringBuilder(token.formatWithSecret());
        assertThat(Token.parse("\uFEFF" + text + "\r\n")).isEqualTo(token);
        assertThat(new SecurityMessage.Authenticate(token).toString()).doesNotContain(token.secret());

        text.setCharAt(random.nextInt(text.length()), (char) random.nextInt(128));
        try {
            assertThat(Token.parse(text.toString()).secret()).hasSize(64);
        } catch (TierstreamException exception) {
            assertThat(exception.getCode()).isEqualTo(ErrorCode.UNAUTHENTICATED);
            assertThat(exception.getMessage()).doesNotContain(token.secret().substring(0, 16));
        }
    }

    private static Stream<Class<?>> streamTypes(Class<?> type) {
        return type.isSealed()
                ? Arrays.stream(type.getPermittedSubclasses()).flatMap(AccessRulesTest::streamTypes)
                : Stream.of(type);
    }
}
