package io.tierstream.server.objectstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tierstream.protocol.codec.Checksums;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocolserver.runtime.ObjectRange;
import io.tierstream.s3emulator.S3Emulator;
import io.tierstream.s3emulator.S3EmulatorClient;
import io.tierstream.testkit.MinioServer;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.model.MultipartUpload;

/** Composes objects on the emulator, which reports the checksums of copied parts as Amazon S3 does, and on MinIO, which does not. */
@Timeout(120)
class MultipartCopierTest {
    private static final String BUCKET = "bucket";
    private static final int PART_BYTES = MultipartCopier.MIN_PART_BYTES;
    private static final byte[] SUFFIX = {1, 2, 3};

    private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
    private final byte[] source = new byte[PART_BYTES + 100];

    @TempDir
    Path directory;

    private S3ObjectStore store;

    @AfterEach
    void checkForLeaks() {
        if (store != null) {
            store.close();
        }
        assertThat(allocator.metric().usedDirectMemory()).isZero();
    }

    @Test
    void copiesInsideAServiceThatReportsPartChecksums() throws Exception {
        try (S3Emulator emulator = S3Emulator.start(0, directory)) {
            var endpoint = URI.create("http://127.0.0.1:" + emulator.getPort());
            var admin = new S3EmulatorClient(endpoint);
            admin.createBucket(BUCKET);
            openStore(endpoint);

            store.composeObject("first", List.of(describeRange(0, PART_BYTES)), SUFFIX)
                    .get();

            assertThat(admin.getCounters().getBytes()).isZero();
            assertThat(admin.getCounters().putBytes()).isEqualTo(source.length + SUFFIX.length);
            assertThat(admin.getCounters().copiedBytes()).isEqualTo(PART_BYTES);
            checkComposition();
        }
    }

    @Test
    void readsTheCopyBackFromMinio() throws Exception {
        assumeTrue(MinioServer.isInstalled(), "minio is not on PATH");
        var minio = new MinioServer(directory, List.of(BUCKET));
        try {
            minio.start();
            openStore(minio.endpoint);
            checkComposition();
        } finally {
            minio.kill();
        }
    }

    private void openStore(URI endpoint) throws Exception {
        store = new S3ObjectStore(
                new S3Settings(endpoint, "us-east-1", BUCKET, MinioServer.ACCESS_KEY, MinioServer.SECRET_KEY),
                allocator);
        new Random(1).nextBytes(source);
        store.putObject("a/source", Unpooled.wrappedBuffer(source)).get();
    }

    private void checkComposition() throws Exception {
        for (int secondLength : new int[] {PART_BYTES, PART_BYTES - 1}) {
            ObjectRange first = describeRange(0, PART_BYTES + 7);
            ObjectRange second = describeRange(4, secondLength);
            var expected = new ByteArrayOutputStream();
            expected.write(source, 0, first.length());
            expected.write(source, 4, secondLength);
            expected.writeBytes(SUFFIX);

            store.composeObject("copy", List.of(first, second), SUFFIX).get();
            assertThat(ByteBufUtil.getBytes(store.getObject("copy").get())).isEqualTo(expected.toByteArray());

            var damaged = new ObjectRange(second.key(), second.offset(), secondLength, second.checksum() + 1);
            var missing = new ObjectRange("missing", 0, secondLength, 0);
            assertThatThrownBy(store.composeObject("damaged", List.of(first, damaged), SUFFIX)::get)
                    .matches(failure -> Completions.hasCode(failure, ErrorCode.DATA_CORRUPT));
            assertThatThrownBy(store.composeObject("incomplete", List.of(first, missing), SUFFIX)::get)
                    .matches(failure -> Completions.hasCode(failure, ErrorCode.OBJECT_NOT_FOUND));
        }
        assertThat(listUploadKeys()).isEmpty();

        for (String key : List.of("data/ended/1", "data/running/1")) {
            store.submitRequest(
                            "POST",
                            key,
                            client -> client.createMultipartUpload(
                                    request -> request.bucket(BUCKET).key(key)))
                    .get();
        }
        store.abortUploads(key -> key.contains("/ended/")).get();
        assertThat(listUploadKeys()).containsExactly("data/running/1");
    }

    private List<String> listUploadKeys() throws Exception {
        return store
                .submitRequest("LIST", "", client -> client.listMultipartUploads(request -> request.bucket(BUCKET)))
                .get()
                .uploads()
                .stream()
                .map(MultipartUpload::key)
                .toList();
    }

    private ObjectRange describeRange(int offset, int length) {
        return new ObjectRange(
                "a/source", offset, length, Checksums.computeChecksum(Unpooled.wrappedBuffer(source), offset, length));
    }
}
