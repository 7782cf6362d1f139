package io.tierstream.controller.ratis;

import io.tierstream.protocolserver.runtime.ConsensusLog;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The settings in which a voter differs from the defaults of Ratis. By default, the log is synced before each reply. */
final class RatisProperties {
    private static final TimeDuration MIN_ELECTION_TIMEOUT = ofMillis(300);
    private static final TimeDuration MAX_ELECTION_TIMEOUT = ofMillis(500);
    private static final TimeDuration NEVER = TimeDuration.valueOf(36_500, TimeUnit.DAYS);
    private static final int ENTRY_HEADER_BYTES = 1024;
    private static final SizeInBytes ONE_MEBIBYTE = SizeInBytes.valueOf(1 << 20);

    private RatisProperties() {}

    static RaftProperties createProperties(RatisConfig config) {
        var properties = new RaftProperties();
        RaftConfigKeys.Rpc.setType(properties, new RaftTransportType());
        RaftServerConfigKeys.setStorageDir(
                properties, List.of(config.directory().toFile()));
        configureElections(properties, config.raftAddresses().size() == 1);
        configureLog(properties);
        configureSnapshots(properties, config.snapshotIntervalEntries());
        // Proposals are never retried under the same call id, so cached replies only occupy memory.
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, ofMillis(1000));
        return properties;
    }

    private static void configureElections(RaftProperties properties, boolean singleVoter) {
        Rpc.setTimeoutMin(properties, MIN_ELECTION_TIMEOUT);
        Rpc.setTimeoutMax(properties, MAX_ELECTION_TIMEOUT);
        Rpc.setFirstElectionTimeoutMin(properties, ofMillis(singleVoter ? 10 : 100));
        Rpc.setFirstElectionTimeoutMax(properties, ofMillis(singleVoter ? 20 : 250));
        // By default, a server that was paused for 60 s shuts itself down.
        RaftServerConfigKeys.setCloseThreshold(properties, NEVER);
        // One value is both the pause after which a leader steps down, and the time for which a leader that lost its
        // majority does not stand again (10 s by default).
        LeaderElection.setLeaderStepDownWaitTime(properties, singleVoter ? NEVER : MIN_ELECTION_TIMEOUT);
    }

    private static void configureLog(RaftProperties properties) {
        int maxEntryBytes = ConsensusLog.MAX_ENTRY_BYTES + ENTRY_HEADER_BYTES;
        Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(maxEntryBytes));
        Log.setWriteBufferSize(properties, SizeInBytes.valueOf(maxEntryBytes + ENTRY_HEADER_BYTES));
        Log.setSegmentSizeMax(properties, ONE_MEBIBYTE);
        Log.setPreallocatedSize(properties, ONE_MEBIBYTE);
        Log.setSegmentCacheNumMax(properties, 2);
        // Metadata entries record the commit index, at the cost of a second sync for each proposal.
        Log.setLogMetadataEnabled(properties, false);
        // A torn write must not prevent a start. Voter recovery treats the shortened log as an old disk.
        // A single voter has no other copy, so RaftDirectory checks its log first.
        Log.setCorruptionPolicy(properties, Log.CorruptionPolicy.WARN_AND_RETURN);
    }

    private static void configureSnapshots(RaftProperties properties, int intervalEntries) {
        Snapshot.setAutoTriggerEnabled(properties, true);
        Snapshot.setAutoTriggerThreshold(properties, intervalEntries);
        Snapshot.setTriggerWhenStopEnabled(properties, false);
        Snapshot.setRetentionFileNum(properties, 2);
        Log.Appender.setSnapshotChunkSizeMax(properties, ONE_MEBIBYTE);
        // By default, a voter that is down prevents every purge.
        Log.setPurgeUptoSnapshotIndex(properties, true);
        Log.setPurgeGap(properties, 1);
        Log.setPurgePreservationLogNum(properties, intervalEntries / 10);
    }

    private static TimeDuration ofMillis(long millis) {
        return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
    }
}
