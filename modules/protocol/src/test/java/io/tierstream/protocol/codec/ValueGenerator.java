package io.tierstream.protocol.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.schema.InProcess;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Generates values from record declarations, so that a new message type is tested without a change here. */
final class ValueGenerator {
    private static final int MAX_ATTEMPT_COUNT = 10_000;
    private static final long[] BOUNDARIES = {0, 1, -1, 63, 64, Integer.MAX_VALUE, Long.MIN_VALUE, Long.MAX_VALUE};

    private final Random random;

    ValueGenerator(Random random) {
        this.random = random;
    }

    /** Returns the records of a sealed hierarchy. */
    static List<Class<?>> listMembers(Class<?> type) {
        return Arrays.stream(type.getPermittedSubclasses())
                .flatMap(member -> member.isSealed() ? listMembers(member).stream() : Stream.<Class<?>>of(member))
                .toList();
    }

    Object generateValue(Type type) {
        if (type instanceof ParameterizedType listType) {
            return IntStream.range(0, random.nextInt(4))
                    .mapToObj(index -> generateValue(listType.getActualTypeArguments()[0]))
                    .toList();
        } else if (type == long.class || type == Long.class) {
            return generateLong();
        } else if (type == int.class || type == Integer.class) {
            return (int) generateLong();
        } else if (type == boolean.class || type == Boolean.class) {
            return random.nextBoolean();
        } else if (type == String.class) {
            return List.of("", "fleet", "größe\0地域🚚", "x".repeat(200)).get(random.nextInt(4));
        } else if (type == Bytes.class) {
            return Bytes.wrap(generateArray());
        } else if (type == ByteBuf.class) {
            return Unpooled.buffer().writeBytes(generateArray());
        }
        Class<?> declared = (Class<?>) type;
        if (declared.isEnum()) {
            return declared.getEnumConstants()[random.nextInt(declared.getEnumConstants().length)];
        } else if (declared.isSealed()) {
            List<Class<?>> members = listMembers(declared);
            return generateValue(members.get(random.nextInt(members.size())));
        }
        return generateRecord(declared);
    }

    /** Generates components until the record's constructor accepts them. */
    private Object generateRecord(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        for (int attempt = 1; ; attempt++) {
            try {
                Constructor<?> constructor = type.getDeclaredConstructor(
                        Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
                return constructor.newInstance(
                        Arrays.stream(components).map(this::generateComponent).toArray());
            } catch (ReflectiveOperationException exception) {
                if (!(exception instanceof InvocationTargetException) || attempt == MAX_ATTEMPT_COUNT) {
                    throw new IllegalStateException("cannot generate type=" + type.getName(), exception);
                }
            }
        }
    }

    private Object generateComponent(RecordComponent component) {
        if (component.isAnnotationPresent(InProcess.class)) {
            return null;
        }
        boolean nullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
        return nullable && random.nextBoolean() ? null : generateValue(component.getGenericType());
    }

    private long generateLong() {
        return random.nextBoolean()
                ? BOUNDARIES[random.nextInt(BOUNDARIES.length)]
                : random.nextLong() >> random.nextInt(Long.SIZE);
    }

    private byte[] generateArray() {
        byte[] array = new byte[random.nextInt(1 << random.nextInt(9))];
        random.nextBytes(array);
        return array;
    }
}
