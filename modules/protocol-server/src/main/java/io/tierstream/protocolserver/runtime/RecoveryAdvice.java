package io.tierstream.protocolserver.runtime;

import java.util.List;

/** What status and errors tell an operator whose controller has no provably current log. */
public final class RecoveryAdvice {
    public static final String RESTORE_PROCEDURE =
            "Stop all nodes, run 'tierstream tier-journals DIR...' with their data directories, and then 'tierstream restore' in a new cluster";

    private RecoveryAdvice() {}

    /** Returns why {@code voterIds} cannot elect a leader without {@code lostIds}, or else an empty string. */
    public static String describeQuorumLoss(List<Integer> lostIds, List<Integer> voterIds) {
        if (2 * lostIds.size() > voterIds.size()) {
            return describeMajorityLoss(lostIds, voterIds);
        }
        return 2 * lostIds.size() < voterIds.size()
                ? ""
                : "the voters %s have no quorum without %s; start one of those, if necessary with an empty data directory"
                        .formatted(voterIds, lostIds);
    }

    public static String describeMajorityLoss(List<Integer> missingIds, List<Integer> voterIds) {
        return ("controller voters %s of %s are lost or have empty disks, so the others cannot prove that their log is current. Start"
                        + " them from their data directories. If those are gone: %s")
                .formatted(missingIds, voterIds, RESTORE_PROCEDURE);
    }
}
