package io.tierstream.s3emulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.DeletedObject;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The S3 operations as the AWS SDK uses them. */
class S3ApiTest extends EmulatorTestBase {
    @Test
    void createsAndFindsBuckets() {
        assertErrorCode("NoSuchBucket", () -> s3.headBucket(request -> request.bucket("other")));
        assertErrorCode(
                "NoSuchBucket",
                () -> s3.getObject(request -> request.bucket("other").key("key")));

        s3.createBucket(request -> request.bucket("other"));
        s3.headBucket(request -> request.bucket("other"));

        assertThat(dataDirectory.resolve("other")).isEmptyDirectory();
    }

    @ParameterizedTest
    @EnumSource(names = {"CRC32", "CRC32_C"})
    void storesAChunkedUploadAsOneFile(ChecksumAlgorithm algorithm) {
        byte[] bytes = createBytes(3_000_001);

        var response = s3.putObject(
                request -> request.bucket(BUCKET).key("a/b").checksumAlgorithm(algorithm),
                RequestBody.fromBytes(bytes));

        assertThat(dataDirectory.resolve("bucket/a/b")).hasBinaryContent(bytes);
        var head = s3.headObject(request -> request.bucket(BUCKET).key("a/b"));
        assertThat(head.contentLength()).isEqualTo(bytes.length);
        assertThat(head.eTag()).isEqualTo(response.eTag());
        assertThat(head.lastModified()).isNotNull();
    }

    @Test
    void storesAnEmptyObject() {
        putObject("empty", "");

        assertThat(getObject("empty")).isEmpty();
    }

    @Test
    void keepsTheOldObjectWhenTheChecksumIsWrong() {
        putObject("key", "old");

        assertErrorCode(
                "BadDigest",
                () -> s3.putObject(
                        request -> request.bucket(BUCKET).key("key").checksumCRC32C("AAAAAA=="),
                        RequestBody.fromString("new")));

        assertThat(getObject("key")).isEqualTo("old");
    }

    @Test
    void overwritesOnlyWithoutIfNoneMatch() {
        Runnable conditionalPut = () -> s3.putObject(
                request -> request.bucket(BUCKET).key("key").ifNoneMatch("*"), RequestBody.fromString("first"));
        conditionalPut.run();
        assertThat(getObject("key")).isEqualTo("first");
        putObject("key", "second");

        assertErrorCode("PreconditionFailed", conditionalPut::run);

        assertThat(getObject("key")).isEqualTo("second");
    }

    @ParameterizedTest
    @CsvSource({
        "bytes=2-4, 234, bytes 2-4/10",
        "bytes=7-, 789, bytes 7-9/10",
        "bytes=-2, 89, bytes 8-9/10",
        "bytes=9-99999999999999999999, 9, bytes 9-9/10",
        "bytes=4-2, 0123456789,"
    })
    void readsRanges(String range, String expectedContent, String expectedContentRange) {
        putObject("key", "0123456789");

        var response =
                s3.getObjectAsBytes(request -> request.bucket(BUCKET).key("key").range(range));

        assertThat(response.asUtf8String()).isEqualTo(expectedContent);
        assertThat(response.response().contentRange()).isEqualTo(expectedContentRange);
    }

    @Test
    void rejectsARangeAfterTheEnd() {
        putObject("key", "0123456789");

        assertErrorCode(
                "InvalidRange",
                () -> s3.getObject(request -> request.bucket(BUCKET).key("key").range("bytes=10-")));
    }

    @Test
    void deletesObjectsAndTheirEmptyDirectories() {
        List.of("a/b/1", "a/2", "a/3").forEach(key -> putObject(key, "x"));

        s3.deleteObject(request -> request.bucket(BUCKET).key("a/b/1"));
        assertErrorCode("NoSuchKey", () -> getObject("a/b/1"));
        var identifiers = Stream.of("a/2", "../x", "a/3", "absent")
                .map(key -> ObjectIdentifier.builder().key(key).build())
                .toList();
        var response =
                s3.deleteObjects(request -> request.bucket(BUCKET).delete(delete -> delete.objects(identifiers)));

        assertThat(response.deleted()).extracting(DeletedObject::key).containsExactly("a/2", "a/3", "absent");
        assertThat(response.errors())
                .singleElement()
                .matches(error -> error.key().equals("../x"));
        assertThat(dataDirectory.resolve(BUCKET)).isEmptyDirectory();
    }

