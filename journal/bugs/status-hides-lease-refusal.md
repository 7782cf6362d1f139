# `cluster status` said that no node had answered, although a secured node had given the cause

**Found by** a model tester of the operator's tools.

**Symptom.** With one secured node left, the command told the operator to check the endpoints. That node had answered that it reaches no other node.

**Cause.** `ClusterProbe` discards retryable failures.

**Fix.** With credentials, the error lists the failure of each endpoint. So does the report of a local cluster, which the first version of the fix missed.

**Test.** `SecuredStatusIT`. **Cost.** The failing command asks each endpoint once more, for up to 3 s.
