# Without the voters, an idle writer without the read right stalled

**Found** by reading, during the fix of [idle-writer-needs-controller](idle-writer-needs-controller.md), which has the same symptom.

**Cause.** The writer asked the container for the successors with `GetSegmentTails`, which a secured cluster refuses without the read right.

**Fix.** It sends `GetSuccessors`, which takes the append right and reveals no more than the refusal of a sealed segment. The request names its stream, since
the access check cannot find an archived segment, and the container ignores a segment of another stream.

**Tests.** `ExactlyOnceTest.fetchesTheSuccessorsOfAnArchivedSegmentWithoutTheControllerOrTheReadRight`,
`CatalogTest.returnsTheSuccessorsOfAnArchivedSegmentOnlyForItsOwnStream` and `AccessMatrixTest.rightsHoldWhileASealedSegmentMovesToTheIndex`.

**Cost.** A new message.
