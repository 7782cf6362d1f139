package io.tierstream.protocol.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.schema.InProcess;
import io.tierstream.protocol.schema.Since;
import io.tierstream.protocol.schema.TypeId;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Derives and caches the codec of each type that {@link RecordCodec} supports. */
final class ValueCodecs {
    private static final ClassValue<Codec> CODECS = new ClassValue<>() {
        @Override
        protected Codec computeValue(Class<?> type) {
            return createCodec(type);
        }
    };

    /** Writes and reads the non-null values of one type. */
    record Codec(BiConsumer<Encoder, Object> writer, Function<Decoder, Object> reader) {
        void write(Encoder encoder, Object value) {
            writer.accept(encoder, value);
        }

        Object read(Decoder decoder) {
            return reader.apply(decoder);
        }
    }

    /** {@code defaultValue} stands for the component in values that are older than {@code version}. */
    private record Component(
            Method accessor,
            boolean nullable,
            Codec codec,
            int version,
            boolean ignorable,
            @Nullable Object defaultValue,
            boolean encoded) {}

    private ValueCodecs() {}

    static Codec getCodec(Class<?> type) {
        return CODECS.get(type);
    }

    private static Codec createCodec(Class<?> type) {
        if (type == long.class || type == Long.class) {
            return new Codec((encoder, value) -> encoder.writeLong((Long) value), Decoder::readLong);
        } else if (type == int.class || type == Integer.class) {
            return new Codec((encoder, value) -> encoder.writeLong((Integer) value), Decoder::readInt);
        } else if (type == boolean.class || type == Boolean.class) {
            return new Codec((encoder, value) -> encoder.writeBoolean((Boolean) value), Decoder::readBoolean);
        } else if (type == String.class) {
            return new Codec(
                    (encoder, value) -> encoder.writeArray(((String) value).getBytes(StandardCharsets.UTF_8)),
                    decoder -> new String(decoder.readArray(), StandardCharsets.UTF_8));
        } else if (type == Bytes.class) {
            return new Codec(
                    (encoder, value) -> encoder.writeArray(((Bytes) value).getArray()),
                    decoder -> Bytes.wrap(decoder.readArray()));
        } else if (type == ByteBuf.class) {
            return new Codec((encoder, value) -> encoder.writePayload((ByteBuf) value), Decoder::readPayload);
        } else if (type.isEnum()) {
            var codec = new EnumCodec(type);
            return new Codec(codec::writeConstant, codec::readConstant);
        } else if (type.isRecord()) {
            return createRecordCodec(type);
        } else if (type.isSealed()) {
            return createSealedCodec(type);
        }
        throw new IllegalStateException("type=%s has no encoding".formatted(type.getName()));
    }

    private static Codec createGenericCodec(Type type) {
        if (!(type instanceof ParameterizedType listType && listType.getRawType() == List.class)) {
            return getCodec((Class<?>) type);
        }
        Codec elementCodec = createGenericCodec(listType.getActualTypeArguments()[0]);
        return new Codec(
                (encoder, value) -> {
                    List<?> list = (List<?>) value;
                    encoder.writeLong(list.size());
                    for (Object element : list) {
                        elementCodec.write(encoder, element);
                    }
                },
                decoder -> {
                    int size = decoder.readListSize();
                    if (size == 0) {
                        return List.of();
                    }
                    List<Object> list = new ArrayList<>();
                    for (int index = 0; index < size; index++) {
                        list.add(elementCodec.read(decoder));
                    }
                    return Collections.unmodifiableList(list);
                });
    }

