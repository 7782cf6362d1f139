# `declare-lost` did not end the wait if the lost voter had answered

**Found by** a model tester of the journal. A restarted voter heard from the former leader, whose log had one uncommitted entry more. That leader
then failed for good. `declare-lost` timed out, and status said that the voter "needs a leader".

**Cause.** `VoterRecovery` kept the lost voter's answer, so its last entry stayed the bound, which no running voter reached.

**Fix.** A voter that is declared lost **and** has failed its latest query no longer contributes its last entry. Its term still counts. Dropping
the answer on the declaration alone would have let a mistaken declaration of a running voter discard the only intact log. While only silent voters
hold the bound, status names them and `declare-lost`.

**Tests.** `VoterRecoveryTest.boundDropsWhenItsOnlyHolderIsSilentAndDeclaredLost` and `boundStaysWhileItsHolderAnswersAlthoughDeclaredLost`. **Cost.** None.
