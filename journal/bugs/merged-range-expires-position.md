# A key-filtered position in two merged segments expired needlessly

**Found by** a model tester of the fix of [other-range-expires-position](other-range-expires-position.md). No event was skipped.

**Symptom.** A cut and a group had read a prefix in two segments to their ends. The segments merged, and eight epochs later an event of another key range expired. Both got `DATA_EXPIRED`.
So did every new group with a key filter at a cut in a removed segment.

**Cause.** `AncestorScan` kept only the greatest segment id and offset for each segment of the mark, so `AncestorEnds` rejected the parent with the smaller id.
`StartResolver.resolveCut` verified a new group's cut for all keys.

**Fix.** `AncestorEndMap` keeps the end for each key interval, and a position is compared with the intervals of its selected keys. The intervals of one mark
are limited to about 256 KiB. A segment beyond that has only its greatest end, as before.

If a new group's cut has expired, `GroupOperations` moves it for the member's keys. `CreateGroup` then carries the filter, since another first member would skip
expired events. A reset still verifies its cut for all keys, because it clears the filter of a group without members. With members, that is
[an open bug](filtered-position-expires.md).

**Cost.** One more field in `AncestorEnds.Entry` and in `CreateGroup`, both of the unreleased version 3.

**Tests.** In `FilteredPositionTest`, `cutInTwoMergedSegmentsContinuesAfterAnEventOfAnotherKeyRangeHasExpired`, `eventInAPartOfAMergedSegmentExpiresOnlyTheFiltersOfThatPart`
and the two `newGroup` tests. `AncestorEndMapTest` covers the limit. `RandomFilteredPositionTest` compares cuts and groups with a model, for skipped events and needless expiries.
