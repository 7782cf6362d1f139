# Two nodes that got SIGTERM together both exited at once

**Found by** a model tester of history. Appends stopped until one of them returned.

**Cause.** `StopRules` counted a draining node as running, and the leader did not remember whom it had allowed to stop.

**Fix.** `StopPermits` counts a process as absent once it has a permit, or its heartbeats announce its drain. Every voter hears those, so a new leader
needs no log entry; only an election within one heartbeat of a permit could miss it. That rule alone would hold two nodes of a cluster that
is shut down as a whole for 20 s, so all may stop once every running node has asked.

**Tests.** `MembershipChangeTest.secondOfTwoSimultaneousStopsWaitsUnlessTheWholeClusterStops` and `nodeThatHasAnnouncedItsStopWithoutAPermitCountsAsAbsent`.

**Cost.** The second node waits up to 20 s, as promised.
