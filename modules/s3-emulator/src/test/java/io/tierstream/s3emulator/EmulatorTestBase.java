package io.tierstream.s3emulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Random;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** Gives each test an emulator with one bucket, and an AWS SDK client that does not retry. */
@Timeout(60)
abstract class EmulatorTestBase {
    static final String BUCKET = "bucket";

    @TempDir
    Path dataDirectory;

    S3Emulator emulator;
    S3EmulatorClient admin;
    S3Client s3;

    @BeforeEach
    void startEmulator() throws IOException {
        emulator = S3Emulator.start(0, dataDirectory);
        URI endpoint = URI.create("http://127.0.0.1:" + emulator.getPort());
        admin = new S3EmulatorClient(endpoint);
        admin.createBucket(BUCKET);
        s3 = S3Client.builder()
                .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create("access", "secret")))
                .region(Region.US_EAST_1)
                .defaultsMode(DefaultsMode.STANDARD)
                .endpointOverride(endpoint)
                .forcePathStyle(true)
                .overrideConfiguration(configuration -> configuration.retryStrategy(AwsRetryStrategy.doNotRetry()))
                .build();
    }

    @AfterEach
    void stopEmulatorAndCheckForLeftoverUploads() {
        s3.close();
        emulator.close();
        assertThat(dataDirectory.resolve(".uploads")).isEmptyDirectory();
    }

    void putObject(String key, String content) {
        s3.putObject(request -> request.bucket(BUCKET).key(key), RequestBody.fromString(content));
    }

    String getObject(String key) {
        return s3.getObjectAsBytes(request -> request.bucket(BUCKET).key(key)).asUtf8String();
    }

    static byte[] createBytes(int sizeBytes) {
        byte[] bytes = new byte[sizeBytes];
        new Random(sizeBytes).nextBytes(bytes);
        return bytes;
    }

    static void assertErrorCode(String expectedCode, ThrowingCallable call) {
        assertThatExceptionOfType(AwsServiceException.class)
                .isThrownBy(call)
                .extracting(exception -> exception.awsErrorDetails().errorCode())
                .isEqualTo(expectedCode);
    }
}
