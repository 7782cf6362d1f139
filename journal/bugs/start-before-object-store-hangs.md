# A node that started before the object store could not use it for 10 minutes

**Found by** a model tester of the journal.

**Symptom.** After the object store returned, the nodes sent no request, and kept reporting a refused connection.

**Cause.** Until its first connection, the SDK's pool can leave a request pending after a refused connection, and only the next request ends it.
`BucketSet` made every request wait for one verification of the layout, so there was no next request.

**Fix.** A request starts another attempt if the pending one is over a second old, and the first result counts. The node's probe asks each second.
A timeout was rejected, because a bucket that is slower than it would never be verified.

**Test.** `BucketSetTest.verifiesAgainWhileAnAttemptGetsNoAnswer`.

**Cost.** At most one more verification a second until the first ends.

## `tier-journals` hung for the same reason

That command has no probe, so no next request came, and it waited for the request timeout of 10 minutes: `TierJournalsIT.refusesBadInput` timed out in 1 of 3 runs.
The first fix had only hidden the cause. The pool starts its first connection, and then subscribes to a promise that a failure replaces. A failure between those two steps
leaves the request on the new promise. `DeferringEventLoopGroup` starts a connection only after the pool's task has ended.

`S3TransportTest` hung without it, on an address that fails at once. That the command's hang was this one is inferred, since no thread dump was taken.
The further attempts remain for a verification whose connection gets no answer.
