# A timed-out native `updateStream` arrived after an outage, and expired history

**Found by** a model tester of the core.

**Symptom.** A Java client lost its network, timed out in an update of the retention to 1 s, and exited. The operator repeated the update and then
removed the limit. The client's kernel retransmitted the closed socket's data 26 s later, and 1,000 events expired.

**Cause.** A request token recognizes only the repeat of an attempt that has arrived. Every other change of a user, such as a creation, a drain or
`declare-lost`, could arrive late in the same way.

**Fix.** `ControllerClient` wraps each such change in an `ExpiringRequest`, with a deadline on the receiving process's monotonic clock. The node
answers a missing or past deadline with a `ClockReading`, from which a client that still waits derives the next. A deadline lies 2 s ahead, or
the call's age if that is more, so that a slow link still succeeds, and never after the call's timeout. It needs no quorum, which `declare-lost`
lacks, and no wall clock. A reset of the socket was rejected, since it does not reach a proxy or a forwarding node. An update also
[names its `configVersion`](abandoned-admin-request.md).

**Test.** `LateAdminRequestTest`.

**Cost.** One more round trip for each change and each node that it tries, and two new messages.
