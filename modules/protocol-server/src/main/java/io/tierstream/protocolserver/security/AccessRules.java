package io.tierstream.protocolserver.security;

import static io.tierstream.protocol.model.Right.ADMIN;
import static io.tierstream.protocol.model.Right.APPEND;
import static io.tierstream.protocol.model.Right.READ;

import io.tierstream.protocol.message.AppendMessage;
import io.tierstream.protocol.message.ClockMessage;
import io.tierstream.protocol.message.ControllerMessage;
import io.tierstream.protocol.message.DeadlineMessage;
import io.tierstream.protocol.message.FenceMessage;
import io.tierstream.protocol.message.FingerprintMessage;
import io.tierstream.protocol.message.GroupMessage;
import io.tierstream.protocol.message.IcebergMessage;
import io.tierstream.protocol.message.JournalMessage;
import io.tierstream.protocol.message.LatestMessage;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.MetricsMessage;
import io.tierstream.protocol.message.PartitionMessage;
import io.tierstream.protocol.message.ReadMessage;
import io.tierstream.protocol.message.RestoreMessage;
import io.tierstream.protocol.message.RetentionMessage;
import io.tierstream.protocol.message.SecurityMessage;
import io.tierstream.protocol.message.SegmentMessage;
import io.tierstream.protocol.message.TableMessage;
import io.tierstream.protocol.message.TopicMessage;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;

/**
 * The right that each message type needs, on every listener. A client's message whose type has no rule is refused.
 * {@code AccessRulesTest} fails until a new type has a rule or is listed in {@link #NODE_ONLY_TYPES}.
 */
