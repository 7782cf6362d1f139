package io.tierstream.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.bench.KeySpace;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyGroupTest {
    private final KeySpace keySpace = new KeySpace(40_000, 0.8, 1);

    @Test
    void tenthsOfTheKeysAreTheRegions() {
        assertThat(KeyGroup.divideKeys(keySpace, 4000))
                .extracting(KeyGroup::prefix)
                .containsExactlyElementsOf(IntStream.range(0, 10)
                        .mapToObj(region -> "region-" + region)
                        .toList());
    }

    @Test
    void shardsSelectEveryKeyOnceAndEvenly() {
        List<KeyGroup> groups = KeyGroup.divideKeys(keySpace, 134);
        List<KeyGroup> selected = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            List<KeyGroup> own = KeyGroup.selectGroups(groups, new Shard(index, 100));
            assertThat(own.stream().mapToInt(KeyGroup::keyCount).sum()).isBetween(300, 500);
            selected.addAll(own);
        }

        assertThat(keySpace.getKeys())
                .allMatch(key -> selected.stream()
                                .filter(group -> group.containsKey(key))
                                .count()
                        == 1);
    }
}
