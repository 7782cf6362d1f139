# After a declared loss, `token revoke` succeeds and every node still accepts the token

**Open.** No fix has been attempted yet.

**Found by** a model tester of the last fixes. Voter 3 was down while three tokens were created. Voters 1 and 2 lost their Raft logs but kept
their `tokens` files. After `declare-lost`, `token revoke` succeeded, yet all three nodes accepted appends with that token 6 s later. A new token
reused id 3, and all three refused it. A token of the lost log was accepted everywhere, but its revocation failed with "was never created".

**Promise.** When `token revoke` succeeds, no node accepts the token.

**Cause.** The declared loss lowers the controller's `TokenTable.version`, while the nodes' copies keep the greater one.
`TokenSynchronizer.offerCopy` ignores every committed table until its version exceeds the copy's, and `RevocationWaiter` takes
`savedVersion() >= version` as confirmation. `BeginSalvage` does not change the tokens. From reading the code, not reproduced: once the
controller's version exceeds the copies', tokens that the lost log had revoked become valid again.

**Suggested fix,** from the tester. As a step of the salvage, the leader commits the newest copy among the nodes, with a command that replaces the
table if its version is greater. Token changes get `UNAVAILABLE` until then. Skipping versions alone would at once make the tokens that the lost
log had revoked valid again.

**Test.** `RevocationTest.noNodeAcceptsARevokedTokenIfSavedCopiesHaveAGreaterVersion`, an expected failure. It injects a saved copy with a greater
version and does not run `declare-lost`, so a fix within the salvage must add that step to the test.
