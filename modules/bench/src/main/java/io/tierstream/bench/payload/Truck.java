package io.tierstream.bench.payload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.tierstream.bench.payload.JsonBuffer.Text;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** The state of one simulated truck. Position and odometer follow from speed and heading; other sensors drift. */
final class Truck {
    private static final double SAMPLE_INTERVAL_SECONDS = 0.1;
    private static final double METERS_PER_DEGREE = 111_320;
    private static final int MEAN_SAMPLES_PER_MANEUVER = 200;
    private static final Text[] MANEUVERS = Stream.of("lane_keep", "lane_change", "follow", "merge", "yield", "turn")
            .map(name -> new Text(",\"mode\":\"autonomous\",\"maneuver\":\"" + name + "\",\"odometer_m\":"))
            .toArray(Text[]::new);
    private static final Text TIME = new Text(",\"time_ms\":");
    private static final Text LATITUDE = new Text(",\"position\":{\"lat\":");
    private static final Text LONGITUDE = new Text(",\"lon\":");
    private static final Text HEADING = new Text(",\"heading_deg\":");
    private static final Text FRAME_CHECKSUM = new Text("},\"frame_crc\":\"");

    private static final int SPEED_INDEX = 0;
    private static final int YAW_RATE_INDEX = 1;
    private static final Signal[] SIGNALS = {
        new Signal("},\"motion\":{\"speed_mps\":", 0, 3000, 15, 100),
        new Signal(",\"yaw_rate_dps\":", -300, 300, 25, 100),
        new Signal(",\"accel_x\":", -2000, 2000, 120, 1000),
        new Signal(",\"accel_y\":", -1500, 1500, 90, 1000),
        new Signal(",\"accel_z\":", 9600, 10_000, 60, 1000),
        new Signal("},\"gnss\":{\"altitude_m\":", 0, 20_000, 2, 10),
        new Signal(",\"satellites\":", 9, 24, 0, 1),
        new Signal(",\"hdop\":", 50, 180, 1, 100),
        new Signal("},\"controls\":{\"steering_deg\":", -450, 450, 8, 10),
        new Signal(",\"throttle_pct\":", 0, 1000, 20, 10),
        new Signal(",\"brake_kpa\":", 0, 300, 4, 1),
        new Signal("},\"battery\":{\"charge_pct\":", 1000, 10_000, 1, 100),
        new Signal(",\"voltage_v\":", 7200, 8200, 4, 10),
        new Signal(",\"current_a\":", -1500, 4500, 60, 10),
        new Signal(",\"cell_temp_c\":", 180, 420, 1, 10),
        new Signal("},\"motor\":{\"rpm\":", 0, 12_000, 45, 1),
        new Signal(",\"torque_nm\":", -400, 1800, 25, 1),
        new Signal(",\"stator_temp_c\":", 400, 1200, 1, 10),
        new Signal("},\"tires\":{\"pressure_kpa\":[", 720, 790, 1, 1),
        new Signal(",", 720, 790, 1, 1),
        new Signal(",", 720, 790, 1, 1),
        new Signal(",", 720, 790, 1, 1),
        new Signal("],\"temp_c\":[", 250, 700, 1, 10),
        new Signal(",", 250, 700, 1, 10),
        new Signal(",", 250, 700, 1, 10),
        new Signal(",", 250, 700, 1, 10),
        new Signal("]},\"perception\":{\"lidar_points\":", 110_000, 130_000, 900, 1),
        new Signal(",\"vehicles\":", 0, 18, 1, 1),
        new Signal(",\"pedestrians\":", 0, 4, 1, 1),
        new Signal(",\"lead_distance_m\":", 800, 15_000, 40, 100),
        new Signal(",\"lane_offset_m\":", -400, 400, 15, 1000),
        new Signal(",\"confidence\":", 900, 999, 4, 1000),
        new Signal("},\"compute\":{\"cpu_pct\":", 300, 900, 30, 10),
        new Signal(",\"gpu_pct\":", 500, 980, 30, 10),
        new Signal(",\"planner_ms\":", 800, 4500, 150, 100),
        new Signal("},\"cargo\":{\"weight_kg\":", 500, 18_000, 0, 1),
        new Signal(",\"parcels\":", 20, 900, 0, 1),
        new Signal(",\"temp_c\":", 20, 220, 1, 10),
        new Signal("},\"link\":{\"rsrp_dbm\":", -118, -70, 1, 1),
        new Signal(",\"rtt_ms\":", 18, 90, 4, 1),
    };