public final class AccessRules {
    /** The requests that only nodes send, and all results. A sealed interface stands for all its members. */
    static final Set<Class<?>> NODE_ONLY_TYPES = Set.of(
            Message.Request.class, // The guard unwraps one level.
            Message.Response.class,
            Message.Success.class,
            Message.Failure.class,
            DeadlineMessage.ClockReading.class,
            JournalMessage.class,
            FenceMessage.class,
            TopicMessage.GetTopicUsage.class,
            TopicMessage.TopicUsage.class,
            FingerprintMessage.FoundFingerprints.class,
            FingerprintMessage.ListedFingerprints.class,
            FingerprintMessage.RebuildWriterEntries.class,
            FingerprintMessage.RebuiltWriterEntries.class,
            LatestMessage.LatestEvents.class,
            LatestMessage.LoadedEvents.class,
            AppendMessage.AppendResult.class,
            AppendMessage.SegmentReady.class,
            AppendMessage.BatchPaced.class,
            AppendMessage.WriterThrottled.class,
            AppendMessage.ContainerTimestamp.class,
            AppendMessage.DictionaryOffered.class,
            ReadMessage.DictionaryDefined.class,
            ReadMessage.Events.class,
            ReadMessage.CompressedEvents.class,
            ReadMessage.CompactEvents.class,
            ReadMessage.TieredSlices.class,
            ReadMessage.SegmentEnd.class,
            ReadMessage.EndTimeReached.class,
            ReadMessage.CreditNeeded.class,
            ReadMessage.SliceData.class,
            SegmentMessage.CheckSlice.class,
            SegmentMessage.CreateSegments.class,
            SegmentMessage.SealSegment.class,
            SegmentMessage.SegmentSealed.class,
            SegmentMessage.GetHandoffPage.class,
            SegmentMessage.EstimateSplit.class,
            SegmentMessage.SplitEstimate.class,
            SegmentMessage.InheritWriterEntries.class,
            SegmentMessage.ActivateSegment.class,
            SegmentMessage.ReleaseHandoff.class,
            SegmentMessage.UpdateStream.class,
            SegmentMessage.GetLoad.class,
            SegmentMessage.LoadReport.class,
            SegmentMessage.SegmentTails.class,
            SegmentMessage.TimeOffsets.class,
            SegmentMessage.StreamTotals.class,
            SegmentMessage.SegmentList.class,
            SegmentMessage.JournalSegments.class,
            SegmentMessage.FlushStarted.class,
            SegmentMessage.WriteCheckpoint.class,
            SegmentMessage.ChunkUrls.class,
            SegmentMessage.WriterIdStatus.class,
            ClockMessage.ReportClock.class,
            ClockMessage.ClockSample.class,
            ClockMessage.ClusterTimeReading.class,
            RetentionMessage.GetRetentionReport.class,
            RetentionMessage.RetentionReport.class,
            RetentionMessage.MeasureStream.class,
            RetentionMessage.StreamMeasurement.class,
            RetentionMessage.ExpireStream.class,
            RetentionMessage.ListMarkedStreams.class,
            RetentionMessage.MarkedStreams.class,
            RestoreMessage.BucketClaimed.class,
            RestoreMessage.ManifestStreams.class,
            RestoreMessage.ChunkAudit.class,
            RestoreMessage.SegmentIds.class,
            RetentionMessage.RemovedLineage.class,
            GroupMessage.SkipExcludedEvents.class,
            RetentionMessage.SaveLineageMark.class,
            RetentionMessage.FoundLineageMark.class,
            RetentionMessage.LineageMarkChecked.class,
            RetentionMessage.DeleteLineageMarks.class,
            GroupMessage.Groups.class,
            GroupMessage.GroupSnapshot.class,
            GroupMessage.ProgressResult.class,
            GroupMessage.Assignment.class,
            ControllerMessage.Redirect.class,
            ControllerMessage.StatePosition.class,
            ControllerMessage.SavePosition.class,
            ControllerMessage.PositionSaved.class,
            ControllerMessage.LeaderRaftAddress.class,
            ControllerMessage.JournalLoads.class,
            ControllerMessage.Heartbeat.class,
            ControllerMessage.View.class,
            ControllerMessage.ClusterStatus.class,
            ControllerMessage.Streams.class,
            ControllerMessage.Layout.class,
            ControllerMessage.LeaderlessLayout.class,
            ControllerMessage.SessionEpoch.class,
            ControllerMessage.UpdatePrepared.class,
            ControllerMessage.GetStopCondition.class,
            ControllerMessage.StopCondition.class,
            ControllerMessage.GetExtents.class,
            ControllerMessage.Extents.class,
            ControllerMessage.UpdateExtents.class,
            ControllerMessage.RaftCall.class,
            ControllerMessage.RaftReply.class,
            ControllerMessage.BarrierCommitted.class,
            ControllerMessage.VoterState.class,
            PartitionMessage.PartitionResults.class,
            IcebergMessage.ContainerRequest.class,
            IcebergMessage.TableVersion.class,
            IcebergMessage.ChangedStreams.class,
            IcebergMessage.ChunkChanges.class,
            IcebergMessage.SharedSlices.class,
            IcebergMessage.LogPosition.class,
            IcebergMessage.CheckTableObject.class,
            IcebergMessage.ProgressCompared.class,
            MetricsMessage.ContainerMetrics.class,
            TableMessage.Table.class,
            TableMessage.TableUpdated.class,
            TableMessage.TableValues.class,
            TableMessage.FoundTables.class,
            SecurityMessage.Authenticate.class, // The guard consumes the first one.
            SecurityMessage.Tokens.class,
            SecurityMessage.GetTokenTable.class,
            SecurityMessage.GetFirstTokenTable.class,
            SecurityMessage.FirstTokenTable.class,
            SecurityMessage.CheckRevocationRecords.class,
            SecurityMessage.RevocationRecordStatus.class,
            SecurityMessage.RecordRevocations.class,
            SecurityMessage.TokenTableCopy.class,
            SecurityMessage.TokenTableStatus.class);

    private static final Map<Class<?>, BiFunction<Message, Authorizer, Message>> RULES = new HashMap<>();

