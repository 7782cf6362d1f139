# A throttled request timed out with "the controller has no leader"

**Found by** a model developer, from a lead about a throttled split, in the simulator.

**Cause.** After a retryable refusal, a call asks the next voter, which redirects it. The timeout reported the last answer, and described every redirect as a missing leader.

**Fix.** It reports the last failure of the node that the voters name as leader.

**Test.** `ControllerClientTest.timeoutReportsTheRefusalOfTheLeader`.

**Cost.** None.
