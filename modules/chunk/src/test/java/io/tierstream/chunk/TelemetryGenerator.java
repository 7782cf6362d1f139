package io.tierstream.chunk;

import io.tierstream.protocol.model.Bytes;
import java.util.Locale;
import java.util.Random;

/** Generates synthetic JSON reports from trucks whose readings are random walks. */
final class TelemetryGenerator {
    private static final String[] SENSOR_NAMES = {
        "battery", "motor", "inverter", "coolant", "brake-front", "brake-rear", "tire-left", "tire-right", "cargo"
    };

    private final Random random = new Random(1);
    private final double[][] readings;
    private final String[] identities;
    private long timeMillis = SliceFixture.START_TIME_MICROS / 1000;

    TelemetryGenerator(int truckCount) {
        readings = new double[truckCount][];
        identities = new String[truckCount];
        for (int truck = 0; truck < truckCount; truck++) {
            readings[truck] = random.doubles(SENSOR_NAMES.length + 3, 10, 90).toArray();
            identities[truck] = "\"vin\":\"%016X\",\"trip\":\"%016x\",\"firmware\":\"4.%d.%d\""
                    .formatted(random.nextLong(), random.nextLong(), random.nextInt(9), random.nextInt(30));
        }
    }

    static Bytes createKey(int truck) {
        return Bytes.ofUtf8("region-%d/truck-%05d".formatted(truck % 10, truck));
    }

    /** Returns about 1 KB: a position and the slowly changing state of nine sensors. */
    Bytes generateStatusReport(int truck) {
        StringBuilder json = beginReport(truck).append(",\"sensors\":[");
        for (int sensor = 0; sensor < SENSOR_NAMES.length; sensor++) {
            readings[truck][3 + sensor] += random.nextGaussian() * 0.02;
            json.append(sensor == 0 ? "" : ",")
                    .append(String.format(
                            Locale.ROOT,
                            "{\"name\":\"%s\",\"serial\":\"%08x\",\"temperature\":%.1f,\"unit\":\"C\",\"status\":\"OK\"}",
                            SENSOR_NAMES[sensor],
                            (identities[truck] + sensor).hashCode() * 0x9e3779b9,
                            readings[truck][3 + sensor]));
        }
        return Bytes.ofUtf8(json.append("]}").toString());
    }

    /** Returns about 165 bytes, in which every reading changes. */
    Bytes generatePositionReport(int truck) {
        return Bytes.ofUtf8(beginReport(truck).append('}').toString());
    }

    private StringBuilder beginReport(int truck) {
        double[] state = readings[truck];
        state[0] += random.nextGaussian() * 1e-4;
        state[1] += random.nextGaussian() * 1e-4;
        state[2] += random.nextGaussian() * 0.3;
        timeMillis += random.nextInt(3);
        return new StringBuilder(String.format(
                Locale.ROOT,
                "{\"truck\":%d,%s,\"time\":%d,\"latitude\":%.6f,\"longitude\":%.6f,\"speed_kmh\":%.1f",
                truck,
                identities[truck],
                timeMillis,
                state[0],
                state[1],
                state[2]));
    }
}
