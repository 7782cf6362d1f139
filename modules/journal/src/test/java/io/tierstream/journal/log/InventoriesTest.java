package io.tierstream.journal.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.JournalMessage.EpochRanges;
import io.tierstream.protocol.message.JournalMessage.IndexRange;
import io.tierstream.protocol.message.JournalMessage.Inventory;
import io.tierstream.protocol.message.JournalMessage.LogStart;
import io.tierstream.protocol.model.Extent;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InventoriesTest {
    private static final long END_INDEX = 10;

    private final Inventories inventories = new Inventories();

    @ParameterizedTest
    @CsvSource({
        "current current silent, true",
        "current vacant silent, true",
        "current silent silent, false",
        "current restarted silent, false",
        "restarted restarted silent, false",
        "restarted vacant silent, false",
        "restarted restarted restarted, true",
        "restarted restarted wiped, true",
        "restarted restarted lost, true",
        "restarted vacant lost, true",
        "current wiped silent, false",
        "current wiped wiped, false",
        "current wiped lost, false",
        "current lost lost, false",
        "current damagedAtEnd silent, false",
        "current damagedAtEnd restarted, true",
        "current damagedEarlier silent, true",
        "current current current silent silent, true",
        "current current restarted restarted silent, false",
        "restarted restarted restarted wiped lost, true",
        "current current wiped wiped lost, false",
        "restarted, true",
        "wiped, false"
    })
    void decidesWhichAnswersSuffice(String slots, boolean expected) {
        List<String> states = List.of(slots.split(" "));
        List<Extent.Replica> replicas = new ArrayList<>();
        for (int nodeId = 0; nodeId < states.size(); nodeId++) {
            if (!states.get(nodeId).equals("vacant")) {
                replicas.add(new Extent.Replica(nodeId, 1));
            }
            switch (states.get(nodeId)) {
                case "current" -> addAnswer(nodeId, 1, List.of(1L), 0);
                case "restarted" -> addAnswer(nodeId, 2, List.of(1L), 0);
                case "wiped" -> addAnswer(nodeId, 2, List.of(), 0);
                case "damagedAtEnd" -> addAnswer(nodeId, 1, List.of(1L), END_INDEX + 1);
                case "damagedEarlier" -> addAnswer(nodeId, 1, List.of(1L), END_INDEX);
                default -> {}
            }
        }
        var extent = new Extent(1, 1, 0, Extent.UNSEALED, states.size(), replicas);
        assertThat(inventories.provesEnd(
                        extent, END_INDEX, nodeId -> states.get(nodeId).equals("lost")))
                .isEqualTo(expected);
    }

    @Test
    void joinsTheRunAcrossReplicasAndStopsAtTheFirstGap() {
        addAnswer(0, 1, List.of(), 0, new IndexRange(0, 4), new IndexRange(8, 9));
        addAnswer(1, 1, List.of(), 0, new IndexRange(4, 7));
        assertThat(inventories.findRunEnd(1, 2)).isEqualTo(7);
        assertThat(inventories.findRunEnd(2, 2)).isEqualTo(2);
    }

    private void addAnswer(int nodeId, long incarnation, List<Long> known, long damagedEndIndex, IndexRange... ranges) {
        var epoch = new EpochRanges(1, List.of(ranges), damagedEndIndex);
        inventories.put(nodeId, new Inventory(incarnation, known, LogStart.INITIAL, 0, List.of(epoch)));
    }
}
