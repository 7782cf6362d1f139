package io.tierstream.store.append;

import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.SegmentMessage.CheckWriterId;
import io.tierstream.protocolserver.security.SharedNames;
import io.tierstream.store.state.ContainerState;
import io.tierstream.store.state.Segment;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Refuses a principal's writer id where the same id without an owner has stored events, which it would store again. */
public final class SharedWriterIds {
    private SharedWriterIds() {}

    /** Returns the refusal of any segment of the stream in this container, or {@link Success}. */
    public static Message checkStream(ContainerState state, CheckWriterId request, String principal) {
        return Stream.ofNullable(state.findLiveStream(request.streamId()))
                .flatMap(stream -> stream.getUnfinishedSegments().stream())
                .filter(segment -> !segment.hasWriter(request.writerId()))
                .<Message>mapMulti(
                        (segment, refusals) -> Stream.ofNullable(findRefusal(segment, request.writerId(), principal))
                                .forEach(refusals))
                .findFirst()
                .orElseGet(Success::new);
    }

    /** {@code storedId} is new to {@code segment}. */
    static @Nullable Failure findRefusal(Segment segment, String storedId, String principal) {
        String sharedId = SharedNames.findSharedWriterId(storedId, principal);
        return sharedId != null && segment.hasWriter(sharedId)
                ? Failure.of(SharedNames.createRefusal("writerId", sharedId))
                : null;
    }
}
