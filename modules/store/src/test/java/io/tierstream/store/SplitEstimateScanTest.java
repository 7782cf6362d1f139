package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.SegmentMessage.EstimateSplit;
import io.tierstream.protocol.message.SegmentMessage.SplitEstimate;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.store.state.CatalogState;
import io.tierstream.store.state.ContainerState;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SplitEstimateScanTest extends StoreFixture {
    private static final int SEGMENT_COUNT = 1000;

    private final Set<String> calledMethodNames = new HashSet<>();

    @Override
    StoreConfig getConfig() {
        return StoreConfig.createDefault(1L << 30).withCatalog(CONFIG.catalog());
    }

    /** One scale request asks for up to 10,000 estimates, so none may iterate over the entries outside the index. */
    @Test
    void anEstimateReadsOnlyTheCountOfTheRecentEntries() throws ReflectiveOperationException {
        SegmentInfo[] segments = IntStream.range(0, SEGMENT_COUNT)
                .mapToObj(index -> new SegmentInfo(100 + index, KeyRange.ALL, 0))
                .toArray(SegmentInfo[]::new);
        createSegments(STREAM, true, segments);
        int windowCount = getConfig().catalog().maxRecentEntries() / SEGMENT_COUNT + 2;
        for (int windowIndex = 0; windowIndex < windowCount; windowIndex++) {
            TestConnection writer = connect().openWriter(new WriterSession("writer" + windowIndex, 1, false));
            for (SegmentInfo segment : segments) {
                assertThat(writer.append(segment.segmentId(), "a:0")).isNull();
            }
            flushStream();
        }
        CatalogState state = getCatalogState();
        assertThat(state.getRecentEntries())
                .as("the recent entries, which must make a flush of the index due")
                .hasSizeGreaterThan(getConfig().catalog().maxRecentEntries());
        recordCalls(state, "recentEntries");
        recordCalls(state, "recentEntriesByKey");

        assertThat(connect().sendRequest(new EstimateSplit(ROOT, List.of(Bytes.ofUtf8("m")))))
                .isInstanceOf(SplitEstimate.class);

        assertThat(calledMethodNames).containsExactly("size");
    }

    private CatalogState getCatalogState() throws ReflectiveOperationException {
        Object ownedContainer = ((Map<?, ?>) readField(store, "containers")).get(0);
        return ((ContainerState) readField(readField(ownedContainer, "container"), "state")).getCatalog();
    }

    /** Replaces the collection in {@code fieldName} by a proxy that adds to {@link #calledMethodNames}. */
    private void recordCalls(CatalogState state, String fieldName) throws ReflectiveOperationException {
        Field field = getField(state, fieldName);
        Object collection = field.get(state);
        InvocationHandler handler = (_, method, arguments) -> {
            calledMethodNames.add(method.getName());
            return method.invoke(collection, arguments);
        };
        field.set(state, Proxy.newProxyInstance(null, new Class<?>[] {field.getType()}, handler));
    }

    private static Object readField(Object owner, String fieldName) throws ReflectiveOperationException {
        return getField(owner, fieldName).get(owner);
    }

    private static Field getField(Object owner, String fieldName) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(fieldName);
        field.setAccessible(true);
        return field;
    }
}
