# A voter that took no part in Raft was reported as healthy

**Found by** a model tester of the core, and as `voter-without-role-reported-healthy` by a model tester of the operator's tools. A voter ran without the
controller role, or behind a blocked Raft port. Status was healthy, another voter left 1.4 s after SIGTERM, and the controller had no leader.

**Cause.** Status, `StopRules` and the check of a voter change judged a voter by its heartbeats on the main port.

**Fix.** `VoterManager.listUnavailableVoters` names each running voter without the role, or that has not answered the Raft leader for 3 s. Status reports
it as `voter_unavailable`, and stops and voter changes count it as absent.

**Tests.** `ProblemReportTest.voterWithoutTheControllerRoleIsReportedAndDoesNotCountForAStop` and
`RatisReconfigurationTest.leaderNamesAVoterThatDoesNotAnswerUntilItDoes`.

**Cost.** One problem code.
