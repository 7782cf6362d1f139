package io.tierstream.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class FileListMeterTest {
    @Test
    void refusesListsBeyondTheBudgetAndReleasesTheirCharges() {
        var budget = new MemoryBudget("file lists", 0);
        List<String> urls = Collections.nCopies(100_000, "u".repeat(100));
        var first = new FileListMeter(budget);
        var second = new FileListMeter(budget);

        first.chargeUrls(urls);
        assertThatThrownBy(() -> second.chargeUrls(urls)).hasMessageContaining("file lists take");
        second.close();
        assertThatThrownBy(() -> first.chargeUrls(urls)).hasMessageContaining("narrow it");
        first.close();

        assertThatThrownBy(() -> first.chargeUrls(urls)).hasMessageContaining("has ended");
        assertThat(budget.isAboveTarget()).isFalse();
    }
}
