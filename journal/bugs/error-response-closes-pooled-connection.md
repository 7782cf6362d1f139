# An error response of the object store could close the next request's connection

**Found by** an intermittent failure of `TierJournalsIT` in CI, whose message was lost. Two of 24 runs on busy cores failed, both in this way.

**Symptom.** `tier-journals` succeeded, but printed a stack trace of `IOException: Request cancelled`.

**Cause.** The AWS SDK 2.59.7 cancels the HTTP request of every failed call, also after a whole response with a status such as 404. A worker completes the call, and usually does so after the I/O thread has
marked the request as complete. If it is earlier, the cancellation runs after the connection has returned to the pool. It closes that connection, and logs the stack trace if the connection counts as in use.
Nodes read absent owner and fence records all the time, so they had the same race.

**Fix.** `LateCancellationFilter` passes no cancellation once the response's body has ended. Silencing Netty's logger would have kept the closed connections. Completing calls on the I/O thread makes the cancellation certain.

**Test.** `S3TransportTest.keepsTheConnectionAfterAnErrorResponse` uses that: five requests took five connections, and now take one.

**Cost.** Four small objects for each request. A timeout that coincides with the end of its response can still close a pooled connection.

**A second stack trace** appeared in the adapter's tests on busy cores, at `close`: one I/O thread ended after its quiet period of 50 ms, and rejected the task of another that had waited for a core.
`EventLoopGroups.awaitIdle` now holds all loops at a barrier until their queues are empty. `EventLoopGroupsTest` covers that function; no test forces the delay within the SDK's pool.
