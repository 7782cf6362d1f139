package io.tierstream.controller.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.controller.state.Command.Assignment;
import io.tierstream.controller.state.Command.NewSegment;
import io.tierstream.controller.state.Command.Replacement;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.message.ControllerMessage.Extents;
import io.tierstream.protocol.message.ControllerMessage.SessionEpoch;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.RestoreMessage.AddRestoredStream;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.NodeInfo.Role;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class MetadataStateTest {
    private static final int COMMAND_COUNT = 300;

    @Property(seed = "1", tries = 60)
    void replicaFromSnapshotStaysIdenticalAndFailuresChangeNothing(@ForAll long seed) {
        var random = new Random(seed);
        MetadataState state = createState();
        MetadataState replica = createState();
        for (int index = 0; index < COMMAND_COUNT; index++) {
            byte[] before = state.captureSnapshot().get();
            Supplier<byte[]> lateEncoder = state.captureSnapshot();
            if (random.nextInt(20) == 0) {
                replica = createState();
                replica.restoreSnapshot(before);
            }
            Command command = drawCommand(state, random);
            Message result = state.applyCommand(command);

            assertThat(replica.applyCommand(
                            RecordCodec.decode(Command.class, RecordCodec.encodeToArray(Command.class, command))))
                    .isEqualTo(result);
            assertThat(replica.captureSnapshot().get())
                    .isEqualTo(state.captureSnapshot().get());
            assertThat(lateEncoder.get()).isEqualTo(before);
            if (result instanceof Failure) {
                assertThat(state.captureSnapshot().get()).isEqualTo(before);
            }
            assertCatalogIsConsistent(state);
        }
    }

    @Test
    void declaredLossNeitherReusesNorDeletesTheStreamIdsOfTheLostLog() {
        MetadataState state = createStateWithContainer();
        state.applyCommand(new Command.BeginLeadership(1, true));
        StreamCatalog catalog = state.getStreams();
        assertThat(catalog.isUnused()).isTrue();

        state.applyCommand(
                new Command.AddStream(1, "fleet", StreamConfig.DEFAULT, List.of(new NewSegment(Bytes.EMPTY, 0)), 0));

        long streamId = catalog.getStream("fleet").getInfo().streamId();
        assertThat(catalog.isUnused()).isFalse();
        assertThat(streamId).as("a Kafka leader epoch has 23 bits for it").isBetween(1L << 19, 1L << 22);
        assertThat(List.of(1L, 2L, streamId - 1, streamId)).noneMatch(catalog::isDeleted);
    }

    @Test
    void replayedSalvageSkipsTheSessionEpochsThatItSkippedWhenItWasLogged() {
        MetadataState state = createStateWithContainer();

        state.applyCommand(new Command.BeginLeadership(1, true));

        assertThat(state.applyCommand(new Command.IncrementSessionEpoch())).isEqualTo(new SessionEpoch((1L << 36) + 1));
    }

    @Test
    void salvageAddsAStreamOnceAlsoAcrossSnapshots() {
        MetadataState state = createStateWithContainer();
        var command = createSalvageCommand(5, 1);
        state.applyCommand(command);
        assertThat(state.getStreams().findStream(5))
                .as("without a declared loss")
                .isNull();

        state.applyCommand(new Command.BeginSalvage());
        state.applyCommand(new Command.BeginLeadership(1, true));
        state.restoreSnapshot(state.captureSnapshot().get());
        state.applyCommand(command);
        state.restoreSnapshot(state.captureSnapshot().get());
        assertThat(state.getStreams().getSalvage().isUnverified(5)).isTrue();

        state.applyCommand(new Command.RemoveStream("fleet", 5));
        state.getStreams()
                .getOperations()
                .forEach(operation ->
                        state.applyCommand(new Command.FinishPhase(operation.operationId(), operation.phase())));
        state.restoreSnapshot(state.captureSnapshot().get());
        assertThat(state.applyCommand(command)).isNotInstanceOf(Failure.class);
        assertThat(state.getStreams().findStream(5)).as("after its deletion").isNull();
    }

    @Test
    void changesWaitForTheFirstListing() {
        MetadataState state = createStateAfterDeclaredLoss();
        state.applyCommand(createSalvageCommand(5, 1));
        List<Command> changes = List.of(
                new Command.ApplyOnce(
                        1,
                        new Command.ChangeStreamConfig(
                                "fleet", null, 60_000L, null, null, null, 0, 0, List.of(), null, null)),
                new Command.AdvanceStart(5, 1000, null, null),
                new Command.RemoveStream("orders", 6));

        changes.forEach(
                change -> assertThat(state.applyCommand(change)).asString().contains("UNAVAILABLE"));
        state.applyCommand(new Command.FinishStreamListing(1));
        changes.forEach(change -> assertThat(state.applyCommand(change)).isNotInstanceOf(Failure.class));
    }

    @Test
    void laterListingKeepsAConfirmedUpdate() {
        for (boolean addedByFirstListing : List.of(true, false)) {
            MetadataState state = createStateAfterDeclaredLoss();
            if (!addedByFirstListing) {
                state.applyCommand(new Command.FinishStreamListing(1));
            }
            state.applyCommand(createSalvageCommand(5, 1));
            state.applyCommand(new Command.FinishStreamListing(2));
            state.applyCommand(new Command.ChangeStreamConfig(
                    "fleet", null, 60_000L, null, null, null, 0, 0, List.of(), null, null));

            state.applyCommand(createSalvageCommand(5, 9));

            StreamInfo info = state.getStreams().getStream(5).getInfo();
            assertThat(info.config().retentionMillis()).isEqualTo(60_000);
            assertThat(info.configVersion()).isGreaterThan(9);
        }
    }

    @Test
    void laterListingOmitsAStreamWhoseIdWasDeleted() {
        MetadataState state = createStateAfterDeclaredLoss();
        state.applyCommand(new Command.FinishStreamListing(1));
        assertThat(state.applyCommand(new Command.RemoveStream("fleet", 5))).isEqualTo(new Success());

        state.applyCommand(createSalvageCommand(5, 1));

        assertThat(state.getStreams().findStream("fleet")).isNull();
    }

    @Test
    void laterListingOmitsANameThatWasCreatedAndDeletedSinceTheLoss() {
        for (int otherDeletionCount : List.of(0, SalvageState.MAX_DELETED_NAME_COUNT)) {
            MetadataState state = createStateAfterDeclaredLoss();
            state.applyCommand(new Command.FinishStreamListing(1));
            long lastStreamId = createAndDeleteStream(state, "fleet");
            for (int index = 0; index < otherDeletionCount; index++) {
                lastStreamId = createAndDeleteStream(state, "scratch-" + index);
            }
            state.restoreSnapshot(state.captureSnapshot().get());

            assertThat(state.applyCommand(createSalvageCommand(5, 1))).isEqualTo(new Success());
            assertThat(state.getStreams().findStream("fleet")).isNull();

            state.applyCommand(new Command.BeginSalvage());
            state.applyCommand(createSalvageCommand(lastStreamId + 1, 1));
            assertThat(state.getStreams().findStream("fleet"))
                    .as("created by a second lost log")
                    .isNotNull();
        }
    }

    @Test
    void automaticMergeCannotRemoveUserBoundary() {
        MetadataState state = createStateWithContainer();
        state.applyCommand(new Command.AddStream(
                1,
                "fleet",
                StreamConfig.DEFAULT,
                List.of(new NewSegment(Bytes.EMPTY, 0), new NewSegment(Bytes.ofUtf8("m"), 0)),
                0));
        List<Replacement> merge = List.of(new Replacement(List.of(1L, 2L), List.of(new NewSegment(Bytes.EMPTY, 0))));
        var manualMerge = new Command.StartEpoch(1, merge, new Command.UserRequest(2, List.of(), true));
        assertThat(state.applyCommand(manualMerge))
                .as("the parents are pending")
                .isInstanceOf(Failure.class);
        state.applyCommand(new Command.FinishPhase(1, Operation.Phase.ACTIVATE));

        assertThat(state.applyCommand(new Command.StartEpoch(1, merge, null))).isInstanceOf(Failure.class);
        assertThat(state.applyCommand(manualMerge)).isEqualTo(new Success());
    }

    @Test
    void requestForABoundaryThatAMergeHasRemovedIsPlannedAgainUnlessItIsReplayed() {
        MetadataState state = createStateWithContainer();
        state.applyCommand(
                new Command.AddStream(1, "fleet", StreamConfig.DEFAULT, List.of(new NewSegment(Bytes.EMPTY, 0)), 0));
        List<Bytes> boundaries = List.of(Bytes.ofUtf8("m"));

        assertThat(state.applyCommand(
                        new Command.StartEpoch(1, List.of(), new Command.UserRequest(2, boundaries, true))))
                .isInstanceOfSatisfying(
                        Failure.class,
                        failure -> assertThat(failure.code().isRetryable()).isTrue());
        assertThat(state.applyCommand(
                        new Command.StartEpoch(1, List.of(), new Command.UserRequest(3, boundaries, false))))
                .isEqualTo(new Success());
    }

    @Test
    void holdsHundredThousandStreams() {
        MetadataState state = createStateWithContainer();
        for (int index = 1; index <= 100_000; index++) {
            state.applyCommand(new Command.AddStream(
                    index, "stream-" + index, StreamConfig.DEFAULT, List.of(new NewSegment(Bytes.EMPTY, 0)), 0));
            state.applyCommand(new Command.FinishPhase(index, Operation.Phase.ACTIVATE));
        }
        MetadataState replica = createState();
        replica.restoreSnapshot(state.captureSnapshot().get());

        assertThat(replica.getStreams().getSegmentCount(0)).isEqualTo(100_000);
        assertThat(replica.getStreams().getOperations()).isEmpty();
    }

    @Test
    void splitsStreamUpToSegmentLimit() {
        MetadataState state = createStateWithContainer();
        state.applyCommand(
                new Command.AddStream(1, "fleet", StreamConfig.DEFAULT, List.of(new NewSegment(Bytes.EMPTY, 0)), 0));
        StreamState stream = state.getStreams().getStream("fleet");
        Message result = new Success();
        for (int index = 1; result instanceof Success; index++) {
            Bytes boundary = Bytes.ofUtf8(Integer.toString(index));
            Segment parent = stream.getSegmentAt(boundary);
            state.applyCommand(new Command.FinishPhase(index, Operation.Phase.ACTIVATE));
            state.applyCommand(new Command.FinishPhase(index, Operation.Phase.RELEASE));
            var split = new Replacement(
                    List.of(parent.getId()),
                    List.of(new NewSegment(parent.getStart(), 0), new NewSegment(boundary, 0)));
            result = state.applyCommand(new Command.StartEpoch(1, List.of(split), null));
        }

        assertThat(stream.getSegmentCount()).isEqualTo(Validation.MAX_SEGMENTS_PER_STREAM);
        assertThat(((Failure) result).message()).contains("segment count is 100001");
    }

    @Test
    void refusesUnknownFormatVersion() {
        byte[] snapshot = createState().captureSnapshot().get();
        snapshot[0] = 9;

        assertThatThrownBy(() -> createState().restoreSnapshot(snapshot)).hasMessageContaining("formatVersion=9");
    }

    private static void assertCatalogIsConsistent(MetadataState state) {
        StreamCatalog catalog = state.getStreams();
        int segmentCount = 0;
        for (StreamState stream : catalog.getStreamsAfter("")) {
            Bytes expectedStart = Bytes.EMPTY;
            for (Segment segment : stream.getSegments()) {
                assertThat(segment.getStart()).isEqualTo(expectedStart);
                assertThat(catalog.findSegment(segment.getId())).isEqualTo(segment);
                expectedStart = segment.info().range().end();
                segmentCount++;
            }
            assertThat(expectedStart).isNull();
        }
        assertThat(IntStream.range(0, state.getView().containers().size())
                        .map(catalog::getSegmentCount)
                        .sum())
                .isEqualTo(segmentCount);
        for (Operation operation : catalog.getOperations()) {
            if (operation.phase() == Operation.Phase.ACTIVATE) {
                assertThat(operation.successors()).allMatch(info -> catalog.findSegment(info.segmentId()) != null);
            }
        }
    }

    /** Draws commands that are mostly valid, and otherwise stale or malformed. */
    private static Command drawCommand(MetadataState state, Random random) {
        String name = "stream-" + random.nextInt(3);
        StreamState stream = state.getStreams().findStream(name);
        List<Operation> operations = state.getStreams().getOperations();
        int choice = random.nextInt(12);
        if (choice < 4 && stream != null) {
            List<Replacement> replacements = Stream.generate(() -> drawReplacement(stream, random))
                    .limit(random.nextInt(3))
                    .toList();
            var request = new Command.UserRequest(random.nextInt(50), List.of(drawKey(random)), false);
            return new Command.StartEpoch(
                    stream.getInfo().streamId(), replacements, random.nextBoolean() ? request : null);
        } else if (choice < 8 && !operations.isEmpty()) {
            Operation operation = operations.get(random.nextInt(operations.size()));
            return new Command.FinishPhase(
                    operation.operationId(), choice == 7 ? Operation.Phase.ACTIVATE : operation.phase());
        }
        return switch (random.nextInt(6)) {
            case 0 ->
                new Command.UpdateCluster(
                        "cluster",
                        state.getView().version() - random.nextInt(2),
                        List.of(createMember(random.nextInt(3), NodeState.values()[random.nextInt(4)])),
                        List.of(new Assignment(random.nextInt(3), random.nextInt(3))));
            case 1 -> new Command.MarkNodeLost(random.nextInt(4));
            case 2 ->
                new Command.ReplaceExtents(
                        random.nextInt(-1, 4), random.nextInt(4), new Extents(random.nextInt(9), 0, List.of()));
            case 3 ->
                new Command.AddStream(
                        random.nextInt(2), name, StreamConfig.DEFAULT, drawSuccessors(Bytes.EMPTY, random), 1);
            case 4 ->
                new Command.ChangeStreamConfig(
                        name, random.nextLong(3), null, Priority.HIGH, null, null, 0, 0, List.of(), null, null);
            default -> new Command.IncrementSessionEpoch();
        };
    }

    private static Replacement drawReplacement(StreamState stream, Random random) {
        Segment first = stream.getSegmentAt(drawKey(random));
        Segment second = random.nextInt(8) == 0 ? stream.getSegmentAt(drawKey(random)) : stream.findNextSegment(first);
        List<Long> parentIds = second != null && random.nextBoolean()
                ? List.of(first.getId(), second.getId())
                : List.of(first.getId());
        return new Replacement(parentIds, drawSuccessors(first.getStart(), random));
    }

    private static List<NewSegment> drawSuccessors(Bytes start, Random random) {
        return Stream.concat(
                        Stream.of(start), Stream.generate(() -> drawKey(random)).limit(random.nextInt(3)))
                .map(key -> new NewSegment(key, random.nextInt(2)))
                .toList();
    }

    private static Bytes drawKey(Random random) {
        return Bytes.ofUtf8(Character.toString(random.nextInt('a', 'z')));
    }

    private static Member createMember(int nodeId, NodeState state) {
        return new Member(new NodeInfo(nodeId, 1, new Address("host", 1), "zone", List.of(Role.STORE), 1), state);
    }

    private static Command createSalvageCommand(long streamId, long configVersion) {
        List<SegmentInfo> layout = List.of(new SegmentInfo(7, KeyRange.ALL, 0));
        return new Command.SalvageStream(
                new AddRestoredStream(
                        new StreamInfo(streamId, "fleet", StreamConfig.DEFAULT, configVersion),
                        0,
                        0,
                        new LineageMark(Long.MIN_VALUE, layout),
                        layout,
                        List.of(0),
                        null),
                false);
    }

    private static long createAndDeleteStream(MetadataState state, String name) {
        state.applyCommand(new Command.AddStream(
                1, name, StreamConfig.DEFAULT, List.of(new Command.NewSegment(Bytes.EMPTY, 0)), 1));
        long streamId = state.getStreams().getStream(name).getInfo().streamId();
        state.applyCommand(new Command.RemoveStream(name, streamId));
        Operation deletion = state.getStreams().getOperations().getLast();
        state.applyCommand(new Command.FinishPhase(deletion.operationId(), deletion.phase()));
        return streamId;
    }

    private static MetadataState createStateAfterDeclaredLoss() {
        MetadataState state = createStateWithContainer();
        state.applyCommand(new Command.BeginSalvage());
        state.applyCommand(new Command.BeginLeadership(1, true));
        return state;
    }

    private static MetadataState createStateWithContainer() {
        MetadataState state = createState();
        state.applyCommand(new Command.UpdateCluster(
                "cluster", 0, List.of(createMember(1, NodeState.UP)), List.of(new Assignment(0, 1))));
        return state;
    }

    private static MetadataState createState() {
        return new MetadataState(List.of(), new MetadataState.Observer() {});
    }
}
