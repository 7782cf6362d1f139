package io.tierstream.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.tierstream.protocol.model.Bytes;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The JSON object in the body of an administrative request. An empty body is an empty object. */
final class JsonBody {
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private final JsonNode object;

    /** Parses {@code bytes}, and refuses a field that is not in {@code fieldNames}. */
    JsonBody(byte[] bytes, List<String> fieldNames) {
        try {
            // A copy has its own table of field names. A shared one could overflow, and then fail other requests.
            object = MAPPER.reader().with(MAPPER.getFactory().copy()).readTree(bytes);
        } catch (IOException exception) {
            throw HttpErrors.createInvalid("the body is not valid JSON: "
                    + (exception instanceof JsonProcessingException json
                            ? json.getOriginalMessage()
                            : exception.getMessage()));
        }
        if (!object.isObject() && !object.isMissingNode()) {
            throw HttpErrors.createInvalid("the body must be a JSON object");
        }
        object.fieldNames().forEachRemaining(name -> {
            if (!fieldNames.contains(name)) {
                throw HttpErrors.createInvalid("field '%s' is not one of %s".formatted(name, fieldNames));
            }
        });
    }

    @Nullable
    Long findInteger(String name, long minValue, long maxValue) {
        JsonNode value = object.get(name);
        if (value == null) {
            return null;
        }
        if (!value.canConvertToExactIntegral()
                || !value.canConvertToLong()
                || value.longValue() < minValue
                || value.longValue() > maxValue) {
            throw HttpErrors.createInvalid(
                    "%s=%s must be an integer in [%d, %d]".formatted(name, value, minValue, maxValue));
        }
        return value.longValue();
    }

    <T> @Nullable T findValue(String name, Function<String, T> parser) {
        JsonNode value = object.get(name);
        return value == null ? null : Parameters.parseValue(name, getText(name, value), parser);
    }

    <T> T getValue(String name, Function<String, T> parser) {
        T value = findValue(name, parser);
        if (value == null) {
            throw HttpErrors.createInvalid("field '%s' is missing".formatted(name));
        }
        return value;
    }

    List<Bytes> getKeys(String name) {
        return getValues(name, Bytes::ofUtf8);
    }

    /** Parses the elements of an array of strings. Returns none if the field is absent. */
    <T> List<T> getValues(String name, Function<String, T> parser) {
        JsonNode value = object.path(name);
        if (!value.isArray() && !value.isMissingNode()) {
            throw HttpErrors.createInvalid("%s=%s must be an array of strings".formatted(name, value));
        }
        return value.valueStream()
                .map(element -> Parameters.parseValue(name, getText(name, element), parser))
                .toList();
    }

    private static String getText(String name, JsonNode value) {
        if (!value.isTextual()) {
            throw HttpErrors.createInvalid("%s=%s must be a string".formatted(name, value));
        }
        return value.textValue();
    }
}
