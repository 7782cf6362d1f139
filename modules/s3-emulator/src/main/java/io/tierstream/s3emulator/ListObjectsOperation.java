package io.tierstream.s3emulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** One page of ListObjectsV2. The continuation token is the last key that the page covers, in hexadecimal. */
final class ListObjectsOperation implements Operation {
    private static final int MAX_KEY_COUNT = 1000;

    private final Path bucketDirectory;
    private final S3Request request;
    private final String prefix;
    private final String delimiter;
    private final long maxKeyCount;
    private final List<StoredObject> objects = new ArrayList<>();
    private final Set<String> commonPrefixes = new LinkedHashSet<>();
    private String lastKey;

    ListObjectsOperation(Path bucketDirectory, S3Request request) {
        this.bucketDirectory = bucketDirectory;
        this.request = request;
        prefix = request.getParameter("prefix");
        delimiter = request.getParameter("delimiter");
        String maxKeys = request.getParameter("max-keys");
        maxKeyCount =
                maxKeys.isEmpty() ? MAX_KEY_COUNT : Math.min(MAX_KEY_COUNT, S3Request.parseCount("max-keys", maxKeys));
        String token = request.getParameter("continuation-token");
        lastKey = token.isEmpty() ? request.getParameter("start-after") : decodeToken(token);
    }

    @Override
    public Response execute() throws IOException {
        boolean truncated =
                maxKeyCount > 0 && !new ObjectScanner(prefix, lastKey, this::addObject).scanBucket(bucketDirectory);
        XmlWriter xml = new XmlWriter("ListBucketResult")
                .addElement("Name", request.bucket())
                .addElement("Prefix", encodeKey(prefix));
        if (truncated) {
            xml.addElement("NextContinuationToken", HexFormat.of().formatHex(lastKey.getBytes(UTF_8)));
        }
        xml.addElement("KeyCount", objects.size() + commonPrefixes.size()).addElement("MaxKeys", maxKeyCount);
        if (!delimiter.isEmpty()) {
            xml.addElement("Delimiter", encodeKey(delimiter));
        }
        if (isUrlEncoded()) {
            xml.addElement("EncodingType", "url");
        }
        xml.addElement("IsTruncated", truncated);
        for (StoredObject object : objects) {
            xml.startElement("Contents")
                    .addElement("Key", encodeKey(object.key()))
                    .addElement("LastModified", object.lastModified().truncatedTo(ChronoUnit.MILLIS))
                    .addElement("ETag", object.getEntityTag())
                    .addElement("Size", object.sizeBytes())
                    .addElement("StorageClass", "STANDARD")
                    .endElement();
        }
        for (String commonPrefix : commonPrefixes) {
            xml.startElement("CommonPrefixes")
                    .addElement("Prefix", encodeKey(commonPrefix))
                    .endElement();
        }
        return xml.toResponse(HttpResponseStatus.OK);
    }

    /** Returns false if {@code object} belongs to the next page. */
    private boolean addObject(StoredObject object) {
        int delimiterIndex = delimiter.isEmpty() ? -1 : object.key().indexOf(delimiter, prefix.length());
        String commonPrefix = delimiterIndex < 0 ? "" : object.key().substring(0, delimiterIndex + delimiter.length());
        if (objects.size() + commonPrefixes.size() == maxKeyCount && !commonPrefixes.contains(commonPrefix)) {
            return false;
        }
        if (commonPrefix.isEmpty()) {
            objects.add(object);
        } else {
            commonPrefixes.add(commonPrefix);
        }
        lastKey = object.key();
        return true;
    }

    private boolean isUrlEncoded() {
        return request.getParameter("encoding-type").equals("url");
    }

    private String encodeKey(String key) {
        return isUrlEncoded() ? URLEncoder.encode(key, UTF_8).replace("%2F", "/") : key;
    }

    private static String decodeToken(String token) {
        try {
            return new String(HexFormat.of().parseHex(token), UTF_8);
        } catch (IllegalArgumentException e) {
            throw new S3Exception(
                    S3Error.INVALID_ARGUMENT, "continuation-token=%s is not from an earlier page".formatted(token));
        }
    }
}
