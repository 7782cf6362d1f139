# Without the voters, an idle writer without the read right can stall

**Open.** Appends wait for a voter, and none is lost.

**Found** by reading, during the fix of [idle-writer-needs-controller](idle-writer-needs-controller.md), which has the same symptom.

**Cause.** The writer asks the container for the successors with `GetSegmentTails`, which a secured cluster refuses without the read right.

**Not tried.** A request for the successors alone, which the append right permits. Or `AppendService` loads the archived segment in the background, and names its successors in the next refusal.

**Test.** `ExactlyOnceTest.fetchesTheSuccessorsOfAnArchivedSegmentWithoutTheControllerOrTheReadRight` is expected to fail.
