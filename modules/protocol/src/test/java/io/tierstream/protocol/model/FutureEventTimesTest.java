package io.tierstream.protocol.model;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.event.EventRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FutureEventTimesTest {
    @ParameterizedTest
    @CsvSource({"500, 490", "1005, 995", "1100, 1000", "2050, 1750", "2051, 2041"})
    void extendsOnlyTheSearchesThatAFutureEventTimeCanAnswer(long eventSecond, long expectedAppendSecond) {
        FutureEventTimes bounds = FutureEventTimes.NONE
                .addEvent(EventRecord.NO_EVENT_TIME, SECONDS.toMicros(50))
                .addEvent(SECONDS.toMicros(110), SECONDS.toMicros(100))
                .addEvent(SECONDS.toMicros(1300), SECONDS.toMicros(1000))
                .addEvent(SECONDS.toMicros(2050), SECONDS.toMicros(2000));

        assertThat(bounds.computeMinAppendTime(SECONDS.toMicros(eventSecond)))
                .isEqualTo(SECONDS.toMicros(expectedAppendSecond));
    }
}