    @Test
    void rejectsAKeyThatConflictsWithAnotherFile() {
        putObject("a/b", "x");

        assertErrorCode("InvalidArgument", () -> putObject("a", "x"));
        assertErrorCode("InvalidArgument", () -> putObject("a/b/c/d", "x"));
        assertErrorCode("NoSuchKey", () -> getObject("a"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 1000})
    void listsKeysInByteOrderAcrossPages(int maxKeys) {
        List<String> keys = List.of("p/a &<+%;=", "p/a-b", "p/a/b", "p/a/c/d", "p/a0", "p/b/c");
        keys.forEach(key -> putObject(key, "x"));
        putObject("o", "x");
        putObject("q/a", "x");

        var plain = s3.listObjectsV2Paginator(
                request -> request.bucket(BUCKET).prefix("p").maxKeys(maxKeys));
        var delimited = s3.listObjectsV2Paginator(request -> request.bucket(BUCKET)
                .prefix("p/")
                .delimiter("/")
                .encodingType(EncodingType.URL)
                .maxKeys(maxKeys));
        var suffix = s3.listObjectsV2Paginator(request ->
                request.bucket(BUCKET).prefix("p/a").startAfter("p/a/b").maxKeys(maxKeys));

        assertThat(plain).hasSize(Math.ceilDiv(keys.size(), maxKeys));
        assertThat(plain.contents()).extracting(S3Object::key).containsExactlyElementsOf(keys);
        assertThat(delimited.contents()).extracting(S3Object::key).containsExactly("p/a &<+%;=", "p/a-b", "p/a0");
        assertThat(delimited.commonPrefixes()).extracting(CommonPrefix::prefix).containsExactly("p/a/", "p/b/");
        assertThat(suffix.contents()).extracting(S3Object::key).containsExactly("p/a/c/d", "p/a0");
    }

    @Test
    void completesAMultipartUploadOnlyIfEveryPartButTheLastHasFiveMebibytes() {
        putObject("source", "a".repeat(5 << 20) + "bc");

        assertErrorCode("EntityTooSmall", () -> copyRanges("bytes=1-5242879", "bytes=5242881-5242881"));
        String uploadId = s3.listMultipartUploads(request -> request.bucket(BUCKET))
                .uploads()
                .getFirst()
                .uploadId();
        s3.abortMultipartUpload(request -> request.bucket(BUCKET).key("copy").uploadId(uploadId));
        copyRanges("bytes=1-5242880", "bytes=5242881-5242881");

        assertThat(s3.getObjectAsBytes(request -> request.bucket(BUCKET).key("copy"))
                        .asUtf8String())
                .isEqualTo("a".repeat((5 << 20) - 1) + "bc");
    }

    private void copyRanges(String... ranges) {
        String uploadId = s3.createMultipartUpload(
                        request -> request.bucket(BUCKET).key("copy"))
                .uploadId();
        List<CompletedPart> parts = new ArrayList<>();
        for (String range : ranges) {
            int partNumber = parts.size() + 1;
            String entityTag = s3.uploadPartCopy(request -> request.sourceBucket(BUCKET)
                            .sourceKey("source")
                            .copySourceRange(range)
                            .destinationBucket(BUCKET)
                            .destinationKey("copy")
                            .uploadId(uploadId)
                            .partNumber(partNumber))
                    .copyPartResult()
                    .eTag();
            parts.add(CompletedPart.builder()
                    .partNumber(partNumber)
                    .eTag(entityTag)
                    .build());
        }
        s3.completeMultipartUpload(request ->
                request.bucket(BUCKET).key("copy").uploadId(uploadId).multipartUpload(upload -> upload.parts(parts)));
    }

    @Test
    void refusesUnsupportedOperationsWithoutChangingTheObject() {
        putObject("key", "content");

        assertErrorCode(
                "NotImplemented",
                () -> s3.deleteObjectTagging(request -> request.bucket(BUCKET).key("key")));
        assertErrorCode(
                "NotImplemented",
                () -> s3.copyObject(request -> request.sourceBucket(BUCKET)
                        .sourceKey("key")
                        .destinationBucket(BUCKET)
                        .destinationKey("key")));

        assertThat(getObject("key")).isEqualTo("content");
    }

    @Test
    void keepsObjectsAndDeletesIncompleteUploadsOnRestart() throws IOException {
        putObject("key", "content");
        emulator.close();
        Path incompleteUpload = Files.createFile(dataDirectory.resolve(".uploads/incomplete"));

        emulator = S3Emulator.start(emulator.getPort(), dataDirectory);

        assertThat(admin.getCounters().storedBytes()).isEqualTo(7);
        assertThat(incompleteUpload).doesNotExist();
    }

    @Test
    void namesThePortThatIsInUse(@TempDir Path otherDirectory) {
        assertThatIOException()
                .isThrownBy(() -> S3Emulator.start(emulator.getPort(), otherDirectory))
                .withMessageContaining("port=" + emulator.getPort());
    }
}