    static {
        // Any valid token. The guard filters the result of ListStreams.
        allow(Message.ExpectCluster.class, (message, access) -> {});
        allow(ControllerMessage.GetView.class, (message, access) -> {});
        allow(ClockMessage.GetClusterTime.class, (message, access) -> {});
        allow(ControllerMessage.ListStreams.class, (message, access) -> {});
        allow(ControllerMessage.GetLayout.class, (message, access) -> access.checkVisible(message.name()));
        allow(ControllerMessage.GetCurrentLayout.class, (message, access) -> access.checkVisible(message.name()));

        rewrite(DeadlineMessage.ExpiringRequest.class, AccessRules::authorizeExpiringRequest);

        // Appends.
        allow(ControllerMessage.AllocateSessionEpoch.class, (message, access) -> access.checkAnyStream(APPEND));
        rewrite(
                AppendMessage.OpenWriter.class,
                (message, access) -> new AppendMessage.OpenWriter(
                        message.writerHandle(), access.qualifySession(message.session()), message.selfThrottled()));
        rewrite(FingerprintMessage.FindFingerprints.class, (message, access) -> {
            access.checkStreamId(APPEND, message.streamId());
            return message.withWriterId(access.qualifyWriterId(message.writerId()));
        });
        rewrite(FingerprintMessage.ListFingerprints.class, (message, access) -> {
            access.checkStreamId(APPEND, message.streamId());
            return message.withWriterId(access.qualifyWriterId(message.writerId()));
        });
        rewrite(SegmentMessage.CheckWriterId.class, (message, access) -> {
            access.checkStreamId(APPEND, message.streamId());
            return new SegmentMessage.CheckWriterId(message.streamId(), access.qualifyWriterId(message.writerId()));
        });
        allow(AppendMessage.ReportAppendTimes.class, (message, access) -> access.checkAnyStream(APPEND));
        allow(AppendMessage.GetStamp.class, (message, access) -> access.checkAnyStream(APPEND));
        allow(AppendMessage.CloseWriter.class, (message, access) -> access.checkAnyStream(APPEND));
        allow(AppendMessage.SetDictionary.class, (message, access) -> access.checkAnyStream(APPEND));
        allow(AppendMessage.Append.class, (message, access) -> access.checkBatches(message.batches()));
        rewrite(AppendMessage.CompressedAppend.class, AccessRules::authorizeCompressedAppend);
        rewrite(PartitionMessage.AppendToPartitions.class, AccessRules::authorizePartitionAppend);
        allow(
                SegmentMessage.GetSuccessors.class,
                (message, access) -> access.checkKnownStreamId(APPEND, message.streamId()));

        // Tables.
        rewrite(TableMessage.GetTable.class, TableRules::authorizeGet);
        rewrite(TableMessage.ScanTables.class, TableRules::authorizeScan);
        rewrite(TableMessage.FindTables.class, TableRules::authorizeFind);
        rewrite(TableMessage.UpdateTable.class, TableRules::authorizeUpdate);

        // Reads.
        allow(ReadMessage.Subscribe.class, (message, access) -> access.checkSubscription(message.segmentId()));
        allow(ReadMessage.Unsubscribe.class, (message, access) -> access.forgetSubscription(message.segmentId()));
        allow(ReadMessage.GrantCredit.class, (message, access) -> access.checkAnyStream(READ));
        allow(ReadMessage.LimitOverdraft.class, (message, access) -> access.checkAnyStream(READ));
        rewrite(
                ReadMessage.FetchSlice.class,
                (message, access) -> new ReadMessage.FetchSlice(access.verifySlice(message.slice())));
        allow(SegmentMessage.GetSegmentTails.class, (message, access) -> checkReads(access, message.segmentIds()));
        allow(SegmentMessage.FindTimeOffsets.class, (message, access) -> checkReads(access, message.segmentIds()));
        allow(SegmentMessage.GetTailsAfterTime.class, (message, access) -> checkReads(access, message.segmentIds()));
        allow(
                SegmentMessage.GetUntieredSealedSegments.class,
                (message, access) -> access.checkStreamId(READ, message.streamId()));
        allow(
                SegmentMessage.GetJournalSegments.class,
                (message, access) -> access.checkStreamId(READ, message.streamId()));
        allow(
                SegmentMessage.GetStreamTotals.class,
                (message, access) -> access.checkStreamId(READ, message.streamId()));
        allow(
                RestoreMessage.GetDiscardedSegments.class,
                (message, access) -> access.checkStreamId(READ, message.streamId()));
        allow(
                RetentionMessage.FindLineageMark.class,
                (message, access) -> access.checkKnownStreamId(READ, message.streamId()));
        allow(
                RetentionMessage.CheckLineageMark.class,
                (message, access) -> access.checkStreamId(READ, message.streamId()));
        allow(
                LatestMessage.FindLatestEvents.class,
                (message, access) -> access.checkStreamId(READ, message.streamId()));
        allow(
                LatestMessage.LoadLatestEvents.class,
                (message, access) -> access.checkStreamId(READ, message.streamId()));
        allow(SegmentMessage.ListChunks.class, (message, access) -> access.checkStreamId(READ, message.streamId()));

        // Iceberg tables.
        allow(
                IcebergMessage.GetTableVersion.class,
                (message, access) -> access.checkStream(READ, message.streamName()));
        allow(IcebergMessage.PublishTable.class, (message, access) -> access.checkStream(ADMIN, message.streamName()));

        // Reader groups. A member's other messages follow its AttachMember on the same connection.
        allow(GroupMessage.ListGroups.class, (message, access) -> access.checkStreamId(READ, message.streamId()));
        rewrite(
                GroupMessage.CreateGroup.class,
                (message, access) -> new GroupMessage.CreateGroup(
                        access.qualifyGroup(message.group()),
                        message.positions(),
                        message.startTime(),
                        message.filter()));
        rewrite(
                GroupMessage.ResetGroup.class,
                (message, access) -> new GroupMessage.ResetGroup(
                        access.qualifyGroup(message.group()),
                        message.knownGeneration(),
                        message.positions(),
                        message.startTime(),
                        message.startFilter()));
        rewrite(
                GroupMessage.DeleteGroup.class,
                (message, access) ->
                        new GroupMessage.DeleteGroup(access.qualifyGroup(message.group()), message.knownGeneration()));
        rewrite(
                GroupMessage.LeaveGroup.class,
                (message, access) ->
                        new GroupMessage.LeaveGroup(access.qualifyGroup(message.group()), message.memberId()));
        rewrite(
                GroupMessage.DescribeGroup.class,
                (message, access) -> new GroupMessage.DescribeGroup(access.qualifyGroup(message.group())));
        rewrite(
                GroupMessage.AttachMember.class,
                (message, access) -> new GroupMessage.AttachMember(
                        access.qualifyGroup(message.group()), message.member(), message.join(), message.filter()));
        allow(
                RetentionMessage.FindRemovedLineage.class,
                (message, access) -> access.checkKnownStreamId(READ, message.streamId()));
        rewrite(
                GroupMessage.SkipRemovedSegments.class,
                (message, access) -> new GroupMessage.SkipRemovedSegments(
                        access.qualifyGroup(message.group()),
                        message.filter(),
                        message.rootSegments(),
                        message.selectedRange(),
                        message.ends()));

        allow(GroupMessage.ReportProgress.class, (message, access) -> access.checkAnyStream(READ));
        allow(GroupMessage.MemberHeartbeat.class, (message, access) -> access.checkAnyStream(READ));

        // Administration of streams.
        allow(ControllerMessage.CreateStream.class, (message, access) -> access.checkStream(ADMIN, message.name()));
        allow(ControllerMessage.PrepareUpdate.class, (message, access) -> access.checkStream(ADMIN, message.name()));
        allow(ControllerMessage.ConfigureStream.class, (message, access) -> access.checkStream(ADMIN, message.name()));
        allow(TopicMessage.CheckPartitionChange.class, (message, access) -> access.checkStream(ADMIN, message.name()));
        allow(ControllerMessage.ScaleStream.class, (message, access) -> access.checkStream(ADMIN, message.name()));
        allow(RetentionMessage.TruncateStream.class, (message, access) -> access.checkStream(ADMIN, message.name()));
        allow(RetentionMessage.DeleteStream.class, (message, access) -> access.checkStream(ADMIN, message.name()));
        allow(SegmentMessage.FlushStream.class, (message, access) -> access.checkStreamId(ADMIN, message.streamId()));
        allow(SegmentMessage.AwaitTiered.class, (message, access) -> access.checkAnyStream(ADMIN));

        // Administration of the cluster.
        for (Class<? extends Message> type : List.of(
                ControllerMessage.GetClusterStatus.class,
                MetricsMessage.GetContainerMetrics.class,
                ControllerMessage.DeclareNodeLost.class,
                ControllerMessage.SetNodeDraining.class,
                ControllerMessage.RemoveNode.class,
                ControllerMessage.ChangeVoters.class,
                ClockMessage.ConfirmClocks.class,
                ControllerMessage.FinalizeUpgrade.class,
                RestoreMessage.ClaimBucket.class,
                RestoreMessage.BeginRestore.class,
                RestoreMessage.ListManifestStreams.class,
                RestoreMessage.ListSegmentIds.class,
                RestoreMessage.AuditChunks.class,
                RestoreMessage.FindSegmentTails.class,
                RestoreMessage.RecreateSegments.class,
                RestoreMessage.LowerRestoreTime.class,
                RestoreMessage.RewindGroups.class,
                RestoreMessage.DiscardSegments.class,
                RestoreMessage.StageLayoutPart.class,
                RestoreMessage.AddRestoredStream.class,
                RestoreMessage.FinishRestore.class,
                RestoreMessage.DiscardLineageMarks.class,
                SecurityMessage.CreateToken.class,
                SecurityMessage.ListTokens.class,
                SecurityMessage.RevokeToken.class)) {
            allow(type, (message, access) -> access.checkClusterAdmin());
        }
    }

