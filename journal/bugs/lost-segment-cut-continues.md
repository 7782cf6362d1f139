# A cut with a from time continued past a segment that a restore had lost

**Found by** a model tester of the fix of [window-cut-expires](window-cut-expires.md), which caused it.

**Symptom.** The cut was in a first segment that no manifest had. After the restore, `read --cut` succeeded, and never told the consumer that its position and an unread event were gone.

**Cause.** `CutVerifier` took every older segment outside a mark for an ancestor. A restored mark omits lost first segments, and widens their neighbours.

**Fix.** A position is replaced only if all segments of the mark that overlap it have greater ids.

**Test.** `RestoredStateTest.cutWithAFromTimeInALostFirstSegmentFailsPermanently`.

**Cost.** None.

A cut at offset 0 of a lost segment that the restore recreates as empty does continue, like one at the end of a partly restored segment. The restore seals
both, so no offset names another event. `cutInALostFirstSegmentNeitherSkipsNorRepeatsAnEvent` passed without a change.
