# A cut whose from time has no offset yet can fail with `DATA_EXPIRED` (open)

**Found by** a model tester of the core, as the remainder of [window-cut-expires](window-cut-expires.md). No event is skipped.

**Cause.** A cut is saved before its reader has found the from time F in a segment, or F is in the future. The stream's start then passes F, slices
of that segment are dropped, and its next slice begins at or after F. The read fails even if all dropped events preceded F.

**Why the client cannot fix it.** Take two histories that differ only in whether the last dropped event was appended before or after a future F. The cut
was saved before that event, so it is the same in both. So is all that the container retains: the offsets and the times of the later slices. The read
must fail in one history and continue in the other. Waiting in `open` or `getCut` for the offsets would help only a past F, and only with the object store.

**The fix needs stored state.** Unlike for [filtered-position-expires](filtered-position-expires.md), one value for each slice is exact: the append time
of the event before it. Slices of formats 1 and 2 lack it.

**Tests.** `TimeCutExpiryTest` has an expected failure for a cut that precedes the first response, and one for a future from time.