    private AccessRules() {}

    /** Returns whether a client with sufficient rights may send messages of {@code type}. */
    public static boolean hasRule(Class<?> type) {
        return RULES.containsKey(type);
    }

    /** Returns {@code message} as the service must see it, or throws {@code PERMISSION_DENIED}. */
    static Message authorizeMessage(Message message, Authorizer authorizer) {
        BiFunction<Message, Authorizer, Message> rule = RULES.get(message.getClass());
        if (rule == null) {
            throw new TierstreamException(
                    ErrorCode.PERMISSION_DENIED,
                    "a client may not send type=" + message.getClass().getSimpleName());
        }
        return rule.apply(message, authorizer);
    }

    private static Message authorizeExpiringRequest(DeadlineMessage.ExpiringRequest request, Authorizer access) {
        if (!DeadlineMessage.ExpiringRequest.needsDeadline(request.body())) {
            throw new TierstreamException(
                    ErrorCode.PERMISSION_DENIED,
                    "a client may not send type=%s with a deadline"
                            .formatted(request.body().getClass().getSimpleName()));
        }
        return new DeadlineMessage.ExpiringRequest(
                request.clockId(),
                request.readingNanos(),
                request.deadlineNanos(),
                authorizeMessage(request.body(), access));
    }

    /** Replaces and releases {@code message}, so that it is decompressed only once. On failure, the caller releases it. */
    private static Message authorizeCompressedAppend(AppendMessage.CompressedAppend message, Authorizer access) {
        access.checkAnyStream(APPEND);
        AppendMessage.Append append = message.decompressBatches();
        try {
            access.checkBatches(append.batches());
        } catch (TierstreamException exception) {
            append.release();
            throw exception;
        }
        message.release();
        return append;
    }

