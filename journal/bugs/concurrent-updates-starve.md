# Concurrent updates of one stream failed with 503

**Found by** a model tester.

**Symptom.** 18 of 300 concurrent `PATCH` requests for one stream got 503, and up to 189 on a loaded machine. The previous release refused none.

**Cause.** An update is [conditional on its `configVersion`](abandoned-admin-request.md), so of all updates with the same lookup, one succeeded and the
others looked up again: 3,246 lookups for 100 updates. The listener's guard refuses a request whose lookups take over 5 s.

**Fix.** The condition only has to refuse an update after one with a later lookup. The leader answers the lookups of a stream (`PrepareUpdate`) in
rounds, and gives the updates of a round consecutive versions in their order of arrival (`UpdateRounds`). The next round starts when all have
arrived, or after 500 ms. An update that misses its round is conditional on the version of its lookup, as before.

A longer limit would only have moved the threshold. Merging the updates in each listener was rejected, since the listener next to the leader would
win every conflict with the others.

**Tests.** `ConcurrentUpdateTest`, `UpdateRoundsTest`.

**Cost.** Two new messages. An abandoned update delays the next one of its stream by up to 500 ms.
