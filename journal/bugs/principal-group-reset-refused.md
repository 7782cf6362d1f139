# A principal's reader group could not be reset without a token

**Found by** a model tester of access control. With a node's certificate, and after security was disabled, `group reset fleet app/dispatch` was refused for its name.

**Cause.** `ClientConnection` kept such a client from starting a group in a principal's namespace, and a reset can create one. It did not ask whether the group exists.

**Fix.** It refuses only the creation. Deleting the check would let a cluster without security have groups that a later principal of that name takes over.

**Test.** `EnablingSecurityTest.disablingSecurityIsRefusedUntilTheOperatorFollowsTheRunbook`. **Cost.** None.