    private static Message authorizePartitionAppend(PartitionMessage.AppendToPartitions request, Authorizer access) {
        access.checkStreamId(APPEND, request.streamId());
        List<PartitionMessage.PartitionBatch> batches = new ArrayList<>();
        for (PartitionMessage.PartitionBatch batch : request.batches()) {
            access.checkSegment(APPEND, batch.segmentId());
            batches.add(new PartitionMessage.PartitionBatch(
                    batch.segmentId(),
                    access.qualifySession(batch.session()),
                    batch.firstSequence(),
                    batch.permanentGap(),
                    batch.pipelineId(),
                    batch.records(),
                    batch.kafkaFormat(),
                    batch.convertedRecords()));
        }
        return new PartitionMessage.AppendToPartitions(request.streamId(), batches);
    }

    private static void checkReads(Authorizer access, List<Long> segmentIds) {
        access.checkAnyStream(READ);
        segmentIds.forEach(segmentId -> access.checkSegment(READ, segmentId));
    }

    private static <M extends Message> void allow(Class<M> type, BiConsumer<M, Authorizer> check) {
        rewrite(type, (message, authorizer) -> {
            check.accept(message, authorizer);
            return message;
        });
    }

    private static <M extends Message> void rewrite(Class<M> type, BiFunction<M, Authorizer, Message> rule) {
        RULES.put(type, (message, authorizer) -> rule.apply(type.cast(message), authorizer));
    }
}
