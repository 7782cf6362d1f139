# A listener with a stale layout confirmed a position in a deleted topic

**Found by** a model tester of the fix of [stale-layout-drops-commit](stale-layout-drops-commit.md).

**Symptom.** Java consumers resumed on recreated topics while the only voter was down. Some skipped the first 100 records without an exception.

**Cause.** OffsetForLeaderEpoch still used a cached layout, in which the old epoch had no end.

**Fix.** It uses `Backend.fetchLiveLayout`, like the offset requests.

**Test.** `MetadataRequestsTest.validatesNoPositionWithTheLayoutOfADeletedStream`. **Cost.** That of the earlier fix.
