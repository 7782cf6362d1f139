package io.tierstream.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.codec.CompressedPayload;
import io.tierstream.protocol.event.AppendBatch;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.SegmentMessage.GetLoad;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.DeclaredColumn;
import io.tierstream.protocol.model.StreamConfig;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;

/** Builds a message of any type from its declaration, with every name and id referring to one stream. */
record SampleMessages(Layout layout) {
    static List<Class<?>> listTypes(Class<?> type) {
        return type.isSealed()
                ? Arrays.stream(type.getPermittedSubclasses())
                        .flatMap(member -> listTypes(member).stream())
                        .toList()
                : List.of(type);
    }

    long getSegmentId() {
        return layout.segments().getFirst().segmentId();
    }

    Message createMessage(Class<?> type) {
        return (Message) createValue(type, "");
    }

    private Object createValue(Type type, String name) {
        if (type instanceof ParameterizedType listType) {
            return List.of(createValue(listType.getActualTypeArguments()[0], name));
        } else if (type == long.class || type == Long.class) {
            return name.startsWith("streamId")
                    ? layout.stream().streamId()
                    : name.startsWith("segmentId") ? getSegmentId() : 1L;
        } else if (type == int.class || type == Integer.class) {
            return 0;
        } else if (type == boolean.class) {
            return false;
        } else if (type == String.class) {
            return layout.stream().name();
        } else if (type == ByteBuf.class) {
            ByteBuf batch = Unpooled.buffer();
            AppendBatch.writeHeader(batch, getSegmentId(), 0, 0, 0, 0, 0, 0);
            return name.equals("payload") ? CompressedPayload.compressBytes(batch) : batch;
        }
        Class<?> declared = (Class<?>) type;
        for (Object constant : List.of(
                Bytes.EMPTY,
                StreamConfig.DEFAULT,
                DeclaredColumn.parseDeclaration("speed:double=/speed"),
                new Address("localhost", 1),
                layout.segments().getFirst().range(),
                new GetLoad())) {
            if (declared.isInstance(constant)) {
                return constant;
            }
        }
        return declared.isEnum() ? declared.getEnumConstants()[0] : createRecord(declared);
    }

    private Object createRecord(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        try {
            return type.getConstructor(Arrays.stream(components)
                            .map(RecordComponent::getType)
                            .toArray(Class<?>[]::new))
                    .newInstance(Arrays.stream(components)
                            .map(component -> createValue(component.getGenericType(), component.getName()))
                            .toArray());
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException("cannot create type=" + type.getName(), exception);
        }
    }
}
