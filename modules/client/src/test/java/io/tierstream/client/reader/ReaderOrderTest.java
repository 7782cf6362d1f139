package io.tierstream.client.reader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.ReaderOptions;
import io.tierstream.client.cluster.SegmentMap;
import io.tierstream.client.fake.ClientFixture;
import io.tierstream.client.fake.FakeCluster;
import io.tierstream.client.fake.FakeSegment;
import io.tierstream.client.fake.RecordingReader;
import io.tierstream.protocol.message.ClockMessage.ClusterTimeReading;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.Routing;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which events a reader selects, and in which order, across scaling. */
class ReaderOrderTest {
    private static final ReaderOptions FOLLOW = ReaderOptions.DEFAULT.withFollow(true);

    private final ClientFixture fixture = new ClientFixture(1);
    private final FakeCluster cluster = fixture.cluster;

    @AfterEach
    void checkNoLeaks() {
        fixture.checkNoLeaks();
    }

    @Test
    void endsAnEmptyStreamWithoutEvents() {
        cluster.createStream("m");

        assertThat(fixture.readAll(ReaderOptions.DEFAULT)).isEmpty();
    }

    @Test
    void startsAMergedSegmentOnlyAfterAnUndiscoveredEmptyParent() {
        List<FakeSegment> initial = cluster.createStream("g");
        cluster.storeEvent("h", "1");
        List<FakeSegment> halves = cluster.scaleSegments(List.of(initial.get(1)), "p");
        cluster.scaleSegments(List.of(initial.get(0), halves.get(0)));
        cluster.storeEvent("a", "2");
        cluster.storeEvent("h", "3");
        cluster.silentContainerIds.add(halves.get(0).info.containerId());
        RecordingReader reader = fixture.openReader(FOLLOW);

        fixture.runForMillis(500);
        assertThat(reader.events).containsExactly("h=1");
        cluster.silentContainerIds.clear();
        cluster.publishChanges();
        fixture.runForMillis(50);

        assertThat(reader.events).containsExactly("h=1", "a=2", "h=3");
    }

    @Test
    void ignoresAFinishedSuccessorThatAnUnrelatedParentNamesLater() {
        List<FakeSegment> parents = cluster.createStream("m");
        cluster.scaleSegments(parents, "g");
        cluster.storeEvent("a", "1");
        cluster.silentContainerIds.add(parents.get(1).info.containerId());
        List<FakeSegment> grandchildren = cluster.scaleSegments(List.of(cluster.getSegment(2)));
        RecordingReader reader = fixture.openReader(FOLLOW);
        fixture.runForMillis(50);
        assertThat(reader.events).containsExactly("a=1");

        cluster.silentContainerIds.clear();
        cluster.scaleSegments(grandchildren);
        cluster.storeEvent("a", "2");
        fixture.runForMillis(50);
        cluster.scaleSegments(List.of(cluster.getSegment(5)));
        cluster.storeEvent("a", "3");
        fixture.runForMillis(50);

        assertThat(reader.events).containsExactly("a=1", "a=2", "a=3");
    }

    @Test
    void doesNotWaitForAParentOutsideTheKeyFilter() {
        List<FakeSegment> parents = cluster.createStream("m");
        cluster.storeEvent("a1", "1");
        cluster.scaleSegments(parents);
        cluster.storeEvent("a2", "2");
        cluster.storeEvent("b", "3");
        fixture.nodes.get(1).kill();

        assertThat(fixture.readAll(ReaderOptions.DEFAULT.withKeyPrefix("a"))).containsExactly("a1=1", "a2=2");
    }

    @ParameterizedTest
    @EnumSource(names = {"ORDERED", "HASHED"})
    void filtersByPrefixAndByExactKeyInBothTiers(Routing routing) {
        cluster.routing = routing;
        List<FakeSegment> segments = cluster.createStream("z");
        List.of("a", "ab", "abc", "b").forEach(key -> cluster.storeEvent(key, "1"));
        segments.forEach(segment -> cluster.tierSegment(segment, 10));
        List.of("a", "ab", "abc", "b").forEach(key -> cluster.storeEvent(key, "2"));

        assertThat(fixture.readAll(ReaderOptions.DEFAULT.withKey("ab"))).containsExactly("ab=1", "ab=2");
        assertThat(fixture.readAll(ReaderOptions.DEFAULT.withKeyPrefix("ab")))
                .containsExactlyInAnyOrder("ab=1", "abc=1", "ab=2", "abc=2");
    }

    @Test
    void endsAtTheTailAsOfItsCreation() {
        List<FakeSegment> parents = cluster.createStream();
        cluster.storeEvent("a", "1");
        List<FakeSegment> halves = cluster.scaleSegments(parents, "m");
        cluster.storeEvent("a", "2");
        RecordingReader reader = fixture.openReader(ReaderOptions.DEFAULT);

        cluster.storeEvent("a", "3");
        cluster.storeEvent("z", "4");
        cluster.scaleSegments(halves);
        cluster.storeEvent("a", "5");

        assertThat(fixture.awaitEnd(reader)).containsExactly("a=1", "a=2");
    }

