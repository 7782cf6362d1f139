package io.tierstream.s3emulator;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;

/**
 * The successful PutObject and GetObject requests and the injected errors since the emulator started, and the objects
 * that it stores now. Each request that creates a multipart upload, adds a part or completes it counts as a PutObject.
 *
 * @param copiedBytes of UploadPartCopy, which {@code putBytes} does not include
 */
public record EmulatorCounters(
        long putCount,
        long putBytes,
        long getCount,
        long getBytes,
        long injectedErrorCount,
        long storedObjectCount,
        long storedBytes,
        long copiedBytes) {
    static EmulatorCounters fromFields(Map<String, String> fields) {
        ToLongFunction<String> parser = name -> Long.parseLong(Objects.requireNonNull(fields.get(name), name));
        return new EmulatorCounters(
                parser.applyAsLong("put_count"),
                parser.applyAsLong("put_bytes"),
                parser.applyAsLong("get_count"),
                parser.applyAsLong("get_bytes"),
                parser.applyAsLong("injected_error_count"),
                parser.applyAsLong("stored_object_count"),
                parser.applyAsLong("stored_bytes"),
                parser.applyAsLong("copied_bytes"));
    }

    Map<String, Object> toFields() {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("put_count", putCount);
        fields.put("put_bytes", putBytes);
        fields.put("get_count", getCount);
        fields.put("get_bytes", getBytes);
        fields.put("injected_error_count", injectedErrorCount);
        fields.put("stored_object_count", storedObjectCount);
        fields.put("stored_bytes", storedBytes);
        fields.put("copied_bytes", copiedBytes);
        return fields;
    }
}
