package io.tierstream.store.append;

import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.SegmentMessage.CheckWriterId;
import io.tierstream.protocol.message.SegmentMessage.WriterIdStatus;
import io.tierstream.protocolserver.security.SharedNames;
import io.tierstream.store.state.ContainerState;
import io.tierstream.store.state.Segment;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Refuses a principal's writer id where the same id without an owner has stored events, which it would store again. */
public final class SharedWriterIds {
    private SharedWriterIds() {}

    /** Returns a {@link WriterIdStatus}, or the refusal of any segment if the id is new to the stream in this container. */
    public static Message checkStream(ContainerState state, CheckWriterId request, String principal) {
        List<Segment> segments = Stream.ofNullable(state.findLiveStream(request.streamId()))
                .flatMap(stream -> stream.getUnfinishedSegments().stream())
                .toList();
        if (segments.stream().anyMatch(segment -> segment.hasWriter(request.writerId()))) {
            return new WriterIdStatus(true);
        }
        return segments.stream()
                .<Message>mapMulti(
                        (segment, refusals) -> Stream.ofNullable(findRefusal(segment, request.writerId(), principal))
                                .forEach(refusals))
                .findFirst()
                .orElseGet(() -> new WriterIdStatus(false));
    }

    /** {@code storedId} is new to {@code segment}. */
    static @Nullable Failure findRefusal(Segment segment, String storedId, String principal) {
        String sharedId = SharedNames.findSharedWriterId(storedId, principal);
        return sharedId != null && segment.hasWriter(sharedId)
                ? Failure.of(SharedNames.createRefusal("writerId", sharedId))
                : null;
    }
}
