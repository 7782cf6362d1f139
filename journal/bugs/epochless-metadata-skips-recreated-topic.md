# A Java consumer skipped records of a recreated topic while the controller was down

**Found by** a model tester of the fix of [stale-layout-rewinds-consumer](stale-layout-rewinds-consumer.md), which caused it.

**Symptom.** 24 of 24 consumers that polled during the outage skipped the first 100 records of their recreated topics, without an exception.

**Cause.** Metadata from a cached layout had no leader epoch, so the client did not validate its position.

**Fix.** That part of the earlier fix is undone: a cached layout has its epoch.

**Test.** `MetadataRequestsTest.givesTheLeaderEpochWhileTheControllerDoesNotAnswer`, which replaces the test of the opposite.

**Cost.** A consumer that knows a later epoch than its listener waits for the controller.
