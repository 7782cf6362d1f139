package io.tierstream.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.model.Topic.ExpiredEnd;
import io.tierstream.protocol.model.Topic.Numbering;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The last expired record of a prefix topic is the partition's tenth event, before or after a restore's renumbering. */
class ExpiredEndTest {
    private static final long RESTORED_ORIGIN = 1L << 48;
    private static final PrefixTopic PREFIX_TOPIC = new PrefixTopic("fleet.eu", Bytes.ofUtf8("eu/"));

    @Test
    void comparesAnOffsetFromBeforeTheRestoreWithARenumberedEndByCount() {
        Topic topic = createTopic(RESTORED_ORIGIN + 10);

        assertThat(topic.hasOnlyOtherKeysExpired(PREFIX_TOPIC, 0, 10)).isTrue();
        assertThat(topic.hasOnlyOtherKeysExpired(PREFIX_TOPIC, 0, 9)).isFalse();
        assertThat(topic.hasOnlyOtherKeysExpired(PREFIX_TOPIC, 0, RESTORED_ORIGIN + 9))
                .isFalse();
    }

    @Test
    void everyOffsetAfterTheRestoreFollowsAnEarlierEnd() {
        Topic topic = createTopic(10);

        assertThat(topic.hasOnlyOtherKeysExpired(PREFIX_TOPIC, 0, 9)).isFalse();
        assertThat(topic.hasOnlyOtherKeysExpired(PREFIX_TOPIC, 0, RESTORED_ORIGIN + 3))
                .isTrue();
    }

    private static Topic createTopic(long expiredEndOffset) {
        return new Topic(
                List.of(),
                List.of(new Numbering(0, Long.MIN_VALUE), new Numbering(RESTORED_ORIGIN, 1000)),
                List.of(),
                List.of(PREFIX_TOPIC),
                List.of(),
                List.of(new ExpiredEnd(0, 0, expiredEndOffset)));
    }
}
