package io.tierstream.controller.retention;

import io.tierstream.controller.state.StreamState;
import io.tierstream.protocol.message.RetentionMessage.MeasureStream;
import io.tierstream.protocol.message.RetentionMessage.StreamMeasurement;
import io.tierstream.protocol.rpc.ContainerClient;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Measures a stream in the indexes of all its containers. Confined to its event loop. */
record StreamMeter(ContainerClient containers) {
    /**
     * The sum of the answers. Both components of {@code total} are lower bounds.
     *
     * @param complete whether every container has answered
     */
    record Result(StreamMeasurement total, boolean complete) {}

    void measureStream(StreamState stream, long timeMicros, long timeoutNanos, Consumer<Result> callback) {
        var request = new MeasureStream(stream.getInfo().streamId(), timeMicros);
        List<Integer> containerIds = stream.getContainerIds();
        List<Result> results = new ArrayList<>();
        for (int containerId : containerIds) {
            containers.sendRequest(containerId, request, timeoutNanos, answer -> {
                results.add(
                        answer instanceof StreamMeasurement measurement
                                ? new Result(measurement, true)
                                : new Result(StreamMeasurement.EMPTY, false));
                if (results.size() == containerIds.size()) {
                    callback.accept(new Result(
                            results.stream()
                                    .map(Result::total)
                                    .reduce(StreamMeasurement.EMPTY, StreamMeasurement::mergeWith),
                            results.stream().allMatch(Result::complete)));
                }
            });
        }
    }
}
