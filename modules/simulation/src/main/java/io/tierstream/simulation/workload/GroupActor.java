package io.tierstream.simulation.workload;

import io.tierstream.client.GroupOptions;
import io.tierstream.simulation.swarm.Choices;
import io.tierstream.simulation.workload.RecordingMember.Departure;
import io.tierstream.simulation.workload.TestStream.Phase;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Joins the stream's reader group with one member after another, each with seeded options and a seeded end. */
final class GroupActor implements Actor {
    private final TestStream stream;
    private final Choices choices;
    private final double departureProbability;
    private final List<Departure> departures;
    private @Nullable RecordingMember member;
    private boolean closed;

    GroupActor(TestStream stream) {
        this.stream = stream;
        this.choices = stream.choices;
        this.departureProbability = choices.chooseOne(List.of(0.0, 0.05, 0.3));
        this.departures = choices.chooseOne(List.of(List.of(Departure.CLOSE), List.of(Departure.values())));
    }

    @Override
    public void start(ClientProcess client) {
        member = null;
        replaceMemberPeriodically(client);
    }

    @Override
    public boolean isFinished() {
        return stream.phase != Phase.FINISHING_READS || (isGroupCaughtUp() && !hasMember());
    }

    /** A finished actor has no member. */
    @Override
    public void close() {
        closed = true;
    }

    @Override
    public String toString() {
        return String.valueOf(member);
    }

    private boolean hasMember() {
        return member != null && !member.isClosed();
    }

    private boolean isGroupCaughtUp() {
        return stream.phase == Phase.FINISHING_READS
                && stream.history.getGroup().hasProcessedAllAcknowledgedEvents();
    }

    private void replaceMemberPeriodically(ClientProcess client) {
        if (closed) {
            return;
        }
        // A late acknowledgement can put the group behind again.
        if (isGroupCaughtUp()) {
            if (member != null) {
                member.requestDeparture(Departure.CLOSE);
            }
        } else if (member == null || member.isClosed()) {
            member = new RecordingMember(stream, client, chooseOptions(), choices.chooseOne(List.of(2, 20, 300)));
        } else if (stream.phase == Phase.RUNNING && choices.chooseBoolean(departureProbability)) {
            member.requestDeparture(choices.chooseOne(departures));
        }
        client.loop().schedule(choices.chooseNanos(30, 600), () -> replaceMemberPeriodically(client));
    }

    private GroupOptions chooseOptions() {
        return GroupOptions.DEFAULT
                .withFollow(choices.chooseBoolean(0.85))
                .withManualCommit(choices.chooseBoolean(0.3))
                .withSessionTimeout(choices.chooseDuration(500, 5000))
                .withProcessingTimeout(choices.chooseDuration(100, 100_000))
                .withBufferBytes(choices.chooseMagnitude(16 << 10, 1 << 20));
    }
}
