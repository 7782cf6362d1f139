package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.Event;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.StreamUpdate;
import io.tierstream.client.latest.LatestReader;
import io.tierstream.client.partition.LayoutCache;
import io.tierstream.client.reader.EventBatch;
import io.tierstream.client.reader.StreamReader;
import io.tierstream.controller.state.Command;
import io.tierstream.controller.state.MetadataFormat;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.message.ControllerMessage.GetCurrentLayout;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.RetentionMessage.ExpireStream;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A lookup returns no event before the stream's start time, although its cached layout has an earlier one. */
class LatestExpiryTest {
    private static final String STREAM_NAME = "fleet";
    private static final Bytes KEY = Bytes.ofUtf8("b");
    private static final List<Bytes> OTHER_KEYS = List.of(Bytes.ofUtf8("a"));

    private final RestoreScenario scenario = new RestoreScenario(1, Duration.ofSeconds(1), 3);
    private final LayoutCache layouts = new LayoutCache(scenario.getClient());

    @Test
    void omitsAnOverwrittenEventWhoseContainerHasNotAppliedATruncation() {
        scenario.createStream(STREAM_NAME, 1);
        scenario.appendEvents(STREAM_NAME, List.of(KEY));
        moveKeyToAnotherContainer();
        scenario.appendEvents(STREAM_NAME, List.of(KEY));
        assertThat(findEvent().orElseThrow().value()).asString().isEqualTo("1");
        long streamId = fetchLayout().stream().streamId();
        int containerId = findKeySegment().containerId();

        // The controller commits the start time before it sends ExpireStream, which arrives at only one container.
        long startMicros = scenario.getClient().getLoop().getWallTimeMicros();
        scenario.getCluster()
                .getConsensus()
                .proposeEntry(MetadataFormat.encode(
                        MetadataFormat.Entry.class,
                        new MetadataFormat.Entry(
                                0,
                                List.of(Bytes.wrap(RecordCodec.encodeToArray(
                                        Command.class, new Command.RaiseStartTime(streamId, startMicros, null)))))));
        scenario.world.runFor(Duration.ofMillis(100));
        Layout start = scenario.awaitResult(scenario.getClient().fetchCurrentLayout(STREAM_NAME, true));
        assertThat(start.startTimeMicros()).isEqualTo(startMicros);
        var expiry = new ExpireStream(streamId, new LineageMark(startMicros, start.segments()), 0);
        scenario.awaitResult(scenario.getClient().callContainer(containerId, expiry, Success.class));

        assertThat(findEvent()).isEmpty();
    }

    /** Each page has one event, so the reader has the overwritten one before it gets to that key in the other container. */
    @Test
    void omitsABufferedOverwrittenEventAfterATruncation() {
        List<Bytes> keys = Stream.of("b1", "b2", "b3").map(Bytes::ofUtf8).toList();
        scenario.createStream(STREAM_NAME, 1);
        scenario.appendEvents(STREAM_NAME, List.of(keys.getLast()));
        moveKeyToAnotherContainer();
        scenario.appendEvents(STREAM_NAME, keys);
        List<EventBatch> batches = new ArrayList<>();
        var completion = new CompletableFuture<Void>();
        var listener = new StreamReader.Listener() {
            @Override
            public void onEvents(EventBatch batch) {
                batches.add(batch);
                if (batches.size() > 1) {
                    batch.releaseAction().run();
                }
            }

            @Override
            public void onEnd() {
                completion.complete(null);
            }

            @Override
            public void onFailure(TierstreamException error) {
                completion.completeExceptionally(error);
            }
        };
        scenario.awaitResult(LatestReader.open(
                scenario.getClient(), layouts, STREAM_NAME, ReaderOptions.DEFAULT.withBufferBytes(1), listener));

        scenario.awaitResult(scenario.getAdmin().truncateStream(STREAM_NAME, scenario.getWallTime()));
        batches.getFirst().releaseAction().run();
        scenario.awaitResult(completion);

        assertThat(RestoreScenario.groupByKey(batches.stream()
                        .flatMap(batch -> batch.events().stream())
                        .toList()))
                .containsOnlyKeys("b1");
    }

    @ParameterizedTest
    @CsvSource({"10000, 0", "0, 1000"})
    void omitsAnEventThatALimitHasPassed(long retentionMillis, long retentionBytes) {
        createStream(StreamConfig.DEFAULT.withRetention(retentionMillis, retentionBytes));
        Event event = findEvent().orElseThrow();

        appendUntilStartPasses(event);

        assertThat(findEvent()).isEmpty();
    }