    private static Codec createRecordCodec(Class<?> type) {
        RecordComponent[] declarations = type.getRecordComponents();
        Component[] components = new Component[declarations.length];
        Class<?>[] parameterTypes = new Class<?>[declarations.length];
        for (int index = 0; index < declarations.length; index++) {
            RecordComponent declaration = declarations[index];
            Method accessor = declaration.getAccessor();
            accessor.setAccessible(true);
            boolean nullable = declaration.getAnnotatedType().isAnnotationPresent(Nullable.class);
            Codec codec = createGenericCodec(declaration.getGenericType());
            Since since = declaration.getAnnotation(Since.class);
            components[index] = since == null
                    ? new Component(
                            accessor,
                            nullable,
                            codec,
                            1,
                            false,
                            null,
                            !declaration.isAnnotationPresent(InProcess.class))
                    : new Component(
                            accessor,
                            nullable,
                            codec,
                            since.value(),
                            since.ignorable(),
                            nullable ? null : createDefault(declaration, codec),
                            true);
            parameterTypes[index] = declaration.getType();
        }
        try {
            Constructor<?> constructor = type.getDeclaredConstructor(parameterTypes);
            constructor.setAccessible(true);
            // A release before this version does not expect the marker at this record.
            int markerVersion = Arrays.stream(components)
                    .mapToInt(Component::version)
                    .filter(version -> version > 1)
                    .min()
                    .orElse(Integer.MAX_VALUE);
            boolean versioned = markerVersion != Integer.MAX_VALUE;
            Since since = type.getAnnotation(Since.class);
            int typeVersion = since == null ? 1 : since.value();
            return new Codec(
                    (encoder, value) -> {
                        encoder.requireVersion(typeVersion);
                        if (encoder.getVersion() >= markerVersion) {
                            encoder.writeVersion();
                        }
                        writeRecord(encoder, components, value);
                    },
                    decoder -> readRecord(decoder, components, constructor, versioned ? decoder.readVersion() : 1));
        } catch (NoSuchMethodException exception) {
            throw new IllegalStateException(exception);
        }
    }

    /** A zero byte is the encoding of 0, false, the enum constant with the id 0, and every empty value. */
    private static Object createDefault(RecordComponent declaration, Codec codec) {
        Class<?> type = declaration.getType();
        if (type.isRecord() || (type.isSealed() && !type.isEnum()) || type == ByteBuf.class) {
            throw new IllegalStateException("component=%s has @Since, so it must be @Nullable".formatted(declaration));
        }
        return codec.read(new Decoder(Unpooled.wrappedBuffer(new byte[1]), 0));
    }

    private static void writeRecord(Encoder encoder, Component[] components, Object value) {
        try {
            for (Component component : components) {
                if (!component.encoded) {
                    continue;
                }
                Object componentValue = component.accessor.invoke(value);
                if (component.version > encoder.getVersion()) {
                    if (!Objects.equals(componentValue, component.defaultValue)
                            && (!component.ignorable || component.version <= encoder.getPeerVersion())) {
                        encoder.requireVersion(component.version);
                    }
                    continue;
                }
                if (component.nullable) {
                    encoder.writeBoolean(componentValue != null);
                }
                if (!component.nullable || componentValue != null) {
                    component.codec.write(encoder, componentValue);
                }
            }
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException(exception);
        }
    }

    private static Object readRecord(Decoder decoder, Component[] components, Constructor<?> constructor, int version) {
        decoder.enterRecord();
        Object[] arguments = new Object[components.length];
        for (int index = 0; index < components.length; index++) {
            if (components[index].version > version || !components[index].encoded) {
                arguments[index] = components[index].defaultValue;
            } else if (!components[index].nullable || decoder.readBoolean()) {
                arguments[index] = components[index].codec.read(decoder);
            }
        }
        decoder.exitRecord();
        try {
            return constructor.newInstance(arguments);
        } catch (InvocationTargetException exception) {
            throw new IllegalArgumentException(String.valueOf(exception.getCause()), exception);
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException(exception);
        }
    }

    /** Resolves each member's codec on use, which allows recursive types and keeps start-up short. */
    private static Codec createSealedCodec(Class<?> type) {
        Map<Integer, Class<?>> typesById = new HashMap<>();
        collectMembers(type, typesById);
        Map<Class<?>, Integer> idsByType = new HashMap<>();
        typesById.forEach((typeId, member) -> idsByType.put(member, typeId));
        return new Codec(
                (encoder, value) -> {
                    encoder.writeLong(Objects.requireNonNull(idsByType.get(value.getClass())));
                    getCodec(value.getClass()).write(encoder, value);
                },
                decoder -> {
                    int typeId = decoder.readInt();
                    Class<?> member = typesById.get(typeId);
                    if (member == null) {
                        throw new UnknownValueException("typeId=%d is unknown".formatted(typeId));
                    }
                    return getCodec(member).read(decoder);
                });
    }

    private static void collectMembers(Class<?> type, Map<Integer, Class<?>> typesById) {
        for (Class<?> member : type.getPermittedSubclasses()) {
            TypeId typeId = member.getAnnotation(TypeId.class);
            if (member.isSealed()) {
                collectMembers(member, typesById);
            } else if (typeId == null || typesById.put(typeId.value(), member) != null) {
                throw new IllegalStateException("type=%s needs a unique @TypeId".formatted(member.getName()));
            }
        }
    }
}
