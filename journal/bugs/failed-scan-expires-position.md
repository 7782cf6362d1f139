# A failed scan during a truncation expires caught-up positions permanently (open)

**Found by** a model developer, as a limit of [other-range-expires-position](other-range-expires-position.md), and confirmed in the simulator. No event is skipped.

**Symptom.** A cut or group has read every event of its key range. A truncation removes its segment while the object store or a container does not answer for
5 s, or 30 s for retention. The position gets `DATA_EXPIRED`, also after the fault and after later truncations.

**Cause.** After one failed request, `AncestorScan.abortScan` saves ends without entries, and the start takes the later mark. The segments are then removed, and
with them the proof. The next scan treats the segments of that start as the earliest known ones.

**Possible fix, not attempted.** Save nothing, and advance the start only in time, as after a failed save. The segments then stay until a later truncation or retention step
scans them. A scan that always fails would keep them forever, and every later one would be longer.

**Test.** `UnusableAncestorEndsTest.cutContinuesAfterATruncationWhoseScanHasTimedOut` is an expected failure. `cutAndGroupContinueAfterTwoTruncations` is its control.
