# A node that started before the object store could not use it for 10 minutes

**Found by** a model tester of the journal.

**Symptom.** After the object store returned, the nodes sent no request, and kept reporting a refused connection.

**Cause.** Until its first connection, the SDK's pool can leave a request pending after a refused connection, and only the next request ends it.
`BucketSet` made every request wait for one verification of the layout, so there was no next request.

**Fix.** A request starts another attempt if the pending one is over a second old, and the first result counts. The node's probe asks each second.
A timeout was rejected, because a bucket that is slower than it would never be verified.

**Test.** `BucketSetTest.verifiesAgainWhileAnAttemptGetsNoAnswer`.

**Cost.** At most one more verification a second until the first ends.
