package io.tierstream.testkit;

import static io.tierstream.testkit.ExpectedFailureExtension.requireFailure;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
    @Test
    @ExpectedFailure(bug = "example", message = "eventCount=\\d+")
    void acceptsTheDescribedFailureAsACause() {
        throw new IllegalStateException("wrapper", new AssertionError("eventCount=3"));
    }

    @Test
    void failsIfTheTestPasses() {
        assertThatThrownBy(() -> requireFailure("example", "eventCount", () -> null))
                .hasMessageContaining("bug=example passed");
    }

    @Test
    void failsIfTheTestFailsForAnotherReason() {
        var failure = new IllegalStateException("the port is in use");

        assertThatThrownBy(() -> requireFailure("example", "eventCount", () -> {
                    throw failure;
                }))
                .hasMessageContaining("another reason")
                .hasCause(failure);
    }
}