    @Test
    void omitsAnEventThatARemovedLimitHasPassed() {
        createStream(StreamConfig.DEFAULT);
        Event event = findEvent().orElseThrow();
        setRetention(1000);
        appendUntilStartPasses(event);
        setRetention(0);

        assertThat(fetchLayout().expiryTimeMicros()).isLessThanOrEqualTo(event.appendTimeMicros());
        assertThat(findEvent()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"0, 0, true", "3600000, 0, true", "0, 1000000, false"})
    void needsNoControllerForAnEventThatNoLimitCanHavePassed(
            long retentionMillis, long retentionBytes, boolean tiered) {
        createStream(StreamConfig.DEFAULT.withRetention(retentionMillis, retentionBytes));
        if (tiered) {
            scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
        }
        AtomicInteger requestCount = countLayoutRequests();

        assertThat(findEvent()).isPresent();
        assertThat(requestCount).hasValue(0);
    }

    @Test
    void needsNoControllerForAnUntieredEventWhileAnotherContainerHasNone() {
        StreamConfig config = StreamConfig.DEFAULT.withRetention(0, 1L << 40);
        Layout layout = scenario.awaitResult(
                scenario.getAdmin().createStream(STREAM_NAME, config, List.of(KEY, Bytes.ofUtf8("c"))));
        assertThat(layout.containerIds()).hasSizeGreaterThan(1);
        scenario.appendEvents(STREAM_NAME, List.of(KEY));
        scenario.awaitResult(layouts.getLayout(STREAM_NAME));
        AtomicInteger requestCount = countLayoutRequests();
        var firstBatch = new CompletableFuture<EventBatch>();
        var listener = new StreamReader.Listener() {
            @Override
            public void onEvents(EventBatch batch) {
                firstBatch.complete(batch);
            }

            @Override
            public void onEnd() {
                firstBatch.cancel(false);
            }

            @Override
            public void onFailure(TierstreamException error) {
                firstBatch.completeExceptionally(error);
            }
        };

        scenario.awaitResult(
                LatestReader.open(scenario.getClient(), layouts, STREAM_NAME, ReaderOptions.DEFAULT, listener));

        assertThat(scenario.awaitResult(firstBatch).events()).hasSize(1);
        assertThat(requestCount).hasValue(0);
    }

    private AtomicInteger countLayoutRequests() {
        var requestCount = new AtomicInteger();
        scenario.world.getNetwork().addObserver((_, _, _, message) -> {
            if (message instanceof Request request && request.body() instanceof GetCurrentLayout) {
                requestCount.incrementAndGet();
            }
        });
        return requestCount;
    }

    private void createStream(StreamConfig config) {
        scenario.awaitResult(scenario.getAdmin().createStream(STREAM_NAME, config, List.of()));
        scenario.appendEvents(STREAM_NAME, List.of(KEY));
    }

    private void moveKeyToAnotherContainer() {
        int oldContainerId = findKeySegment().containerId();
        while (findKeySegment().containerId() == oldContainerId) {
            scenario.scaleStream(STREAM_NAME);
        }
    }

    private void setRetention(long retentionMillis) {
        scenario.awaitResult(
                scenario.getAdmin().updateStream(STREAM_NAME, new StreamUpdate(null, retentionMillis, null)));
    }

    private void appendUntilStartPasses(Event event) {
        while (fetchLayout().startTimeMicros() <= event.appendTimeMicros()) {
            scenario.appendEvents(STREAM_NAME, OTHER_KEYS);
            scenario.world.runFor(Duration.ofMillis(100));
        }
        assertThat(fetchLayout().expiryTimeMicros()).isLessThanOrEqualTo(event.appendTimeMicros());
    }

    private SegmentInfo findKeySegment() {
        return fetchLayout().segments().stream()
                .filter(segment -> segment.range().contains(KEY))
                .findFirst()
                .orElseThrow();
    }

    private Layout fetchLayout() {
        return scenario.awaitResult(scenario.getClient().fetchCurrentLayout(STREAM_NAME, false));
    }

    private Optional<Event> findEvent() {
        return scenario.awaitResult(LatestReader.findEvent(scenario.getClient(), layouts, STREAM_NAME, KEY));
    }
}
