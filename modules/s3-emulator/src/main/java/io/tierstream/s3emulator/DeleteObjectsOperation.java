package io.tierstream.s3emulator;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** DeleteObjects. A malformed document deletes nothing; an invalid key is reported and does not affect the others. */
record DeleteObjectsOperation(ObjectDirectory objects, String bucket) implements XmlOperation.Handler {
    private static final int MAX_KEY_COUNT = 1000;

    static Operation create(ObjectDirectory objects, String bucket) {
        objects.getBucketDirectory(bucket);
        return new XmlOperation(List.of("Key", "Quiet"), new DeleteObjectsOperation(objects, bucket));
    }

    @Override
    public Response handleDocument(Map<String, List<String>> textsByName) throws IOException {
        List<String> keys = textsByName.getOrDefault("Key", List.of());
        boolean quiet = textsByName.getOrDefault("Quiet", List.of()).stream().anyMatch(Boolean::parseBoolean);
        if (keys.isEmpty() || keys.size() > MAX_KEY_COUNT) {
            throw new S3Exception(
                    S3Error.MALFORMED_XML,
                    "keyCount=%d is outside the range [1, %d]".formatted(keys.size(), MAX_KEY_COUNT));
        }
        var xml = new XmlWriter("DeleteResult");
        for (String key : keys) {
            try {
                objects.deleteObject(bucket, key);
                if (!quiet) {
                    xml.startElement("Deleted").addElement("Key", key).endElement();
                }
            } catch (S3Exception e) {
                e.writeTo(xml.startElement("Error").addElement("Key", key)).endElement();
            }
        }
        return xml.toResponse(HttpResponseStatus.OK);
    }
}
