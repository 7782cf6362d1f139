package io.tierstream.server;

import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.schema.Since;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.platform.commons.support.ReflectionSupport;

/**
 * A sample of every stored {@link RecordCodec} type, with each member of its sealed types and each constant of its enums. A
 * sample is a line of three tab-separated fields: the type, the encoding in hexadecimal, and the described value.
 */
final class RecordSamples {
    private static final String PACKAGE_PREFIX = "io.tierstream.";
    private static final int MAX_ATTEMPT_COUNT = 1000;

    /** The types that are encoded into a file, an object or a cut. They are listed by name, because some are private. */
    private static final List<String> STORED_TYPES = List.of(
            "client.GroupStart$Cut",
            "chunk.PageIndex",
            "controller.state.Command",
            "controller.state.MetadataFormat$Entry",
            "controller.state.MetadataState$Snapshot",
            "journal.replica.Manifest",
            "client.kafka.CommittedOffset",
            "client.kafka.GroupSnapshot",
            "kafka.ProducerProgress$Progress",
            "kafka.ProducerProgress$Reservations",
            "kafka.ProducerProgress$OvertakenBatches",
            "protocol.message.ControllerMessage$StatePosition",
            "protocol.message.SecurityMessage$TokenTableCopy",
            "protocol.model.LineageMark",
            "store.catalog.CatalogManifest",
            "store.fingerprint.FingerprintPage",
            "store.index.IndexPage",
            "store.log.LogEntry$Trailer",
            "store.state.FenceRecord",
            "store.state.StoreRecord",
            "store.state.StoreRecord$SegmentSnapshot",
            "store.state.StoreRecord$StreamSnapshot");

    /** The present names of the types that have moved since their first sample, by their name in the samples. */
    private static final Map<String, String> MOVED_TYPES = Map.of(
            "kafka.CommittedOffsets$CommittedOffset",
            "client.kafka.CommittedOffset",
            "kafka.GroupSnapshot",
            "client.kafka.GroupSnapshot",
            "kafka.ProducerProgress$Progress",
            "kafka.produce.ProducerProgress$Progress",
            "kafka.ProducerProgress$Reservations",
            "kafka.produce.ProducerProgress$Reservations",
            "kafka.ProducerProgress$OvertakenBatches",
            "kafka.produce.ProducerProgress$OvertakenBatches");

    private final Random random;

    /** The values depend only on {@code name}, so that a change of one type changes no other sample. */
    private RecordSamples(String name) {
        this.random = new Random(name.hashCode());
    }

    /** Returns the samples of the present declarations. */
    static List<String> createSamples() {
        Set<Class<?>> types = new TreeSet<>(Comparator.comparing(Class::getName));
        STORED_TYPES.forEach(name -> collectTypes(loadType(name), types));
        List<String> samples = new ArrayList<>();
        for (Class<?> type : types) {
            if (type.isEnum()) {
                Stream.of(type.getEnumConstants()).forEach(constant -> samples.add(formatSample(type, constant)));
            } else if (type.isSealed() || STORED_TYPES.contains(getTypeName(type))) {
                for (Class<?> member : SampleMessages.listTypes(type)) {
                    samples.add(formatSample(type, new RecordSamples(member.getSimpleName()).createRecord(member)));
                }
            }
        }
        return samples;
    }

    /** Decodes {@code encoding}, and describes the value as the last field of a sample of {@code version} does. */
    static String decodeSample(String typeName, String encoding, int version) {
        return describeValue(
                RecordCodec.decode(loadType(typeName), HexFormat.of().parseHex(encoding)), version);
    }

    private static Class<?> loadType(String name) {
        return ReflectionSupport.tryToLoadClass(PACKAGE_PREFIX + MOVED_TYPES.getOrDefault(name, name))
                .getOrThrow(IllegalStateException::new);
    }

    /** The name seeds the samples, so those of {@code kafka.produce} keep their earlier package. */
    private static String getTypeName(Class<?> type) {
        return type.getName().replace(PACKAGE_PREFIX, "").replace("kafka.produce.", "kafka.");
    }

    private static void collectTypes(Type type, Set<Class<?>> types) {
        if (type instanceof ParameterizedType listType) {
            collectTypes(listType.getActualTypeArguments()[0], types);
        } else if (type instanceof Class<?> declared && types.add(declared)) {
            if (declared.isRecord()) {
                Stream.of(declared.getRecordComponents())
                        .forEach(component -> collectTypes(component.getGenericType(), types));
            } else if (declared.isInterface()) {
                SampleMessages.listTypes(declared).forEach(member -> collectTypes(member, types));
            }
        }
    }

    private static <T> String formatSample(Class<T> type, Object value) {
        byte[] encoding = RecordCodec.encodeToArray(type, type.cast(value));
        return String.join(
                "\t",
                getTypeName(type),
                HexFormat.of().formatHex(encoding),
                describeValue(value, RecordCodec.FORMAT_VERSION));
    }

    private static String describeValue(Object value, int version) {
        return switch (value) {
            case List<?> list ->
                list.stream()
                        .map(element -> describeValue(element, version))
                        .toList()
                        .toString();
            case Record _ ->
                Stream.of(value.getClass().getRecordComponents())
                        .filter(component -> !component.isAnnotationPresent(Since.class)
                                || component.getAnnotation(Since.class).value() <= version)
                        .map(component -> component.getName() + "="
                                + describeValue(
                                        ReflectionSupport.invokeMethod(component.getAccessor(), value), version))
                        .collect(Collectors.joining(", ", value.getClass().getSimpleName() + "(", ")"));
            case null, default -> String.valueOf(value);
        };
    }

    private Object createValue(Type type) {
        if (type instanceof ParameterizedType listType) {
            return List.of(createValue(listType.getActualTypeArguments()[0]));
        } else if (type == long.class || type == Long.class) {
            return random.nextLong(1, 100_000);
        } else if (type == int.class || type == Integer.class) {
            return random.nextInt(1, 1000);
        } else if (type == boolean.class || type == Boolean.class) {
            return random.nextBoolean();
        } else if (type == String.class) {
            return "text" + random.nextInt(1000);
        } else if (type == Bytes.class) {
            return Bytes.ofUtf8("bytes" + random.nextInt(1000));
        }
        Class<?> declared = (Class<?>) type;
        return declared.isEnum()
                ? selectElement(List.of(declared.getEnumConstants()))
                : createRecord(selectElement(SampleMessages.listTypes(declared)));
    }

    private <T> T selectElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Generates components until the constructor accepts them. */
    private Object createRecord(Class<?> type) {
        List<RecordComponent> components = List.of(type.getRecordComponents());
        for (int attempt = 1; ; attempt++) {
            try {
                Constructor<?> constructor = type.getDeclaredConstructor(
                        components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new));
                constructor.setAccessible(true);
                return constructor.newInstance(components.stream()
                        .map(component -> createValue(component.getGenericType()))
                        .toArray());
            } catch (ReflectiveOperationException exception) {
                if (attempt == MAX_ATTEMPT_COUNT) {
                    throw new IllegalStateException("cannot create type=" + type.getName(), exception);
                }
            }
        }
    }
}
