# Replacing a dead voter could lose the quorum

**Found by** a model tester of the fix of [joint-election-skips-old-majority](joint-election-skips-old-majority.md), which caused it.

**Symptom.** Voter 1 was dead, and node 4 died during `change-voters --add 4 --remove 1`. Two of the voters 1 to 4 ran, so there was no controller.

**Cause.** `VoterManager` added before it removed.

**Fix.** A voter that is down leaves first. The steps are then 2, 3 and 2, 3, 4.

**Test.** `MembershipChangeTest.removesADeadVoterBeforeItAddsItsReplacement`, and `addsAVoterBeforeItRemovesARunningOne` for the other order.

**Cost.** If the new node fails between the steps, [two voters remain](failed-replacement-leaves-two-voters.md).
