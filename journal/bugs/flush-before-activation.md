# A restore lost events that a flush had covered

**Found by** a model tester of the operator's tools.

**Symptom.** A flush succeeded while one successor of a split was active and another pending. A restore had none of the flushed events.

**Cause, fix, test and cost** are those of [restore-discards-half-activated-split](restore-discards-half-activated-split.md). The flush need not
wait for the activation: all parents are sealed before any successor takes an event, and the flush tiers them.