    private final SplittableRandom random;

    private final int[] signalValues = new int[SIGNALS.length];

    private double latitudeDegrees;
    private double longitudeDegrees;
    private double headingDegrees;
    private double odometerMeters;
    private Text maneuver = MANEUVERS[0];

    Truck(SplittableRandom random) {
        this.random = random;
        latitudeDegrees = random.nextDouble(30, 48);
        longitudeDegrees = random.nextDouble(-122, -75);
        headingDegrees = random.nextDouble(360);
        odometerMeters = random.nextDouble(1e6, 1.5e8);
        for (int index = 0; index < SIGNALS.length; index++) {
            signalValues[index] = SIGNALS[index].sampleInitialValue(random);
        }
    }

    /** Returns the constant start of a truck's events. */
    static byte[] createIdentity(String key, SplittableRandom random) {
        String identity =
                "\"truck\":\"" + new String(JsonStringEncoder.getInstance().quoteAsString(key))
                        + "\",\"trip\":\"" + HexFormat.of().toHexDigits(random.nextLong())
                        + "\",\"firmware\":\"7." + random.nextInt(3) + "." + random.nextInt(12) + "\",\"sequence\":";
        return identity.getBytes(UTF_8);
    }

    /** Appends what follows the identity and precedes the readings. */
    static JsonBuffer appendHead(JsonBuffer output, long sequence, long timeMillis) {
        return output.appendDecimal(sequence, 0).appendText(TIME).appendDecimal(timeMillis, 0);
    }

    void advanceState() {

        for (int index = 0; index < SIGNALS.length; index++) {
            signalValues[index] = SIGNALS[index].sampleNextValue(signalValues[index], random);
        }
        if (random.nextInt(MEAN_SAMPLES_PER_MANEUVER) == 0) {
            maneuver = MANEUVERS[random.nextInt(MANEUVERS.length)];
        }
        headingDegrees += getReading(YAW_RATE_INDEX) * SAMPLE_INTERVAL_SECONDS;
        headingDegrees -= 360 * Math.floor(headingDegrees / 360);
        double distanceMeters = getReading(SPEED_INDEX) * SAMPLE_INTERVAL_SECONDS;
        odometerMeters += distanceMeters;
        // StrictMath gives the same bytes on every machine, and before and after JIT compilation.
        double headingRadians = Math.toRadians(headingDegrees);
        latitudeDegrees += distanceMeters * StrictMath.cos(headingRadians) / METERS_PER_DEGREE;
        longitudeDegrees += distanceMeters * StrictMath.sin(headingRadians) / METERS_PER_DEGREE;
    }

    void appendReadings(JsonBuffer output) {
        output.appendText(maneuver).appendDecimal((long) odometerMeters, 0);
        output.appendText(LATITUDE).appendDecimal((long) (latitudeDegrees * 1e6), 6);
        output.appendText(LONGITUDE).appendDecimal((long) (longitudeDegrees * 1e6), 6);
        output.appendText(HEADING).appendDecimal((long) (headingDegrees * 10), 1);
        for (int index = 0; index < SIGNALS.length; index++) {
            SIGNALS[index].appendJson(output, signalValues[index]);
        }
        output.appendText(FRAME_CHECKSUM).appendHex(random.nextInt()).appendCharacter('"');
    }

    private double getReading(int signalIndex) {
        return SIGNALS[signalIndex].getReading(signalValues[signalIndex]);
    }
}
