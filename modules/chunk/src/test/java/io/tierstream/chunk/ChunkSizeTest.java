package io.tierstream.chunk;

import static io.tierstream.chunk.SliceFixture.generateBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Bytes;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The stored size of whole chunks, footer included. */
class ChunkSizeTest {
    private static final int EVENT_COUNT = 8000;
    private static final int FLEET_TRUCK_COUNT = 40_000;
    private static final int VALUE_BYTES = 1000;

    private final Random random = new Random(1);

    @Test
    void addsUnderOnePercentToIncompressibleValuesWithRepeatedKeys() {
        var fixture = SliceFixture.create(
                EVENT_COUNT,
                index -> TelemetryGenerator.createKey(random.nextInt(80)),
                index -> generateBytes(random, VALUE_BYTES, 256));

        assertThat(measureStoredBytes(fixture)).isLessThan(1.01 * EVENT_COUNT * VALUE_BYTES);
    }

    @Test
    void addsUnderThreePercentToIncompressibleValuesWithDistinctRandomKeys() {
        var fixture = SliceFixture.create(
                EVENT_COUNT, index -> generateBytes(random, 20, 256), index -> generateBytes(random, VALUE_BYTES, 256));

        assertThat(measureStoredBytes(fixture)).isLessThan(1.03 * EVENT_COUNT * VALUE_BYTES);
    }

    /** A store gives one append time to all events of a log entry. */
    @ParameterizedTest
    @CsvSource({"100, 80", "100, 4000", "193, 4000"})
    void addsUnderThreePercentToSmallIncompressibleValues(int valueBytes, int keyCount) {
        int eventCount = 60_000;
        List<StoredEvent> events = new ArrayList<>();
        long timeMicros = SliceFixture.START_TIME_MICROS;
        for (int index = 0; index < eventCount; index++) {
            timeMicros += random.nextInt(10) == 0 ? random.nextInt(2000) : 0;
            events.add(new StoredEvent(
                    index,
                    timeMicros,
                    TelemetryGenerator.createKey(random.nextInt(keyCount)),
                    generateBytes(random, valueBytes, 256),
                    EventRecord.NO_EVENT_TIME,
                    List.of()));
        }

        assertThat(measureStoredBytes(new SliceFixture("fleet", 7, events))).isLessThan(1.03 * eventCount * valueBytes);
    }

    @Test
    void clustersSmallValuesThatResembleOnlyThoseOfTheirKey() {
        List<Bytes> values = Stream.generate(() -> generateBytes(random, 100, 256))
                .limit(4000)
                .toList();
        var fixture = SliceFixture.create(
                40_000, index -> TelemetryGenerator.createKey(index % 4000), index -> values.get(index % 4000));

        assertThat(measureStoredBytes(fixture)).isLessThan(0.2 * 40_000 * 100);
    }

    /** With 80 trucks, each one's previous report is within zstd's window in append order too, so clustering gains little. */
    @ParameterizedTest
    @CsvSource({"500, 0.6", "80, 1.05"})
    void storesTelemetryWithinRatioOfItsValuesCompressedInAppendOrder(int truckCount, double maxRatio) {
        var generator = new TelemetryGenerator(truckCount);
        int[] trucks = random.ints(EVENT_COUNT, 0, truckCount).toArray();
        var fixture = SliceFixture.create(
                EVENT_COUNT,
                index -> TelemetryGenerator.createKey(trucks[index]),
                index -> generator.generateStatusReport(trucks[index]));
        var values = new ByteArrayOutputStream();
        fixture.events().forEach(event -> values.writeBytes(event.value().getArray()));

        assertThat(measureStoredBytes(fixture)).isLessThan(maxRatio * Zstd.compress(values.toByteArray(), 1).length);
    }

    /** A slice covers the part of the fleet that its segment does, and the baseline interleaves the whole fleet. */
    @ParameterizedTest
    @CsvSource({"8, true", "100, true", "100, false"})
    void storesFleetTelemetryInSixTenthsOfItsSizeInAppendOrder(int eventsPerTruck, boolean withSensors) {
        var generator = new TelemetryGenerator(FLEET_TRUCK_COUNT);
        IntFunction<Bytes> reports = withSensors ? generator::generateStatusReport : generator::generatePositionReport;
        var appendOrder = new ByteArrayOutputStream();
        random.ints(EVENT_COUNT, 0, FLEET_TRUCK_COUNT)
                .forEach(truck -> appendOrder.writeBytes(reports.apply(truck).getArray()));
        int[] trucks = random.ints(EVENT_COUNT, 0, EVENT_COUNT / eventsPerTruck).toArray();
        var fixture = SliceFixture.create(
                EVENT_COUNT,
                index -> TelemetryGenerator.createKey(trucks[index]),
                index -> reports.apply(trucks[index]));

        assertThat(measureStoredBytes(fixture)).isLessThan(0.6 * Zstd.compress(appendOrder.toByteArray(), 1).length);
    }

    @Test
    void compressesPagesThatFollowIncompressibleOnes() {
        var fixture = SliceFixture.create(
                EVENT_COUNT,
                index -> Bytes.ofUtf8(index % 2 == 0 ? "camera" : "status"),
                index -> generateBytes(random, VALUE_BYTES, index % 2 == 0 ? 256 : 1));

        assertThat(measureStoredBytes(fixture)).isLessThan(0.55 * EVENT_COUNT * VALUE_BYTES);
    }

    private static double measureStoredBytes(SliceFixture fixture) {
        EncodedChunk chunk = SliceFixture.writeChunk(List.of(fixture));
        assertThat(SliceFixture.decodeEvents(chunk, 0)).isEqualTo(fixture.events());
        return chunk.content().readableBytes();
    }
}
