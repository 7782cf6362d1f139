package io.tierstream.s3emulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.sync.RequestBody;

/** Faults and counters. Durations are checked only against lower bounds, which a slow machine also meets. */
class FaultInjectionTest extends EmulatorTestBase {
    @Test
    void changesOneFaultAndKeepsTheOthers() throws IOException {
        admin.setFaults(new FaultSettings(Duration.ofMillis(1), Duration.ofMillis(2), 3, 0.5));
        admin.setErrorRate(0.25);

        assertThat(admin.getFaults()).isEqualTo(new FaultSettings(Duration.ofMillis(1), Duration.ofMillis(2), 3, 0.25));
        admin.resetFaults();
        assertThat(admin.getFaults()).isEqualTo(FaultSettings.NONE);
    }

    @Test
    void namesTheParameterOfAnInvalidFault() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> admin.setErrorRate(1.5))
                .withMessage("error_rate=1.5 is outside the range [0, 1]");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> admin.setPutLatency(Duration.ofMillis(-1)))
                .withMessageStartingWith("put_latency_ms=-1");
    }

    @Test
    void failsEveryRequestWithoutEffectDuringAnOutage() throws IOException {
        putObject("key", "old");
        admin.setErrorRate(1);

        assertThatExceptionOfType(AwsServiceException.class)
                .isThrownBy(
                        () -> s3.deleteObject(request -> request.bucket(BUCKET).key("key")))
                .matches(exception -> exception.statusCode() == 500 || exception.statusCode() == 503);
        assertThatExceptionOfType(AwsServiceException.class).isThrownBy(() -> putObject("key", "new"));

        assertThat(admin.getCounters().injectedErrorCount()).isEqualTo(2);
        admin.resetFaults();
        assertThat(getObject("key")).isEqualTo("old");
    }

    @Test
    void delaysWritesAndReadsSeparately() throws IOException {
        Duration latency = Duration.ofMillis(300);
        admin.setFaults(new FaultSettings(latency, Duration.ofDays(1), 0, 0));
        assertThat(measureDuration(() -> putObject("key", "x"))).isGreaterThanOrEqualTo(latency);

        admin.setPutLatency(Duration.ofDays(1));
        admin.setGetLatency(latency);
        assertThat(measureDuration(() -> getObject("key"))).isGreaterThanOrEqualTo(latency);
    }

    @Test
    void sharesTheWriteBandwidthBetweenConnections() throws IOException {
        admin.setWriteBandwidth(4_000_000);

        Duration duration =
                measureDuration(() -> CompletableFuture.allOf(startUpload("a", 1_000_000), startUpload("b", 1_000_000))
                        .join());

        assertThat(duration).isGreaterThan(Duration.ofMillis(480));
        assertThat(dataDirectory.resolve("bucket/b")).hasBinaryContent(createBytes(1_000_000));
    }

    @Test
    void resumesAThrottledUploadWhenTheLimitIsRemoved() throws Exception {
        admin.setWriteBandwidth(1);
        CompletableFuture<Void> upload = startUpload("key", 8_000_000);
        Thread.sleep(300);
        assertThat(upload).isNotDone();

        admin.resetFaults();

        upload.get();
        assertThat(dataDirectory.resolve("bucket/key")).hasBinaryContent(createBytes(8_000_000));
    }

    @Test
    void countsTransfersAndStoredBytes() throws IOException {
        putObject("a", "12345");
        putObject("a", "123");
        putObject("b/c", "1");
        getObject("a");

        assertThat(admin.getCounters()).isEqualTo(new EmulatorCounters(3, 9, 1, 3, 0, 2, 4, 0));
    }

    private CompletableFuture<Void> startUpload(String key, int sizeBytes) {
        return CompletableFuture.runAsync(
                () -> s3.putObject(
                        request -> request.bucket(BUCKET).key(key), RequestBody.fromBytes(createBytes(sizeBytes))),
                Thread::startVirtualThread);
    }

    private static Duration measureDuration(Runnable action) {
        long startNanos = System.nanoTime();
        action.run();
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }
}
