package io.tierstream.protocol.codec;

import io.tierstream.protocol.schema.Since;
import io.tierstream.protocol.schema.TypeId;
import java.lang.reflect.Field;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Encodes the constants of one enum as their {@link TypeId}s, so that their order in the source is free. */
final class EnumCodec {
    private final Class<?> type;
    private final Constant[] constantsByOrdinal;
    private final Map<String, Constant> constantsByName = new HashMap<>();
    private final Map<Integer, Object> valuesById = new HashMap<>();

    private record Constant(int typeId, @Nullable Since since) {}

    EnumCodec(Class<?> type) {
        this.type = type;
        Object[] values = type.getEnumConstants();
        this.constantsByOrdinal = new Constant[values.length];
        for (int index = 0; index < values.length; index++) {
            Field field = getField((Enum<?>) values[index]);
            TypeId typeId = field.getAnnotation(TypeId.class);
            if (typeId == null || valuesById.put(typeId.value(), values[index]) != null) {
                throw new IllegalStateException(
                        "constant=%s of type=%s needs a unique @TypeId".formatted(field.getName(), type.getName()));
            }
            constantsByOrdinal[index] = new Constant(typeId.value(), field.getAnnotation(Since.class));
            constantsByName.put(field.getName(), constantsByOrdinal[index]);
        }
    }

    @SuppressWarnings("EnumOrdinal") // The ordinal is only an index in this process.
    void writeConstant(Encoder encoder, Object value) {
        Constant constant = constantsByOrdinal[((Enum<?>) value).ordinal()];
        Since since = constant.since;
        if (since != null) {
            if (since.value() > encoder.getPeerVersion() && !since.fallback().isEmpty()) {
                constant = Objects.requireNonNull(constantsByName.get(since.fallback()), since.fallback());
            } else {
                encoder.requireVersion(since.value());
            }
        }
        encoder.writeLong(constant.typeId);
    }

    Object readConstant(Decoder decoder) {
        int typeId = decoder.readInt();
        Object value = valuesById.get(typeId);
        if (value == null) {
            throw new UnknownValueException("typeId=%d is no constant of %s".formatted(typeId, type.getSimpleName()));
        }
        return value;
    }

    private Field getField(Enum<?> value) {
        try {
            return type.getDeclaredField(value.name());
        } catch (NoSuchFieldException exception) {
            throw new IllegalStateException(exception);
        }
    }
}
