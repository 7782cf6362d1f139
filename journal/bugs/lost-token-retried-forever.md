# After a restore, a token of the lost cluster got a retryable error without end

**Found by** a model tester of the operator's tools.

**Symptom.** A client kept its token through a restore. It got 503 with `retryable: true` for good, instead of 401. No access was granted.

**Cause.** `AccessControl` took every token id above its table's version for a token that the node had not learned yet.

**Fix.** `UnknownTokens` remembers such a token by id and hash. It is `UNAUTHENTICATED` once the controller's leader has answered two later polls, 5 s apart, without it.
One answer would not do, since a deposed leader can give it.

**Tests.** In `RevocationTest`: `refusesATokenOfAnotherClusterPermanently` and `nodeThatMissedACreationRefusesTheTokenOnlyRetryably`.

**Cost.** A node remembers the last 10,000 such tokens, which is all that a cluster can have. Each gets `UNAVAILABLE` for its first 5 s on a node, and while that node reaches no leader.
