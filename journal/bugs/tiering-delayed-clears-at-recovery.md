# `tiering_delayed` ends for 20 s when a container recovers

**Open.** It is the remainder of [another bug](starved-tiering-status-healthy.md).

**Symptom.** After a move or a restart, status omits the problem although the window is still untiered.

**Cause.** A new owner counts the wait from its own recovery.

No fix has been built. Append times would count every downtime as a delay.

**Test.** `TieringDelayTest.keepsReportingAWindowWhenItsContainerRecovers`, which is expected to fail.
