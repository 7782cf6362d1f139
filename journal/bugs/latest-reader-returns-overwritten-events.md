# A latest reader returned overwritten events after a truncation

**Found by** a model tester, without a fault. 2,000 keys had a first version in one container and a second in another. After a truncation between two polls, the reader returned 502 first versions.

**Cause.** The cursor held one container's page from before the truncation. The other's later pages omitted the expired second versions without saying so.

**Fix.** That of [latest-returns-overwritten-event](latest-returns-overwritten-event.md). The start time applies after the merge, so the bound in any page also covers the buffered events of the other containers.

**Test.** `LatestExpiryTest.omitsABufferedOverwrittenEventAfterATruncation`.
**Cost.** None beyond that fix.