    @Test
    void followsFromTheTailThroughScalingWithoutAControllerQuorum() {
        List<FakeSegment> parents = cluster.createStream();
        cluster.storeEvent("a", "1");
        RecordingReader reader = fixture.openReader(FOLLOW.withFromTail());
        cluster.hasQuorum = false;

        cluster.storeEvent("a", "2");
        cluster.scaleSegments(parents, "m");
        cluster.storeEvent("a", "3");
        fixture.runForMillis(50);

        assertThat(reader.events).containsExactly("a=2", "a=3");
        assertThat(reader.ended).isFalse();
    }

    @Test
    void resolvesATailAgainWhenAMemberTurnsOutToBeSealed() {
        List<FakeSegment> initial = cluster.createStream("g");
        SegmentMap staleSegments = SegmentMap.of(List.of(initial.get(0).info, initial.get(1).info));
        cluster.silentContainerIds.add(0);
        CompletableFuture<StreamCut> cut = StreamCut.resolveTail(fixture.client, staleSegments, KeyRange.ALL);
        fixture.runForMillis(20);
        List<FakeSegment> halves = cluster.scaleSegments(List.of(initial.get(1)), "p");
        FakeSegment merged =
                cluster.scaleSegments(List.of(initial.get(0), halves.get(0))).get(0);

        cluster.silentContainerIds.clear();
        cluster.publishChanges();

        assertThat(fixture.awaitResult(cut).getMembers()).containsExactly(merged.info, halves.get(1).info);
    }

    @Test
    void selectsEveryTimeRangeExactlyAcrossTiersAndScaling() {
        FakeSegment parent = cluster.createStream().get(0);
        storeTimedEvents(0, 5);
        cluster.tierSegment(parent, 2);
        storeTimedEvents(5, 7);
        cluster.scaleSegments(List.of(parent), "m");
        storeTimedEvents(7, 10);

        for (int from = 0; from <= 11; from++) {
            for (int to = from; to <= 11; to++) {
                ReaderOptions options = ReaderOptions.DEFAULT
                        .withFromTime(Instant.ofEpochSecond(from))
                        .withToTime(Instant.ofEpochSecond(to));
                assertThat(fixture.readAll(options))
                        .isEqualTo(IntStream.range(from, Math.min(to, 10))
                                .mapToObj(second -> "a=" + second)
                                .toList());
            }
        }
    }

    @Test
    void endsAFollowerOnIdleSegmentsOnlyWhenTheStoresHavePassedItsEndTime() {
        cluster.controllerScript = request -> new ClusterTimeReading(cluster.appendTimeMicros, 1);
        cluster.createStream("m");
        Instant now = Instant.ofEpochMilli(fixture.client.getLoop().getWallTimeMicros() / 1000);
        RecordingReader reader = fixture.openReader(FOLLOW.withToTime(now.plusSeconds(5)));
        fixture.runForMillis(4900);
        cluster.storeEvent("a", "1");
        assertThat(reader.ended).isFalse();
        fixture.runForMillis(60_000);
        cluster.storeEvent("a", "2");
        assertThat(reader.ended).isFalse();

        cluster.appendTimeMicros = now.plusSeconds(5).toEpochMilli() * 1000;

        assertThat(fixture.awaitEnd(reader)).containsExactly("a=1", "a=2");
    }

    @Test
    void dropsEventsThatPrecedeItsPosition() {
        FakeSegment segment = cluster.createStream().get(0);
        cluster.repeatsPreviousBlock = true;
        cluster.storeEvent("a", "1");
        RecordingReader reader = fixture.openReader(FOLLOW.withFromTail());
        cluster.storeEvent("a", "2");
        cluster.tierSegment(segment, 10);
        cluster.storeEvent("a", "3");

        fixture.runForMillis(50);

        assertThat(reader.events).containsExactly("a=2", "a=3");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 4})
    void failsAtAGapAfterDeliveringTheEventsBeforeIt(int omittedOffset) {
        FakeSegment segment = cluster.createStream().get(0);
        storeTimedEvents(0, 3);
        cluster.tierSegment(segment, 1);
        storeTimedEvents(3, 5);
        cluster.scaleSegments(List.of(segment));
        segment.omittedOffset = omittedOffset;

        RecordingReader reader = fixture.openReader(ReaderOptions.DEFAULT.withFromTime(Instant.EPOCH));
        fixture.runForMillis(100);

        assertThat(reader.events).hasSize(omittedOffset);
        assertThat(reader.failure.getCode()).isEqualTo(ErrorCode.DATA_CORRUPT);
        assertThat(reader.failure).hasMessageContaining("expected offset=" + omittedOffset);
    }

    private void storeTimedEvents(int fromSecond, int toSecond) {
        for (int second = fromSecond; second < toSecond; second++) {
            cluster.appendTimeMicros = second * 1_000_000L;
            cluster.storeEvent("a", Integer.toString(second));
        }
    }
}
