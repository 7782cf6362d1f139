# After a power cut, the voters wait again for one that was declared lost

**Open.** No fix is safe while that node is still a voter and another may start from an old copy of its disk. Nothing is lost.

**Found by** a model tester, as a lead, and reproduced on real processes. Voter 3 was stopped, and `declare-lost 3` succeeded. Voters 1 and 2 were
killed and started. They had no leader 25 s later, and status asked for `declare-lost` again.

**Cause.** `VoterRecovery` knows only the declarations that its own process has received. It ignores the state `LOST` in the log.

**Why it must.** A node that is declared lost stays a voter, and votes again if it returns. In the same run, voter 3 returned, and created a stream
with voter 2 while voter 1 was down. Let voter 2 then start from a copy made before that return. The logs of 1 and 2 both say that 3 is lost, and trusting
them would lose the stream. This is the second history of [minority-loss-after-restart](minority-loss-after-restart.md).

| Attempt | Why it fails |
| --- | --- |
| Trust `LOST` in the newest log, or in all that answer | Both have it in the history above. |
| Store the declaration in a file | The copy of voter 2 has the file, and voter 1 never saw the return. |
| Let the declaration remove the voter | Safe, but a node that returns would no longer vote, and one more failure would stop the controller. |

**Workaround.** `cluster change-voters --remove 3` after the declaration. Voters 1 and 2 then restarted unattended.

**Test.** `RatisConsensusTest.restartedMajorityRemembersThatAVoterWasDeclaredLost` is expected to fail.
