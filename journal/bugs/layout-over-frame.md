# Accepted splits made a stream impossible to write, merge or delete

**Found by** a model tester of edge cases.

**Symptom.** With about 24,500 boundaries of 1,024 bytes, every command on the stream failed with "the result Layout has length=...".

**Cause.** The controller limited the number of segments, but not their bytes, and a layout is one message. Deletion, scaling and truncation
fetched the whole layout to learn the stream's id.

**Fix.** The leader refuses a manual or automatic split that would raise the layout above 12 MiB, so that `ResetGroup` also fits a client's frame.
The check precedes the proposal, so old commands replay unchanged. `GetCurrentLayout` can omit the segments, which deletion and flush use.

**Tests.** `GrowthLimitsTest.refusesASplitBeyondTheLayoutLimitUntilSegmentsAreMerged` and `LayoutLookupTest`.

**Cost.** 100,000 segments need boundaries of at most 54 bytes on average. `GetCurrentLayout` has one more component. On an older stream
above 48 MiB, a merge or an update takes effect, but its reply is still the length error until the layout fits a frame.
