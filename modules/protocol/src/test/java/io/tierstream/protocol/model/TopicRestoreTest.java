package io.tierstream.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.model.Topic.Numbering;
import java.util.List;
import org.junit.jupiter.api.Test;

class TopicRestoreTest {
    private static final Topic CREATED = Topic.create(List.of());

    @Test
    void tenRestoresStayBelowTheLimitOfDoubles() {
        Topic topic = CREATED;
        for (long generation = 1; generation < 20; generation += 2) {
            Topic restored = restoreTopic(topic, generation);
            assertThat(restored.precedesLastNumbering(getOrigin(topic))).isTrue();
            topic = restored;
        }
        assertThat(getOrigin(topic) + (1L << 47)).isLessThan(1L << 53);
    }

    @Test
    void repeatKeepsTheOrigin() {
        Topic restored = restoreTopic(restoreTopic(CREATED, 1), 3);

        assertThat(getOrigin(restoreTopic(restored, 3))).isEqualTo(getOrigin(restored));
    }

    @Test
    void restoreReusesNoOriginThatTheBucketLacks() {
        assertThat(restoreTopic(CREATED, 1)
                        .findNumberingOf(getOrigin(CREATED.withBoundaries(List.of(Bytes.ofUtf8("m"))))))
                .isNull();
        for (long generation = 2; generation <= 3; generation++) {
            assertThat(restoreTopic(CREATED, generation).findNumberingOf(getOrigin(restoreTopic(CREATED, 1))))
                    .isNull();
        }
    }

    @Test
    void restoreContinuesTheOriginOfFormatVersion4() {
        long earlierOrigin = (1L << 52) + 0xFFFF * PartitionState.SKIP_UNIT;
        var earlier = new Topic(
                List.of(),
                List.of(new Numbering(0, Long.MIN_VALUE), new Numbering(earlierOrigin, 1)),
                List.of(),
                List.of(),
                List.of());

        assertThat(getOrigin(restoreTopic(earlier, 1))).isEqualTo(earlierOrigin);
        assertThat(getOrigin(restoreTopic(earlier, 3))).isBetween(earlierOrigin + (1L << 48), 1L << 53);
    }

    private static Topic restoreTopic(Topic topic, long generation) {
        return topic.withRestore(1, generation, "cluster-" + generation, generation, Long.MAX_VALUE);
    }

    private static long getOrigin(Topic topic) {
        return topic.getLastNumbering().originOffset();
    }
}
